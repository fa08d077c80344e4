"""A policy that ignores link load, as the control for `load-aware`."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from qlease.scheduler.load_aware import LoadAwarePolicy
from qlease.scheduler.policy import PlacementRequest
from qlease.scheduler.routing import find_static_route


class ShortestPathPolicy(LoadAwarePolicy):
    """Minimizes hops as if the links were idle, and gives each edge one route with the fewest hops.

    Only data-qubit occupancy spreads programs over the testbed. It is off by default because it loses goodput
    under load (journal/placement.md); select it to measure what load awareness gains.
    """

    def choose_processors(self, request: PlacementRequest) -> Sequence[int]:
        demand = msgspec.structs.replace(request.demand, remote_depth=0, local_path_ns=0)
        return super().choose_processors(
            replace(request, demand=demand, utilization=np.zeros_like(request.utilization))
        )

    def choose_routes(
        self, request: PlacementRequest, source: int, destination: int, operation_count: int
    ) -> Sequence[Sequence[int]]:
        route = find_static_route(request.network, source, destination)
        return [] if route is None else [route]
