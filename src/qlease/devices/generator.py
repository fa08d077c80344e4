"""A simulated link generator.

A link is a server with a clock of its own. Generation starts at the latest of four declared times: the previous birth,
a slot at each end, and a request. It lasts a geometric number of attempts. An input that arrives out of order can only
move a birth that has not been heralded yet.
"""

from abc import ABC, abstractmethod
from heapq import heappop, heappush
from math import log

from qlease.devices.channel import Handlers
from qlease.devices.events import NEVER_NS
from qlease.devices.host import KEY_BITS, DeviceHost, Run, Sender
from qlease.devices.messages import (
    Credit,
    CreditRevocation,
    CutoffNotice,
    CutoffQuery,
    RecallReceipt,
    Request,
    SlotDemand,
    SlotRecall,
    SlotReturn,
)
from qlease.devices.pause_log import PauseLog
from qlease.devices.slots import lends_on_demand
from qlease.model.slots import CREDIT_TARGET, count_dedicated_slots
from qlease.model.time_units import MILLISECOND
from qlease.protocol.reports import RunPlan

# A generator repeats its demand for a slot when its most urgent request becomes this much more urgent.
DEMAND_UPDATE_NS = 10 * MILLISECOND
# A revoked credit that a request needs may wait for the other end's credit for this many round trips to that end.
REVOCATION_ROUND_TRIP_COUNT = 2


class LinkGenerator(ABC):
    """`_slots` has a heap for each end, of the times from which its credits count.

    A subclass keeps the requests and gives each pair its owner. `herald_senders` and `senders` reach the two ends, and
    the wiring sets them. A subclass that sets `_offer_side` may go ahead of that end's credits.
    """

    herald_senders: tuple[Sender, Sender]
    senders: tuple[Sender, Sender]

    def __init__(self, host: DeviceHost, link: int) -> None:
        self._host = host
        self._events = host.events
        self._pacing = host.pacing
        self._link = link
        self._spec = spec = host.testbed.links[link]
        self._log_failure = log(1 - spec.success_probability) if spec.success_probability < 1 else float("-inf")
        self._dedicated_counts = [count_dedicated_slots(host.testbed, end) for end in spec.ends]
        self._sharing_sides = [side for side, end in enumerate(spec.ends) if lends_on_demand(host.testbed, end)]
        # Shared slots are acquired in one order of all processors, so waits form no cycle. The scarcest come last.
        self._last_side = max((0, 1), key=lambda side: (len(host.testbed.neighbors[spec.ends[side]]), spec.ends[side]))
        # From a birth until its slot serves the link again: the herald, a gate, a measurement and the way back.
        processors = [host.testbed.processors[end] for end in spec.ends]
        self._reuse_ns = [2 * spec.delay_ns + end.gate_duration_ns + end.measurement_duration_ns for end in processors]
        self._demand_update_ns = host.testbed.scale(DEMAND_UPDATE_NS)
        self._slots: tuple[list[int], list[int]] = ([], [])
        self._demand_priorities = [NEVER_NS, NEVER_NS]
        # By side, whether the link must not keep the slot of its next pair.
        self._is_revoked = [False, False]
        # The previous birth, and the start and the duration of the generation in progress, if any.
        self._free_ns, self._start_ns, self._duration_ns = 0, NEVER_NS, 0
        self._offer_side: int | None = None
        # By attempt ID. A query may arrive before its request, or after its herald.
        self._cutoff_queries: dict[int, CutoffQuery] = {}
        self._pauses = PauseLog()
        self.herald_count = 0

    @abstractmethod
    def list_handlers(self) -> Handlers:
        """Return the handlers of the messages that run at their own times."""

    @abstractmethod
    def handle_request(self, request: Request) -> None:
        """Take a request as soon as it is computed."""

    @abstractmethod
    def start_run(self, run: Run, plan: RunPlan) -> None:
        """Learn of a new lease."""

    @abstractmethod
    def stop_run(self, run: int) -> None:
        """Forget the requests of `run`."""

    @abstractmethod
    def resume_unleased(self) -> None:
        """Serve again the requests whose lease had expired, after a renewal."""

    def check_timeouts(self) -> None:
        """Forget the queries that the clock has answered. A subclass faults runs with unaccounted pairs."""
        if queries := self._cutoff_queries:
            self._cutoff_queries = {
                key: query for key, query in queries.items() if query.time_ns > self._events.real_ns
            }

    def handle_cutoff_query(self, query: CutoffQuery) -> None:
        self._cutoff_queries[query.run << KEY_BITS | query.key] = query
        self._answer_cutoff_queries()

    def has_open_offer(self, run: int) -> bool:
        """Return whether a pair may still be heralded for `run`, even if that has stopped."""
        return False

    def handle_credit(self, credit: Credit) -> None:
        if not self._slots[credit.side]:
            self._postpone_generation(credit.time_ns)
        heappush(self._slots[credit.side], credit.time_ns)
        self._demand_priorities[credit.side] = NEVER_NS
        if self._start_ns > credit.time_ns or self._sharing_sides:
            self._plan_birth(credit.time_ns)

    def handle_revocation(self, revocation: CreditRevocation) -> None:
        """Return a credit unless the next pair needs it and starts in time. A slow link could starve otherwise."""
        side = revocation.side
        if not (slots := self._slots[side]):
            return
        if len(slots) == 1 and self._get_request_time_ns() < NEVER_NS:
            # The other end's credit arrives by then, unless that end is short of slots too.
            due_ns = max(slots[0], self._free_ns) + REVOCATION_ROUND_TRIP_COUNT * self._reuse_ns[1 - side]
            if self._start_ns <= max(revocation.time_ns, due_ns):
                self._is_revoked[side] = True
                return
            if revocation.time_ns < due_ns:
                self._events.schedule(due_ns, self.handle_revocation, CreditRevocation(self._link, side, due_ns))
                return
        time_ns = max(revocation.time_ns, self._free_ns)
        self._return_credit(side, time_ns)
        self._cancel_generation_without_credit(side, time_ns)
        self._plan_birth(time_ns)

    def handle_recall(self, recall: SlotRecall) -> None:
        # The receipt precedes the demands and offers that follow from the reset.
        self.senders[recall.side](RecallReceipt(self._link, recall.side, recall.time_ns))
        self.reset_side(recall.side)

    def reset_side(self, side: int) -> None:
        """Forget the credits of a processor that has restarted or recalled them."""
        self._slots[side].clear()
        self._demand_priorities[side] = self._start_ns = NEVER_NS
        self._plan_birth(self._events.real_ns)

    @abstractmethod
    def _get_request_time_ns(self) -> int:
        """Return the time from which there is work, which is `NEVER_NS` if there is none."""

    @abstractmethod
    def _list_priorities(self) -> list[int]:
        """Return the priorities of the `CREDIT_TARGET` most urgent requests, in ascending order."""

    @abstractmethod
    def _assign_pair(self, start_ns: int, birth_ns: int, delay_ns: int) -> None:
        """Herald a pair, if there is a use for it. The real clock has postponed it by `delay_ns`."""

    def _is_queued(self, attempt_id: int) -> bool:
        """Return whether the attempt's request has arrived, and waits for a generation that has not finished."""
        return False

    def _answer_cutoff_queries(self) -> None:
        is_generating = -NEVER_NS < self._start_ns < NEVER_NS - 1
        birth_ns = self._start_ns + self._duration_ns if is_generating else self._free_ns
        for attempt_id, query in list(self._cutoff_queries.items()):
            if birth_ns > query.time_ns and self._is_queued(attempt_id):
                del self._cutoff_queries[attempt_id]
                time_ns = query.time_ns + self._spec.delay_ns
                self.senders[query.side](CutoffNotice(self._link, query.side, time_ns, query.run, query.key))

    def _get_offer_time_ns(self) -> int:
        """Like `_get_request_time_ns`, for the requests whose pairs may be offered."""
        raise NotImplementedError

    def _offer_pair(self, side: int, start_ns: int, birth_ns: int, delay_ns: int) -> None:
        """Like `_assign_pair`, without a credit of `side`."""
        raise NotImplementedError

    def _postpone_generation(self, time_ns: int) -> None:
        """Have the generation in progress planned again, with the same duration, if it starts before `time_ns`."""
        if -NEVER_NS < self._start_ns < time_ns:
            self._start_ns = NEVER_NS - 1

    def _return_surplus_credits(self, side: int, time_ns: int, needed_count: int = CREDIT_TARGET) -> None:
        """Give back what an end has lent for requests that are gone. Another link may have no slot otherwise."""
        while len(self._slots[side]) > max(self._dedicated_counts[side], needed_count):
            self._return_credit(side, time_ns)

    def _return_credit(self, side: int, time_ns: int) -> None:
        """Give back the latest credit of `side`."""
        slots = self._slots[side]
        slots.sort()
        self.senders[side](SlotReturn(self._link, side, max(time_ns + self._spec.delay_ns, slots.pop())))

    def _cancel_generation_without_credit(self, side: int, time_ns: int) -> None:
        if not self._slots[side] and self._start_ns != -NEVER_NS:
            # The next generation draws its own duration, or a long one would outlast every later loan too.
            self._start_ns, self._free_ns = NEVER_NS, time_ns

    def _plan_birth(self, input_ns: int) -> None:
        """Start the next generation as early as the inputs allow. The last of them took effect at `input_ns`."""
        first_slots, second_slots = self._slots
        if first_slots and second_slots:
            start_ns = self._get_request_time_ns()
        elif self._offer_side is not None and self._slots[1 - self._offer_side]:
            start_ns = self._get_offer_time_ns()
        else:
            start_ns = NEVER_NS
        if start_ns < NEVER_NS:
            if self._free_ns > start_ns:
                start_ns = self._free_ns
            if first_slots and first_slots[0] > start_ns:
                start_ns = first_slots[0]
            if second_slots and second_slots[0] > start_ns:
                start_ns = second_slots[0]
            if start_ns < self._start_ns:
                if self._start_ns == NEVER_NS:
                    attempt_count = int(log(1 - self._host.random.random()) / self._log_failure) + 1
                    self._duration_ns = attempt_count * self._spec.attempt_period_ns
                self._start_ns = start_ns
                end_ns = start_ns + self._duration_ns
                self._events.schedule(end_ns, self._finish_generation, end_ns)
        if self._sharing_sides:
            self._exchange_shared_slots(max(input_ns, self._free_ns))
        if self._cutoff_queries and self._start_ns != -NEVER_NS:
            self._answer_cutoff_queries()

    def _exchange_shared_slots(self, time_ns: int) -> None:
        priorities = self._list_priorities()
        for side in self._sharing_sides:
            slots, needed_count = self._slots[side], self._count_needed_credits(side, len(priorities))
            if len(slots) > max(self._dedicated_counts[side], needed_count):
                self._return_surplus_credits(side, time_ns, needed_count)
                self._cancel_generation_without_credit(side, time_ns)
            elif len(slots) < needed_count:
                priority = priorities[len(slots)]
                if priority < self._demand_priorities[side] - self._demand_update_ns:
                    self._demand_priorities[side] = priority
                    self.senders[side](SlotDemand(self._link, side, time_ns + self._spec.delay_ns, priority))

    def _count_needed_credits(self, side: int, request_count: int) -> int:
        """Return one credit for the next pair, and while that is being generated, one for the pair after it."""
        needed_count = min(request_count, 1 if self._start_ns == NEVER_NS else CREDIT_TARGET)
        if side != self._last_side:
            return needed_count
        other_count = len(self._slots[1 - side])
        if not self._dedicated_counts[1 - side]:
            return min(needed_count, other_count)
        # A dedicated slot always comes back, so a credit may wait for it.
        return needed_count if other_count else min(needed_count, len(self._slots[side]))

    def _finish_generation(self, end_ns: int) -> None:
        if (start_ns := self._start_ns) + self._duration_ns != end_ns:
            return
        # However late this event runs, the pair keeps its whole lifetime: the generation starts later instead.
        delay_ns = self._events.real_ns + self._pacing.min_lead_ns - start_ns - self._duration_ns
        if delay_ns > 0:
            attempt_ns = end_ns - self._spec.attempt_period_ns
            self._pauses.add_pause(attempt_ns, attempt_ns + delay_ns)
        else:
            delay_ns = 0
        self._free_ns = birth_ns = start_ns + delay_ns + self._duration_ns
        # Heralds cause requests and credits at once. The next birth is planned after all of them.
        self._start_ns = -NEVER_NS
        if self._slots[0] and self._slots[1]:
            self._assign_pair(start_ns + delay_ns, birth_ns, delay_ns)
        elif self._offer_side is not None and self._slots[1 - self._offer_side]:
            self._offer_pair(self._offer_side, start_ns + delay_ns, birth_ns, delay_ns)
        self._start_ns = NEVER_NS
        self._plan_birth(birth_ns)

    def _use_slot(self, side: int, birth_ns: int, is_one_hop: bool) -> bool:
        """Fill the slot that has been empty for longest, and return whether the link keeps it."""
        slots = self._slots[side]
        heappop(slots)
        if self._is_revoked[side]:
            self._is_revoked[side] = False
        elif is_one_hop and len(slots) < self._dedicated_counts[side]:
            heappush(slots, birth_ns + self._reuse_ns[side])
            return True
        return False
