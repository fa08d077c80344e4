"""Tells whether the real network is too slow for a program's routes to deliver a pair in time."""

from collections.abc import Callable
from functools import lru_cache, partial

import numpy as np
from msgspec.structs import replace

from qlease.ledger.finality import compute_max_lookahead_ns
from qlease.model.program import Placement
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.pacing import compute_path_ns
from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.performance.route_model import Route, RouteModel

# The share of the longest lookahead and the pair lifetime that a route's round trips can use.
# The rest is for the controller's ticks and the holds of executors and relays.
USABLE_TIME_SHARE = 0.89
RETRY_AFTER_S = 10.0


def check_route_latency(model: RouteModel, placement: Placement) -> None:
    """Raise if every route of one edge is too slow. The refusal is temporary, because the latency may be."""
    if detail := describe_backbone_latency(model, placement):
        raise build_refusal("link", detail, RETRY_AFTER_S)
    round_trips = model.round_trips
    if round_trips.controller_ns.max() + 2 * round_trips.relays_ns.max() <= _compute_allowance_ns(
        model.testbed, model.settings
    ):
        return
    for routes in placement.routes:
        if detail := describe_route_latency(model, {min(routes, key=partial(_sum_round_trips_ns, model))}):
            raise build_refusal("link", detail, RETRY_AFTER_S)


def describe_route_latency(model: RouteModel, routes: set[Route]) -> str | None:
    """Return the latency of the slowest of `routes` and a `time_scale` that covers it, unless the present one does."""
    latencies_ns = {route: _sum_round_trips_ns(model, route) for route in sorted(routes)}
    if not latencies_ns:
        return None
    route = max(latencies_ns, key=latencies_ns.__getitem__)
    testbed, scaled = model.testbed, _scale_testbed(model, latencies_ns[route], _compute_allowance_ns)
    if scaled is testbed:
        return None
    return (
        f"the real round trips between the workers and relays of the route from processor {route[0]} to processor "
        f"{route[-1]} add up to {latencies_ns[route] / MILLISECOND:.0f} ms, which can be too slow for a pair lifetime "
        f"of {testbed.lifetime_ns / MILLISECOND:g} ms; a time_scale of {scaled.spec.time_scale:g} allows for them"
    )


def describe_backbone_latency(model: RouteModel, placement: Placement) -> str | None:
    """Like `describe_route_latency`, if `placement` spans regions.

    The backbone stores its heralds and announces them before a region computes for its slowest executor, and all of
    that must fit the longest lookahead.
    """
    if (
        model.region_count == 1
        or len(regions := {model.processor_regions[p] for p in placement.collect_processors()}) == 1
    ):
        return None
    values_ns = model.round_trips.values_ns[:, np.isin(model.processor_regions, list(regions))]
    controller_ns, relay_ns, backbone_ns = values_ns.max(axis=1).tolist()
    latency_ns = relay_ns + backbone_ns + compute_path_ns(controller_ns, relay_ns)
    if (scaled := _scale_testbed(model, latency_ns, _compute_backbone_allowance_ns)) is model.testbed:
        return None
    return (
        f"the program spans regions, and the real round trips between their workers and relays add up to "
        f"{latency_ns / MILLISECOND:.0f} ms; a time_scale of {scaled.spec.time_scale:g} allows for them"
    )


def _scale_testbed(
    model: RouteModel, latency_ns: int, compute_allowance_ns: Callable[[Testbed, Settings], int]
) -> Testbed:
    """Return the model's testbed, with its `time_scale` doubled until it allows for `latency_ns`."""
    testbed = model.testbed
    while compute_allowance_ns(testbed, model.settings) < latency_ns:
        testbed = Testbed(replace(testbed.spec, time_scale=2 * testbed.spec.time_scale))
    return testbed


def _sum_round_trips_ns(model: RouteModel, route: Route) -> int:
    """Return the real age of a pair at its correction, with the error of the bound on its birth, if it had no lead.

    One trip through the relays stores its herald, and one brings its bits.
    """
    round_trips, processors = model.round_trips, list(route)
    return int(round_trips.controller_ns[processors].max() + 2 * round_trips.relays_ns[processors].max())


@lru_cache(16)
def _compute_allowance_ns(testbed: Testbed, settings: Settings) -> int:
    return round(USABLE_TIME_SHARE * (compute_max_lookahead_ns(testbed, settings) + testbed.lifetime_ns))


@lru_cache(16)
def _compute_backbone_allowance_ns(testbed: Testbed, settings: Settings) -> int:
    return round(USABLE_TIME_SHARE * compute_max_lookahead_ns(testbed, settings))
