"""Link prices, and routes that are cheap under them."""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Mapping

import numpy as np

from qlease.model.fidelity import convert_to_werner
from qlease.model.purification import PairNoise, count_required_slots
from qlease.model.swapping import Swapping
from qlease.scheduler.performance.network import UNREACHABLE, FloatArray, Network, compute_mean
from qlease.scheduler.performance.queueing import LinkPrices
from qlease.scheduler.performance.route_model import Route

MAX_ROUTE_COUNT = 6
# An edge gets one more route per this many operations.
OPERATIONS_PER_ROUTE = 12
# Routes with several swaps each hold slots while they wait for others. Where a swapping processor has fewer slots than
# this, the routes of one edge block each other until their pairs expire, so the edge gets only one.
MIN_MULTI_ROUTE_SLOT_COUNT = 4
# The price of one more hop, in typical generation times. It keeps routes minimal unless links are congested.
HOP_PENALTY = 30.0
# In the same unit, the price of communication qubits that cost other programs as much as the mean link does.
SLOT_PRICE = 5.0
_MIN_EXTERNAL_PRICE = 0.05
# In the same unit, at a mean link load of 1: the price of swapping where an earlier route of the same edge does.
REUSE_PRICE = 10.0
# Neighbors may take a detour only if their link is this many times slower than a typical one, or worse than two hops.
WEAK_LINK_FACTOR = 6.0
# A program that retries attempts takes no route with more than this many times the link work of its best one.
MAX_WORK_RATIO = 2.0
# The coefficients of `compute_congestion`.
QUADRATIC_PRICE = 2.0
CUBIC_PRICE = 4.0


def compute_congestion(relative_load: FloatArray | float) -> FloatArray | float:
    """Return the cost of a second of work on a resource: the work itself and the queueing that it meets and causes."""
    return 1 + relative_load * relative_load * (QUADRATIC_PRICE + CUBIC_PRICE * relative_load)


def find_route(
    network: Network,
    source: int,
    destination: int,
    prices: list[float],
    min_price: float,
    max_delay_ns: float = math.inf,
    swap_prices: Mapping[int, float] | None = None,
) -> Route | None:
    """Return the cheapest route by A* search, or None.

    `prices` is indexed by link and is at least `min_price`. A swapping processor needs two communication qubits and
    a one-way coordinator delay of at most `max_delay_ns`, and adds its entry in `swap_prices`.
    """
    hop_counts = network.get_hop_counts(destination)
    if hop_counts[source] == UNREACHABLE:
        return None
    processors = network.testbed.processors
    costs = {source: 0.0}
    previous: dict[int, int] = {}
    heap = [(0.0, 0.0, source)]
    while heap:
        _, negative_cost, processor = heapq.heappop(heap)
        cost = -negative_cost
        if processor == destination:
            route = [destination]
            while route[-1] != source:
                route.append(previous[route[-1]])
            return tuple(reversed(route))
        if cost > costs[processor]:
            continue
        if processor != source:
            spec = processors[processor]
            if spec.communication_qubits < 2 or spec.one_way_delay_ns > max_delay_ns:
                continue
            cost = cost / spec.swap_success_probability + (swap_prices.get(processor, 0.0) if swap_prices else 0.0)
        for neighbor, link in network.neighbors[processor].items():
            new_cost = cost + prices[link]
            if new_cost < costs.get(neighbor, math.inf):
                costs[neighbor] = new_cost
                previous[neighbor] = processor
                heapq.heappush(heap, (new_cost + min_price * hop_counts[neighbor], -new_cost, neighbor))
    return None


def find_static_route(network: Network, source: int, destination: int, swapping: Swapping) -> Route | None:
    """Return a usable route regardless of load. Without one, return the best unusable route; None if disconnected.

    The fewest hops are tried first, then for a `PairQuality` the best links with the slots for each number of rounds,
    then the least generation time, then only ever faster swapping processors.
    """
    shortest = find_route(network, source, destination, [1.0] * network.link_count, 1.0)
    if shortest is None or network.model.get_profile(shortest, swapping).is_usable:
        return shortest
    for round_count in swapping.quality.round_counts if swapping.quality else ():
        assert swapping.quality is not None
        prices = _list_quality_prices(network, swapping.quality.noise, round_count, (source, destination))
        shortest = find_route(network, source, destination, prices, min(prices)) or shortest
        if network.model.get_profile(shortest, swapping).is_usable:
            return shortest
    prices = network.generation_s.tolist()
    delays_ns = sorted({spec.one_way_delay_ns for spec in network.testbed.processors}, reverse=True)
    for max_delay_ns in delays_ns[:: max(1, len(delays_ns) // 8)]:
        route = find_route(network, source, destination, prices, min(prices), max_delay_ns)
        if route is None:
            break
        if network.model.get_profile(route, swapping).is_usable:
            return route
    return shortest


def replace_wasteful_routes(network: Network, routes: tuple[Route, ...], swapping: Swapping) -> tuple[Route, ...]:
    """Return those of the usable `routes` whose retries and rounds cost little more than those of the best route.

    Prices count hops. With a cutoff or a minimum fidelity, one more hop can take a hundred times the pairs.
    """
    quality, source, destination = swapping.quality, routes[0][0], routes[0][-1]
    profiles = {route: network.model.get_profile(route, swapping) for route in routes}
    min_round_count = quality.round_counts[0] if quality else 0
    if all(item.attempt_count < MAX_WORK_RATIO and item.round_count == min_round_count for item in profiles.values()):
        return routes
    candidates = [*routes, find_static_route(network, source, destination, swapping)]
    if quality is not None:
        prices = _list_quality_prices(network, quality.noise, min_round_count, (source, destination))
        candidates.append(find_route(network, source, destination, prices, min(prices)))
    profiles = {route: network.model.get_profile(route, swapping) for route in candidates if route is not None}
    work_s, best = min((item.link_work_s, route) for route, item in profiles.items() if item.is_usable)
    return tuple(route for route in routes if profiles[route].link_work_s <= MAX_WORK_RATIO * work_s) or (best,)


def _list_quality_prices(network: Network, noise: PairNoise, round_count: int, ends: tuple[int, int]) -> list[float]:
    """Return each link's error with that of a typical wait, or a high price if it cannot serve the program."""
    slot_count = count_required_slots(round_count, is_swapping=True)
    prices = []
    for link, spec in enumerate(network.testbed.links):
        has_slots = all(end in ends or network.model.count_purifying_slots(end) >= slot_count for end in spec.ends)
        fidelity = noise.get_initial_fidelity(link) if has_slots and noise.has_link(link) else 0.25
        prices.append(spec.mean_generation_ns / noise.coherence_ns - math.log(max(convert_to_werner(fidelity), 1e-9)))
    return prices


class LoadAwareRouter:
    """Routes the edges of one program. Each chosen route raises the prices that the next one sees.

    Links are priced by planned load, which spreads long routes better than the queueing model's prices do.
    """

    def __init__(
        self,
        network: Network,
        utilization: FloatArray,
        get_link_prices: Callable[[], LinkPrices],
        duration_s: float,
        swapping: Swapping,
    ) -> None:
        self._network = network
        self._utilization = utilization
        self._get_link_prices = get_link_prices
        self._duration_s = duration_s
        self._swapping = swapping
        # Most programs have only edges between neighbors. Those wait here until another edge needs prices.
        self._direct_loads: list[tuple[Route, float]] = []
        self._prices: list[float] = []

    def choose_routes(self, source: int, destination: int, operation_count: int) -> list[Route]:
        """Return usable routes that share `operation_count` operations equally; empty if none was found."""
        direct = (source, destination)
        if self._is_direct_link_adequate(direct):
            self._direct_loads.append((direct, operation_count / self._network.model.settings.booked_work_factor))
            return [direct]
        if not self._prices:
            self._compute_prices()
        while self._direct_loads:
            self._add_load(*self._direct_loads.pop())
        route_count = min(MAX_ROUTE_COUNT, 1 + operation_count // OPERATIONS_PER_ROUTE)
        routes: list[Route] = []
        swap_prices: defaultdict[int, float] = defaultdict(float)
        for _ in range(route_count):
            route = find_route(self._network, source, destination, self._prices, self._min_price, math.inf, swap_prices)
            if route is None or not self._network.model.get_profile(route, self._swapping).is_usable:
                break
            if len(route) > 3 and self._network.slot_counts[list(route[1:-1])].min() < MIN_MULTI_ROUTE_SLOT_COUNT:
                if not routes:
                    self._add_load(route, operation_count)
                    return [route]
                break
            self._add_load(route, operation_count / route_count)
            routes.append(route)
            for processor in route[1:-1]:
                swap_prices[processor] += self._reuse_price
        return routes[:1] if len(set(routes)) == 1 else routes

    def _compute_prices(self) -> None:
        network, prices, typical_s = self._network, self._get_link_prices(), self._network.typical_generation_s
        # A region's scheduler knows only a part of the other regions' load, and takes its own mean for the rest.
        link_load = self._utilization[: network.link_count]
        mean_load = compute_mean(link_load[network.own_links])
        is_known = np.zeros(network.link_count, np.bool_)
        is_known[network.own_links] = True
        # On a saturated testbed only differences from the mean load matter.
        load_unit = max(1.0, mean_load)
        self._link_load = link_load = np.where(is_known, link_load, np.maximum(link_load, mean_load)) / load_unit
        # On an idle testbed the program's own load only breaks ties, so it never pays for a detour with fidelity.
        own_weight = min(1.0, 0.25 + mean_load)
        self._load_per_work_s = own_weight * network.model.settings.booked_work_factor / self._duration_s / load_unit
        # Beyond saturation, the pairs that a detour takes from other programs matter more than its shorter waits.
        self._reuse_price = REUSE_PRICE * typical_s * mean_load / load_unit**3
        mean_price_s = max(compute_mean(prices.link_external_s[network.own_links]), _MIN_EXTERNAL_PRICE * typical_s)
        hop_prices = HOP_PENALTY * (1 + network.noise.link_excess)
        self._fixed_prices = (hop_prices + SLOT_PRICE * prices.slot_external_s / mean_price_s) * typical_s
        total_prices = self._fixed_prices + network.generation_s * compute_congestion(link_load)
        self._prices = total_prices.tolist()
        self._min_price = float(total_prices.min(initial=math.inf))

    def _is_direct_link_adequate(self, route: Route) -> bool:
        """Neighbors keep their own link however loaded it is, since a detour takes several pairs from other links."""
        network = self._network
        link = network.neighbors[route[0]].get(route[1])
        if link is None or not network.model.get_profile(route).is_usable:
            return False
        is_noisy = network.noise.link_excess.item(link) > 1
        return not is_noisy and network.generation_s.item(link) <= WEAK_LINK_FACTOR * network.typical_generation_s

    def _add_load(self, route: Route, operation_count: float) -> None:
        for link in self._network.model.get_profile(route, self._swapping).links:
            generation_s = self._network.generation_s.item(link)
            load = self._link_load.item(link) + operation_count * generation_s * self._load_per_work_s
            self._link_load[link] = load
            self._prices[link] = self._fixed_prices.item(link) + generation_s * float(compute_congestion(load))
