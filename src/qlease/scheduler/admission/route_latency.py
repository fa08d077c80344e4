"""Tells whether the real network is too slow for a program's routes to deliver a pair in time."""

from msgspec.structs import replace

from qlease.ledger.finality import compute_max_lookahead_ns
from qlease.model.program import Placement
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.pooling import compute_margin_ns
from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.performance.route_model import Route, RouteModel

# The messages that depend on each other within one attempt take at most this many round trips on each path.
MAX_ROUND_TRIP_COUNT = 3
# The share of the longest lookahead and the pair lifetime that a route's round trips can use. A pool has no lookahead.
USABLE_TIME_SHARE = 0.95
USABLE_POOL_LIFETIME_SHARE = 0.8
RETRY_AFTER_S = 10.0


def check_route_latency(model: RouteModel, placement: Placement) -> None:
    """Raise if every route of one edge is too slow. The refusal is temporary, because the latency may be."""
    for routes in map(set, placement.routes):
        if all(_is_too_slow(model, route) for route in routes) and (detail := describe_route_latency(model, routes)):
            raise build_refusal("link", detail, RETRY_AFTER_S)


def describe_route_latency(model: RouteModel, routes: set[Route]) -> str | None:
    """Return the latency of the slowest of `routes` and a `time_scale` that covers it, unless the present one does."""
    latencies_ns = {route: _sum_round_trips_ns(model, route) for route in sorted(routes)}
    if not latencies_ns:
        return None
    route = max(latencies_ns, key=latencies_ns.__getitem__)
    scaled = testbed = model.testbed
    while _compute_allowance_ns(scaled, model.settings) < MAX_ROUND_TRIP_COUNT * latencies_ns[route]:
        scaled = Testbed(replace(scaled.spec, time_scale=2 * scaled.spec.time_scale))
    if scaled is testbed:
        return None
    return (
        f"the real round trips between the workers and relays of the route from processor {route[0]} to processor "
        f"{route[-1]} add up to {latencies_ns[route] / MILLISECOND:.0f} ms, which can be too slow for a pair lifetime "
        f"of {testbed.lifetime_ns / MILLISECOND:g} ms; a time_scale of {scaled.spec.time_scale:g} allows for them"
    )


def _is_too_slow(model: RouteModel, route: Route) -> bool:
    """Return whether the real messages of one attempt outlast its pairs; see journal/bugs/accepted-on-slow-route.md."""
    testbed, settings = model.testbed, model.settings
    hops_ns = model.round_trips.links_ns[list(model.get_profile(route).links)].tolist()
    needed_ns: int = sum(hops_ns)
    if settings.is_pooling:
        return bool(needed_ns + max(hops_ns) // 2 > USABLE_POOL_LIFETIME_SHARE * testbed.lifetime_ns)
    if len(hops_ns) > 1:
        needed_ns += (needed_ns if settings.swapping == "sequential" else max(hops_ns)) // 2
    if needed_ns < testbed.lifetime_ns:
        return False
    return needed_ns > USABLE_TIME_SHARE * (compute_max_lookahead_ns(testbed, settings) + testbed.lifetime_ns)


def _sum_round_trips_ns(model: RouteModel, route: Route) -> int:
    """Return the sum of each hop's slowest path, and the slowest path of a processor to its relays."""
    links = list(model.get_profile(route).links)
    return int(model.round_trips.links_ns[links].sum() + model.round_trips.relays_ns[list(route)].max())


def _compute_allowance_ns(testbed: Testbed, settings: Settings) -> int:
    """Return the real time that an attempt may take. A pool cannot run ahead, so it has a share of the lifetime."""
    if settings.is_pooling:
        return max(compute_margin_ns(testbed, settings), testbed.lifetime_ns // 10)
    return compute_max_lookahead_ns(testbed, settings)
