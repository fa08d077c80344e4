"""The routes of one or more placements of a program."""

import itertools
from collections.abc import Iterable
from typing import TYPE_CHECKING, NamedTuple

from qlease.model.program import Demand, Placement

if TYPE_CHECKING:
    from qlease.scheduler.performance.route_model import Route, RouteModel, RouteProfile


class RouteSet(NamedTuple):
    """`edges` has the distinct routes of each edge in each placement. It is empty if there is none."""

    edges: "tuple[tuple[Route, ...], ...]" = ()
    profiles: "tuple[RouteProfile, ...]" = ()

    @property
    def hop_count(self) -> int:
        """The hops of the longest route."""
        return max((len(profile.links) for profile in self.profiles), default=1)

    @property
    def round_count(self) -> int:
        """The most purification rounds of any route."""
        return max((profile.round_count for profile in self.profiles), default=0)

    def list_discarded_pair_counts(self, edge_count: int) -> list[float]:
        """Return, for each edge, the most pairs that one operation is expected to discard on any of its routes."""
        profiles = dict(zip(dict.fromkeys(itertools.chain(*self.edges)), self.profiles, strict=True))
        return [
            max(
                (
                    (profiles[route].attempt_count - 1) * (len(route) - 1)
                    for routes in self.edges[index::edge_count]
                    for route in routes
                ),
                default=0,
            )
            for index in range(edge_count)
        ]


def collect_routes(model: "RouteModel", demand: Demand, placements: Iterable[Placement]) -> RouteSet:
    edges = tuple(tuple(dict.fromkeys(routes)) for placement in placements for routes in placement.routes)
    swapping, routes = model.choose_swapping(demand), dict.fromkeys(itertools.chain(*edges))
    return RouteSet(edges, tuple(model.get_profile(route, swapping) for route in routes))
