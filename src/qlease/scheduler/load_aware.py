"""The default policy: embed the part graph where links are cheapest, in as few hops as possible."""

from collections.abc import Sequence

import numpy as np

from qlease.scheduler.embedding import EmbeddingProblem, solve_embedding
from qlease.scheduler.footprint import estimate_nominal_times
from qlease.scheduler.network import FloatArray
from qlease.scheduler.policy import PlacementPolicy, PlacementRequest
from qlease.scheduler.region import Region, select_region
from qlease.scheduler.routing import compute_congestion, compute_load_unit, compute_slot_prices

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
        qubit_counts = request.demand.qubit_counts
        fits = request.free_data_qubits >= max(qubit_counts)
        region = select_region(network, len(qubit_counts), fits, relative_load[: network.link_count])
        weights = _build_weights(request)
        chain_s, duration_s = estimate_nominal_times(network, request.demand)
        prices = _compute_link_prices(request, relative_load, duration_s)
        hop_price = HOP_PENALTY * network.typical_generation_s
        distances = _compute_distances(request, region, prices, hop_price)
        part_costs = _compute_part_costs(request, weights.sum(axis=1) * chain_s / duration_s)[:, region.processors]
        hop_price += float(prices[region.links].mean()) if len(region.links) else 0.0
        assignment = solve_embedding(EmbeddingProblem(weights, part_costs, distances, region.hop_counts, hop_price))
        processors: list[int] = region.processors[assignment].tolist()
        return processors


def _compute_distances(request: PlacementRequest, region: Region, prices: FloatArray, hop_price: float) -> FloatArray:
    """Return the price of a remote operation between each two processors of `region`."""
    network, demand = request.network, request.demand
    slack = network.model.settings.calendar_slack
    # A good embedding of few parts has only short routes.
    exact_hop_count = max(2, len(demand.qubit_counts) // 3)
    distances = region.compute_route_prices(prices * slack + hop_price, exact_hop_count) - hop_price
    distances[region.hop_counts == 1] /= slack
    distances.flat[region.unusable_pairs] += _UNUSABLE_PRICE * network.typical_generation_s
    np.fill_diagonal(distances, 0)
    return distances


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
