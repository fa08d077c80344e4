"""A policy that ignores link load, as the control for `load-aware`."""

from collections.abc import Sequence

from qlease.model.steps import Steps
from qlease.scheduler.performance.network import FloatArray
from qlease.scheduler.placement.load_aware import LoadAwarePolicy
from qlease.scheduler.placement.region import Region
from qlease.scheduler.placement.routing import find_static_route
from qlease.scheduler.policy import PlacementRequest

# The price of a hop over a typical link, in steps.
HOP_PRICE = 100.0


class ShortestPathPolicy(LoadAwarePolicy):
    """Minimizes hops as if the links were idle, and gives each edge one route with the fewest hops.

    Only data-qubit occupancy spreads programs over the testbed. It is off by default because it loses goodput
    under load (journal/placement.md); select it to measure what load awareness gains.
    """

    def choose_neighbors(self, request: PlacementRequest, region: Region, part_costs: FloatArray) -> None:
        return None

    def compute_distances(self, request: PlacementRequest, region: Region) -> Steps[tuple[FloatArray, float]]:
        hop_price = HOP_PRICE * request.contention.step_s
        link_prices = hop_price * request.network.generation_s[region.links] / request.network.typical_generation_s
        return (yield from region.compute_route_prices(link_prices, len(request.demand.qubit_counts))), hop_price

    def choose_routes(
        self, request: PlacementRequest, source: int, destination: int, operation_count: int
    ) -> Sequence[Sequence[int]]:
        route = find_static_route(request.network, source, destination, request.swapping)
        return [] if route is None else [route]
