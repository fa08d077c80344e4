"""The policies `reserve-ahead` and `greedy`, under which a pair is generated for one attempt."""

import math
from collections.abc import Callable, Iterable, Sequence
from heapq import heappop, heappush
from itertools import count

from qlease.forecast.attempts import AttemptRunner, ResultHandler
from qlease.forecast.calendars import Calendars
from qlease.forecast.links import Link, LinkNetwork, Priority, SlotTable
from qlease.forecast.routes import Attempt, RoutePlan
from qlease.model.calendar import RELEASABLE_ATTEMPT_COUNT, compute_backlog_limit
from qlease.model.settings import Settings
from qlease.model.slots import CREDIT_TARGET


class _RequestLink(Link):
    """Serves requests by priority. `booked_attempts` are those of longer routes."""

    def __init__(self, network: LinkNetwork, index: int, handle_birth: Callable[[Attempt, int], None]) -> None:
        super().__init__(network, index)
        self.booked_attempts: set[Attempt] = set()
        self.backlog_limit = compute_backlog_limit(network.testbed, index)
        self._handle_birth = handle_birth
        self._requests: list[tuple[Priority, int, Attempt, int]] = []
        self._sequences = count()

    def add_request(self, request: tuple[Priority, Attempt, int]) -> None:
        priority, attempt, hop = request
        if attempt.is_open:
            heappush(self._requests, (priority, next(self._sequences), attempt, hop))
            if len(attempt.plan.links) > 1:
                self.booked_attempts.add(attempt)
            self.start_generation()

    def get_priority(self) -> Priority | None:
        while self._requests and not self._requests[0][2].is_open:
            heappop(self._requests)
        return self._requests[0][0] if self._requests else None

    def _may_take_slot(self, table: SlotTable) -> bool:
        if self.booked_attempts:
            return table.used_counts[self.index] < table.max_link_slot_count
        return table.used_counts[self.index] < max(table.dedicated_count, CREDIT_TARGET)

    def _assign_pair(self) -> None:
        _, _, attempt, hop = heappop(self._requests)
        self.booked_attempts.discard(attempt)
        self._handle_birth(attempt, hop)


class ReserveAheadRunner(AttemptRunner):
    """Links serve bookings by their start, and then one-hop requests by their longest remaining path."""

    def __init__(
        self, network: LinkNetwork, settings: Settings, handle_result: ResultHandler, links: Iterable[int]
    ) -> None:
        super().__init__(network, settings, handle_result)
        self._links = {index: _RequestLink(network, index, self._handle_birth) for index in links}
        network.links.update(self._links)
        self._calendars = Calendars(network.testbed, settings.calendar_slack)
        self._releases_bookings = (
            settings.has_calendars and settings.claim_protocol == "calendar-release" and settings.swapping == "parallel"
        )
        self._last_starts_ns: dict[RoutePlan, float] = {}

    def _choose_route(self, plan: RoutePlan, alternatives: Sequence[RoutePlan]) -> RoutePlan:
        """With calendars, take the multi-hop route whose latest booking is earliest."""
        if len(alternatives) == 1 or len(plan.links) == 1 or not self._settings.has_calendars:
            return plan
        starts_ns = self._last_starts_ns
        plan = min((item for item in alternatives if len(item.links) > 1), key=lambda item: starts_ns.get(item, 0))
        generation_ns = self._links[plan.links[0]].spec.mean_generation_ns
        starts_ns[plan] = max(starts_ns.get(plan, 0), self._events.now_ns) + generation_ns
        return plan

    def _request_pairs(self, attempt: Attempt) -> None:
        plan, now_ns = attempt.plan, self._events.now_ns
        if len(plan.links) == 1:
            priority = (1, attempt.ready.base, -attempt.ready.operation.remaining_path_ns)
            self._events.schedule(
                now_ns + plan.delays_ns[0], self._links[plan.links[0]].add_request, (priority, attempt, 0)
            )
            return
        start_ns = now_ns + plan.timing.propagation_ns + max(plan.delays_ns)
        if self._settings.has_calendars:
            self._last_starts_ns[plan] = start_ns = self._calendars.find_start_ns(plan, start_ns)
            self._calendars.add_booking(attempt, start_ns, now_ns)
        attempt.start_ns = start_ns
        # A release must reach the whole route before its requests leave.
        check_ns = start_ns - 3 * max(plan.delays_ns) - plan.timing.propagation_ns
        if self._releases_bookings and check_ns > now_ns and attempt.index < RELEASABLE_ATTEMPT_COUNT:
            self._events.schedule(check_ns, self._check_backlog, attempt)
        else:
            self._events.schedule(start_ns, self._start_generation, attempt)

    def _check_backlog(self, attempt: Attempt) -> None:
        for hop, index in enumerate(attempt.plan.links):
            if len(self._links[index].booked_attempts) >= self._links[index].backlog_limit:
                self._abort_attempt(attempt, hop, self._events.now_ns)
                return
        self._events.schedule(attempt.start_ns, self._start_generation, attempt)

    def _start_generation(self, attempt: Attempt) -> None:
        hops, step = range(len(attempt.plan.links)), attempt.plan.generation_step
        for hop in hops[::step][:1] if step else hops:
            self._links[attempt.plan.links[hop]].add_request(((0, 0, attempt.start_ns), attempt, hop))

    def _handle_birth(self, attempt: Attempt, hop: int) -> None:
        plan, births_ns = attempt.plan, attempt.births_ns
        births_ns[hop] = self._events.now_ns
        herald_ns = births_ns[hop] + plan.delays_ns[hop]
        if len(births_ns) == 1:
            self._measure_ends(attempt, herald_ns, herald_ns)
            return
        self._close_request(attempt, hop)
        for other in (hop - 1, hop + 1):
            if 0 <= other < len(births_ns) and births_ns[other] < math.inf:
                start_ns = max(herald_ns, births_ns[other] + plan.delays_ns[other])
                if not self._swap_halves(attempt, max(hop, other), start_ns):
                    return
        if math.inf in births_ns:
            self._schedule_cutoffs(attempt, hop)
            if plan.generation_step:
                hop += plan.generation_step
                request = ((0, 0, attempt.start_ns), attempt, hop)
                self._events.schedule(
                    herald_ns + plan.delays_ns[hop], self._links[plan.links[hop]].add_request, request
                )
        else:
            self._join_route(attempt, births_ns[0] + plan.delays_ns[0], births_ns[-1] + plan.delays_ns[-1])

    def _schedule_cutoffs(self, attempt: Attempt, hop: int) -> None:
        """Time out the missing hops on each side of the swapped span that has `hop`.

        The processor beside one knows the birth of its own half, and those of the whole span if that includes an end.
        """
        births_ns, first, last = attempt.births_ns, hop, hop
        while first > 0 and births_ns[first - 1] < math.inf:
            first -= 1
        while last + 1 < len(births_ns) and births_ns[last + 1] < math.inf:
            last += 1
        has_end = first == 0 or last + 1 == len(births_ns)
        for held, missing in ((first, first - 1), (last, last + 1)):
            if 0 <= missing < len(births_ns) and (has_end or held == hop):
                oldest_ns = min(births_ns[first : last + 1]) if has_end else births_ns[held]
                cutoff_ns = oldest_ns + attempt.plan.timing.hop_windows_ns[missing] + attempt.plan.delays_ns[missing]
                self._events.schedule(cutoff_ns, self._check_cutoff, (attempt, missing, max(held, missing)))

    def _check_cutoff(self, item: tuple[Attempt, int, int]) -> None:
        attempt, hop, position = item
        if attempt.is_open and attempt.births_ns[hop] == math.inf:
            self._abort_attempt(attempt, position, self._events.now_ns)

    def _abort_attempt(self, attempt: Attempt, position: int, time_ns: float) -> None:
        super()._abort_attempt(attempt, position, time_ns)
        for hop, birth_ns in enumerate(attempt.births_ns):
            if birth_ns == math.inf:
                self._links[attempt.plan.links[hop]].booked_attempts.discard(attempt)
                self._close_request(attempt, hop)
        for processor in attempt.plan.route:
            self._network.start_links(processor)

    def _close_request(self, attempt: Attempt, hop: int) -> None:
        self._calendars.close_booking(attempt, hop)
        self._claims.finish_request(attempt, hop)
