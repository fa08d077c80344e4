"""The policy `reserve-after-herald`, under which links fill pools, and the shard reserves their pairs."""

import functools
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from qlease.forecast.attempts import AttemptRunner, ResultHandler
from qlease.forecast.links import Link, LinkNetwork, Priority, SlotTable
from qlease.forecast.routes import Attempt, RoutePlan
from qlease.model.settings import POOLING_TICK_DIVISOR, Settings
from qlease.model.slots import CREDIT_TARGET
from qlease.model.time_units import MICROSECOND
from qlease.protocol.pacing import POOL_PACING
from qlease.protocol.pooling import (
    choose_receiving_end,
    compute_holding_ns,
    compute_margin_ns,
    compute_pool_round,
    compute_pool_timing,
    get_herald_delay_ns,
)


@dataclass(slots=True, eq=False)
class _Pair:
    birth_ns: float


class _PoolLink(Link):
    """Generates for the `requests` that its `pairs` do not cover, and spare pairs in its dedicated slots.

    The shard knows the unreserved `listed_pairs`, oldest first. `paused_requests` wait for their route's next round.
    """

    def __init__(
        self,
        network: LinkNetwork,
        index: int,
        margin_ns: int,
        batching_ns: float,
        handle_listing: Callable[[int], None],
    ) -> None:
        super().__init__(network, index)
        self.pairs: set[_Pair] = set()
        self.listed_pairs: list[_Pair] = []
        self.requests: set[Attempt] = set()
        self.paused_requests: set[Attempt] = set()
        self._handle_listing = handle_listing
        self._holding_ns = compute_holding_ns(network.testbed, index, margin_ns)
        self._herald_delay_ns = get_herald_delay_ns(network.testbed, index) + batching_ns

    def add_request(self, attempt: Attempt) -> None:
        if attempt.is_open:
            self.paused_requests.discard(attempt)
            self.requests.add(attempt)
            self.start_generation()

    def pause_request(self, attempt: Attempt) -> None:
        if attempt in self.requests:
            self.requests.remove(attempt)
            self.paused_requests.add(attempt)

    def withdraw_request(self, item: tuple[Attempt, _Pair | None]) -> None:
        attempt, pair = item
        self.requests.discard(attempt)
        self.paused_requests.discard(attempt)
        self.pairs -= {pair}
        self.start_generation()

    def get_priority(self) -> Priority | None:
        if len(self.requests) > len(self.pairs):
            return (0, len(self.pairs))
        return None if self.paused_requests else (1,)

    def _may_take_slot(self, table: SlotTable) -> bool:
        """Only a link with few dedicated slots borrows, and not for a spare pair."""
        if not table.count_borrowed_slots(self.index):
            return True
        may_borrow = table.dedicated_count < CREDIT_TARGET and len(self.requests) > len(self.pairs)
        return may_borrow and table.used_counts[self.index] < table.max_link_slot_count

    def _assign_pair(self) -> None:
        self.pairs.add(pair := _Pair(self._events.now_ns))
        self._events.schedule(pair.birth_ns + self._herald_delay_ns, self._list_pair, pair)
        self._events.schedule(pair.birth_ns + self._holding_ns, self._drop_pair, pair)

    def _list_pair(self, pair: _Pair) -> None:
        self.listed_pairs.append(pair)
        self._handle_listing(self.index)

    def _drop_pair(self, pair: _Pair) -> None:
        if pair in self.listed_pairs:
            self.listed_pairs.remove(pair)
            self.pairs.remove(pair)
            for end in self.spec.ends:
                self.release_slot(end, self._events.now_ns)
            self.start_generation()


class PoolRunner(AttemptRunner):
    """`commit_ns` is the shard's measured commit latency."""

    def __init__(
        self,
        network: LinkNetwork,
        settings: Settings,
        handle_result: ResultHandler,
        links: Iterable[int],
        commit_ns: int,
    ) -> None:
        super().__init__(network, settings, handle_result)
        testbed, margin_ns = network.testbed, compute_margin_ns(network.testbed, settings)
        # A report waits for its worker's tick and for the next log entry. A measured commit includes the latter.
        tick_ns = settings.worker_tick_us * MICROSECOND / POOLING_TICK_DIVISOR
        self._max_batching_ns = tick_ns + POOL_PACING.entry_interval_ns
        self._commit_ns = max(commit_ns - POOL_PACING.entry_interval_ns / 2, 0)
        self._links = {
            index: _PoolLink(network, index, margin_ns, self._max_batching_ns / 2, self._reserve_pairs)
            for index in links
        }
        network.links.update(self._links)
        self._get_timing = functools.cache(lambda plan: compute_pool_timing(testbed, plan.route, margin_ns))
        self._get_round = functools.cache(lambda plan: compute_pool_round(testbed, plan.route, margin_ns))
        # By route, the attempts that the shard knows to be ready.
        self._queues: dict[RoutePlan, deque[Attempt]] = {}
        self._link_plans = defaultdict[int, list[RoutePlan]](list)
        for link in self._links.values():
            link.start_generation()

    def _request_pairs(self, attempt: Attempt) -> None:
        """A demand crosses a longer route from `attempt.origin`, and each end reports its readiness to the shard."""
        plan, now_ns = attempt.plan, self._events.now_ns
        offsets_ns, attempt.start_ns = plan.timing.offsets_ns, now_ns
        ready_ns = attempt.ready.ready_ns
        demanded_ns = [now_ns + plan.delays_ns[0]] * 2
        if len(plan.links) > 1:
            demanded_ns = [now_ns + abs(offset_ns - offsets_ns[attempt.origin]) for offset_ns in offsets_ns]
            ready_ns = demanded_ns[0], demanded_ns[-1]
        for hop, index in enumerate(plan.links):
            self._events.schedule(max(demanded_ns[hop : hop + 2]), self._links[index].add_request, attempt)
        reported_ns = max(ready_ns[end] + plan.processors[end].one_way_delay_ns for end in (0, -1))
        self._events.schedule(
            reported_ns + self._network.random.random() * self._max_batching_ns, self._enqueue_attempt, attempt
        )
        if pool_round := self._get_round(plan):
            self._events.schedule(now_ns + plan.timing.propagation_ns + pool_round.active_ns, self._end_round, attempt)

    def _end_round(self, attempt: Attempt) -> None:
        if attempt.is_open and (pool_round := self._get_round(attempt.plan)):
            now_ns = self._events.now_ns
            for link in map(self._links.__getitem__, attempt.plan.links):
                link.pause_request(attempt)
                self._events.schedule(now_ns + pool_round.period_ns - pool_round.active_ns, link.add_request, attempt)
            self._events.schedule(now_ns + pool_round.period_ns, self._end_round, attempt)

    def _abort_attempt(self, attempt: Attempt, position: int, time_ns: float) -> None:
        """An attempt that is still open has no reservation, so it withdraws its requests."""
        if attempt.is_open:
            if attempt in (queue := self._queues.get(attempt.plan, deque())):
                queue.remove(attempt)
            for link in attempt.plan.links:
                self._events.schedule(time_ns, self._links[link].withdraw_request, (attempt, None))
        super()._abort_attempt(attempt, position, time_ns)

    def _enqueue_attempt(self, attempt: Attempt) -> None:
        if not attempt.is_open:
            return
        plan = attempt.plan
        if plan not in self._queues:
            self._queues[plan] = deque()
            for link in plan.links:
                self._link_plans[link].append(plan)
        self._queues[plan].append(attempt)
        self._reserve_pairs(plan.links[0])

    def _reserve_pairs(self, link: int) -> None:
        """Give the waiting attempts on `link`, oldest first, either a usable pair on every hop or none."""
        plans = [plan for plan in self._link_plans[link] if self._queues[plan]]
        while plans:
            plan = min(plans, key=lambda plan: self._queues[plan][0].start_ns)
            queue = self._queues[plan]
            if pairs := self._choose_pairs(queue[0]):
                self._assign_pairs(queue.popleft(), pairs)
            if not (pairs and queue):
                plans.remove(plan)

    def _choose_pairs(self, attempt: Attempt) -> list[_Pair]:
        """Return the oldest usable pair of each hop, or after a failed attempt the newest."""
        oldest_ns, pairs = self._events.now_ns - self._get_timing(attempt.plan).max_reservation_age_ns, []
        for link in attempt.plan.links:
            if not (usable := [pair for pair in self._links[link].listed_pairs if pair.birth_ns >= oldest_ns]):
                return []
            pairs.append(usable[-1 if attempt.index else 0])
        return pairs

    def _assign_pairs(self, attempt: Attempt, pairs: list[_Pair]) -> None:
        """The reservation reaches one end, and travels along the route from there."""
        plan, offsets_ns = attempt.plan, attempt.plan.timing.offsets_ns
        receiver = plan.route.index(choose_receiving_end(self._network.testbed, plan.route))
        received_ns = self._events.now_ns + self._commit_ns + plan.processors[receiver].one_way_delay_ns
        assigned_ns = [received_ns + abs(offset_ns - offsets_ns[receiver]) for offset_ns in offsets_ns]
        attempt.is_open = False
        for hop, pair in enumerate(pairs):
            link, attempt.births_ns[hop] = self._links[plan.links[hop]], pair.birth_ns
            link.listed_pairs.remove(pair)
            self._events.schedule(max(assigned_ns[hop : hop + 2]), link.withdraw_request, (attempt, pair))
        max_age_ns = self._get_timing(plan).max_assignment_age_ns
        for position in sorted(range(len(plan.route)), key=assigned_ns.__getitem__):
            if any(assigned_ns[position] - pairs[hop].birth_ns > max_age_ns for hop in plan.adjacent_hops[position]):
                self._abort_attempt(attempt, position, assigned_ns[position])
                return
            if 0 < position < len(pairs) and not self._swap_halves(attempt, position, assigned_ns[position]):
                return
        self._join_route(attempt, assigned_ns[0], assigned_ns[-1])
