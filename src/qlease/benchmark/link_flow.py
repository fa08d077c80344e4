"""The least time in which the links can make a workload's pairs: a multi-commodity flow, solved by HiGHS."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray
from scipy import optimize, sparse
from scipy.sparse import csgraph

from qlease.model.errors import QleaseError

Floats = NDArray[np.float64]

_RELATIVE_GAP = 1e-3
_MAX_ITERATION_COUNT = 300


def compute_link_time_s(
    processor_count: int,
    link_ends: NDArray[np.int64],
    link_rates: Floats,
    demands: Mapping[tuple[int, int], int],
    free_pair_count: float,
) -> float:
    """Return a lower bound, within 0.1% of the optimum, on the time to serve `demands` and `free_pair_count`.

    `demands` counts remote operations between connected processors, and may split over any routes. Each takes one
    pair per hop. The `free_pair_count` pairs may come from any link.

    Routes are added by column generation. For any link prices, the priced length of the shortest routes divided by
    the priced capacity is a lower bound, so the result is valid even if the iteration stops early.
    """
    total_rate = float(link_rates.sum())
    if not demands:
        return free_pair_count / total_rate
    router = _Router(processor_count, link_ends, list(demands))
    counts = np.array(list(demands.values()), dtype=np.float64)
    hop_counts, routes = router.find_routes(np.ones(len(link_rates)))
    # The free pairs fill whatever the routes leave, so they bind only through the total capacity.
    lower_bound_s = (float(counts @ hop_counts) + free_pair_count) / total_rate
    columns = dict.fromkeys(enumerate(routes))
    for _ in range(_MAX_ITERATION_COUNT):
        upper_bound_s, prices, free_price = _solve_restricted(list(columns), counts, link_rates, free_pair_count)
        lengths, routes = router.find_routes(prices)
        priced_demand = float(counts @ lengths) + free_price * free_pair_count
        lower_bound_s = max(lower_bound_s, priced_demand / float(prices @ link_rates))
        column_count = len(columns)
        columns.update(dict.fromkeys(enumerate(routes)))
        if upper_bound_s <= lower_bound_s * (1 + _RELATIVE_GAP) or len(columns) == column_count:
            break
    return lower_bound_s


class _Router:
    """Finds the cheapest route of each demand."""

    def __init__(self, processor_count: int, link_ends: NDArray[np.int64], pairs: list[tuple[int, int]]) -> None:
        self._shape = (processor_count, processor_count)
        self._link_ends = link_ends
        self._link_indices = {frozenset(ends): index for index, ends in enumerate(link_ends.tolist())}
        self._pairs = pairs

    def find_routes(self, prices: Floats) -> tuple[Floats, list[tuple[int, ...]]]:
        """Return each route's price and links. Among routes of equal price it takes one with the fewest hops."""
        weights = prices + prices.max() * 1e-9
        graph = sparse.csr_array((weights, tuple(self._link_ends.T)), shape=self._shape)
        predecessors = csgraph.dijkstra(graph, directed=False, return_predecessors=True)[1].tolist()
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
    columns: list[tuple[int, tuple[int, ...]]], counts: Floats, link_rates: Floats, free_pair_count: float
) -> tuple[float, Floats, float]:
    """Return the least time with the (demand, route) `columns` only, each link's price, and a free pair's price.

    The variables are the operations on each route, then the time. The last inequality is the total capacity.
    """
    link_count = len(link_rates)
    hop_counts = [len(route) for _, route in columns]
    link_indices = [link for _, route in columns for link in route]
    column_indices = np.repeat(np.arange(len(columns)), hop_counts)
    usage = sparse.csr_array((np.ones(len(link_indices)), (link_indices, column_indices)), (link_count, len(columns)))
    capacities = np.append(link_rates, link_rates.sum())[:, None]
    demand_indices = [demand for demand, _ in columns]
    solution = optimize.linprog(
        np.append(np.zeros(len(columns)), 1.0),
        A_ub=sparse.hstack((sparse.vstack((usage, sparse.csr_array([hop_counts]))), -capacities)),
        b_ub=np.append(np.zeros(link_count), -free_pair_count),
        A_eq=sparse.csr_array(
            (np.ones(len(columns)), (demand_indices, np.arange(len(columns)))), (len(counts), len(columns) + 1)
        ),
        b_eq=counts,
        method="highs",
    )
    if not solution.success:
        raise QleaseError(f"the link flow has no solution: {solution.message}")
    duals = np.maximum(-solution.ineqlin.marginals, 0)
    return float(solution.fun), duals[:-1] + duals[-1], float(duals[-1])
