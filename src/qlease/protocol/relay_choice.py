"""Chooses the relays of each worker, so that a relay's peers are one area of the testbed and its border."""

import functools
from collections import deque
from collections.abc import Mapping, Sequence

from qlease.protocol.layout import Layout

_Neighbors = Mapping[int, Sequence[int]]


def list_candidates(layout: Layout, worker: int) -> list[str]:
    """Return one forwarder on each coordinator, in this worker's order of preference.

    The relays with one index serve one area. Nearby workers prefer the same ones, so frames to one worker combine.
    A worker without a processor uses those of an end of its first link.
    """
    neighbors, order = _analyze_workers(layout.processor_workers, layout.testbed.links)
    if worker not in neighbors:
        links = zip(layout.testbed.links, layout.link_workers, strict=True)
        worker = layout.processor_workers[next((ends[0] for ends, host in links if host == worker), 0)]
    if layout.settings.feed_forward == "ledger":
        first = worker % layout.shard_count
        forwarders = layout.list_ledger_replicas(first)
    else:
        relays, count = layout.list_relays(), layout.coordinator_count
        # Most runs stay within a region, so its executors are consecutive.
        parents = [layout.parent_workers.get(executor) for executor in order]
        order = sorted(order, key=lambda executor: parents.index(layout.parent_workers.get(executor)))
        index, first = divmod(order.index(worker) * len(relays) // len(order), count)
        forwarders = relays[index * count : (index + 1) * count]
    return [forwarders[(first + offset) % len(forwarders)] for offset in range(layout.coordinator_count)]


def list_neighbors(layout: Layout, worker: int) -> Sequence[int]:
    """Return the workers of both ends of every link of `worker`'s processors."""
    return _analyze_workers(layout.processor_workers, layout.testbed.links)[0].get(worker, ())


@functools.lru_cache(maxsize=2)
def _analyze_workers(
    processor_workers: tuple[int, ...], links: tuple[tuple[int, int], ...]
) -> tuple[_Neighbors, list[int]]:
    """Return the neighbors of each worker that has processors, and an order of those whose every range is compact."""
    neighbor_sets: dict[int, set[int]] = {worker: set() for worker in processor_workers}
    for link in links:
        for worker in (workers := [processor_workers[end] for end in link]):
            neighbor_sets[worker].update(workers)
    neighbors = {worker: sorted(others) for worker, others in neighbor_sets.items()}
    return neighbors, _order_by_bisection(sorted(neighbors), neighbors)


def _order_by_bisection(workers: list[int], neighbors: _Neighbors) -> list[int]:
    """Split `workers` into those nearer to the first and those nearer to the farthest from it, recursively."""
    if len(workers) <= 2:
        return workers
    near_distances = _measure_distances(workers[0], workers, neighbors)
    far_distances = _measure_distances(max(workers, key=near_distances.__getitem__), workers, neighbors)
    workers = sorted(workers, key=lambda worker: near_distances[worker] - far_distances[worker])
    middle = len(workers) // 2
    return _order_by_bisection(workers[:middle], neighbors) + _order_by_bisection(workers[middle:], neighbors)


def _measure_distances(source: int, workers: list[int], neighbors: _Neighbors) -> dict[int, int]:
    """Return the hops from `source` within `workers`, or their count for one that is unreachable."""
    distances, queue = dict.fromkeys(workers, len(workers)) | {source: 0}, deque([source])
    while queue:
        distance = distances[worker := queue.popleft()] + 1
        for neighbor in neighbors[worker]:
            if distances.get(neighbor, 0) > distance:
                distances[neighbor] = distance
                queue.append(neighbor)
    return distances
