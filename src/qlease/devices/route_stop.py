"""What one processor needs to know about its position on a route. It is computed once per route."""

import math
from itertools import pairwise

from qlease.devices.slots import Port
from qlease.model.sequential_swapping import is_generated_in_reverse
from qlease.model.slots import compute_max_claim_count, needs_slot_claim
from qlease.model.testbed import Testbed
from qlease.model.timing import compute_route_timing
from qlease.protocol.layout import Layout

Route = tuple[int, ...]

# In mean generation times, the window that a hop on an idle link misses in under 1% of its attempts.
RELIABLE_WINDOW_FACTOR = 5
# Chance alone fails an operation `improbable_failure_count` times in a row with this probability.
IMPROBABLE_FAILURE_PROBABILITY = 0.001
MAX_CACHED_ROUTES = 1024


class RouteStop:
    """`ports` lists the hop before `position` and the hop after it, if any.

    `offset_ns` is the propagation time from the first end, and `reach_ns` that to the farther end. The herald of a link
    must arrive within `hop_cutoffs_ns[link]` of the oldest birth. Bits from here go to `recipient_workers`.

    At an end, `peer_measurement_ns` and `peer_delay_ns` are the other end's measurement and coordinator delay.
    Sequential hops are generated in the direction `generation_step`, which is 1 or -1.
    """

    __slots__ = (
        "extra_lead_ns",
        "first",
        "generation_step",
        "hop_count",
        "hop_cutoffs_ns",
        "improbable_failure_count",
        "is_one_hop",
        "is_reliable",
        "last",
        "last_start_ns",
        "max_claim_count",
        "max_delay_ns",
        "needs_claim",
        "offset_ns",
        "peer_delay_ns",
        "peer_measurement_ns",
        "ports",
        "position",
        "propagation_ns",
        "reach_ns",
        "recipient_workers",
        "request_lead_ns",
        "route",
        "transit_ns",
        "window_ns",
    )

    def __init__(self, layout: Layout, testbed: Testbed, route: Route, position: int, ports: tuple[Port, ...]) -> None:
        timing = compute_route_timing(testbed, route)
        self.route = route
        self.first, self.last, self.hop_count = route[0], route[-1], len(route) - 1
        self.position = position
        self.ports = ports
        self.is_one_hop = len(route) == 2
        self.generation_step = -1 if is_generated_in_reverse(testbed, layout.settings, route) else 1
        self.needs_claim = needs_slot_claim(testbed, layout.settings, route)
        self.max_claim_count = compute_max_claim_count(testbed, route)
        self.propagation_ns = timing.propagation_ns
        self.offset_ns = timing.offsets_ns[position]
        self.reach_ns = max(self.offset_ns, self.propagation_ns - self.offset_ns)
        # The longest delay of the route's links, and of this processor's.
        self.max_delay_ns = max(far_ns - near_ns for near_ns, far_ns in pairwise(timing.offsets_ns))
        self.request_lead_ns = max(port.delay_ns for port in ports)
        self.window_ns = timing.generation_window_ns
        # Whether an attempt seldom fails unless the route is overloaded.
        generation_ns = max(testbed.links[link].mean_generation_ns for link in testbed.list_route_links(route))
        swap_probability = math.prod(testbed.processors[index].swap_success_probability for index in route[1:-1])
        self.is_reliable = self.window_ns > RELIABLE_WINDOW_FACTOR * generation_ns and swap_probability == 1
        # Each hop after the first must herald within the window, which sequential hops share.
        swap_count = self.hop_count - 1
        hop_window_ns = max(self.window_ns, 0) / (max(swap_count, 1) if layout.settings.swapping == "sequential" else 1)
        failure_probability = 1 - swap_probability * (1 - math.exp(-hop_window_ns / generation_ns)) ** swap_count
        self.improbable_failure_count = _count_improbable_failures(failure_probability)
        self.hop_cutoffs_ns = {port.link: timing.hop_windows_ns[self.get_hop(port)] + port.delay_ns for port in ports}
        recipients = {self.first, self.last} - {route[position]}
        self.recipient_workers = sorted({layout.processor_workers[end] for end in recipients})
        peer = testbed.processors[self.first if position else self.last]
        self.peer_measurement_ns = peer.gate_duration_ns + peer.measurement_duration_ns
        self.peer_delay_ns = peer.one_way_delay_ns
        # At an end, the start of the latest booking that it knows of.
        self.last_start_ns = 0
        # At an end, the lead that the route's failures have shown to be missing from the estimates, and the real
        # transit time of the latest booking.
        self.extra_lead_ns = self.transit_ns = 0

    def get_hop(self, port: Port) -> int:
        return self.position - 1 if self.position and port is self.ports[0] else self.position

    def count_earlier_hops(self, port: Port) -> int:
        """Return how many sequential hops are generated before that of `port`."""
        return self.get_hop(port) if self.generation_step > 0 else self.hop_count - 1 - self.get_hop(port)


def _count_improbable_failures(failure_probability: float) -> float:
    if not 0 < failure_probability < 1:
        return math.inf if failure_probability else 0
    return math.log(IMPROBABLE_FAILURE_PROBABILITY) / math.log(failure_probability)


class RouteStops(dict[Route, RouteStop]):
    """The stops of `processor`, by route. `neighbor_ports` is keyed by the neighboring processor."""

    def __init__(self, layout: Layout, testbed: Testbed, processor: int, neighbor_ports: dict[int, Port]) -> None:
        super().__init__()
        self._layout = layout
        self._testbed = testbed
        self._processor = processor
        self._neighbor_ports = neighbor_ports

    def __missing__(self, route: Route) -> RouteStop:
        if len(self) >= MAX_CACHED_ROUTES:
            self.clear()
        position = route.index(self._processor)
        neighbors = (route[index] for index in (position - 1, position + 1) if 0 <= index < len(route))
        ports = tuple(self._neighbor_ports[neighbor] for neighbor in neighbors)
        stop = self[route] = RouteStop(self._layout, self._testbed, route, position, ports)
        return stop
