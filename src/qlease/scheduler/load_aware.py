"""The default policy: embed the part graph where links are cheapest, in as few hops as possible."""

import functools
from collections.abc import Sequence

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from qlease.model.node import SECOND
from qlease.scheduler.embedding import EmbeddingProblem, solve_embedding
from qlease.scheduler.footprint import estimate_nominal_times
from qlease.scheduler.network import UNREACHABLE, BoolArray, FloatArray, IntArray, Network
from qlease.scheduler.policy import PlacementPolicy, PlacementRequest
from qlease.scheduler.routing import compute_congestion, compute_load_unit, compute_slot_prices

# Above `MAX_FULL_SEARCH_SIZE` processors, the search covers only `REGION_SIZE` around the least loaded neighborhood.
MAX_FULL_SEARCH_SIZE = 128
REGION_SIZE = 40
# Prices, in typical generation times: one more hop, and a processor whose data qubits are all in use.
HOP_PENALTY = 12.0
DATA_QUBIT_PRICE = 4.0
# The weight of relay delay for a program that its dependency chain limits.
DELAY_WEIGHT = 1.0
_UNUSABLE_PRICE = 1e7


class LoadAwarePolicy(PlacementPolicy):
    """Minimizes the mean price of a remote operation: congestion, hops and, for a deep program, relay delay."""

    def choose_processors(self, request: PlacementRequest) -> Sequence[int]:
        network = request.network
        relative_load = request.utilization / compute_load_unit(network, request.utilization)
        region = _build_region(network, _select_processors(request, relative_load))
        weights = _build_weights(request)
        chain_s, duration_s = estimate_nominal_times(network, request.demand)
        prices = _compute_link_prices(request, relative_load, duration_s)
        hop_price = HOP_PENALTY * network.typical_generation_s
        distances = region.compute_distances(prices, hop_price)
        part_costs = _compute_part_costs(request, weights.sum(axis=1) * chain_s / duration_s)[:, region.processors]
        hop_price += float(prices[region.links].mean()) if len(region.links) else 0.0
        assignment = solve_embedding(EmbeddingProblem(weights, part_costs, distances, region.hop_counts, hop_price))
        processors: list[int] = region.processors[assignment].tolist()
        return processors


class _Region:
    """The subgraph that `processors` induce. Its matrices are indexed by position in `processors`."""

    def __init__(self, network: Network, processors: tuple[int, ...]) -> None:
        self._network = network
        self.processors: IntArray = np.array(processors, dtype=np.intp)
        positions = np.full(network.processor_count, -1, dtype=np.int32)
        positions[self.processors] = np.arange(len(processors))
        ends = positions[network.link_ends]
        self.links = np.flatnonzero(network.is_link_available & (ends >= 0).all(axis=1))
        self._ends = (ends[self.links, 0], ends[self.links, 1])
        self.hop_counts = self._compute_path_costs(np.ones(network.link_count), UNREACHABLE)
        self._is_unusable = self._find_unusable_pairs()

    def compute_distances(self, prices: FloatArray, hop_price: float) -> FloatArray:
        """Return the price of a remote operation between each two processors."""
        unusable_price = _UNUSABLE_PRICE * self._network.typical_generation_s
        slack = self._network.model.settings.calendar_slack
        distances = self._compute_path_costs(prices * slack + hop_price, unusable_price) - hop_price
        distances[self._ends] = distances[self._ends[::-1]] = prices[self.links]
        distances[self._is_unusable] += unusable_price
        np.fill_diagonal(distances, 0)
        return distances

    def _compute_path_costs(self, link_costs: FloatArray, unreachable_cost: float) -> FloatArray:
        size = len(self.processors)
        graph = csr_array((link_costs[self.links], self._ends), shape=(size, size))
        costs: FloatArray = np.nan_to_num(dijkstra(graph, directed=False), posinf=unreachable_cost)
        return costs

    def _find_unusable_pairs(self) -> BoolArray:
        """Estimate which pairs of processors no route joins within the pair lifetime. Routing decides exactly."""
        network = self._network
        delays_s = network.one_way_delay_s[self.processors]
        measurement_ns = max(
            spec.gate_duration_ns + spec.measurement_duration_ns for spec in network.testbed.processors
        )
        budget_s = (network.testbed.lifetime_ns - network.model.margin_ns - measurement_ns) / SECOND
        link_delay_s = float(np.median(network.link_delay_s)) if network.link_count else 0.0
        windows_s = budget_s - delays_s[:, None] - delays_s - self.hop_counts * link_delay_s
        if network.model.settings.is_pooling:
            # The reservation is a second trip over the same path, with a margin of its own.
            windows_s = 2 * windows_s - budget_s - network.model.margin_ns / SECOND
        hop_counts = np.maximum(self.hop_counts, 1)
        spread = hop_counts - 1 if network.model.settings.swapping == "sequential" else np.log(hop_counts)
        is_unusable: BoolArray = windows_s < spread * network.typical_generation_s
        return is_unusable if any(network.can_swap) else is_unusable | (self.hop_counts > 1)


_build_region = functools.lru_cache(4)(_Region)


def _select_processors(request: PlacementRequest, relative_load: FloatArray) -> tuple[int, ...]:
    """Return the processors to search: all of them, or those nearest to the least loaded neighborhood."""
    network = request.network
    part_count = len(request.demand.qubit_counts)
    size = max(REGION_SIZE, min(4 * part_count, 96), part_count * 3 // 2)
    fits = request.free_data_qubits >= max(request.demand.qubit_counts)
    if network.processor_count > max(MAX_FULL_SEARCH_SIZE, size * 4 // 3) and fits.sum() >= part_count:
        ends = network.link_ends
        degrees = np.bincount(ends.ravel(), minlength=network.processor_count)
        link_load = np.where(network.is_link_available, relative_load[: network.link_count], 2.0)
        for _ in range(3):
            scores = np.bincount(ends.ravel(), link_load.repeat(2), network.processor_count) / np.maximum(degrees, 1)
            link_load = scores[ends].mean(axis=1)
        center = int(np.where(fits & (degrees > 0), scores, np.inf).argmin())
        hop_counts = np.array(network.get_hop_counts(center))
        nearest = hop_counts.argsort(kind="stable")[:size]
        if (fits[nearest] & (hop_counts[nearest] < UNREACHABLE)).sum() >= part_count:
            return tuple(sorted(nearest.tolist()))
    return tuple(range(network.processor_count))


def _build_weights(request: PlacementRequest) -> FloatArray:
    """Return the symmetric matrix of each edge's share of the remote operations."""
    part_count = len(request.demand.qubit_counts)
    weights = np.zeros((part_count, part_count))
    edges = np.array(request.demand.edges, dtype=np.intp).reshape(-1, 3)
    weights[edges[:, 0], edges[:, 1]] = edges[:, 2] / max(edges[:, 2].sum(), 1)
    return weights + weights.T


def _compute_link_prices(request: PlacementRequest, relative_load: FloatArray, duration_s: float) -> FloatArray:
    """Return the price of one pair on each link, with half of a typical edge of this program already on it."""
    network, demand = request.network, request.demand
    pair_rate = demand.remote_operation_count / max(len(demand.edges), 1) / duration_s
    own_load = pair_rate * network.generation_s / compute_load_unit(network, request.utilization)
    congestion = compute_congestion(relative_load[: network.link_count] + own_load / 2)
    return network.generation_s * congestion + compute_slot_prices(network, relative_load)


def _compute_part_costs(request: PlacementRequest, delay_weights: FloatArray) -> FloatArray:
    """Return the cost of each part on each processor: its relay delay and its data qubits."""
    network = request.network
    qubit_counts = np.array(request.demand.qubit_counts)[:, None]
    occupancy = 1 - (request.free_data_qubits - qubit_counts) / np.maximum(network.data_qubits, 1)
    costs = DATA_QUBIT_PRICE * network.typical_generation_s / len(qubit_counts) * occupancy**2
    costs += DELAY_WEIGHT * np.outer(delay_weights, network.one_way_delay_s)
    return np.where(qubit_counts <= request.free_data_qubits, costs, np.inf)
