"""Chooses the worker of each device. An executor has a compact group of processors, so a run involves few of them."""

import math
from typing import Final

from qlease.model.testbed import Testbed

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
        workers = _grow_groups(testbed, executor_count)
    return tuple(worker + has_own_controller for worker in workers), (0,) * len(testbed.links)


def _number_processors(testbed: Testbed) -> list[int]:
    """Return a different worker for each processor, so that consecutive workers host a compact group."""
    groups = _grow_groups(testbed, math.ceil(len(testbed.processors) / RELAY_GROUP_SIZE))
    order = sorted(range(len(groups)), key=groups.__getitem__)
    return sorted(range(len(groups)), key=order.__getitem__)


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
