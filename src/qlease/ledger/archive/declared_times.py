"""Puts the declared times of a program's epochs on one axis, from which the sampler takes the qubits' idle times.

A worker's estimate of log time changes, and differs from those of other workers, so only differences of declared times
are exact. Their origin can differ between epochs, and between processors that have exchanged no message.
"""

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.tables import Table, mark_starts


def compute_epoch_offsets(epochs: Table, processors: NDArray[np.int32], declared_ns: Table, log_ns: Table) -> Table:
    """Return what to add to each result's `declared_ns`. The results are in commit order, so `epochs` is ascending.

    Within an epoch, processors that remote gates connect have one offset. Log time gives the pause between epochs.
    `processors` has the two ends of each result, which are equal for a local one.
    """
    offsets_ns, drift_ns = np.zeros(len(epochs), np.int64), 0
    for indices in np.split(np.arange(len(epochs)), np.flatnonzero(mark_starts(epochs)))[1:]:
        components = _label_components(processors[indices])
        for component in np.flatnonzero(np.bincount(components)):
            members = indices[components == component]
            first = members[declared_ns[members].argmin()]
            offsets_ns[members] = log_ns[first] + drift_ns - declared_ns[first]
        drift_ns = (declared_ns[indices] + offsets_ns[indices]).max() - log_ns[indices].max()
    return offsets_ns


def _label_components(edges: NDArray[np.int32]) -> Table:
    """Return a label of each edge's connected component."""
    labels = np.arange(edges.max() + 1, dtype=np.int64)
    for code in np.unique(edges[:, 0].astype(np.int64) * len(labels) + edges[:, 1]).tolist():
        first, second = divmod(code, len(labels))
        labels[labels == labels[first]] = labels[second]
    return labels[edges[:, 0]]
