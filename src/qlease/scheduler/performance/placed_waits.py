"""Checks a program's default executions against the routes that it really gets."""

from qlease.model.program import Placement
from qlease.model.repetition import extract_repetition
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_set import collect_routes
from qlease.scheduler.performance.wait_model import estimate_shot_correlation


def find_unexpected_correlation(network: Network, placement: Placement, footprint: Footprint) -> float | None:
    """Return the shot correlation of `placement` if the compiler has assumed a lower one, or no stored pairs."""
    demand = footprint.demand
    defaults = demand.default_executions
    if not defaults or not (footprint.makes_bookings or defaults.shot_correlation or defaults.idle_error_rate):
        return None
    model, single = network.select_version(demand).model, extract_repetition(demand)
    routes = collect_routes(model, single, [placement])
    correlation = estimate_shot_correlation(
        single, routes, model.testbed, model.settings, defaults.idle_error_rate, defaults.join_wait_count
    )
    lacks_barriers = demand.repetition_count and not demand.barrier_ns
    return correlation if correlation > defaults.shot_correlation or lacks_barriers else None
