"""The least time in which the links, and optionally the slots, can make a workload's pairs: a multi-commodity flow."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray
from scipy import optimize, sparse
from scipy.sparse import csgraph

from qlease.model.errors import QleaseError

Floats = NDArray[np.float64]

RELATIVE_GAP = 1e-3
_MAX_ITERATION_COUNT = 300


def compute_flow_time_s(
    processor_count: int,
    link_ends: NDArray[np.int64],
    pair_times_s: sparse.csr_array,
    demands: Mapping[tuple[int, int], int],
    free_pair_count: float,
) -> float:
    """Return a lower bound, within `RELATIVE_GAP` of the optimum, on the time for `demands` and `free_pair_count`.

    `demands` counts remote operations between connected processors, and may split over any routes. Each takes one
    pair per hop. The `free_pair_count` pairs may come from any link. A pair of link j occupies resource i for
    `pair_times_s[i, j]`.

    Routes are added by column generation. For any resource prices, the price of the cheapest routes divided by the
    sum of the prices is a lower bound, so the result is valid even if the iteration stops early.
    The first phase omits the free pairs. Their column for every link would put each resource into every problem, and
    they change nothing if the demands' bottleneck leaves them enough time elsewhere.
    """
    router = _Router(processor_count, link_ends, list(demands))
    columns = dict.fromkeys(enumerate(router.find_routes(np.ones(len(link_ends)))[1]))
    lower_bound_s = 0.0
    for free_count in (0.0, free_pair_count) if demands and free_pair_count else (free_pair_count,):
        counts = np.array([*demands.values(), free_count], dtype=np.float64)
        if free_count:
            columns.update(dict.fromkeys((len(demands), (link,)) for link in range(len(link_ends))))
        for _ in range(_MAX_ITERATION_COUNT):
            upper_bound_s, prices = _solve_restricted(list(columns), counts, pair_times_s)
            link_prices = pair_times_s.T @ prices
            lengths, routes = router.find_routes(link_prices)
            lower_bound_s = max(lower_bound_s, float(counts @ np.append(lengths, link_prices.min()) / prices.sum()))
            column_count = len(columns)
            columns.update(dict.fromkeys(enumerate(routes)))
            if upper_bound_s <= lower_bound_s * (1 + RELATIVE_GAP) or len(columns) == column_count:
                break
    return lower_bound_s


class _Router:
    """Finds the cheapest route of each demand."""

    def __init__(self, processor_count: int, link_ends: NDArray[np.int64], pairs: list[tuple[int, int]]) -> None:
        self._shape = (processor_count, processor_count)
        self._link_ends = link_ends
        self._link_indices = {frozenset(ends): index for index, ends in enumerate(link_ends.tolist())}
        self._pairs = pairs
        self._sources = sorted({source for source, _ in pairs})

    def find_routes(self, prices: Floats) -> tuple[Floats, list[tuple[int, ...]]]:
        """Return each route's price and links. Among routes of equal price it takes one with the fewest hops."""
        weights = prices + prices.max() * 1e-9
        graph = sparse.csr_array((weights, tuple(self._link_ends.T)), shape=self._shape)
        rows = csgraph.dijkstra(graph, directed=False, indices=self._sources, return_predecessors=True)[1].tolist()
        predecessors = dict(zip(self._sources, rows, strict=True))
        routes = []
        for source, processor in self._pairs:
            route = []
            while processor != source:
                previous = predecessors[source][processor]
                route.append(self._link_indices[frozenset((previous, processor))])
                processor = previous
            routes.append(tuple(route))
        return np.array([prices[list(route)].sum() for route in routes]), routes


def _solve_restricted(
    columns: list[tuple[int, tuple[int, ...]]], counts: Floats, pair_times_s: sparse.csr_array
) -> tuple[float, Floats]:
    """Return the least time with the (demand, route) `columns` only, and each resource's price.

    The variables are the operations on each route, then the time.
    """
    resource_count, link_count = pair_times_s.shape
    # The unit of time keeps the coefficients near 1.
    unit_s = float(pair_times_s.max())
    link_indices = [link for _, route in columns for link in route]
    column_indices = np.repeat(np.arange(len(columns)), [len(route) for _, route in columns])
    usage = sparse.csr_array((np.ones(len(link_indices)), (link_indices, column_indices)), (link_count, len(columns)))
    demand_indices = [demand for demand, _ in columns]
    solution = optimize.linprog(
        np.append(np.zeros(len(columns)), 1.0),
        A_ub=sparse.hstack((pair_times_s @ usage / unit_s, -np.ones((resource_count, 1)))),
        b_ub=np.zeros(resource_count),
        A_eq=sparse.csr_array(
            (np.ones(len(columns)), (demand_indices, np.arange(len(columns)))), (len(counts), len(columns) + 1)
        ),
        b_eq=counts,
        method="highs",
    )
    if not solution.success:
        raise QleaseError(f"the link flow has no solution: {solution.message}")
    return float(solution.fun) * unit_s, np.maximum(-solution.ineqlin.marginals, 0)
