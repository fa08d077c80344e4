"""Balanced partitioning of a circuit's interaction graph, with few two-qubit gates between parts."""

import bisect
import functools
import os
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qlease.compiler import hop_cost
from qlease.compiler.bipartitions import is_enumerable, list_bipartitions
from qlease.model.circuit import Circuit, view_int32
from qlease.model.testbed import Testbed

Integers = NDArray[np.int64]

_HWLOC_VARIABLE = "HWLOC_COMPONENTS"


class _Interactions(NamedTuple):
    """The pairs of qubits that interact. A weight counts two-qubit gates."""

    firsts: Integers
    seconds: Integers
    weights: Integers

    def compute_cut(self, parts: Integers) -> int:
        return int(self.weights[parts[self.firsts] != parts[self.seconds]].sum())


def partition_qubits(circuit: Circuit, capacities: list[int], testbed: Testbed) -> tuple[int, ...]:
    """Return each qubit's part. No part is empty or above its capacity, and the largest is as small as possible.

    `capacities` is descending, positive, at most as long as the number of qubits, and holds them all.
    """
    qubit_count = circuit.qubit_count
    edges = _list_edges(circuit)
    parts = _split_consecutively(qubit_count, capacities)
    # No partition of a connected graph cuts fewer than one gate for each part after the first.
    if edges.compute_cut(parts) >= len(capacities) and len(capacities) < qubit_count:
        level = bisect.bisect_left(range(qubit_count), qubit_count, key=lambda size: np.minimum(capacities, size).sum())
        max_sizes = np.minimum(capacities, level)
        if is_enumerable(qubit_count, capacities):
            candidate = _find_best_bipartition(qubit_count, edges, max_sizes)
        else:
            candidate = _run_mtkahypar(qubit_count, edges, max_sizes)
            _repair_sizes(candidate, edges, max_sizes)
        parts = min(parts, candidate, key=edges.compute_cut)
        if 2 < len(capacities) <= hop_cost.MAX_PART_COUNT and qubit_count <= hop_cost.MAX_QUBIT_COUNT:
            weights = np.zeros((qubit_count, qubit_count))
            weights[edges.firsts, edges.seconds] = edges.weights
            parts = hop_cost.reduce_hops(weights + weights.T, parts, testbed)
    return tuple(parts.tolist())


def _list_edges(circuit: Circuit) -> _Interactions:
    seconds = view_int32(circuit.second_qubits)
    firsts = view_int32(circuit.first_qubits)[seconds >= 0].astype(np.int64)
    seconds = seconds[seconds >= 0]
    keys = np.minimum(firsts, seconds) * circuit.qubit_count + np.maximum(firsts, seconds)
    keys, weights = np.unique(keys, return_counts=True)
    return _Interactions(keys // circuit.qubit_count, keys % circuit.qubit_count, weights)


def _split_consecutively(qubit_count: int, capacities: list[int]) -> Integers:
    sizes = list(capacities)
    for part in reversed(range(len(sizes))):
        sizes[part] = min(sizes[part], qubit_count // (part + 1))
        qubit_count -= sizes[part]
    return np.repeat(np.arange(len(sizes)), sizes)


def _find_best_bipartition(qubit_count: int, edges: _Interactions, max_sizes: Integers) -> Integers:
    parts = list_bipartitions(qubit_count, *max_sizes.tolist())
    cuts = np.einsum("e,ep->p", edges.weights, parts[edges.firsts] ^ parts[edges.seconds])
    return np.array(parts[:, cuts.argmin()], dtype=np.int64)


@functools.cache
def _initialize_mtkahypar() -> Any:
    import mtkahypar

    # By default hwloc runs on each core of the machine in turn, which takes up to a second on a busy one.
    is_configured = _HWLOC_VARIABLE in os.environ
    os.environ.setdefault(_HWLOC_VARIABLE, "-x86")
    try:
        return mtkahypar.initialize(1, False)
    finally:
        if not is_configured:
            os.environ.pop(_HWLOC_VARIABLE, None)


def prepare_mtkahypar(part_count: int, objective: str, max_sizes: tuple[int, ...] | None) -> tuple[Any, Any]:
    """Return the seeded library and a shared context with this `Objective`. Without `max_sizes`, parts are balanced."""
    import mtkahypar

    library = _initialize_mtkahypar()
    mtkahypar.set_seed(1)
    return library, _create_context(part_count, objective, max_sizes)


@functools.lru_cache(maxsize=256)
def _create_context(part_count: int, objective: str, max_sizes: tuple[int, ...] | None) -> Any:
    """Loading a preset takes 2 ms, which is as long as partitioning a small graph."""
    import mtkahypar

    # The results of the faster presets depend on earlier calls in the process, whatever the seed.
    context = _initialize_mtkahypar().context_from_preset(mtkahypar.PresetType.DETERMINISTIC)
    context.set_partitioning_parameters(part_count, 0.0, getattr(mtkahypar.Objective, objective))
    context.logging = False
    if max_sizes is not None:
        context.set_individual_target_block_weights(list(max_sizes))
    return context


def _run_mtkahypar(qubit_count: int, edges: _Interactions, max_sizes: Integers) -> Integers:
    unequal_sizes = tuple(max_sizes.tolist()) if max_sizes.min() < max_sizes.max() else None
    library, context = prepare_mtkahypar(len(max_sizes), "CUT", unequal_sizes)
    pairs = list(zip(edges.firsts.tolist(), edges.seconds.tolist(), strict=True))
    graph = library.create_graph(context, qubit_count, len(pairs), pairs, [1] * qubit_count, edges.weights.tolist())
    return np.array(graph.partition(context).get_partition(), dtype=np.int64)


def _repair_sizes(parts: Integers, edges: _Interactions, max_sizes: Integers) -> None:
    """Move the most weakly connected qubits until no part is empty or too large; Mt-KaHyPar guarantees neither."""
    sizes = np.bincount(parts, minlength=len(max_sizes))
    if sizes.all() and (sizes <= max_sizes).all():
        return
    inner_weights = edges.weights * (parts[edges.firsts] == parts[edges.seconds])
    costs = sum(np.bincount(ends, inner_weights, len(parts)) for ends in (edges.firsts, edges.seconds))
    for qubit in np.argsort(costs, kind="stable").tolist():
        source = parts[qubit]
        if sizes[source] > 1 and not sizes.all():
            destination = sizes.argmin()
        elif sizes[source] > max_sizes[source]:
            destination = (sizes - max_sizes).argmin()
        else:
            continue
        parts[qubit] = destination
        sizes[source] -= 1
        sizes[destination] += 1
