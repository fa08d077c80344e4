"""Chooses the worker of each device. Regions and executors get equal loads, in compact groups, so a run involves few.

See journal/device-assignment.md and journal/regions.md.
"""

import math
from collections import Counter
from collections.abc import Sequence
from random import Random
from typing import Final, NamedTuple

from qlease.model.testbed import Testbed

# The additional CPU time of a link's end whose other end is in another worker, as a fraction of that end's own.
CUT_COST: Final = 0.3
# Two workers that share a link exchange frames and relay paths, which costs as much as this many cut links.
CHANNEL_COST: Final = 0.5
MOVES_PER_PROCESSOR: Final = 200
MAX_MOVE_COUNT: Final = 100_000
# About this many consecutive one-processor workers share their relays.
RELAY_GROUP_SIZE: Final = 8
# A regional controller on a one-core host keeps up with this many processors, in turns that keep its lookahead short.
REGION_PROCESSOR_COUNT: Final = 49
# Placement gains more from one region than its controller loses, up to this many processors.
MAX_UNDIVIDED_PROCESSOR_COUNT: Final = 128
# A controller takes as much CPU time as about two executors of its region.
MIN_WORKERS_PER_REGION: Final = 3
# A region and the backbone each need two slots of a processor to swap there.
MIN_REGIONAL_SLOT_COUNT: Final = 4


class _Graph(NamedTuple):
    """Some processors of a testbed, numbered from 0, and the links among them."""

    neighbors: list[list[int]]
    slot_counts: list[int]


def assign_devices(
    testbed: Testbed, worker_count: int | None, has_own_controller: bool = True, region_count: int | None = None
) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return `processor_workers` and `link_workers`. A `worker_count` of None gives each processor its own worker.

    The first worker is the controller. With `has_own_controller` it hosts no processor, unless it is alone or there is
    no link. With a `region_count` above 1, it hosts only the links between regions, and the next workers host those of
    one region each. None is the count that `choose_region_count` returns.
    """
    processors = range(len(testbed.processors))
    region_count = region_count or (choose_region_count(testbed, worker_count) if has_own_controller else 1)
    if region_count == 1:
        has_own_controller &= worker_count != 1 and bool(testbed.links)
        executor_count = len(processors) if worker_count is None else worker_count - has_own_controller
        workers = _assign_executors(_build_graph(testbed, processors), executor_count)
        return tuple(worker + has_own_controller for worker in workers), (0,) * len(testbed.links)
    regions = _group_processors(_build_graph(testbed, processors), region_count)
    link_regions = [{regions[end] for end in link.ends} for link in testbed.links]
    # A group without a link of its own needs no controller, and the backbone schedules its processors.
    linked_regions = sorted({min(ends) for ends in link_regions if len(ends) == 1})
    link_workers = tuple(1 + linked_regions.index(min(ends)) if len(ends) == 1 else 0 for ends in link_regions)
    processor_workers, next_worker = [0] * len(processors), 1 + len(linked_regions)
    for region in range(region_count):
        members = [processor for processor in processors if regions[processor] == region]
        count = len(members) if worker_count is None else (worker_count - next_worker) // (region_count - region)
        workers = _assign_executors(_build_graph(testbed, members), count)
        for processor, worker in zip(members, workers, strict=True):
            processor_workers[processor] = next_worker + worker
        next_worker = 1 + max(processor_workers)
    return tuple(processor_workers), link_workers


def choose_region_count(testbed: Testbed, worker_count: int | None) -> int:
    processor_count = len(testbed.processors)
    if processor_count <= MAX_UNDIVIDED_PROCESSOR_COUNT or not can_lend_slots(testbed):
        return 1
    max_count = processor_count if worker_count is None else (worker_count - 1) // MIN_WORKERS_PER_REGION
    return max(min(math.ceil(processor_count / REGION_PROCESSOR_COUNT), max_count), 1)


def can_lend_slots(testbed: Testbed) -> bool:
    """Return whether the testbed can have regions."""
    return bool(testbed.links) and all(
        spec.communication_qubits >= MIN_REGIONAL_SLOT_COUNT for spec in testbed.processors
    )


def _build_graph(testbed: Testbed, processors: Sequence[int]) -> _Graph:
    indices = {processor: index for index, processor in enumerate(processors)}
    return _Graph(
        [[indices[other] for other in testbed.neighbors[processor] if other in indices] for processor in processors],
        [testbed.processors[processor].communication_qubits for processor in processors],
    )


def _assign_executors(graph: _Graph, count: int) -> list[int]:
    return _number_processors(graph) if count >= len(graph.neighbors) else _group_processors(graph, count)


def _number_processors(graph: _Graph) -> list[int]:
    """Return a different worker for each processor, so that consecutive workers host a compact group."""
    groups = _grow_groups(graph, math.ceil(len(graph.neighbors) / RELAY_GROUP_SIZE))
    order = sorted(range(len(groups)), key=groups.__getitem__)
    return sorted(range(len(groups)), key=order.__getitem__)


def _group_processors(graph: _Graph, worker_count: int) -> list[int]:
    workers = _grow_groups(graph, worker_count)
    return _anneal_groups(_Grouping(graph, workers)) if worker_count > 1 and any(graph.neighbors) else workers


def _grow_groups(graph: _Graph, worker_count: int) -> list[int]:
    """Return each processor's worker, for compact groups of equal size."""
    processor_count = len(graph.neighbors)
    workers: dict[int, int] = {}
    for worker in range(worker_count):
        scores = {p: sum(n in workers for n in graph.neighbors[p]) / 100 for p in range(processor_count)}
        distances: dict[int, int] = {}
        while len(workers) < (worker + 1) * processor_count // worker_count:
            unassigned = (p for p in scores if p not in workers)
            chosen = max(unassigned, key=lambda p: (int(scores[p]), -distances.get(p, 0), scores[p], -p))
            workers[chosen] = worker
            for neighbor in graph.neighbors[chosen]:
                scores[neighbor] += 1
                distances.setdefault(neighbor, distances.get(chosen, 0) + 1)
    return [workers[index] for index in range(processor_count)]


class _Grouping:
    """Each processor's worker and each worker's load, in ends of fully used links."""

    def __init__(self, graph: _Graph, workers: list[int]) -> None:
        # A processor with more links than slots cannot keep all of them busy.
        shares = [
            min(1.0, slot_count / max(len(neighbors), 1))
            for slot_count, neighbors in zip(graph.slot_counts, graph.neighbors, strict=True)
        ]
        self.links = [
            [(other, min(shares[processor], shares[other])) for other in neighbors]
            for processor, neighbors in enumerate(graph.neighbors)
        ]
        self.workers = workers
        self.sizes = [workers.count(worker) for worker in range(1 + max(workers))]
        self.loads = [0.0] * len(self.sizes)
        self._link_counts: list[Counter[int]] = [Counter() for _ in self.sizes]
        for worker, links in zip(workers, self.links, strict=True):
            self.loads[worker] += sum(rate * (1 + CUT_COST * (workers[other] != worker)) for other, rate in links)
            self._link_counts[worker].update(workers[other] for other, _ in links)

    def count_added_channels(self, processor: int, target: int) -> int:
        """Return by how much a move to `target` changes the number of pairs of workers that share a link."""
        source, others = self.workers[processor], [self.workers[other] for other, _ in self.links[processor]]
        source_counts, target_counts = self._link_counts[source], self._link_counts[target]
        count = (source_counts[target] + others.count(source) > others.count(target)) - (source_counts[target] > 0)
        for other in set(others) - {source, target}:
            count += (not target_counts[other]) - (source_counts[other] == others.count(other))
        return count

    def compute_loads(self, processor: int, target: int) -> tuple[float, float]:
        """Return the loads of the processor's worker and of worker `target` after it has moved there."""
        source = self.workers[processor]
        source_load, target_load = self.loads[source], self.loads[target]
        for other, rate in self.links[processor]:
            source_load -= rate * (1 - CUT_COST if self.workers[other] == source else 1 + CUT_COST)
            target_load += rate * (1 - CUT_COST if self.workers[other] == target else 1 + CUT_COST)
        return source_load, target_load

    def move_processor(self, processor: int, target: int) -> None:
        source = self.workers[processor]
        self.loads[source], self.loads[target] = self.compute_loads(processor, target)
        for other, _ in self.links[processor]:
            for worker, change in ((source, -1), (target, 1)):
                self._link_counts[worker][self.workers[other]] += change
                self._link_counts[self.workers[other]][worker] += change
        self.sizes[source] -= 1
        self.sizes[target] += 1
        self.workers[processor] = target


def _anneal_groups(grouping: _Grouping) -> list[int]:
    """Return the assignment with the least squared loads and channels that a seeded simulated annealing finds."""
    random, workers, loads = Random(0), grouping.workers, grouping.loads
    move_count = min(MOVES_PER_PROCESSOR * len(workers), MAX_MOVE_COUNT)
    # What cutting one more link adds to the sum.
    link_cost = 4 * CUT_COST * sum(loads) / len(loads)
    best_workers, cost, best_cost = workers.copy(), 0.0, 0.0
    for remaining_count in range(move_count, 0, -1):
        processor = random.randrange(len(workers))
        source, links = workers[processor], grouping.links[processor]
        target = workers[random.choice(links)[0]] if links and remaining_count % 8 else loads.index(min(loads))
        if target == source or grouping.sizes[source] == 1:
            continue
        source_load, target_load = grouping.compute_loads(processor, target)
        change = source_load**2 + target_load**2 - loads[source] ** 2 - loads[target] ** 2
        change += CHANNEL_COST * link_cost * grouping.count_added_channels(processor, target)
        temperature = link_cost * (0.05 + 0.5 * remaining_count / move_count)
        if change <= 0 or random.random() < math.exp(-change / temperature):
            grouping.move_processor(processor, target)
            cost += change
            if cost < best_cost - link_cost / 100:
                best_workers, best_cost = workers.copy(), cost
    return best_workers
