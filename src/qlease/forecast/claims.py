"""Claims, with which an attempt reserves a slot for each of its halves before any is generated."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator

from qlease.forecast.links import LinkNetwork, build_slot_table
from qlease.forecast.routes import Attempt
from qlease.model.calendar import MAX_CLAIMED_REQUEST_COUNT
from qlease.model.settings import Settings

# An attempt, and the positions that it has yet to claim, the next one last.
Claim = tuple[Attempt, list[int]]


class ClaimQueues:
    """Passes each claim to `handle_grant` when it has crossed its route.

    Devices avoid cycles of waits by aborting younger claims. Claiming in the order of the processors does so here.
    """

    def __init__(self, network: LinkNetwork, settings: Settings, handle_grant: Callable[[Attempt], None]) -> None:
        self._events = network.events
        self._handle_grant = handle_grant
        testbed = network.testbed
        self._tables = {
            index: build_slot_table(
                testbed, index, set(() if settings.is_pooling else testbed.neighbors[index].values())
            )
            for index in network.slots
        }
        self._limits_requests = not settings.is_pooling and not settings.has_calendars
        # By (processor, link), the claims whose pair is not born yet.
        self._request_counts = Counter[tuple[int, int]]()
        # By processor and the links that they need there.
        self._queues = defaultdict[int, dict[tuple[int, ...], deque[tuple[float, Claim]]]](dict)

    def add_claim(self, attempt: Attempt) -> None:
        route = attempt.plan.route
        self._enqueue_claim((attempt, sorted(range(len(route)), key=route.__getitem__, reverse=True)))

    def finish_request(self, attempt: Attempt, hop: int) -> None:
        """Count the pair of `hop` as born or withdrawn."""
        if self._limits_requests and attempt.plan.needs_claim:
            for processor in attempt.plan.route[hop : hop + 2]:
                self._request_counts[processor, attempt.plan.links[hop]] -= 1
                self._grant_claims(processor)

    def release_claim(self, item: tuple[Attempt, int]) -> None:
        attempt, position = item
        processor = attempt.plan.route[position]
        for link in _list_links(attempt, position):
            self._tables[processor].release_slot(link)
        self._grant_claims(processor)

    def _enqueue_claim(self, claim: Claim) -> None:
        attempt, positions = claim
        processor, links = attempt.plan.route[positions[-1]], tuple(sorted(_list_links(attempt, positions[-1])))
        self._queues[processor].setdefault(links, deque()).append((self._events.now_ns, claim))
        self._grant_claims(processor)

    def _grant_claims(self, processor: int) -> None:
        """Grant the oldest claims. None overtakes a blocked one that needs the same link."""
        queues, table, blocked_links = self._queues[processor], self._tables[processor], set[int]()
        while heads := [
            (queue[0][0], links) for links, queue in queues.items() if queue and blocked_links.isdisjoint(links)
        ]:
            _, links = min(heads)
            if not self._has_capacity(processor, links):
                blocked_links.update(links)
                continue
            for link in links:
                table.take_slot(link)
                self._request_counts[processor, link] += self._limits_requests
            self._pass_claim(queues[links].popleft()[1])

    def _has_capacity(self, processor: int, links: tuple[int, ...]) -> bool:
        table = self._tables[processor]
        return sum(map(table.count_borrowed_slots, links)) <= table.shared_count and all(
            table.used_counts[link] < table.max_link_slot_count
            and self._request_counts[processor, link] < MAX_CLAIMED_REQUEST_COUNT
            for link in links
        )

    def _pass_claim(self, claim: Claim) -> None:
        attempt, positions = claim
        positions.pop()
        if positions:
            self._events.schedule(
                self._events.now_ns + attempt.plan.delays_ns[-len(positions)], self._enqueue_claim, claim
            )
        else:
            self._events.schedule(self._events.now_ns, self._handle_grant, attempt)


def _list_links(attempt: Attempt, position: int) -> Iterator[int]:
    return (attempt.plan.links[hop] for hop in attempt.plan.adjacent_hops[position])
