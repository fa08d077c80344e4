"""Reads the `hops` of a program that may purify. Each has a `HOP_ROW` and then a `PURIFICATION_ROW`."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.tables import HOP_ROW, Table, expand_ranges
from qlease.model.purification import MAX_PAIR_COUNT, State, compute_purified_state, decay_state

_INPUT_COUNTS: Final = HOP_ROW.size // 8
_FIRST_STORAGE: Final = _INPUT_COUNTS + MAX_PAIR_COUNT


def has_rounds(hops: Table) -> bool:
    """This is the same for all of a program's hops, so the rounding of a fidelity does not depend on its page."""
    return len(hops) > _INPUT_COUNTS


def count_route_inputs(remotes: Table, hops: Table) -> Table:
    """Return the inputs of all rounds of each remote operation. Every hop of a route has the same number."""
    counts: Table = remotes[0] * hops[_INPUT_COUNTS, remotes[0].cumsum() - remotes[0]]
    return counts


def list_input_storages_ns(hops: Table) -> Table:
    """Return the storage time of every input, hop by hop."""
    storages_ns = hops[_FIRST_STORAGE:].T
    return storages_ns[np.arange(storages_ns.shape[1]) < hops[_INPUT_COUNTS, :, None]]


def sum_input_storages_ns(remotes: Table, hops: Table) -> Table | int:
    if not has_rounds(hops):
        return 0
    return np.add.reduceat(hops[_FIRST_STORAGE:].sum(axis=0), remotes[0].cumsum() - remotes[0])


def list_route_pairs(remotes: Table, hops: Table) -> tuple[Table, Table, Table]:
    """Return each remote operation's number of pairs, and the hop and the sequence of each pair.

    An operation's surviving pairs come first, and then the sacrificed ones, hop by hop.
    """
    hop_indices = expand_ranges(np.zeros_like(remotes[0]), remotes[0])
    if not has_rounds(hops):
        return remotes[0], hop_indices, hops[1]
    operations, counts = np.arange(remotes.shape[1]).repeat(remotes[0]), hops[_INPUT_COUNTS] // 2
    sacrificed = hops[_INPUT_COUNTS + 1 : _FIRST_STORAGE].T[np.arange(MAX_PAIR_COUNT - 1) < counts[:, None]]
    operations = np.append(operations, operations.repeat(counts))
    order = operations.argsort(kind="stable")
    hop_indices, sequences = np.append(hop_indices, hop_indices.repeat(counts)), np.append(hops[1], sacrificed)
    return np.bincount(operations), hop_indices[order], sequences[order]


def compute_route_states(remotes: Table, hops: Table, werner_parameters: NDArray[Any], coherence_ns: int) -> State:
    """Return the state of the pair that each remote operation consumed. `werner_parameters` has one for each hop."""
    states = np.tile(werner_parameters, (3, 1))
    for input_count in set(hops[_INPUT_COUNTS].tolist()) - {0}:
        (indices,) = (hops[_INPUT_COUNTS] == input_count).nonzero()
        storages_ns = hops[_FIRST_STORAGE : _FIRST_STORAGE + input_count, indices]
        states[:, indices] = compute_purified_state(werner_parameters[indices], list(storages_ns), coherence_ns)
    x, y, z = np.multiply.reduceat(states, remotes[0].cumsum() - remotes[0], axis=1)
    return decay_state((x, y, z), remotes[3], coherence_ns)
