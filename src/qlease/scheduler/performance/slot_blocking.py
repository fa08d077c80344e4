"""Delays between neighboring processors that have too few communication qubits to dedicate one to each link.

A link between two of them holds a slot of one end while it waits for a slot of the other. With one slot at each, these
waits form chains, in which as few as one link generates. See journal/bugs/deadline-ignored-blocked-slots.md.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from qlease.model.slots import count_dedicated_slots
from qlease.model.testbed import Testbed

# Under contention, such a processor's slots are held for this multiple of their work.
_BLOCKED_SLOT_FACTOR = 1.5


class SlotBlocking:
    """By resource: the `factors` for other programs' work, and whether it `is_chained` by waits for single slots."""

    def __init__(self, testbed: Testbed, link_ends: NDArray[np.intp]) -> None:
        self._link_ends = link_ends.astype(np.int32)
        self._processor_count = count = len(testbed.processors)
        is_shared = np.array([not count_dedicated_slots(testbed, index) for index in range(count)])
        has_one_slot = np.array([spec.communication_qubits == 1 for spec in testbed.processors])
        is_blocked = self._mark_resources(is_shared)
        is_blocked[: len(link_ends)] = False
        self.factors = np.where(is_blocked, _BLOCKED_SLOT_FACTOR, 1.0)
        self.is_chained = self._mark_resources(is_shared & has_one_slot)

    def merge_chained_links(self, resources: NDArray[np.intp]) -> NDArray[np.intp]:
        """Return `resources`, with one new index for each connected set of the chained links among them."""
        is_merged = self.is_chained[resources] & (resources < len(self._link_ends))
        if not is_merged.any():
            return resources
        ends, count, merged = self._link_ends[resources[is_merged]], self._processor_count, resources.copy()
        graph = csr_array((np.ones(len(ends)), tuple(ends.T)), shape=(count, count))
        merged[is_merged] = len(self.is_chained) + connected_components(graph, directed=False)[1][ends[:, 0]]
        return merged

    def count_chains(self, resources: NDArray[np.intp]) -> int:
        """Return the number of connected sets of chained links among `resources`."""
        merged = self.merge_chained_links(resources)
        return len(np.unique(merged[merged != resources]))

    def _mark_resources(self, is_selected: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return, by resource, whether it is a link between two selected processors, or an end of one."""
        is_link = is_selected[self._link_ends].all(axis=1)
        return np.concatenate([is_link, np.isin(np.arange(self._processor_count), self._link_ends[is_link])])
