"""The default policy: embed the part graph where it adds the least to the durations of all programs."""

from collections.abc import Iterator, Sequence

import numpy as np

from qlease.model.steps import Steps, run_steps
from qlease.scheduler.performance.footprint import estimate_nominal_times
from qlease.scheduler.performance.network import FloatArray, Network, compute_mean
from qlease.scheduler.performance.queueing import compute_link_prices
from qlease.scheduler.placement.embedding import EmbeddingProblem, search_embedding
from qlease.scheduler.placement.region import Region, get_whole_region, select_region
from qlease.scheduler.policy import PlacementPolicy, PlacementRequest

# The weight of a program's own latency against the time that it costs the others.
LATENCY_WEIGHT = 2.0
# The price of one more hop: this many typical generation times, plus this many mean external prices of a link.
HOP_PENALTY = 16.0
HOP_EXTERNAL_PENALTY = 1.5
# A hop of a longer route costs other programs more than a one-hop pair: it goes first, and its halves wait in slots.
HOP_EXTERNAL_FACTOR = 2.0
# The hops of a route wait in parallel, so each counts with this share of its wait.
HOP_WAIT_SHARE = 0.7
# The price, in steps, of all data qubits of a processor is the first number times its occupancy to the power of the
# second. Only the last free qubits are expensive, since a later program may need exactly them to close a cycle.
DATA_QUBIT_PRICE = 35.0
DATA_QUBIT_EXPONENT = 9
_UNUSABLE_PRICE = 1e7
# A pair that routing has refused is worse than one that only the estimate excludes.
_REFUSED_PRICE = 1e10


class LoadAwarePolicy(PlacementPolicy):
    """Minimizes the time that one step of the program takes, plus the time that it costs the other programs."""

    # The result of `prepare_search`, until `choose_processors` returns it.
    _prepared: tuple[PlacementRequest, Sequence[int]] | None = None

    def choose_processors(self, request: PlacementRequest) -> Sequence[int]:
        prepared, self._prepared = self._prepared, None
        return prepared[1] if prepared and prepared[0] is request else run_steps(self._search_processors(request))

    def prepare_search(self, request: PlacementRequest) -> Iterator[None]:
        self._prepared = request, (yield from self._search_processors(request))

    def _search_processors(self, request: PlacementRequest) -> Steps[Sequence[int]]:
        def exclude_unusable_pairs(rows: slice) -> None:
            distances[rows] += _UNUSABLE_PRICE * step_s * region.is_unusable[rows]

        qubit_counts, region = request.demand.qubit_counts, _select_request_region(request)
        part_costs, step_s = (yield from _compute_part_costs(request, region)), request.contention.step_s
        if len(qubit_counts) == 1:
            return [region.processors.item(part_costs.argmin())]
        yield from region.build_tables()
        if len(qubit_counts) == 2 and (pair := self.choose_neighbors(request, region, part_costs)):
            return pair
        distances, hop_price = yield from self.compute_distances(request, region)
        yield from region.process_rows(exclude_unusable_pairs)
        for pair in request.unusable_pairs:
            positions = np.flatnonzero(np.isin(region.processors, pair))
            distances[np.ix_(positions, positions)] += _REFUSED_PRICE * step_s
        np.fill_diagonal(distances, 0)
        weights = yield from _build_weights(request, region)
        problem = EmbeddingProblem(weights, part_costs, distances, region.hop_counts, hop_price)
        processors: list[int] = region.processors[(yield from search_embedding(problem))].tolist()
        return processors

    def choose_neighbors(
        self, request: PlacementRequest, region: Region, part_costs: FloatArray
    ) -> Sequence[int] | None:
        """Return the ends of the best link for two parts, if that is cheaper than any longer route can be."""
        if not (request.demand.edges and len(region.links)) or request.unusable_pairs:
            return None
        ends, prices = region.link_ends, _EdgePrices(request, region)
        totals = prices.one_hop_s + part_costs[0][ends] + part_costs[1][ends[::-1]]
        totals[:, region.is_link_unusable] = np.inf
        side, link = divmod(int(totals.argmin()), len(region.links))
        if not totals[side, link] <= part_costs.min(axis=1).sum() + prices.bound_longer_route_s():
            return None
        return region.processors.item(ends[side, link]), region.processors.item(ends[1 - side, link])

    def compute_distances(self, request: PlacementRequest, region: Region) -> Steps[tuple[FloatArray, float]]:
        """Return the price of an edge between each two processors of `region`, and the mean price of a further hop."""

        def add_latencies(rows: slice) -> None:
            distances[rows] -= prices.penalty_s
            latencies_s = prices.delays_s[rows, None] + prices.delays_s + prices.mean_pair_s
            distances[rows] += prices.latency_price * latencies_s**2

        prices, (firsts, seconds) = _EdgePrices(request, region), region.link_ends
        distances = yield from region.compute_route_prices(prices.hop_s, len(request.demand.qubit_counts))
        yield from region.process_rows(add_latencies)
        distances[firsts, seconds] = distances[seconds, firsts] = prices.one_hop_s
        return distances, compute_mean(prices.hop_s)


class _EdgePrices:
    """By link of a region: `one_hop_s` prices an edge between its ends, and `hop_s` a hop of a longer route.

    Each hop but one includes `penalty_s`. `delays_s` is what a step waits for each processor's coordinator path.
    """

    def __init__(self, request: PlacementRequest, region: Region) -> None:
        network, demand, links = request.network, request.demand, region.links
        prices = compute_link_prices(network, request.contention, demand, links)
        external_s = demand.parallelism * (prices.link_external_s + prices.slot_external_s)
        generation_s, idle_penalty_s = network.generation_s[links], _compute_idle_hop_price_s(network)
        noise_s = idle_penalty_s * network.noise.link_excess[links]
        self.penalty_s = idle_penalty_s + HOP_EXTERNAL_PENALTY * compute_mean(external_s)
        self.hop_s = generation_s + HOP_WAIT_SHARE * prices.wait_s + HOP_EXTERNAL_FACTOR * external_s
        self.hop_s += self.penalty_s + noise_s
        # A step is the root mean square of the latencies. The price is its tangent at the expected step.
        pair_times_s = generation_s + prices.wait_s
        self.mean_pair_s = compute_mean(pair_times_s)
        # Only this share of the steps waits for the coordinator path. A Clifford program waits once, at its end.
        wait_share = demand.correction_wait_count / max(demand.remote_depth, 1)
        own_step_s = self.mean_pair_s + wait_share * network.nominal_correction_s
        self.latency_price = LATENCY_WEIGHT / (2 * max(request.contention.step_s, own_step_s))
        self.delays_s = wait_share * network.one_way_delay_s[region.processors]
        relays_s = self.delays_s[region.link_ends[0]] + self.delays_s[region.link_ends[1]]
        self.one_hop_s = self.latency_price * (relays_s + pair_times_s) ** 2 + external_s + noise_s

    def bound_longer_route_s(self) -> float:
        """Return a lower bound on the price of an edge with two or more hops."""
        latency_s = 2 * self.delays_s.min() + self.mean_pair_s
        return float(2 * self.hop_s.min() - self.penalty_s + self.latency_price * latency_s**2)


def _select_request_region(request: PlacementRequest) -> Region:
    network, qubit_counts = request.network, request.demand.qubit_counts
    if request.unusable_pairs:
        return get_whole_region(network)
    fits, link_load = request.free_data_qubits >= max(qubit_counts), request.utilization[: network.link_count]
    return select_region(network, len(qubit_counts), fits, link_load, request.affinity_hop_counts)


def _compute_idle_hop_price_s(network: Network) -> float:
    """A further hop doubles a route's pairs and errors, so however fast the links are, no relay delay is worth one."""
    return max(HOP_PENALTY * network.typical_generation_s, 2 * network.nominal_correction_s)


def _build_weights(request: PlacementRequest, region: Region) -> Steps[FloatArray]:
    """Return the symmetric matrix of each edge's share of the remote operations."""
    part_count = len(request.demand.qubit_counts)
    weights = np.empty((part_count, part_count))
    yield from region.process_rows(lambda rows: weights[rows].fill(0), part_count)
    edges = np.array(request.demand.edges, dtype=np.intp).reshape(-1, 3)
    weights[edges[:, 0], edges[:, 1]] = weights[edges[:, 1], edges[:, 0]] = edges[:, 2] / max(edges[:, 2].sum(), 1)
    return weights


def _compute_part_costs(request: PlacementRequest, region: Region) -> Steps[FloatArray]:
    """Return the price of each part's data qubits and of their noise and speed, on each processor of `region`."""

    def compute_rows(rows: slice) -> None:
        counts = qubit_counts[rows]
        occupancies = 1 - (free - counts) / capacities
        costs = DATA_QUBIT_PRICE * request.contention.step_s * counts / capacities * occupancies**DATA_QUBIT_EXPONENT
        if noise_excess is not None:
            costs += _compute_idle_hop_price_s(network) * noise_excess[rows]
        if demand.part_depths:
            # A remote operation takes one gate and one measurement at each end.
            step_counts = np.array(demand.part_depths[rows]) / max(demand.remote_depth, 1) + bool(demand.remote_depth)
            excess_s = step_counts @ network.excess_durations_s[processors].T
            costs += LATENCY_WEIGHT * (excess_s - excess_s.min(axis=1, keepdims=True))
        part_costs[rows] = np.where(counts <= free, costs, np.inf)

    network, demand, processors, noise_excess = request.network, request.demand, region.processors, None
    qubit_counts, free = np.array(demand.qubit_counts)[:, None], request.free_data_qubits[processors]
    capacities, part_costs = np.maximum(network.data_qubits[processors], 1), np.empty((len(qubit_counts), len(free)))
    if network.noise.has_uneven_processors:
        noise_excess = network.noise.compute_part_excess(demand, estimate_nominal_times(network, demand)[1], processors)
    yield from region.process_rows(compute_rows, len(qubit_counts))
    return part_costs
