"""Tells whether the real network can explain that a program's routes deliver no pair in time."""

from collections.abc import Mapping
from itertools import combinations

from msgspec.structs import replace

from qlease.devices.pacing import compute_max_lookahead_ns
from qlease.model.layout import Layout
from qlease.model.ledger_api import WorkerStatus
from qlease.model.node import MILLISECOND
from qlease.model.pooling import compute_margin_ns
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.scheduler.route_model import Route

# The messages that depend on each other within one attempt take at most this many round trips on each path.
MAX_ROUND_TRIP_COUNT = 3


def describe_route_latency(
    layout: Layout, testbed: Testbed, routes: set[Route], statuses: Mapping[int, WorkerStatus]
) -> str | None:
    """Return the latency of the slowest of `routes` and a `time_scale` that covers it, unless the present one does."""
    latencies_ns = {route: _sum_round_trips_ns(layout, testbed, route, statuses) for route in sorted(routes)}
    if not latencies_ns:
        return None
    route = max(latencies_ns, key=latencies_ns.__getitem__)
    scaled = testbed
    while _compute_allowance_ns(scaled, layout.settings) < MAX_ROUND_TRIP_COUNT * latencies_ns[route]:
        scaled = Testbed(replace(scaled.spec, time_scale=2 * scaled.spec.time_scale))
    if scaled is testbed:
        return None
    return (
        f"the real round trips between the workers and relays of the route from processor {route[0]} to processor "
        f"{route[-1]} add up to {latencies_ns[route] / MILLISECOND:.0f} ms, which can be too slow for a pair lifetime "
        f"of {testbed.lifetime_ns / MILLISECOND:g} ms; a time_scale of {scaled.spec.time_scale:g} allows for them"
    )


def _sum_round_trips_ns(layout: Layout, testbed: Testbed, route: Route, statuses: Mapping[int, WorkerStatus]) -> int:
    """Return the sum of each hop's slowest path, and the slowest path of a processor to its relays."""
    workers = {layout.processor_workers[processor] for processor in route}
    total_ns = max((statuses[worker].relay_round_trip_ns for worker in workers & statuses.keys()), default=0)
    for link in testbed.list_route_links(route):
        workers = {layout.link_workers[link], *(layout.processor_workers[end] for end in testbed.links[link].ends)}
        paths = combinations(sorted(workers & statuses.keys()), 2)
        total_ns += max((statuses[first].peer_round_trips_ns.get(second, 0) for first, second in paths), default=0)
    return total_ns


def _compute_allowance_ns(testbed: Testbed, settings: Settings) -> int:
    """Return the real time that an attempt may take. A pool cannot run ahead, so it has a share of the lifetime."""
    if settings.is_pooling:
        return max(compute_margin_ns(testbed, settings), testbed.lifetime_ns // 10)
    return compute_max_lookahead_ns(testbed, settings)
