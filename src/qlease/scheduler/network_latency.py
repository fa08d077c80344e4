"""The measured latency of the real network between the workers."""

from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

from qlease.model.layout import Layout

# Two workers in ascending order, or one worker twice for its path to the relays.
Path = tuple[int, int]
# Stands for the commit of a log entry, which `reserve-after-herald` needs within the lifetime.
COMMIT_PATH: Path = (-1, -1)


class RouteLatency(NamedTuple):
    """The first three are one way: from end to end, over the slowest hop, and to a generator on a third worker.

    The others are the longest round trips: from a link's generator to its ends, to the relays, and of a commit.
    `meeting_ns` is the round trip from the processor nearest the middle to its nearer end.
    """

    transit_ns: int = 0
    crossing_ns: int = 0
    detour_ns: int = 0
    herald_ns: int = 0
    relay_ns: int = 0
    commit_ns: int = 0
    meeting_ns: int = 0


def build_path(first_worker: int, second_worker: int) -> Path:
    return (first_worker, second_worker) if first_worker < second_worker else (second_worker, first_worker)


def list_paths(layout: Layout) -> set[Path]:
    """Return every path that link messages or corrections take."""
    workers = layout.processor_workers
    paths = {(worker, worker) for worker in workers}
    for (first, second), generator in zip(layout.testbed.links, layout.link_workers, strict=True):
        hosts = (workers[first], generator, workers[second], workers[first])
        paths.update(build_path(*pair) for pair in pairwise(hosts) if pair[0] != pair[1])
    return paths


class NetworkLatency:
    """`round_trips_ns` may omit the paths whose latency is negligible."""

    def __init__(self, layout: Layout, round_trips_ns: Mapping[Path, int]) -> None:
        self.round_trips_ns = round_trips_ns
        self._layout = layout

    def compute_route_latency(self, route: Sequence[int], links: Sequence[int], factor: float) -> RouteLatency:
        """Return `factor` times the latency of `route`, whose hops are `links`."""
        layout = self._layout
        workers = [layout.processor_workers[processor] for processor in route]
        hops_ns = [self._get_round_trip_ns(*pair) for pair in pairwise(workers)]
        heralds_ns = [
            [self._get_round_trip_ns(layout.link_workers[link], worker) for worker in ends]
            for link, ends in zip(links, pairwise(workers), strict=True)
        ]
        relay_ns = max(self.round_trips_ns.get((worker, worker), 0) for worker in workers)
        one_way_ns = (sum(hops_ns) / 2, max(hops_ns) / 2, max(map(min, heralds_ns)) / 2)
        meeting_ns = max(min(offset_ns, sum(hops_ns) - offset_ns) for offset_ns in accumulate(hops_ns))
        commit_ns = self.round_trips_ns.get(COMMIT_PATH, 0)
        times_ns = (*one_way_ns, max(map(max, heralds_ns)), relay_ns, commit_ns, meeting_ns)
        return RouteLatency(*(round(factor * time_ns) for time_ns in times_ns))

    def _get_round_trip_ns(self, first_worker: int, second_worker: int) -> int:
        if first_worker == second_worker:
            return 0
        return self.round_trips_ns.get(build_path(first_worker, second_worker), 0)
