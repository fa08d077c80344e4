"""Where a pair's lifetime goes on a route. Admission and the devices use the same figures."""

from collections.abc import Sequence
from typing import NamedTuple

from qlease.model.testbed import Testbed


class RouteTiming(NamedTuple):
    """Declared durations of one remote operation on a route.

    `generation_window_ns` is the longest time from the first herald to the last that still leaves room for the rest.
    A route whose window is negative can never be used.
    """

    propagation_ns: int
    feed_forward_ns: int
    generation_window_ns: int


def compute_route_timing(testbed: Testbed, route: Sequence[int], latency_margin_ns: int) -> RouteTiming:
    """Return the timing of `route`, leaving `latency_margin_ns` of the lifetime for the runtime's own latency."""
    processors = [testbed.processors[index] for index in route]
    propagation_ns = sum(testbed.links[link].delay_ns for link in testbed.list_route_links(route))
    measurement_ns = max(spec.gate_duration_ns + spec.measurement_duration_ns for spec in processors)
    first, *swappers, last = (spec.one_way_delay_ns for spec in processors)
    relay_ns = max([first + last, *(delay + max(first, last) for delay in swappers)])
    feed_forward_ns = measurement_ns + relay_ns
    signalling_ns = propagation_ns + (measurement_ns if swappers else 0)
    window_ns = testbed.lifetime_ns - feed_forward_ns - signalling_ns - latency_margin_ns
    return RouteTiming(propagation_ns, feed_forward_ns, window_ns)
