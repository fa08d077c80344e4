"""Fits a partition to the testbed: a gate between two parts takes one pair for each hop between their processors.

A minimum cut often joins every part to every other, which few testbeds can host at one hop. So the part graph is
embedded in a typical neighborhood of the testbed, and qubits are exchanged between parts while that saves pairs there.
The scheduler later chooses the real processors. See journal/automatic-partitioning.md.
"""

import functools

import numpy as np
import rustworkx
from numpy.typing import NDArray

from qlease.model.testbed import Testbed
from qlease.scheduler.placement.embedding import EmbeddingProblem, improve_by_exchanges, solve_embedding

# The exchanges take time in proportion to the square of the qubits.
MAX_QUBIT_COUNT = 512
MAX_PART_COUNT = 16
_NEIGHBORHOOD_COUNT = 5
_NEIGHBORHOOD_SIZE = 24


def reduce_hops(weights: NDArray[np.float64], parts: NDArray[np.int64], testbed: Testbed) -> NDArray[np.int64]:
    """Return each qubit's part, with the sizes of `parts`. The symmetric `weights` count the gates of two qubits."""
    membership = np.eye(parts.max() + 1)[parts]
    if (part_distances := _embed_in_typical_neighborhood(membership.T @ weights @ membership, testbed)) is None:
        return parts
    # Each qubit starts in a position of its own, and the positions of one part have the distance 0.
    distances = part_distances[np.ix_(parts, parts)]
    problem = EmbeddingProblem(weights, np.zeros_like(weights), distances, distances, 1.0)
    return parts[improve_by_exchanges(problem, np.arange(len(parts)))]


def _embed_in_typical_neighborhood(part_weights: NDArray[np.float64], testbed: Testbed) -> NDArray[np.float64] | None:
    """Return the distances between the parts in the median embedding, or None if no neighborhood has capacity."""
    candidates = [
        _embed_parts(part_weights, distances)
        for distances in _list_neighborhoods(testbed)
        if len(distances) >= len(part_weights)
    ]
    candidates.sort(key=lambda distances: float((distances * part_weights).sum()))
    return candidates[len(candidates) // 2] if candidates else None


def _embed_parts(part_weights: NDArray[np.float64], distances: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the distances between the parts in a good embedding that has the busiest part on processor 0."""
    part_costs = np.zeros((len(part_weights), len(distances)))
    part_costs[part_weights.sum(axis=1).argmax(), 1:] = np.inf
    processors = solve_embedding(EmbeddingProblem(part_weights, part_costs, distances, distances, 1.0))
    return distances[np.ix_(processors, processors)]


@functools.lru_cache(maxsize=8)
def _list_neighborhoods(testbed: Testbed) -> list[NDArray[np.float64]]:
    """Return the distances among the processors nearest to each of a few evenly spaced centers, which come first.

    A hop at a processor with more links than communication qubits counts with their ratio: its pairs are scarce.
    """
    scarcities = [
        max(len(links) / max(processor.communication_qubits, 1), 1)
        for links, processor in zip(testbed.neighbors, testbed.processors, strict=True)
    ]
    neighborhoods = []
    for index in range(_NEIGHBORHOOD_COUNT):
        members = [(2 * index + 1) * len(scarcities) // (2 * _NEIGHBORHOOD_COUNT)]
        for member in members:
            members += [neighbor for neighbor in testbed.neighbors[member] if neighbor not in members]
            del members[_NEIGHBORHOOD_SIZE:]
        lengths = [[(b in testbed.neighbors[a]) * max(scarcities[a], scarcities[b]) for b in members] for a in members]
        graph = rustworkx.PyGraph.from_adjacency_matrix(np.array(lengths, dtype=np.float64))
        neighborhoods.append(rustworkx.floyd_warshall_numpy(graph, float))
    return neighborhoods
