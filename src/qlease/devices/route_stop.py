"""What one processor needs to know about its position on a route. It is computed once per route."""

from qlease.devices.slots import Port
from qlease.model.testbed import Testbed
from qlease.model.timing import RuntimeDelays, compute_route_timing

Route = tuple[int, ...]

# Subtracted from the priority of a booked request, which goes before every one-hop request.
BOOKED_PRIORITY_OFFSET = 1 << 60
# A request's priority is its start plus this share of its route's window. Urgent routes go first, but with the whole
# window later bookings would fill the slots that an earlier one needs.
PRIORITY_WINDOW_SHARE = 0.5
MAX_CACHED_ROUTES = 1024


class RouteStop:
    """`ports` lists the hop before `position` and the hop after it, if any.

    Relative to a booking's start: its requests have priority `priority_offset_ns`, an abort must leave
    `release_lead_ns` earlier to reach the farther end before that end's request leaves, and the pairs are needed by
    `hop_cutoffs_ns`, which is keyed by link. `cutoff_ns` is the earliest of those. `timer_lag_ns` is the sum over the
    route's hops. None of these includes the latency of the network, which each attempt measures.
    """

    __slots__ = (
        "cutoff_ns",
        "hop_cutoffs_ns",
        "is_one_hop",
        "join_cutoff_ns",
        "last_start_ns",
        "ports",
        "position",
        "priority_offset_ns",
        "propagation_ns",
        "release_lead_ns",
        "route",
        "timer_lag_ns",
    )

    def __init__(
        self, testbed: Testbed, route: Route, position: int, ports: tuple[Port, ...], delays: RuntimeDelays
    ) -> None:
        timing = compute_route_timing(testbed, route, delays)
        self.route = route
        self.position = position
        self.ports = ports
        self.is_one_hop = len(route) == 2
        self.propagation_ns = timing.propagation_ns
        # Both ends of a hop apply the earlier of their cutoffs, because each knows only the births on its own side.
        self.hop_cutoffs_ns = {port.link: min(timing.cutoffs_ns[self.get_hop(port) :][:2]) for port in ports}
        self.cutoff_ns = min(self.hop_cutoffs_ns.values())
        self.join_cutoff_ns = timing.join_cutoffs_ns[position]
        self.timer_lag_ns = delays.timer_lag_ns * (len(route) - 1)
        self.release_lead_ns = timing.reaches_ns[position] + ports[0].delay_ns
        self.priority_offset_ns = int(PRIORITY_WINDOW_SHARE * timing.generation_window_ns) - BOOKED_PRIORITY_OFFSET
        # At an end, the network time of the latest booking that it knows of.
        self.last_start_ns = 0

    def get_hop(self, port: Port) -> int:
        return self.position - 1 if self.position and port is self.ports[0] else self.position


class RouteStops(dict[Route, RouteStop]):
    """The stops of `processor`, by route. `neighbor_ports` is keyed by the neighboring processor."""

    def __init__(
        self, testbed: Testbed, processor: int, neighbor_ports: dict[int, Port], delays: RuntimeDelays
    ) -> None:
        super().__init__()
        self._testbed = testbed
        self._processor = processor
        self._neighbor_ports = neighbor_ports
        self._delays = delays

    def __missing__(self, route: Route) -> RouteStop:
        if len(self) >= MAX_CACHED_ROUTES:
            self.clear()
        position = route.index(self._processor)
        neighbors = (route[index] for index in (position - 1, position + 1) if 0 <= index < len(route))
        ports = tuple(self._neighbor_ports[neighbor] for neighbor in neighbors)
        stop = self[route] = RouteStop(self._testbed, route, position, ports, self._delays)
        return stop
