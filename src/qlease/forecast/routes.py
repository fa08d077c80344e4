"""The constants of one route, and the state of one attempt on it."""

import math
from collections.abc import Sequence

from qlease.forecast.dataflow import ReadyOperation
from qlease.model.fidelity import convert_to_werner
from qlease.model.sequential_swapping import has_sequential_hops, is_generated_in_reverse
from qlease.model.settings import Settings
from qlease.model.slots import compute_max_claim_count, needs_slot_claim
from qlease.model.testbed import Testbed
from qlease.model.timing import compute_max_age_ns, compute_route_timing

Route = tuple[int, ...]


class RoutePlan:
    """A *position* indexes `route`, and a *hop* `links`. Sequential hops follow each other by `generation_step`."""

    def __init__(self, testbed: Testbed, settings: Settings, route: Route) -> None:
        self.route = route
        self.processors = [testbed.processors[index] for index in route]
        self.measurements_ns = [spec.gate_duration_ns + spec.measurement_duration_ns for spec in self.processors]
        self.relay_delays_ns = [spec.one_way_delay_ns for spec in self.processors]
        self.max_age_ns = compute_max_age_ns(testbed)
        self.links = testbed.list_route_links(route)
        self.delays_ns = [testbed.links[link].delay_ns for link in self.links]
        self.adjacent_hops = [range(max(index - 1, 0), min(index + 1, len(self.links))) for index in range(len(route))]
        self.timing = compute_route_timing(testbed, route)
        self.needs_claim = needs_slot_claim(testbed, settings, route)
        self.max_claim_count = compute_max_claim_count(testbed, route)
        self.claim_order = sorted(range(len(route)), key=route.__getitem__)
        self.werner_parameter = math.prod(convert_to_werner(testbed.links[i].initial_fidelity) for i in self.links)
        direction = -1 if is_generated_in_reverse(testbed, settings, route) else 1
        self.generation_step = direction * has_sequential_hops(settings)


class Attempt:
    """`births_ns` is by hop and `measured_ns` by position. A time is infinite until it is known.

    The end at position `origin` books the route for `start_ns`. `alternatives` are the routes of the operation's edge.
    """

    __slots__ = (
        "alternatives",
        "births_ns",
        "claimed_positions",
        "index",
        "is_open",
        "measured_ns",
        "origin",
        "plan",
        "ready",
        "start_ns",
    )

    def __init__(self, ready: ReadyOperation, alternatives: Sequence[RoutePlan], plan: RoutePlan, index: int) -> None:
        self.ready = ready
        self.alternatives = alternatives
        self.plan = plan
        self.index = index
        self.origin = 0
        self.start_ns = 0.0
        self.is_open = True
        self.claimed_positions: set[int] = set()
        self.births_ns = [math.inf] * len(plan.links)
        self.measured_ns = [math.inf] * len(plan.route)
