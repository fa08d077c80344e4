"""Finds the routes that a program gets on an idle cluster, by running the scheduler's own planner and policy."""

import contextlib
import functools
import itertools

from qlease.compiler.context import CompileContext
from qlease.model.errors import InvalidInputError, ProgramRefusedError
from qlease.model.program import Demand, Placement
from qlease.model.steps import run_steps
from qlease.model.testbed import Testbed
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.performance.route_set import RouteSet, collect_routes
from qlease.scheduler.placement.affinity import ShardAffinity
from qlease.scheduler.placement.planner import BUILT_IN_POLICIES, is_costly_to_plan, load_policy, plan_program
from qlease.scheduler.placement.region import MAX_FULL_SEARCH_SIZE
from qlease.scheduler.policy import PlacementPolicy

# On a large testbed a program's ID selects its neighborhood, so it is planned in this many evenly spaced ones.
_NEIGHBORHOOD_COUNT = 4
# A custom policy may be random or have state, so this many of its placements are planned.
_CUSTOM_PLACEMENT_COUNT = 16


class IdlePlanner:
    """`testbed` is the cluster's. The scheduler ignores a program's `noise`, except for `Demand.pair_noise`."""

    def __init__(self, testbed: Testbed, context: CompileContext) -> None:
        self.testbed = testbed
        self.context = context

    def find_routes(self, demand: Demand) -> RouteSet:
        """Return the routes of `demand`, which has one execution and an edge."""
        for network, affinities in self._networks:
            selected = itertools.islice(itertools.cycle(affinities), self._count_placements(demand, len(affinities)))
            with contextlib.suppress(ProgramRefusedError):
                placements = [self._place_program(network, demand, item) for item in selected]
                return collect_routes(network.model, demand, placements)
        return RouteSet()

    def _count_placements(self, demand: Demand, neighborhood_count: int) -> int:
        if is_costly_to_plan(demand):
            return 1
        if self.context.settings.placement not in BUILT_IN_POLICIES:
            return _CUSTOM_PLACEMENT_COUNT
        return neighborhood_count if demand.pinned_processors is None else 1

    @functools.cached_property
    def _networks(self) -> list[tuple[Network, list[IntArray | None]]]:
        """The devices in service and then all devices, each with the hop counts of its neighborhoods."""
        testbed, context, count = self.testbed, self.context, len(self.testbed.processors)
        model = RouteModel(testbed, context.settings, processor_regions=context.processor_regions[:count])
        networks, affinities = [Network(model)], list[IntArray | None]([None])
        if model.region_count > 1 or count > MAX_FULL_SEARCH_SIZE:
            affinity = ShardAffinity(networks[0], _NEIGHBORHOOD_COUNT)
            affinities = list(map(affinity.get_hop_counts, range(_NEIGHBORHOOD_COUNT)))
        processors = {index for index in context.excluded_devices.processors if index < count}
        links = {index for index, link in enumerate(testbed.links) if link.ends in context.excluded_devices.links}
        if processors or links:
            networks.insert(0, Network(model, processors, links))
        return [(network, affinities) for network in networks]

    @functools.cached_property
    def _policy(self) -> PlacementPolicy:
        try:
            return load_policy(self.context.settings.placement)
        except InvalidInputError:
            # A gateway's host may lack a module that only the schedulers' hosts have.
            return load_policy("load-aware")

    def _place_program(self, network: Network, demand: Demand, affinity: IntArray | None) -> Placement:
        steps = plan_program(self._policy, network, demand, Load(network), network.data_qubits, affinity)
        return run_steps(steps).placement


@functools.lru_cache(maxsize=4)
def get_idle_planner(testbed: Testbed, context: CompileContext) -> IdlePlanner:
    return IdlePlanner(testbed, context)
