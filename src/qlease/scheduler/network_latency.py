"""The measured latency of the real network between the workers."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from qlease.model.layout import Layout

# Two workers in ascending order, or one worker twice for its path to the relays.
Path = tuple[int, int]


class RouteLatency(NamedTuple):
    """One-way times from end to end and over the slowest hop, then round trips from an end to its link's generator, and
    the longest from a worker to its relays.
    """

    transit_ns: int = 0
    crossing_ns: int = 0
    mean_herald_ns: int = 0
    max_herald_ns: int = 0
    relay_ns: int = 0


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
        heralds_ns = [self._get_round_trip_ns(layout.link_workers[links[end]], workers[end]) for end in (0, -1)]
        relay_ns = max(self.round_trips_ns.get((worker, worker), 0) for worker in workers)
        times_ns = (sum(hops_ns) / 2, max(hops_ns) / 2, sum(heralds_ns) / 2, max(heralds_ns), relay_ns)
        return RouteLatency(*(round(factor * time_ns) for time_ns in times_ns))

    def _get_round_trip_ns(self, first_worker: int, second_worker: int) -> int:
        if first_worker == second_worker:
            return 0
        return self.round_trips_ns.get(build_path(first_worker, second_worker), 0)
