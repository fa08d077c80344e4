"""Where a pair's lifetime goes on a route. Admission and the devices use the same figures."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

from qlease.model.node import MILLISECOND
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed

# The runtime adds latency to each link message too. A cutoff allows one more latency margin per this many hops.
HOPS_PER_MARGIN = 25


class RouteTiming(NamedTuple):
    """Declared durations of one remote operation on a route.

    `generation_window_ns` is the longest time from the first herald to the last that still leaves room for the rest.
    A route whose window is negative can never be used.

    By position: `reaches_ns` is the propagation time to the farther end, and `cutoffs_ns` the latest time after the
    first herald at which that processor may receive its own. The window is about the least of these cutoffs.
    """

    propagation_ns: int
    feed_forward_ns: int
    generation_window_ns: int
    reaches_ns: tuple[int, ...]
    cutoffs_ns: tuple[int, ...]


def compute_margin_ns(testbed: Testbed, settings: Settings) -> int:
    """Return `latency_margin_ms`, stretched by `time_scale`."""
    return testbed.scale(settings.latency_margin_ms * MILLISECOND)


def compute_route_timing(testbed: Testbed, route: Sequence[int], latency_margin_ns: int) -> RouteTiming:
    """Return the timing of `route`, leaving `latency_margin_ns` of the lifetime for the runtime's own latency."""
    processors = [testbed.processors[index] for index in route]
    offsets_ns = [0, *accumulate(testbed.links[link].delay_ns for link in testbed.list_route_links(route))]
    propagation_ns = offsets_ns[-1]
    measurement_ns = max(spec.gate_duration_ns + spec.measurement_duration_ns for spec in processors)
    first, *swappers, last = (spec.one_way_delay_ns for spec in processors)
    relay_ns = max([first + last, *(delay + max(first, last) for delay in swappers)])
    feed_forward_ns = measurement_ns + relay_ns
    signalling_ns = propagation_ns + (measurement_ns if swappers else 0)
    window_ns = testbed.lifetime_ns - feed_forward_ns - signalling_ns - latency_margin_ns
    reaches_ns = tuple(max(offset_ns, propagation_ns - offset_ns) for offset_ns in offsets_ns)
    # After a processor's last herald, the farther end must learn of it, measure and send its bit. The bits of a swap
    # must reach both ends too.
    remaining_ns = [reach_ns + first + last for reach_ns in reaches_ns]
    for position, delay_ns in enumerate(swappers, 1):
        remaining_ns[position] = max(remaining_ns[position] + measurement_ns, delay_ns + max(first, last))
    budget_ns = testbed.lifetime_ns - latency_margin_ns - measurement_ns
    cutoffs_ns = tuple(
        budget_ns - time_ns - latency_margin_ns * max(position, len(route) - 1 - position) // HOPS_PER_MARGIN
        for position, time_ns in enumerate(remaining_ns)
    )
    return RouteTiming(propagation_ns, feed_forward_ns, window_ns, reaches_ns, cutoffs_ns)
