"""A heuristic for the quadratic assignment problem of mapping parts to processors: beam search, then exchanges."""

from __future__ import annotations

import functools
from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
import rustworkx

from qlease.model.steps import Steps, run_steps

# The compiler uses this module, and must not load SciPy.
if TYPE_CHECKING:
    from qlease.scheduler.performance.network import FloatArray, IntArray

# The beam holds about this many (part, candidate) pairs, which bounds the time of a search.
_BEAM_AREA = 1024
_MIN_BEAM_WIDTH = 6
_MAX_BEAM_WIDTH = 64
_WIDE_BEAM_WIDTH = 320
_MAX_EXCHANGE_COUNT = 48
# Fewer exchanges are not worth their table, which takes cubic time.
_MIN_EXCHANGE_COUNT = 4
# The search counts only a part's heaviest edges; the exchanges count all.
_MAX_NEIGHBOR_COUNT = 24
_MAX_LOOKAHEAD_PART_COUNT = 12
# Up to this many parts, exchanges rarely improve on the beam, and the steps of the search are cached by shape.
_MAX_SMALL_PART_COUNT = 8
_WEIGHT_LEVEL_COUNT = 3
_CACHED_SHAPE_COUNT = 1024
_PARTS_PER_STEP = 16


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


class _Step(NamedTuple):
    """Places `part`. `neighbors` and `open_steps` are the numbers of earlier steps.

    The parts of `open_steps` are `edge_distances` edges from this one, and on a cycle with it that is not closed yet.
    """

    part: int
    neighbors: list[int]
    open_steps: list[int]
    edge_distances: list[float]


def solve_embedding(problem: EmbeddingProblem) -> IntArray:
    """Return a distinct processor for each part. An assignment of finite cost must exist."""
    return run_steps(search_embedding(problem))


def search_embedding(problem: EmbeddingProblem) -> Steps[IntArray]:
    """Like `solve_embedding`, in steps."""
    part_count = len(problem.weights)
    width = min(max(_BEAM_AREA // part_count, _MIN_BEAM_WIDTH), _MAX_BEAM_WIDTH)
    steps = yield from _list_steps_by_connectivity(problem.weights)
    assignment = yield from _search_beam(problem, steps, width)
    if assignment is None:
        # The sets of processors that fit are nested, so taking the most constrained part first cannot fail.
        order = np.argsort(np.isfinite(problem.part_costs).sum(axis=1), kind="stable")
        assignment = yield from _search_beam(problem, (yield from _list_steps(problem.weights, order)), width)
    assert assignment is not None
    if part_count > _MAX_SMALL_PART_COUNT:
        return improve_by_exchanges(problem, assignment)
    if (problem.hop_counts[assignment[:, None], assignment][problem.weights > 0] == 1).all():
        return assignment
    # On an irregular testbed, a narrow beam often misses the few places where a cycle closes.
    second_assignment = yield from _search_beam(problem, steps, _WIDE_BEAM_WIDTH)
    return assignment if second_assignment is None else second_assignment


def _list_steps_by_connectivity(weights: FloatArray) -> Steps[list[_Step]]:
    if len(weights) > _MAX_SMALL_PART_COUNT:
        return (yield from _list_steps(weights, (yield from _order_by_connectivity(weights))))
    # Part graphs with the same edges and similar weights share their steps.
    levels = np.ceil(weights * (_WEIGHT_LEVEL_COUNT / max(weights.max(), 1e-300))).astype(np.uint8)
    return _get_shape_steps(levels.tobytes(), len(weights))


@functools.lru_cache(_CACHED_SHAPE_COUNT)
def _get_shape_steps(levels: bytes, part_count: int) -> list[_Step]:
    weights = np.frombuffer(levels, np.uint8).reshape(part_count, part_count).astype(np.float64)
    return run_steps(_list_steps(weights, run_steps(_order_by_connectivity(weights))))


def _order_by_connectivity(weights: FloatArray) -> Steps[IntArray]:
    """Return the parts, each next one being the most strongly connected to those before it."""
    attachment = weights.sum(axis=1) * 1e-6
    order = []
    for number in range(1, len(weights) + 1):
        if number % _PARTS_PER_STEP == 0:
            yield
        order.append(int(attachment.argmax()))
        attachment += weights[order[-1]]
        attachment[order[-1]] = -np.inf
    return np.array(order, dtype=np.intp)


def _list_steps(part_weights: FloatArray, order: IntArray) -> Steps[list[_Step]]:
    count, graph, rows = len(order), rustworkx.PyGraph(), []
    graph.add_nodes_from(range(count))
    last_neighbors = np.zeros(count, np.intp)
    for step, part in enumerate(order.tolist()):
        if (step + 1) % _PARTS_PER_STEP == 0:
            yield
        weights = part_weights[part, order]
        adjacent = np.flatnonzero(weights > 0)
        earlier, last_neighbors[step] = adjacent[adjacent < step], adjacent[-1] if len(adjacent) else 0
        graph.add_edges_from_no_data([(other, step) for other in earlier.tolist()])
        rows.append((part, earlier, earlier[weights[earlier].argsort(kind="stable")[-_MAX_NEIGHBOR_COUNT:]].tolist()))
    if graph.num_edges() < count or graph.degree(0) == count - 1:
        return [_Step(part, neighbors, [], []) for part, _, neighbors in rows]
    steps = []
    for step, (part, earlier, neighbors) in enumerate(rows):
        if (step + 1) % _PARTS_PER_STEP == 0:
            yield
        is_open = (last_neighbors[:step] > step) & (last_neighbors[step] > step)
        is_open[earlier] = False
        open_steps = np.flatnonzero(is_open)[-_MAX_LOOKAHEAD_PART_COUNT:].tolist()
        layers = rustworkx.bfs_layers(graph, [step]) if open_steps else []
        distances = {other: distance for distance, layer in enumerate(layers) for other in layer}
        steps.append(_Step(part, neighbors, open_steps, [distances.get(other, np.inf) for other in open_steps]))
    return steps


def _search_beam(problem: EmbeddingProblem, steps: list[_Step], width: int) -> Steps[IntArray | None]:
    part_count, processor_count = problem.part_costs.shape
    widths = [width] * part_count
    # The first part has no edge yet by which to rank its processors, and the last needs only the best candidate.
    widths[0], widths[-1] = 2 * width, 1
    order = [step.part for step in steps]
    # beam[step, candidate] is the processor that the candidate gives to that step's part.
    beam = np.zeros((part_count, 1), dtype=np.intp)
    costs = np.zeros(1)
    for number, step in enumerate(steps):
        if (number + 1) % _PARTS_PER_STEP == 0:
            yield
        weights = problem.weights[step.part]
        totals = costs[:, None] + problem.part_costs[step.part]
        for neighbor in step.neighbors:
            totals += weights[order[neighbor]] * problem.distances.take(beam[neighbor], axis=0)
        totals[np.arange(len(costs)), beam[:number]] = np.inf
        scores = totals
        if step.open_steps:
            excess = problem.hop_counts[beam[step.open_steps]] - np.array(step.edge_distances)[:, None, None]
            scores = totals + excess.max(axis=0, initial=0) * (problem.hop_price * weights[order[number + 1 :]].max())
        best = _select_least(scores.ravel(), widths[number])
        if not len(best):
            return None
        beam = beam.take(best // processor_count, axis=1)
        beam[number] = best % processor_count
        costs = totals.take(best)
    assignment = np.empty(part_count, dtype=np.intp)
    assignment[order] = beam[:, 0]
    return assignment


def _select_least(scores: FloatArray, count: int) -> IntArray:
    """Return the indices of up to `count` least finite `scores`."""
    best = scores.argmin(0, keepdims=True) if count == 1 else scores.argpartition(min(count, len(scores) - 1))[:count]
    finite: IntArray = best[scores[best] < np.inf]
    return finite


def improve_by_exchanges(problem: EmbeddingProblem, assignment: IntArray) -> IntArray:
    """Repeatedly apply the best move of one part to a free processor, or exchange of two parts."""
    weights, distances = problem.weights, problem.distances
    if (exchange_count := min(_MAX_EXCHANGE_COUNT, 1_000_000 // problem.part_costs.size)) < _MIN_EXCHANGE_COUNT:
        return assignment
    parts = np.arange(len(assignment))
    # costs[i, q] is the cost of part i on processor q while all other parts stay.
    costs = problem.part_costs + np.einsum("ij,jq->iq", weights, distances[assignment])
    for _ in range(exchange_count):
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
