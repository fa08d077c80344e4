"""Runs a placement policy in short steps, validates its choices and explains why a program cannot be placed."""

import contextlib
import dataclasses
import itertools
import logging
import pkgutil
from collections.abc import Hashable, Sequence
from typing import NamedTuple

import numpy as np

from qlease.model.errors import InvalidInputError, ProgramRefusedError
from qlease.model.program import Demand, Placement
from qlease.model.repetition import extract_repetition
from qlease.model.steps import Steps
from qlease.model.swapping import Swapping, check_swapping_options
from qlease.scheduler.performance.footprint import Footprint, FootprintBuilder
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.performance.route_model import Route
from qlease.scheduler.placement.confinement import choose_networks, describe_qubit_shortage
from qlease.scheduler.placement.load_aware import LoadAwarePolicy
from qlease.scheduler.placement.routing import find_static_route, replace_wasteful_routes
from qlease.scheduler.placement.shortest_path import ShortestPathPolicy
from qlease.scheduler.policy import PlacementPolicy, PlacementRequest

BUILT_IN_POLICIES: dict[str, type[PlacementPolicy]] = {
    "load-aware": LoadAwarePolicy,
    "shortest-path": ShortestPathPolicy,
}
_HOPS_PER_STEP = 150
_MAX_CHEAP_EDGE_COUNT = 64
# Further placements after one without a usable route, of a program that is cheap to plan and of one that is costly.
_MAX_RETRY_COUNT = 24
_MAX_COSTLY_RETRY_COUNT = 2
# A refusal of a minimum fidelity describes the worst of this many edges, those with the most hops.
_MAX_COMPARED_EDGE_COUNT = 32

_logger = logging.getLogger(__name__)


class Plan(NamedTuple):
    placement: Placement
    footprint: Footprint


class _UnusableRouteError(ProgramRefusedError):
    """No usable route joins the two processors of `pair`. `processors` has those of all parts."""

    def __init__(self, message: str, pair: tuple[int, int]) -> None:
        super().__init__(message)
        self.pair = pair
        self.processors: tuple[int, ...] = ()


def load_policy(name: str) -> PlacementPolicy:
    """Return the built-in policy called `name`, or an instance of the class that "module:Class" names."""
    if name in BUILT_IN_POLICIES:
        return BUILT_IN_POLICIES[name]()
    expected = f"{', '.join(BUILT_IN_POLICIES)} or module:Class"
    try:
        policy_class = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InvalidInputError(f"cannot load placement policy {name!r} (expected {expected}): {error}") from error
    if not (isinstance(policy_class, type) and issubclass(policy_class, PlacementPolicy)):
        raise InvalidInputError(f"placement policy {name!r} is not a subclass of PlacementPolicy")
    return policy_class()


def is_costly_to_plan(demand: Demand) -> bool:
    """Return whether planning `demand` takes many steps."""
    return len(demand.edges) > _MAX_CHEAP_EDGE_COUNT


def get_placement_key(network: Network, demand: Demand) -> Hashable:
    """Demands with equal keys have the same feasible placements."""
    edges = tuple(edge[:2] for edge in demand.edges)
    swapping = network.model.choose_swapping(demand)
    return demand.qubit_counts, demand.pinned_processors, edges, demand.options, demand.pair_lifetime_ms, swapping


def plan_program(
    policy: PlacementPolicy,
    network: Network,
    demand: Demand,
    load: Load,
    free_data_qubits: IntArray,
    affinity_hop_counts: IntArray | None = None,
) -> Steps[Plan]:
    """Place and route `demand`, or raise `ProgramRefusedError` with the numbers."""
    check_swapping_options(network.model.settings, demand.options)
    network = network.select_version(demand)
    *preferred, last = choose_networks(network, demand, load, free_data_qubits, affinity_hop_counts)
    for view in preferred:
        with contextlib.suppress(ProgramRefusedError):
            return (yield from _plan_in_network(policy, view, demand, load, free_data_qubits, affinity_hop_counts))
    return (yield from _plan_in_network(policy, last, demand, load, free_data_qubits, affinity_hop_counts))


def _plan_in_network(
    policy: PlacementPolicy,
    network: Network,
    demand: Demand,
    load: Load,
    free_data_qubits: IntArray,
    affinity_hop_counts: IntArray | None,
) -> Steps[Plan]:
    free = free_data_qubits if network.is_complete else np.where(network.is_processor_available, free_data_qubits, -1)
    if shortage := describe_qubit_shortage(demand, free):
        raise ProgramRefusedError(shortage)
    contention = load.estimate_contention()
    request = PlacementRequest(
        extract_repetition(demand), network, load.utilization, free, contention, affinity_hop_counts
    )
    try:
        plan = yield from _search_placements(policy, request, demand)
        if not _has_unexpected_hops(plan):
            return plan
        if not load.utilization.any():
            if demand.pinned_processors is None and (free != network.available_qubits).any():
                raise ProgramRefusedError("no free processors are neighbors on every edge of the program")
            return plan
    except ProgramRefusedError:
        if demand.pinned_processors is not None or not load.utilization.any():
            raise
    # Avoiding load has taken a detour, or has spread the parts further apart than the pair lifetime allows.
    yield
    return (yield from _plan_in_network(policy, network, demand, Load(network), free, affinity_hop_counts))


def plan_on_idle_network(policy: PlacementPolicy, network: Network, demand: Demand) -> Steps[Plan]:
    return plan_program(policy, network, demand, Load(network), network.data_qubits)


def measure_placement(network: Network, demand: Demand, placement: Placement) -> Steps[Plan]:
    """Return the plan of a placement that was made earlier."""
    builder = FootprintBuilder(network.select_version(demand), demand, placement.processors)
    for index, ((_, _, operation_count), routes) in enumerate(zip(demand.edges, placement.routes, strict=True), 1):
        builder.add_edge(routes, operation_count)
        if index % 16 == 0 or demand.pair_noise:
            yield
    return Plan(placement, builder.build_footprint())


def has_usable_routes(network: Network, demand: Demand, placement: Placement) -> bool:
    """Return whether the routes and rounds of `placement` suit `network`, which may have a later testbed."""
    network = network.select_version(demand)
    swapping = network.model.choose_swapping(demand)
    return placement.purification_rounds == _choose_rounds(network, demand, placement.routes) and all(
        all(network.can_swap[index] for index in route[1:-1]) and network.model.get_profile(route, swapping).is_usable
        for route in itertools.chain(*placement.routes)
    )


def _has_unexpected_hops(plan: Plan) -> bool:
    """Return whether `plan` stores pairs, although its executions lack barriers because an idle testbed would not."""
    demand = plan.footprint.demand
    return bool(demand.repetition_count and not demand.barrier_ns and plan.footprint.makes_bookings)


def _search_placements(policy: PlacementPolicy, request: PlacementRequest, demand: Demand) -> Steps[Plan]:
    """Apply `policy` until its choice has usable routes. Each refusal corrects the policy's estimate of that.

    `request` may have a single execution of `demand`.
    """
    errors = []
    for _ in range(1 + (_MAX_COSTLY_RETRY_COUNT if is_costly_to_plan(demand) else _MAX_RETRY_COUNT)):
        try:
            return (yield from _apply_policy(policy, request, demand))
        except _UnusableRouteError as error:
            errors.append(error)
            if demand.pinned_processors is not None or error.pair in request.unusable_pairs:
                break
            request = dataclasses.replace(request, unusable_pairs=request.unusable_pairs | {error.pair})
        yield
    if demand.options.min_pair_fidelity and len(demand.edges) > 1:
        yield from _check_worst_edge(request, errors[0].processors)
    raise ProgramRefusedError(errors[0].message)


def _check_worst_edge(request: PlacementRequest, processors: tuple[int, ...]) -> Steps[None]:
    """Raise the refusal of the edge that reaches the lowest fidelity, so that the value in it suits every edge."""
    network, swapping, rows = request.network, request.swapping, []
    ends = [(processors[first], processors[second]) for first, second, _ in request.demand.edges]
    ends.sort(key=lambda pair: -network.get_hop_counts(pair[1])[pair[0]])
    for source, destination in ends[:_MAX_COMPARED_EDGE_COUNT]:
        yield
        route = find_static_route(network, source, destination, swapping)
        if route is None or not network.model.get_profile(route, swapping).is_usable:
            rows.append((network.model.compute_max_fidelity(route, swapping) if route else 0.0, source, destination))
    if rows:
        try:
            _find_usable_route(network, *min(rows)[1:], swapping)
        except _UnusableRouteError as error:
            raise ProgramRefusedError(error.message) from None


def _apply_policy(policy: PlacementPolicy, request: PlacementRequest, demand: Demand) -> Steps[Plan]:
    try:
        return (yield from _build_plan(policy, request, demand))
    except ProgramRefusedError:
        raise
    except Exception as error:
        # A researcher's policy must not be able to stop the catalog.
        _logger.exception("placement policy %s failed", type(policy).__name__)
        raise ProgramRefusedError(f"placement policy {type(policy).__name__} failed: {error!r}") from error


def _build_plan(policy: PlacementPolicy, request: PlacementRequest, demand: Demand) -> Steps[Plan]:
    # After an unusable route, the search covers the whole testbed.
    if demand.pinned_processors is None and (is_costly_to_plan(demand) or request.unusable_pairs):
        yield from policy.prepare_search(request)
    processors = demand.pinned_processors or _choose_processors(policy, request)
    if len(processors) > 16:
        yield
    builder = FootprintBuilder(request.network, demand, processors)
    routes: list[tuple[Route, ...]] = [()] * len(demand.edges)
    hop_count = 0
    # Neighbors have no choice of route, so their load is known before the others choose.
    neighbors = request.network.neighbors
    ranks = [(processors[second] not in neighbors[processors[first]], -count) for first, second, count in demand.edges]
    for index in sorted(range(len(ranks)), key=ranks.__getitem__):
        first, second, operation_count = request.demand.edges[index]
        try:
            routes[index] = _choose_routes(policy, request, processors[first], processors[second], operation_count)
        except _UnusableRouteError as error:
            error.processors = processors
            raise
        builder.add_edge(routes[index], demand.edges[index][2])
        hop_count += sum(map(len, routes[index]))
        # A route of a program with `pair_noise` may need a sample of attempts.
        if hop_count > _HOPS_PER_STEP or demand.pair_noise:
            hop_count = 0
            yield
    rounds = _choose_rounds(request.network, demand, routes)
    return Plan(Placement(processors, tuple(routes), rounds), builder.build_footprint())


def _choose_rounds(network: Network, demand: Demand, routes: Sequence[Sequence[Route]]) -> tuple[tuple[int, ...], ...]:
    if not demand.options.may_purify:
        return ()
    swapping = network.model.choose_swapping(demand)
    return tuple(tuple(network.model.get_profile(route, swapping).round_count for route in edge) for edge in routes)


def _choose_processors(policy: PlacementPolicy, request: PlacementRequest) -> tuple[int, ...]:
    qubit_counts, free = request.demand.qubit_counts, request.free_data_qubits
    processors = tuple(map(int, policy.choose_processors(request))) if qubit_counts else ()
    if not len(qubit_counts) == len(processors) == len(set(processors)):
        raise ValueError(f"processors {processors} are not {len(qubit_counts)} distinct indices")
    for processor, qubit_count in zip(processors, qubit_counts, strict=True):
        if not 0 <= processor < len(free) or free[processor] < qubit_count:
            raise ValueError(f"processor {processor} does not have {qubit_count} free data qubits")
    return processors


def _choose_routes(
    policy: PlacementPolicy, request: PlacementRequest, source: int, destination: int, operation_count: int
) -> tuple[Route, ...]:
    network, swapping = request.network, request.swapping
    chosen = policy.choose_routes(request, source, destination, operation_count)
    routes = [_validate_route(network, route, source, destination) for route in chosen]
    usable = tuple(route for route in routes if network.model.get_profile(route, swapping).is_usable)
    usable = usable or (_find_usable_route(network, source, destination, swapping),)
    has_retries = swapping.quality is not None or request.demand.options.cutoff_ms is not None
    return replace_wasteful_routes(network, usable, swapping) if has_retries else usable


def _find_usable_route(network: Network, source: int, destination: int, swapping: Swapping) -> Route:
    route = find_static_route(network, source, destination, swapping)
    pair = (min(source, destination), max(source, destination))
    if route is None:
        raise _UnusableRouteError(
            f"no route joins processor {source} to processor {destination} over links in service and swapping "
            "processors with at least 2 communication qubits",
            pair,
        )
    if not network.model.get_profile(route, swapping).is_usable:
        raise _UnusableRouteError(f"no usable route: {network.model.describe_defect(route, swapping)}", pair)
    return route


def _validate_route(network: Network, processors: Sequence[int], source: int, destination: int) -> Route:
    route = tuple(map(int, processors))
    if (
        route[:1] + route[-1:] != (source, destination)
        or len(set(route)) != len(route)
        or not all(second in network.neighbors[first] for first, second in itertools.pairwise(route))
        or not all(network.can_swap[processor] for processor in route[1:-1])
    ):
        raise ValueError(f"{route} is not a route from processor {source} to processor {destination}")
    return route
