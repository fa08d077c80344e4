"""The routes that a program gets on an idle cluster."""

from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from qlease.scheduler.performance.route_model import Route, RouteProfile


class IdleRoutes(NamedTuple):
    """`edges` has the distinct routes of each edge in each neighborhood. It is empty if admission would refuse."""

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
