"""The link generator of `reserve-ahead`, whose pairs each belong to one request from birth."""

from functools import partial
from heapq import heapify, heappop, heappush

from qlease.devices.channel import Handlers
from qlease.devices.events import NEVER_NS
from qlease.devices.generator import LinkGenerator
from qlease.devices.host import KEY_BITS, DeviceHost, Run
from qlease.devices.messages import Cancel, Herald, OfferedHerald, OfferReceipt, Request
from qlease.devices.open_report import pack_row
from qlease.devices.trace import HeraldTrace
from qlease.model.slots import CREDIT_TARGET
from qlease.protocol.reports import SEQUENCE_COUNT, RunPlan

# A pair of a longer route is given up if the real clock postpones it by more than this share of the coherence time.
MAX_DELAY_SHARE = 0.01

# (priority, attempt ID, time of effect, delay by the real clock, next sequence, request, run)
QueueEntry = tuple[int, int, int, int, int, Request, Run]


class RequestGenerator(LinkGenerator):
    """Attempts are independent trials, so a pair goes to whichever request is most urgent at its birth.

    Requests wait in `_arriving` by time, and from then on in `_queue` by priority.
    """

    def __init__(self, host: DeviceHost, link: int) -> None:
        super().__init__(host, link)
        self._max_delay_ns = round(MAX_DELAY_SHARE * host.testbed.coherence_ns)
        self._requests: dict[int, Request] = {}
        self._arriving: list[tuple[int, QueueEntry]] = []
        self._queue: list[QueueEntry] = []
        self._unleased: list[QueueEntry] = []

    def list_handlers(self) -> Handlers:
        return {Cancel: self.handle_cancel}

    def handle_request(self, request: Request) -> None:
        run = self._host.runs.get(request.run)
        if run is None:
            self._host.defer(request.run, partial(self.handle_request, request))
            return
        attempt_id = request.run << KEY_BITS | request.key
        first = self._requests.setdefault(attempt_id, request)
        if first.side != request.side or not request.is_one_hop:
            priority = first.priority if first.priority > request.priority else request.priority
            declared_ns = first.time_ns if first.time_ns > request.time_ns else request.time_ns
            if (time_ns := self._events.real_ns + self._pacing.min_lead_ns) < declared_ns:
                time_ns = declared_ns
            entry = (priority, attempt_id, time_ns, time_ns - declared_ns, 0, request, run)
            heappush(self._arriving, (time_ns, entry))
            if self._start_ns > time_ns or self._sharing_sides or self._cutoff_queries:
                self._plan_birth(time_ns)

    def handle_cancel(self, cancel: Cancel) -> None:
        if cancel.run not in self._host.runs:
            self._host.defer(cancel.run, partial(self.handle_cancel, cancel))
        self._requests.pop(cancel.run << KEY_BITS | cancel.key, None)
        self._return_surplus_credits(cancel.side, cancel.time_ns)
        if self._sharing_sides:
            self._drop_withdrawn_entries(cancel.time_ns)

    def start_run(self, run: Run, plan: RunPlan) -> None:
        """This generator needs nothing of a run before a request."""

    def stop_run(self, run: int) -> None:
        for attempt_id in [attempt_id for attempt_id in self._requests if attempt_id >> KEY_BITS == run]:
            del self._requests[attempt_id]
        if self._sharing_sides:
            self._drop_withdrawn_entries(self._events.real_ns)

    def resume_unleased(self) -> None:
        if self._unleased:
            time_ns = self._events.real_ns + self._pacing.min_lead_ns
            while self._unleased:
                entry = self._unleased.pop()
                delay_ns = max(entry[3] + time_ns - entry[2], 0)
                heappush(self._arriving, (time_ns, (*entry[:2], time_ns, delay_ns, *entry[4:])))
            self._plan_birth(time_ns)

    def _drop_withdrawn_entries(self, time_ns: int) -> None:
        """Return the shared slots of requests that are gone. The next birth would too, but may be far off."""
        entry_count = len(self._queue) + len(self._arriving)
        self._queue[:] = [entry for entry in self._queue if entry[1] in self._requests]
        self._arriving[:] = [item for item in self._arriving if item[1][1] in self._requests]
        if len(self._queue) + len(self._arriving) < entry_count:
            heapify(self._queue)
            heapify(self._arriving)
            self._exchange_shared_slots(max(time_ns, self._free_ns))

    def _is_queued(self, attempt_id: int) -> bool:
        return attempt_id in self._requests

    def _get_request_time_ns(self) -> int:
        return 0 if self._queue else self._arriving[0][0] if self._arriving else NEVER_NS

    def _list_priorities(self) -> list[int]:
        # The second request is a child of the heap's root.
        entries = (*self._queue[:3], *(entry for _, entry in self._arriving))
        return sorted(entry[0] for entry in entries)[:CREDIT_TARGET]

    def _pop_leased_entry(self, birth_ns: int) -> QueueEntry | None:
        arriving, queue = self._arriving, self._queue
        attempt_ns = birth_ns - self._spec.attempt_period_ns
        while arriving and arriving[0][0] <= attempt_ns:
            heappush(queue, heappop(arriving)[1])
        while queue:
            entry = heappop(queue)
            if entry[1] in self._requests:
                if birth_ns - self._events.offset_ns < entry[6].session.expires_ns:
                    return entry
                self._unleased.append(entry)
        return None

    def _assign_pair(self, start_ns: int, birth_ns: int, delay_ns: int) -> None:
        if (entry := self._pop_leased_entry(birth_ns)) is not None:
            is_lost = self._host.random.random() < self._spec.memory_loss_probability
            self._record_herald(entry, birth_ns, is_lost, number := entry[6].session.reserve_herald_number())
            self._herald_pair(
                entry, number, start_ns, birth_ns, is_lost, delay_ns + entry[3] > self._max_delay_ns, None
            )

    def _measure_pause(self, entry: QueueEntry, birth_ns: int) -> int:
        """Return `Herald.pause_ns`. The attempt that succeeds is never part of it."""
        if not entry[6].has_relaxation:
            return 0
        return entry[3] + self._pauses.measure_pauses(entry[2], birth_ns - self._spec.attempt_period_ns)

    def _record_herald(self, entry: QueueEntry, birth_ns: int, is_lost: bool, herald_number: int) -> None:
        """Report and trace the pair of `entry`."""
        _, _, requested_ns, _, sequence, request, run = entry
        host, link, key, hop, session = self._host, self._link, request.key, request.hop, run.session
        clock_ns = birth_ns - self._events.offset_ns
        self.herald_count += 1
        # `is_lost` is also the `RowKind`.
        row = pack_row(run.number, key, is_lost, 0, 2 * hop + 1, link, sequence, clock_ns // 1000, 0, 0, 0, 0)
        host.copy_herald(run, row, clock_ns // 1000, herald_number)
        session.report.add_herald(herald_number, row)
        if clock_ns > session.latest_ns:
            session.latest_ns = clock_ns
        if host.is_tracing:
            pair_id = run.format_pair_id(key, hop, sequence)
            header = (*host.date_trace(run, birth_ns), pair_id, link)
            host.write_trace(HeraldTrace(*header, is_lost, birth_ns, requested_ns))

    def _herald_pair(
        self,
        entry: QueueEntry,
        herald_number: int,
        start_ns: int,
        birth_ns: int,
        is_lost: bool,
        is_delayed: bool,
        offer_side: int | None,
        is_slot_kept: bool = False,
        offered_ns: int = 0,
    ) -> None:
        """Tell its ends of a recorded pair. If it was offered, it has its slots, and the end `offer_side` knows.

        With `is_slot_kept`, the offer has timed out, and the link has already taken back the other end's slot.
        """
        priority, attempt_id, requested_ns, request_delay_ns, sequence, request, run = entry
        host, link, key, hop = self._host, self._link, request.key, request.hop
        clock_ns = birth_ns - self._events.offset_ns
        if not is_lost:
            self._requests.pop(attempt_id, None)
            fields = (birth_ns + self._spec.delay_ns, run.number, key, sequence, clock_ns, start_ns, hop)
            backlog, delays = len(self._queue), (is_delayed, self._measure_pause(entry, birth_ns))
            if offer_side is None:
                is_first_kept = self._use_slot(0, birth_ns, request.is_one_hop)
                is_second_kept = self._use_slot(1, birth_ns, request.is_one_hop)
                self.herald_senders[0](Herald(link, 0, *fields, herald_number, backlog, is_first_kept, *delays))
                self.herald_senders[1](Herald(link, 1, *fields, herald_number, backlog, is_second_kept, *delays))
            else:
                self.herald_senders[offer_side](OfferReceipt(link, offer_side, *fields, herald_number))
                side = 1 - offer_side
                herald = OfferedHerald(link, side, *fields, herald_number, backlog, is_slot_kept, *delays, offered_ns)
                self.herald_senders[side](herald)
        elif sequence + 1 < SEQUENCE_COUNT:
            heappush(self._queue, (priority, attempt_id, requested_ns, request_delay_ns, sequence + 1, request, run))
        else:
            host.fault_run(run)
