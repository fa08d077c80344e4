"""Gives each ledger shard an *affinity set* of adjacent processors, near which its programs are placed.

A worker then exchanges leases and reports with a few shards, whatever the size of the cluster. See
journal/connections.md.
"""

import functools

import numpy as np

from qlease.scheduler.performance.network import IntArray, Network

# Longer distances count as this one, so that load can also move a program to processors without a route to its set.
MAX_AFFINITY_HOP_COUNT = 12


class ShardAffinity:
    """Bisects the processors in proportion to the shards. A set is computed when it is first needed."""

    def __init__(self, network: Network, shard_count: int) -> None:
        self._network = network
        self._shard_count = shard_count
        self._order_processors = functools.cache(self._compute_order)
        self.get_hop_counts = functools.cache(self._compute_hop_counts)

    def _compute_hop_counts(self, shard: int) -> IntArray:
        """Return the fewest hops from the affinity set of `shard` to each processor, up to `MAX_AFFINITY_HOP_COUNT`."""
        processors, shards = tuple(range(self._network.processor_count)), range(self._shard_count)
        while len(shards) > 1 and len(processors) > 1:
            order, middle = self._order_processors(processors), len(shards) // 2
            split = max(len(order) * middle // len(shards), 1)
            is_lower = shard < shards[middle]
            processors, shards = (order[:split], shards[:middle]) if is_lower else (order[split:], shards[middle:])
        return np.minimum(self._network.measure_hop_counts(processors), MAX_AFFINITY_HOP_COUNT)

    def _compute_order(self, processors: tuple[int, ...]) -> tuple[int, ...]:
        """Return `processors` ordered along the axis between two distant ones."""
        get_hop_counts = self._network.get_hop_counts
        from_first = get_hop_counts(max(processors, key=get_hop_counts(processors[0]).__getitem__))
        from_last = get_hop_counts(max(processors, key=from_first.__getitem__))
        return tuple(sorted(processors, key=lambda processor: from_first[processor] - from_last[processor]))
