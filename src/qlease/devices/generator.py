"""A simulated link generator."""

from functools import partial
from heapq import heappop, heappush
from math import log

from qlease.devices.host import KEY_BITS, DeviceHost, Run, Sender
from qlease.devices.messages import Cancel, Credit, Herald, Ready, Request, SlotDemand, SlotReturn
from qlease.devices.slots import CREDIT_TARGET
from qlease.devices.trace import HeraldTrace
from qlease.model.node import MICROSECOND, MILLISECOND
from qlease.model.reports import SEQUENCE_COUNT, HeraldReport, RunPlan
from qlease.model.slots import count_dedicated_slots, count_shared_slots

# A generator repeats its demand for a slot when its most urgent request becomes this much more urgent.
DEMAND_UPDATE_NS = 10 * MILLISECOND
_NO_DEMAND = 1 << 63

# (priority, attempt ID, hop, next sequence, run)
_Entry = tuple[int, int, int, int, Run]


class LinkGenerator:
    """Makes one pair at a time, while it has a request and both ends have set a slot aside.

    Attempts are independent trials, so a pair goes to whichever request is most urgent when it appears.
    """

    def __init__(self, host: DeviceHost, link: int, senders: tuple[Sender, Sender]) -> None:
        self._host = host
        self._timeline = host.timeline
        self._link = link
        self._senders = senders
        self._spec = spec = host.testbed.links[link]
        self._log_failure = log(1 - spec.success_probability) if spec.success_probability < 1 else float("-inf")
        self._dedicated_counts = [count_dedicated_slots(host.testbed, end) for end in spec.ends]
        self._sharing_sides = [
            side
            for side, end in enumerate(spec.ends)
            if self._dedicated_counts[side] < CREDIT_TARGET and count_shared_slots(host.testbed, end)
        ]
        # Shared slots are acquired in one order of all processors, so waits form no cycle. The scarcest come last.
        self._last_side = max((0, 1), key=lambda side: (len(host.testbed.neighbors[spec.ends[side]]), spec.ends[side]))
        self._credit_counts = [0, 0]
        self._demand_priorities = [_NO_DEMAND, _NO_DEMAND]
        self._requests: dict[int, Request] = {}
        # By attempt ID: a bit for each side that requested early and is not ready, and the heralds that wait for it.
        self._unready_masks: dict[int, int] = {}
        self._withheld_heralds: dict[int, tuple[Herald, Herald]] = {}
        self._queue: list[_Entry] = []
        self._unleased: list[_Entry] = []
        self._is_generating = False
        self._input_ns = host.timeline.now_ns
        self._lookahead_ns = host.testbed.scale(host.layout.settings.herald_lookahead_us * MICROSECOND)
        transit_ns = host.testbed.scale(host.layout.settings.link_transit_us * MICROSECOND)
        self._max_lateness_ns = host.testbed.lifetime_ns // 40 + transit_ns
        self.herald_count = 0

    def handle_request(self, request: Request) -> None:
        run = self._host.runs.get(request.run)
        if run is None:
            self._host.defer(request.run, partial(self.handle_request, request))
            return
        attempt_id = request.run << KEY_BITS | request.key
        if request.is_early:
            self._toggle_readiness(attempt_id, request.side)
        first = self._requests.setdefault(attempt_id, request)
        if first.side != request.side or not request.is_one_hop:
            priority = first.priority if first.priority > request.priority else request.priority
            heappush(self._queue, (priority, attempt_id, request.hop, 0, run))
            self._generate_next(self._timeline.due_ns)

    def handle_ready(self, ready: Ready) -> None:
        if ready.run in self._host.runs:
            self._toggle_readiness(ready.run << KEY_BITS | ready.key, ready.side)
        else:
            self._host.defer(ready.run, partial(self.handle_ready, ready))

    def handle_cancel(self, cancel: Cancel) -> None:
        if cancel.run not in self._host.runs:
            self._host.defer(cancel.run, partial(self.handle_cancel, cancel))
        attempt_id = cancel.run << KEY_BITS | cancel.key
        self._requests.pop(attempt_id, None)
        if attempt_id in self._withheld_heralds:
            self._drop_withheld_pair(attempt_id)

    def handle_credit(self, credit: Credit) -> None:
        self._credit_counts[credit.side] += 1
        self._demand_priorities[credit.side] = _NO_DEMAND
        self._generate_next(self._timeline.due_ns)

    def reset_side(self, side: int) -> None:
        """Forget the credits of a processor that restarted."""
        for attempt_id in list(self._withheld_heralds):
            self._drop_withheld_pair(attempt_id)
        self._credit_counts[side] = 0
        self._demand_priorities[side] = _NO_DEMAND
        self._generate_next(self._timeline.now_ns)

    def start_run(self, run: Run, plan: RunPlan) -> None:
        """Learn of a new lease. This generator needs nothing of it before a request."""

    def stop_run(self, run: int) -> None:
        for attempt_id in [attempt_id for attempt_id in self._requests if attempt_id >> KEY_BITS == run]:
            del self._requests[attempt_id]
        for attempt_id in [attempt_id for attempt_id in self._unready_masks if attempt_id >> KEY_BITS == run]:
            del self._unready_masks[attempt_id]
            if attempt_id in self._withheld_heralds:
                self._drop_withheld_pair(attempt_id)

    def resume_unleased(self) -> None:
        """Queue again the requests whose lease had expired, after a renewal."""
        if self._unleased:
            while self._unleased:
                heappush(self._queue, self._unleased.pop())
            self._generate_next(self._timeline.now_ns)

    def _toggle_readiness(self, attempt_id: int, side: int) -> None:
        """Count an early request or its `Ready`, which cancel out in either order."""
        if mask := self._unready_masks.pop(attempt_id, 0) ^ 1 << side:
            self._unready_masks[attempt_id] = mask
        elif (heralds := self._withheld_heralds.pop(attempt_id, None)) is not None:
            delay_ns = max(heralds[0].birth_ns - self._timeline.now_ns, 0) + self._spec.delay_ns
            self._senders[0](delay_ns, heralds[0])
            self._senders[1](delay_ns, heralds[1])

    def _drop_withheld_pair(self, attempt_id: int) -> None:
        """Reuse the slots of a pair that neither end has heard of."""
        del self._withheld_heralds[attempt_id]
        self._credit_counts[0] += 1
        self._credit_counts[1] += 1
        self._generate_next(self._timeline.now_ns)

    def _generate_next(self, input_ns: int) -> None:
        # Events can run out of order, and generation starts only after the last of its inputs.
        if input_ns > self._input_ns:
            self._input_ns = input_ns
        if not self._is_generating and self._queue and self._credit_counts[0] and self._credit_counts[1]:
            self._is_generating = True
            # The link does not wait for this process, but after a long stall it must not make pairs that are old.
            start_ns = max(self._input_ns, self._timeline.now_ns - self._max_lateness_ns)
            attempt_count = int(log(1 - self._host.random.random()) / self._log_failure) + 1
            birth_ns = start_ns + attempt_count * self._spec.attempt_period_ns
            self._timeline.schedule(birth_ns - self._lookahead_ns, self._herald_pair, birth_ns)
        if self._sharing_sides:
            self._exchange_shared_slots()

    def _exchange_shared_slots(self) -> None:
        for side in self._sharing_sides:
            needed_count = self._count_needed_credits(side)
            if self._credit_counts[side] > max(self._dedicated_counts[side], needed_count):
                self._credit_counts[side] -= 1
                self._senders[side](self._spec.delay_ns, SlotReturn(self._link, side))
            elif self._credit_counts[side] < needed_count:
                # A second credit serves the second request, which is a child of the heap's root.
                priority = min(self._queue[1:3])[0] if self._credit_counts[side] else self._queue[0][0]
                if priority < self._demand_priorities[side] - DEMAND_UPDATE_NS:
                    self._demand_priorities[side] = priority
                    self._senders[side](self._spec.delay_ns, SlotDemand(self._link, side, priority))

    def _count_needed_credits(self, side: int) -> int:
        """Return one credit for the next pair, and while that is being generated, one for the pair after it."""
        needed_count = min(len(self._queue), CREDIT_TARGET if self._is_generating else 1)
        if side != self._last_side:
            return needed_count
        other_count = self._credit_counts[1 - side]
        if not self._dedicated_counts[1 - side]:
            return min(needed_count, other_count)
        # A dedicated slot always comes back, so a credit may wait for it.
        return needed_count if other_count else min(needed_count, self._credit_counts[side])

    def _pop_leased_entry(self) -> _Entry | None:
        while self._queue:
            entry = heappop(self._queue)
            if entry[1] in self._requests:
                if self._timeline.now_ns + self._lookahead_ns < entry[4].session.expires_ns:
                    return entry
                self._unleased.append(entry)
        return None

    def _herald_pair(self, birth_ns: int) -> None:
        self._is_generating = False
        credit_counts = self._credit_counts
        entry = self._pop_leased_entry() if credit_counts[0] and credit_counts[1] else None
        now_ns = self._timeline.now_ns
        if entry is not None:
            priority, attempt_id, hop, sequence, run = entry
            host, link, spec = self._host, self._link, self._spec
            key = attempt_id - (run.number << KEY_BITS)
            is_lost = host.random.random() < spec.memory_loss_probability
            self.herald_count += 1
            run.session.report.heralds.append(
                HeraldReport(run.number, key, hop, sequence, link, birth_ns // 1000, is_lost)
            )
            if host.is_tracing:
                pair_id = run.format_pair_id(key, hop, sequence)
                host.write_trace(HeraldTrace(birth_ns, birth_ns + run.session.log_offset_ns, pair_id, link, is_lost))
            if not is_lost:
                del self._requests[attempt_id]
                credit_counts[0] -= 1
                credit_counts[1] -= 1
                report_sequence, backlog = run.session.next_sequence, len(self._queue)
                first = Herald(link, 0, run.number, key, sequence, birth_ns, hop, report_sequence, backlog)
                second = Herald(link, 1, run.number, key, sequence, birth_ns, hop, report_sequence, backlog)
                if attempt_id in self._unready_masks:
                    self._withheld_heralds[attempt_id] = (first, second)
                else:
                    # The herald leaves at `birth_ns`, however early or late this event runs.
                    delay_ns = birth_ns + spec.delay_ns - now_ns
                    self._senders[0](delay_ns, first)
                    self._senders[1](delay_ns, second)
            elif sequence + 1 < SEQUENCE_COUNT:
                heappush(self._queue, (priority, attempt_id, hop, sequence + 1, run))
            else:
                host.fault_run(run)
        self._generate_next(birth_ns)
