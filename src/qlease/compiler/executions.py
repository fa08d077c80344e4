"""Chooses the executions of a program that omits `executions`, so that its counts have their binomial error."""

from typing import NamedTuple

import msgspec

from qlease.compiler.context import CompileContext
from qlease.compiler.graph import Dependencies
from qlease.compiler.joins import count_join_waits
from qlease.compiler.limits import MAX_EXECUTIONS
from qlease.model.default_executions import DefaultExecutions, compute_max_shots, count_executions
from qlease.model.program import MAX_TOTAL_OPERATIONS, CompiledProgram, Demand
from qlease.model.repetition import repeat_demand
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.pacing import estimate_barrier_ns
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.sampler.planning.plan import DEFAULT_SHOTS
from qlease.scheduler.performance.route_set import RouteSet
from qlease.scheduler.performance.wait_model import estimate_shot_correlation, sum_error_rates

# With `shots` omitted, the dependency chains of all executions take at most this long, times `time_scale`.
DEFAULT_DURATION_S = 300
_POOLING_NOTE = (
    "the counts may scatter more than their binomial error: under reserve-after-herald, a program has one default "
    "execution until `qlease cluster upgrade`"
)


class ExecutionPlan(NamedTuple):
    """`max_shots` fit the limits on executions, and `note` says so if the default shots do not.

    `refusal` is the message for explicit shots that do not.
    `can_mark_repetitions` is whether the cluster's protocol version has `Demand.repetition_count`, and `defaults` is
    for `Demand.default_executions`. `version_note` says that the protocol version allows too few executions.
    """

    shot_correlation: float
    max_shots: int
    barrier_ns: int
    note: str | None
    can_mark_repetitions: bool = False
    refusal: str | None = None
    defaults: DefaultExecutions | msgspec.UnsetType = msgspec.UNSET
    version_note: str | None = None

    def repeat_program(self, program: CompiledProgram, shots: int, is_batch: bool) -> CompiledProgram:
        """Return `program`, which has one execution, with as many as `shots` need."""
        count = count_executions(shots, self.shot_correlation)
        if shots and self.defaults:
            demand = msgspec.structs.replace(program.demand, default_executions=self.defaults)
            program = msgspec.structs.replace(program, demand=demand)
        if not shots or (count == 1 and not is_batch):
            return program

        def repeat(demand: Demand) -> Demand:
            if self.can_mark_repetitions:
                demand = msgspec.structs.replace(demand, repetition_count=1)
            if self.barrier_ns:
                demand = msgspec.structs.replace(demand, barrier_ns=self.barrier_ns, overlap=None)
            return repeat_demand(demand, count)

        source_demand = program.source_demand and repeat(program.source_demand)
        return msgspec.structs.replace(
            program, executions=count, demand=repeat(program.demand), source_demand=source_demand
        )


def plan_executions(
    program: CompiledProgram,
    dependencies: Dependencies,
    shots: int | None,
    testbed: Testbed,
    cluster_testbed: Testbed,
    context: CompileContext,
) -> ExecutionPlan:
    """Return the plan for `program`, which has one execution.

    `testbed` is `cluster_testbed` with the program's `noise`.
    """
    demand, requested_shots = program.demand, DEFAULT_SHOTS if shots is None else shots
    if program.ideal or not requested_shots:
        return ExecutionPlan(0.0, requested_shots, 0, None)
    routes, correlation, barrier_ns = RouteSet(), 0.0, 0
    if demand.edges:
        # The planner needs SciPy, which takes a quarter of a second to import.
        from qlease.compiler.idle_planner import get_idle_planner

        routes = get_idle_planner(cluster_testbed, context).find_routes(demand)
    can_mark_repetitions = context.protocol_version >= RELEASE_0_8_VERSION
    has_pools = bool(demand.edges) and context.settings.is_pooling
    error_rate = sum_error_rates(demand, testbed)
    join_wait_count = count_join_waits(dependencies, testbed) if error_rate and demand.edges and testbed.links else 0.0
    if is_noise_wait_dependent(routes, testbed, has_pools):
        correlation = estimate_shot_correlation(
            demand, routes, cluster_testbed, context.settings, error_rate, join_wait_count
        )
        barrier_ns = estimate_barrier_ns(testbed, demand)
    if has_pools and not can_mark_repetitions:
        # Earlier versions keep a pool's pairs through a barrier, so that further executions would shift the mean.
        version_note = _POOLING_NOTE if count_executions(requested_shots, correlation) > 1 else None
        barrier_ns *= is_noise_wait_dependent(routes, testbed, False)
        return ExecutionPlan(0.0, requested_shots, barrier_ns, None, version_note=version_note)
    max_counts = {
        f"{MAX_EXECUTIONS:,} executions": MAX_EXECUTIONS,
        f"{MAX_TOTAL_OPERATIONS:,} operations": MAX_TOTAL_OPERATIONS // demand.operation_count,
    }
    if shots is None:
        execution_ns = memoryview(program.graph.rank_path_ns).cast("q")[0] + barrier_ns
        budget_ns = testbed.scale_host_duration(DEFAULT_DURATION_S * SECOND)
        max_counts[f"{budget_ns / SECOND:g} s without explicit `shots`"] = max(budget_ns // execution_ns, 1)
    limit, max_count = min(max_counts.items(), key=lambda item: item[1])
    plan = ExecutionPlan(correlation, requested_shots, barrier_ns, None, can_mark_repetitions)
    if can_mark_repetitions and demand.edges:
        barrier_ns = barrier_ns or estimate_barrier_ns(testbed, demand)
        defaults = DefaultExecutions(correlation, error_rate, barrier_ns, max_count, shots is None, join_wait_count)
        plan = plan._replace(defaults=defaults)
    if (count := count_executions(requested_shots, correlation)) <= max_count:
        return plan
    max_shots = compute_max_shots(max_count, correlation)
    reason = (
        f"the waits for pairs vary, so {requested_shots:,} shots need {count:,} executions to have their binomial "
        f"error, which exceeds the limit of {limit}"
    )
    if shots is not None:
        refusal = (
            f"too many executions: {reason}; request at most {max_shots:,} shots, or set `executions` to accept "
            "counts that scatter more"
        )
        return plan._replace(max_shots=max_shots, refusal=refusal)
    note = f"shots reduced to {max_shots:,}: {reason}"
    return plan._replace(max_shots=max_shots, note=note)


def is_noise_wait_dependent(routes: RouteSet, testbed: Testbed, has_pools: bool) -> bool:
    """Return whether waits change the noise of a program with `routes`. If so, its executions must not overlap.

    Data qubits relax while they wait. A pair decays while it waits for another hop, for a round, or in a pool.
    """
    return testbed.has_relaxation or routes.hop_count > 1 or routes.round_count > 0 or has_pools


def is_noise_load_dependent(program: CompiledProgram, testbed: Testbed) -> bool:
    """Return whether a batch's `program`, which has default executions, gets other noise beside further programs.

    Those lengthen its waits if they share its links, and move it to other devices.
    """
    demand = program.demand
    if program.ideal or not program.shots:
        return False
    if demand.barrier_ns and demand.edges:
        return True
    if demand.pinned_processors is not None:
        return False
    # The round trips of its processors decide how long a qubit waits for a measured bit.
    if demand.barrier_ns and demand.signal_edges:
        return True
    # A gate, a measurement and a link's delay are also storage time of a pair.
    are_durations_noise = bool(demand.edges or demand.barrier_ns)
    processors = {
        (spec.noise, are_durations_noise and (spec.gate_duration_ns, spec.measurement_duration_ns))
        for spec in testbed.processors
    }
    links = {(link.initial_fidelity, link.delay_ns) for link in testbed.links if demand.edges}
    return max(len(processors), len(links)) > 1
