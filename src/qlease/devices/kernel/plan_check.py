"""Compiled code checks no index, so a worker checks each plan before its kernel gets it."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Final

from msgspec.structs import replace

from qlease.model.placement_check import describe_route_defect
from qlease.model.steps import Steps, process_slices
from qlease.model.testbed import Testbed
from qlease.protocol.reports import RunPlan

_EDGES_PER_STEP: Final = 256


class PlanError(Exception):
    """A plan would index outside its own tables or the testbed."""


def check_condition(is_valid: object, defect: str) -> None:
    if not is_valid:
        raise PlanError(defect)


def has_known_processors(testbed: Testbed, plan: RunPlan) -> bool:
    processors = plan.placement.collect_processors()
    return bool(plan.placement.processors) and min(processors) >= 0 and max(processors) < len(testbed.processors)


def check_routes(plan: RunPlan) -> Steps[None]:
    """Raise `PlanError` unless the placement of `plan` joins the parts of each of its edges."""
    placement = plan.placement

    def check_edges(edges: slice) -> None:
        selected = replace(
            placement, routes=placement.routes[edges], purification_rounds=placement.purification_rounds[edges]
        )
        defect = describe_route_defect(plan.edges[edges], selected)
        check_condition(defect is None, str(defect))

    check_condition(len(placement.routes) == len(plan.edges), "it lacks the routes of an edge, or has others")
    check_condition(len(placement.purification_rounds) in (0, len(plan.edges)), "it lacks the rounds of an edge")
    return process_slices(len(plan.edges), _EDGES_PER_STEP, check_edges)


def list_checked_links(testbed: Testbed, route: Sequence[int]) -> list[int]:
    """Like `Testbed.list_route_links`, but raise `PlanError` for a hop that is no link."""
    links = [testbed.neighbors[first].get(second, -1) for first, second in pairwise(route)]
    check_condition(-1 not in links, "a hop of a route is no link")
    return links
