"""The generator's side of `offers`."""

from collections import deque
from heapq import heappop, heappush
from itertools import islice

from qlease.devices.events import NEVER_NS
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Credit, Offer
from qlease.devices.offers import OfferMatcher
from qlease.devices.request_generator import QueueEntry, RequestGenerator
from qlease.model.time_units import MILLISECOND

# The remote end may hold the pair of an offer that is still open this long after its latest birth. Only a rollback
# makes that pair final.
OFFER_TIMEOUT_NS = 200 * MILLISECOND


class OfferingGenerator(RequestGenerator):
    """Offers the pairs of booked requests if exactly one end is on another worker, and both lend without a demand."""

    def __init__(self, host: DeviceHost, link: int) -> None:
        super().__init__(host, link)
        layout, ends = host.layout, self._spec.ends
        remote_sides = [side for side in (0, 1) if layout.processor_workers[ends[side]] != layout.link_workers[link]]
        self._remote_side = remote_sides[0] if len(remote_sides) == 1 and not self._sharing_sides else None
        self._matcher = OfferMatcher(1, self._close_offer)
        self._offered_entries: deque[QueueEntry] = deque()
        self._offered_times_ns: deque[int] = deque()
        # This many of the oldest open offers have timed out, and no longer hold a slot of the local end.
        self._expired_offer_count = 0
        # The runs and herald numbers of the open offers whose pairs are recorded.
        self._recorded_offers: set[tuple[int, int]] = set()

    def handle_credit(self, credit: Credit) -> None:
        if credit.side == self._offer_side:
            self._matcher.add_credit(credit.time_ns)
            if not self._matcher.credit_times_ns:
                self._plan_birth(credit.time_ns)
                return
            self._matcher.credit_times_ns.clear()
        RequestGenerator.handle_credit(self, credit)

    def reset_side(self, side: int) -> None:
        if side == self._remote_side:
            # Both workers count credits from here on.
            self._offer_side = side
            for offer in islice(self._matcher.offers, self._expired_offer_count, None):
                heappush(self._slots[1 - side], offer.start_ns)
            runs = [entry[6] for entry in self._offered_entries]
            for offer, entry in zip(self._matcher.offers, self._offered_entries, strict=True):
                self._record_offer(offer, entry, offer.max_delay_ns)
            self._recorded_offers.clear()
            self._matcher.reset()
            self._offered_entries.clear()
            self._offered_times_ns.clear()
            self._expired_offer_count = 0
            self._return_surplus_credits(1 - side, self._free_ns)
            # The remote end may have used these pairs, so their IDs must never be heralded again.
            for run in runs:
                self._host.timeline.schedule(0, self._host.fault_run, run)
        super().reset_side(side)

    def check_timeouts(self) -> None:
        """Report the pair of each overdue offer, with its latest birth, and ask for a rollback."""
        super().check_timeouts()
        limit_ns = self._events.real_ns - OFFER_TIMEOUT_NS
        for index, (offer, entry) in enumerate(list(zip(self._matcher.offers, self._offered_entries, strict=True))):
            if offer.time_ns + offer.max_delay_ns < limit_ns:
                self._record_offer(offer, entry, offer.max_delay_ns)
                self._host.fault_run(entry[6])
                if index == self._expired_offer_count:
                    self._expired_offer_count += 1
                    self._restore_credit(1 - offer.side, limit_ns, self._events.real_ns)

    def has_open_offer(self, run: int) -> bool:
        return any(offer.run == run for offer in self._matcher.offers)

    def _is_queued(self, attempt_id: int) -> bool:
        return super()._is_queued(attempt_id) and all(entry[1] != attempt_id for entry in self._offered_entries)

    def _get_offer_time_ns(self) -> int:
        if self._queue and not self._queue[0][5].is_one_hop:
            return 0
        return min([time_ns for time_ns, entry in self._arriving if not entry[5].is_one_hop], default=NEVER_NS)

    def _offer_pair(self, side: int, start_ns: int, birth_ns: int, delay_ns: int) -> None:
        if (entry := self._pop_leased_entry(birth_ns)) is None:
            return
        _, _, _, request_delay_ns, sequence, request, run = entry
        if request.is_one_hop:
            heappush(self._queue, entry)
            return
        clock_ns = birth_ns - self._events.offset_ns
        offer = Offer(
            *(self._link, side, birth_ns + self._spec.delay_ns, run.number, request.key, sequence, clock_ns, start_ns),
            hop=request.hop,
            backlog=len(self._queue),
            is_delayed=delay_ns + request_delay_ns > self._max_delay_ns,
            pause_ns=self._measure_pause(entry, birth_ns),
            duration_ns=birth_ns - start_ns,
            max_delay_ns=min(run.session.expires_ns - clock_ns - 1, self._host.testbed.lifetime_ns),
            credit_count=self._matcher.credit_count,
            is_lost=self._host.random.random() < self._spec.memory_loss_probability,
            incarnation=run.session.identity[1],
            reserved_number=run.session.reserve_herald_number(),
        )
        heappop(self._slots[1 - side])
        self._offered_entries.append(entry)
        self._offered_times_ns.append(self._host.timeline.now_ns)
        self._matcher.add_offer(offer)
        self.senders[side](offer)

    def _record_offer(self, offer: Offer, entry: QueueEntry, delay_ns: int) -> None:
        """Record the pair of an open offer, unless that is done, with a birth that is postponed by `delay_ns`."""
        if (key := (offer.run, offer.reserved_number)) not in self._recorded_offers:
            self._recorded_offers.add(key)
            birth_ns = offer.start_ns + offer.duration_ns + delay_ns
            self._record_herald(entry, birth_ns, offer.is_lost, offer.reserved_number)

    def _close_offer(self, offer: Offer, delay_ns: int | None) -> None:
        entry, key = self._offered_entries.popleft(), (offer.run, offer.reserved_number)
        offered_ns = self._offered_times_ns.popleft()
        if delay_ns is not None:
            self._record_offer(offer, entry, delay_ns)
        elif key not in self._recorded_offers:
            entry[6].session.report.unused_herald_numbers.append(offer.reserved_number)
        self._recorded_offers.discard(key)
        if is_expired := self._expired_offer_count > 0:
            self._expired_offer_count -= 1
        elif delay_ns is None or offer.is_lost:
            self._restore_credit(1 - offer.side, offer.start_ns, offer.time_ns)
        if delay_ns is None:
            heappush(self._queue, entry)
            return
        start_ns = offer.start_ns + delay_ns
        birth_ns = start_ns + offer.duration_ns
        self._free_ns = max(self._free_ns, birth_ns)
        self._postpone_generation(birth_ns)
        flags = (offer.is_lost, offer.is_delayed, offer.side, is_expired)
        self._herald_pair(entry, offer.reserved_number, start_ns, birth_ns, *flags, offered_ns)

    def _restore_credit(self, side: int, empty_ns: int, time_ns: int) -> None:
        """At `time_ns`, take back from an offer the slot of `side`, which is empty from `empty_ns` on."""
        heappush(self._slots[side], empty_ns)
        self._return_surplus_credits(side, time_ns)
