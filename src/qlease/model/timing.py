"""Where a pair's lifetime goes on a route. Admission and the devices use the same figures."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

from qlease.model.node import MICROSECOND, MILLISECOND
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed

# A worker's timer is late by about this share of its tick.
TIMER_LAG_SHARE = 0.64
# A correction waits for one timer to be sent and for one to be applied.
FEED_FORWARD_TIMER_COUNT = 2


class RuntimeDelays(NamedTuple):
    """What the settings add to the declared delays.

    `timer_lag_ns` is added to every hop of a link message. Batching stretches a processor's one-way coordinator delay
    to at least `min_relay_delay_ns`.
    """

    margin_ns: int
    timer_lag_ns: int = 0
    min_relay_delay_ns: int = 0

    @property
    def spare_ns(self) -> int:
        """The network latency that the margin covers. Half of the margin is kept for variation."""
        return self.margin_ns // 2 - FEED_FORWARD_TIMER_COUNT * self.timer_lag_ns


class RouteTiming(NamedTuple):
    """Durations of one remote operation on a route, on a network without latency.

    `generation_window_ns` is the longest time from the first herald to the last that still leaves room for the rest.
    A route whose window is negative can never be used.

    By position: `reaches_ns` is the propagation time to the farther end, and `cutoffs_ns` the latest time after the
    first herald at which that processor may receive its own. The window is about the least of these cutoffs.
    `join_cutoffs_ns` is the latest time at which it may first pass readiness on; network latency has no share in it.
    """

    propagation_ns: int
    feed_forward_ns: int
    generation_window_ns: int
    reaches_ns: tuple[int, ...]
    cutoffs_ns: tuple[int, ...]
    join_cutoffs_ns: tuple[int, ...]


def compute_margin_ns(testbed: Testbed, settings: Settings) -> int:
    """Return `latency_margin_ms`, stretched by `time_scale`."""
    return testbed.scale(settings.latency_margin_ms * MILLISECOND)


def compute_runtime_delays(testbed: Testbed, settings: Settings) -> RuntimeDelays:
    min_hold_us = min(settings.relay_min_hold_us, max(settings.relay_batch_us, settings.relay_hold_us))
    return RuntimeDelays(
        compute_margin_ns(testbed, settings),
        testbed.scale(TIMER_LAG_SHARE * settings.worker_tick_us * MICROSECOND),
        testbed.scale(min_hold_us * MICROSECOND),
    )


def compute_route_timing(testbed: Testbed, route: Sequence[int], delays: RuntimeDelays) -> RouteTiming:
    """Return the timing of `route`, leaving `delays.margin_ns` of the lifetime for the runtime's own latency."""
    processors = [testbed.processors[index] for index in route]
    offsets_ns = [0, *accumulate(testbed.links[link].delay_ns for link in testbed.list_route_links(route))]
    propagation_ns = offsets_ns[-1]
    measurement_ns = max(spec.gate_duration_ns + spec.measurement_duration_ns for spec in processors)
    first, *swappers, last = (max(spec.one_way_delay_ns, delays.min_relay_delay_ns) for spec in processors)
    relay_ns = max([first + last, *(delay + max(first, last) for delay in swappers)])
    feed_forward_ns = measurement_ns + relay_ns
    signalling_ns = propagation_ns + (measurement_ns if swappers else 0)
    window_ns = testbed.lifetime_ns - feed_forward_ns - signalling_ns - delays.margin_ns
    reaches_ns = tuple(max(offset_ns, propagation_ns - offset_ns) for offset_ns in offsets_ns)
    budget_ns = testbed.lifetime_ns - delays.margin_ns - measurement_ns
    cutoffs_ns, join_cutoffs_ns = [], []
    for position, (reach_ns, delay_ns) in enumerate(zip(reaches_ns, (first, *swappers, last), strict=True)):
        left_ns = budget_ns - delays.timer_lag_ns * max(position, len(route) - 1 - position)
        # After a processor's last herald, the farther end must learn of it, measure and send its bit. The bits of a
        # swap must reach both ends too.
        is_swapper = 0 < position <= len(swappers)
        join_ns = reach_ns + first + last + is_swapper * measurement_ns
        cutoffs_ns.append(left_ns - max(join_ns, is_swapper * (delay_ns + max(first, last))))
        join_cutoffs_ns.append(left_ns - join_ns + delays.spare_ns)
    return RouteTiming(
        propagation_ns, feed_forward_ns, window_ns, reaches_ns, tuple(cutoffs_ns), tuple(join_cutoffs_ns)
    )
