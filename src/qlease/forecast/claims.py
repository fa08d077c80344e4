"""Claims, with which an attempt reserves a slot for each of its halves before any is generated."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable

from qlease.forecast.links import LinkNetwork, build_slot_table
from qlease.forecast.routes import Attempt, Route
from qlease.model.calendar import MAX_BACKOFF_FACTOR, MAX_CLAIMED_REQUEST_COUNT, TIME_SLICE_FACTOR
from qlease.model.settings import Settings

_CHECKS_PER_TIME_SLICE = 2

# The links that a claim needs at one processor.
Links = tuple[int, ...]


class ClaimQueues:
    """Passes each claim to `handle_grant` when it has crossed its route, or to `handle_conflict` if it is aborted.

    Devices avoid cycles of waits by aborting younger claims. Claiming in the order of the processors does so here.
    """

    def __init__(
        self,
        network: LinkNetwork,
        settings: Settings,
        handle_grant: Callable[[Attempt], None],
        handle_conflict: Callable[[Attempt, int, float], None],
    ) -> None:
        self._network = network
        self._events = network.events
        self._handle_grant = handle_grant
        self._handle_conflict = handle_conflict
        neighbors = network.testbed.neighbors
        self._tables = {
            index: build_slot_table(
                network.testbed, index, set(() if settings.is_pooling else neighbors[index].values())
            )
            for index in network.slots
        }
        self._time_slice_ns = TIME_SLICE_FACTOR * network.testbed.lifetime_ns
        self._limits_requests = not settings.is_pooling and not settings.has_calendars
        self._backs_off = self._limits_requests and settings.claim_protocol == "try-release"
        # By (processor, link), the claims whose pair is not born yet.
        self._request_counts = Counter[tuple[int, int]]()
        # By processor, the waiting claims with their times of arrival.
        self._queues = defaultdict[int, dict[Links, deque[tuple[float, Attempt]]]](dict)
        # By route, the open claims, and those beyond `RoutePlan.max_claim_count`.
        self._open_counts = Counter[Route]()
        self._backlogs = defaultdict[Route, deque[Attempt]](deque)

    def add_claim(self, attempt: Attempt) -> None:
        generation_ns = self._network.links[attempt.plan.links[0]].spec.mean_generation_ns
        backoff_ns = self._network.random.random() * attempt.index * generation_ns * (not self._should_wait(attempt))
        self._events.schedule(self._events.now_ns + backoff_ns, self._open_claim, attempt)

    def finish_request(self, attempt: Attempt, hop: int) -> None:
        """Count the pair of `hop` as born or withdrawn."""
        if self._limits_requests:
            for position in attempt.claimed_positions.intersection((hop, hop + 1)):
                self._request_counts[attempt.plan.route[position], attempt.plan.links[hop]] -= 1
                self._grant_claims(attempt.plan.route[position])

    def release_claim(self, item: tuple[Attempt, int]) -> None:
        attempt, position = item
        route = attempt.plan.route
        if position in attempt.claimed_positions:
            for link in _list_links(attempt, position):
                self._tables[route[position]].release_slot(link)
            self._grant_claims(route[position])
        if position == attempt.plan.claim_order[0]:
            self._open_counts[route] -= 1
            if self._backlogs[route]:
                self._open_claim(self._backlogs[route].popleft())

    def _should_wait(self, attempt: Attempt) -> bool:
        return not self._backs_off or attempt.index > MAX_BACKOFF_FACTOR

    def _open_claim(self, attempt: Attempt) -> None:
        if self._open_counts[attempt.plan.route] < attempt.plan.max_claim_count:
            self._open_counts[attempt.plan.route] += 1
            self._enqueue_claim(attempt)
        else:
            self._backlogs[attempt.plan.route].append(attempt)

    def _enqueue_claim(self, attempt: Attempt) -> None:
        position = attempt.plan.claim_order[len(attempt.claimed_positions)]
        processor, links = attempt.plan.route[position], _list_links(attempt, position)
        if self._should_wait(attempt) or self._has_capacity(processor, links):
            self._queues[processor].setdefault(links, deque()).append((self._events.now_ns, attempt))
            self._grant_claims(processor)
        else:
            self._handle_conflict(attempt, position, self._events.now_ns)

    def _grant_claims(self, processor: int) -> None:
        """Grant the oldest claims. None overtakes a blocked one that needs the same link."""
        queues, blocked_links = self._queues[processor], set[int]()
        while heads := [
            (queue[0][0], links) for links, queue in queues.items() if queue and blocked_links.isdisjoint(links)
        ]:
            _, links = min(heads)
            if not self._has_capacity(processor, links):
                blocked_links.update(links)
                continue
            for link in links:
                self._tables[processor].take_slot(link)
                self._request_counts[processor, link] += self._limits_requests
            self._pass_claim(queues[links].popleft()[1])

    def _has_capacity(self, processor: int, links: Links) -> bool:
        table = self._tables[processor]
        return sum(map(table.count_borrowed_slots, links)) <= table.shared_count and all(
            table.used_counts[link] < table.max_link_slot_count
            and self._request_counts[processor, link] < MAX_CLAIMED_REQUEST_COUNT
            for link in links
        )

    def _pass_claim(self, attempt: Attempt) -> None:
        plan, hop, now_ns = attempt.plan, len(attempt.claimed_positions), self._events.now_ns
        attempt.claimed_positions.add(plan.claim_order[hop])
        if hop < len(plan.links):
            self._events.schedule(now_ns + plan.delays_ns[hop], self._enqueue_claim, attempt)
        else:
            self._events.schedule(now_ns, self._handle_grant, attempt)
            self._events.schedule(now_ns + self._time_slice_ns, self._preempt_claim, attempt)

    def _preempt_claim(self, attempt: Attempt) -> None:
        """Abort `attempt` at a processor where it has no half and another claim waits, once it has had a time slice."""
        if not attempt.is_open:
            return
        plan, now_ns = attempt.plan, self._events.now_ns
        if now_ns >= attempt.start_ns + self._time_slice_ns:
            for position, hops in enumerate(plan.adjacent_hops):
                has_half = any(attempt.births_ns[hop] < math.inf for hop in hops)
                if not has_half and any(self._queues[plan.route[position]].values()):
                    self._handle_conflict(attempt, position, now_ns)
                    return
        check_ns = max(attempt.start_ns + self._time_slice_ns, now_ns + self._time_slice_ns / _CHECKS_PER_TIME_SLICE)
        self._events.schedule(check_ns, self._preempt_claim, attempt)


def _list_links(attempt: Attempt, position: int) -> Links:
    return tuple(sorted(attempt.plan.links[hop] for hop in attempt.plan.adjacent_hops[position]))
