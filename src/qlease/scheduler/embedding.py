"""A heuristic for the quadratic assignment problem of mapping parts to processors: beam search, then exchanges."""

from dataclasses import dataclass

import numpy as np
from scipy.sparse.csgraph import shortest_path

from qlease.scheduler.network import FloatArray, IntArray

# The beam holds about this many (part, candidate) pairs, which bounds the time of a search.
_BEAM_AREA = 1024
_MIN_BEAM_WIDTH = 6
_MAX_BEAM_WIDTH = 160
_MAX_EXCHANGE_COUNT = 48
# The search counts only a part's heaviest edges; the exchanges count all.
_MAX_NEIGHBOR_COUNT = 24
_MAX_LOOKAHEAD_PART_COUNT = 12


@dataclass(frozen=True)
class EmbeddingProblem:
    """Minimize the sum of `weights[i, j] * distances[p[i], p[j]]` over i < j and of `part_costs[i, p[i]]`.

    `part_costs` is infinite where a part does not fit. `hop_counts` and `hop_price` only guide the search: two parts
    that are more hops apart than edges apart will cost at least one extra hop later.
    """

    weights: FloatArray
    part_costs: FloatArray
    distances: FloatArray
    hop_counts: FloatArray
    hop_price: float


def solve_embedding(problem: EmbeddingProblem) -> IntArray:
    """Return a distinct processor for each part. An assignment of finite cost must exist."""
    assignment = _search_beam(problem, _order_by_connectivity(problem.weights))
    if assignment is None:
        # The sets of processors that fit are nested, so taking the most constrained part first cannot fail.
        order = np.argsort(np.isfinite(problem.part_costs).sum(axis=1), kind="stable")
        assignment = _search_beam(problem, order)
    assert assignment is not None
    return _improve_by_exchanges(problem, assignment)


def _order_by_connectivity(weights: FloatArray) -> IntArray:
    """Return the parts, each next one being the most strongly connected to those before it."""
    attachment = weights.sum(axis=1) * 1e-6
    order = []
    for _ in range(len(weights)):
        order.append(int(attachment.argmax()))
        attachment += weights[order[-1]]
        attachment[order[-1]] = -np.inf
    return np.array(order, dtype=np.intp)


def _search_beam(problem: EmbeddingProblem, order: IntArray) -> IntArray | None:
    part_count, processor_count = problem.part_costs.shape
    width = min(max(_BEAM_AREA // part_count, _MIN_BEAM_WIDTH), _MAX_BEAM_WIDTH)
    weights = problem.weights[np.ix_(order, order)]
    is_edge = weights > 0
    has_cycle = is_edge.sum() // 2 >= part_count
    edge_distances = shortest_path(is_edge, unweighted=True) if has_cycle and not is_edge[0, 1:].all() else None
    last_neighbors = (is_edge * np.arange(part_count)).max(axis=1)
    beam = np.zeros((1, 0), dtype=np.intp)
    costs = np.zeros(1)
    for step, part in enumerate(order):
        totals = costs[:, None] + problem.part_costs[part]
        neighbors = np.flatnonzero(is_edge[step, :step])
        if len(neighbors) > _MAX_NEIGHBOR_COUNT:
            neighbors = neighbors[weights[step, neighbors].argsort(kind="stable")[-_MAX_NEIGHBOR_COUNT:]]
        if len(neighbors):
            totals += weights[step, neighbors] @ problem.distances[beam[:, neighbors]]
        totals[np.arange(len(beam))[:, None], beam] = np.inf
        scores = totals
        if edge_distances is not None and last_neighbors[step] > step:
            is_open = (last_neighbors[:step] > step) & ~is_edge[step, :step]
            open_parts = np.flatnonzero(is_open)[-_MAX_LOOKAHEAD_PART_COUNT:]
            excess = problem.hop_counts[beam[:, open_parts]] - edge_distances[step, open_parts][:, None]
            scores = totals + excess.max(axis=1, initial=0) * problem.hop_price * weights[step, step + 1 :].max()
        flat_scores = scores.ravel()
        best = flat_scores.argpartition(min(width, flat_scores.size - 1))[:width]
        best = best[np.isfinite(flat_scores[best])]
        if not len(best):
            return None
        beam = np.column_stack([beam[best // processor_count], best % processor_count])
        costs = totals.ravel()[best]
    assignment = np.empty(part_count, dtype=np.intp)
    assignment[order] = beam[costs.argmin()]
    return assignment


def _improve_by_exchanges(problem: EmbeddingProblem, assignment: IntArray) -> IntArray:
    """Repeatedly apply the best move of one part to a free processor, or exchange of two parts."""
    weights, distances = problem.weights, problem.distances
    parts = np.arange(len(assignment))
    # costs[i, q] is the cost of part i on processor q while all other parts stay.
    costs = problem.part_costs + np.einsum("ij,jq->iq", weights, distances[assignment])
    for _ in range(min(_MAX_EXCHANGE_COUNT, 1_000_000 // costs.size)):
        current = costs[parts, assignment]
        changes = costs - current[:, None]
        onto_parts = changes[:, assignment]
        changes[:, assignment] = onto_parts + onto_parts.T + 2 * weights * distances[np.ix_(assignment, assignment)]
        part, processor = divmod(int(changes.argmin()), costs.shape[1])
        if changes[part, processor] >= -1e-9 * current.sum():
            break
        moves = [(int(other), int(assignment[part])) for other in np.flatnonzero(assignment == processor)]
        for moved, target in [(part, processor), *moves]:
            costs += np.outer(weights[moved], distances[target] - distances[assignment[moved]])
            assignment[moved] = target
    return assignment
