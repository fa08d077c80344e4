"""Messages and timing of the `reserve-after-herald` policy, shared by admission, the ledger and the devices."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.model.timing import compute_route_timing


class Reservation(msgspec.Struct, array_like=True, gc=False):
    """A committed assignment of one pool pair per hop to attempt `key`. It is sent to the end `processor`."""

    processor: int
    run: int
    key: int
    sequences: list[int]


class PoolTiming(NamedTuple):
    """Limits on the age of a pool pair on one route.

    The shard reserves a pair until `max_reservation_age_ns`, and a processor uses it until `max_assignment_age_ns`.
    `trip_ns` is the time from a herald to the arrival of its reservation, including one latency margin for the
    coordinator. A route whose `window_ns` is negative can never be used.
    """

    max_reservation_age_ns: int
    max_assignment_age_ns: int
    trip_ns: int
    window_ns: int


def compute_margin_ns(testbed: Testbed, settings: Settings) -> int:
    """Return `latency_margin_ms`, stretched by `time_scale`."""
    return testbed.scale(settings.latency_margin_ms * MILLISECOND)


def get_herald_delay_ns(testbed: Testbed, link: int) -> int:
    """Return the declared time of a report from `link` to a coordinator, which is that of its slower end."""
    return max(testbed.processors[end].one_way_delay_ns for end in testbed.links[link].ends)


def compute_holding_ns(testbed: Testbed, link: int, latency_margin_ns: int) -> int:
    """Return the age at which a processor frees the slot of an unreserved pair of `link`."""
    return _compute_window_ns(testbed, testbed.links[link].ends) - latency_margin_ns


def _compute_window_ns(testbed: Testbed, route: Sequence[int]) -> int:
    """Return the lifetime less one pass along `route`, its measurements and feed-forward, all at their slowest.

    Replicas reserve by this figure when they replay a log, so it is part of the ledger's format.
    """
    processors = [testbed.processors[index] for index in route]
    measurement_ns = max(spec.gate_duration_ns + spec.measurement_duration_ns for spec in processors)
    first, *swappers, last = (spec.one_way_delay_ns for spec in processors)
    relay_ns = max([first + last, *(delay + max(first, last) for delay in swappers)])
    propagation_ns = compute_route_timing(testbed, route).propagation_ns
    return testbed.lifetime_ns - relay_ns - propagation_ns - measurement_ns * (2 if swappers else 1)


def choose_receiving_end(testbed: Testbed, route: Sequence[int]) -> int:
    """Return the end of `route` that a reservation reaches sooner."""
    return min(route[0], route[-1], key=lambda end: testbed.processors[end].one_way_delay_ns)


def compute_pool_timing(testbed: Testbed, route: Sequence[int], latency_margin_ns: int) -> PoolTiming:
    """Return the timing of `route`. Half of the coordinator's margin is for the report, and half for the commit."""
    links = testbed.list_route_links(route)
    timing = compute_route_timing(testbed, route)
    holding_ns = min(compute_holding_ns(testbed, link, latency_margin_ns) for link in links)
    max_assignment_age_ns = min(_compute_window_ns(testbed, route) - latency_margin_ns, holding_ns)
    receiver = testbed.processors[choose_receiving_end(testbed, route)]
    grant_ns = latency_margin_ns // 2 + receiver.one_way_delay_ns + timing.propagation_ns
    trip_ns = max(get_herald_delay_ns(testbed, link) for link in links) + latency_margin_ns // 2 + grant_ns
    return PoolTiming(max_assignment_age_ns - grant_ns, max_assignment_age_ns, trip_ns, max_assignment_age_ns - trip_ns)
