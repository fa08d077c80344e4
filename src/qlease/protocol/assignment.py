"""Chooses the worker of each device. Executors get equal loads, in compact groups, so a run involves few of them.

See journal/device-assignment.md.
"""

import math
from collections import Counter
from random import Random
from typing import Final

from qlease.model.testbed import Testbed

# The additional CPU time of a link's end whose other end is in another worker, as a fraction of that end's own.
CUT_COST: Final = 0.3
# Two workers that share a link exchange frames and relay paths, which costs as much as this many cut links.
CHANNEL_COST: Final = 0.5
MOVES_PER_PROCESSOR: Final = 200
MAX_MOVE_COUNT: Final = 100_000
# About this many consecutive one-processor workers share their relays.
RELAY_GROUP_SIZE: Final = 8


def assign_devices(
    testbed: Testbed, worker_count: int | None, has_own_controller: bool = True
) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return `processor_workers` and `link_workers`. A `worker_count` of None gives each processor its own worker.

    The first worker is the controller. It hosts every link. With `has_own_controller` it hosts no processor,
    unless it is alone or there is no link.
    """
    has_own_controller &= worker_count != 1 and bool(testbed.links)
    executor_count = len(testbed.processors) if worker_count is None else worker_count - has_own_controller
    if executor_count >= len(testbed.processors):
        workers = _number_processors(testbed)
    else:
        workers = _group_processors(testbed, executor_count)
    return tuple(worker + has_own_controller for worker in workers), (0,) * len(testbed.links)


def _number_processors(testbed: Testbed) -> list[int]:
    """Return a different worker for each processor, so that consecutive workers host a compact group."""
    groups = _grow_groups(testbed, math.ceil(len(testbed.processors) / RELAY_GROUP_SIZE))
    order = sorted(range(len(groups)), key=groups.__getitem__)
    return sorted(range(len(groups)), key=order.__getitem__)


def _group_processors(testbed: Testbed, worker_count: int) -> list[int]:
    workers = _grow_groups(testbed, worker_count)
    return _anneal_groups(_Grouping(testbed, workers)) if worker_count > 1 and testbed.links else workers


def _grow_groups(testbed: Testbed, worker_count: int) -> list[int]:
    """Return each processor's worker, for compact groups of equal size."""
    processor_count = len(testbed.processors)
    workers: dict[int, int] = {}
    for worker in range(worker_count):
        scores = {p: sum(n in workers for n in testbed.neighbors[p]) / 100 for p in range(processor_count)}
        distances: dict[int, int] = {}
        while len(workers) < (worker + 1) * processor_count // worker_count:
            unassigned = (p for p in scores if p not in workers)
            chosen = max(unassigned, key=lambda p: (int(scores[p]), -distances.get(p, 0), scores[p], -p))
            workers[chosen] = worker
            for neighbor in testbed.neighbors[chosen]:
                scores[neighbor] += 1
                distances.setdefault(neighbor, distances.get(chosen, 0) + 1)
    return [workers[index] for index in range(processor_count)]


class _Grouping:
    """Each processor's worker and each worker's load, in ends of fully used links."""

    def __init__(self, testbed: Testbed, workers: list[int]) -> None:
        # A processor with more links than slots cannot keep all of them busy.
        shares = [
            min(1.0, spec.communication_qubits / max(len(neighbors), 1))
            for spec, neighbors in zip(testbed.processors, testbed.neighbors, strict=True)
        ]
        self.links = [
            [(other, min(shares[processor], shares[other])) for other in neighbors]
            for processor, neighbors in enumerate(testbed.neighbors)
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
