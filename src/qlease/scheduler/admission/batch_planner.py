"""Divides a batch with a deadline into *sequences*: programs that run one after another with one reserved plan.

The plans fit the data qubits and the running limit together, so the batch's time follows from the resources that it
will really use. See journal/bugs/batch-deadline-assumed-equal-links.md.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Demand
from qlease.scheduler.admission.estimate import estimate_reserve_s, estimate_run_time_s
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import IntArray, Network, compute_mean
from qlease.scheduler.placement.planner import Plan, Steps, plan_program
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.capacity import Capacity, check_data_qubits, find_hot_resource
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard, get_batch_key
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable

# A batch gets no further plans once it needs at most this share of the time that its deadline leaves.
_SUFFICIENT_TIME_SHARE = 0.25
# The plans of one batch have at most this many edges in all, which bounds the time that planning takes.
_MAX_PLANNED_EDGE_COUNT = 2048


class ProgramSequence(NamedTuple):
    programs: list[ScheduledProgram]
    plan: Plan


class BatchPlanner:
    """`network` has every device in service. Each plan is made for the first program of a batch, the largest."""

    def __init__(
        self,
        network: Network,
        policy: PlacementPolicy,
        table: ProgramTable,
        capacity: Capacity,
        guard: DeadlineGuard,
        get_affinity_hop_counts: Callable[[str], IntArray | None],
    ) -> None:
        self._network = network
        self._policy = policy
        self._table = table
        self._capacity = capacity
        self._guard = guard
        self._get_affinity_hop_counts = get_affinity_hop_counts

    def plan_copies(
        self,
        network: Network,
        programs: Sequence[ScheduledProgram],
        allowed_qubits: IntArray,
        held_plans: Sequence[Plan] = (),
        *,
        is_idle: bool = False,
    ) -> Steps[list[Plan]]:
        """Return plans that can run together, beside the present programs unless `is_idle`.

        The batch has further programs that keep their `held_plans`.
        """
        demand, load, plans = programs[0].demand, Load(network), list[Plan]()
        free, max_count = network.data_qubits, self._capacity.running_limit
        if not is_idle:
            free, max_count = self._compute_spare_capacity()
            for program in self._table.list_running():
                assert program.plan is not None
                load.add_footprint(program.plan.footprint, program.remaining_fraction)
            for footprint in self.list_waiting_footprints():
                load.add_footprint(footprint, 1.0)
        free = np.minimum(free, allowed_qubits)
        competing_load = Load(network) if is_idle else self._table.running_load
        own_load = Load(network)
        for program in programs[: min(max_count, _MAX_PLANNED_EDGE_COUNT // max(len(demand.edges), 1))]:
            affinity = self._get_affinity_hop_counts(program.id)
            try:
                plan = yield from plan_program(self._policy, network, demand, load, free, affinity)
            except ProgramRefusedError:
                break
            # A plan that the batch's own load keeps from starting would only reserve a part of the running limit.
            mean_utilization = compute_mean(own_load.utilization[network.own_links])
            if find_hot_resource(plan.footprint, own_load.utilization, mean_utilization) is not None:
                break
            plans.append(plan)
            own_load.add_footprint(plan.footprint, 1.0)
            load.add_footprint(plan.footprint, 1.0)
            free[plan.footprint.processors] -= plan.footprint.qubit_counts
            if len(plans).bit_count() == 1 and self._is_sufficient(programs, held_plans, plans, competing_load):
                break
            yield
        return plans

    def select_fitting_plans(self, plans: Sequence[Plan], kept_count: int) -> list[Plan]:
        """Return the first `kept_count` of `plans`, and the others that still fit after the steps of planning."""
        (free, max_count), selected = self._compute_spare_capacity(), list[Plan]()
        for index, plan in enumerate(plans):
            if index < kept_count or (len(selected) < max_count and not check_data_qubits(plan.footprint, free)):
                selected.append(plan)
                free[plan.footprint.processors] -= plan.footprint.qubit_counts
        return selected

    def build_sequences(
        self, programs: Sequence[ScheduledProgram], plans: Sequence[Plan], load: Load, held_count: int = 1
    ) -> list[ProgramSequence]:
        """Divide `programs` among `plans`. The first `held_count` of both belong together, and begin the sequences."""
        fractions = [program.remaining_fraction for program in programs[:held_count]]
        counts, _ = self._distribute_programs(programs[0].demand, plans, len(programs), fractions, load)
        used = [(plan, count) for plan, count in zip(plans, counts, strict=True) if count]
        successors = iter(programs[len(used) :])
        return [
            ProgramSequence([first, *(next(successors) for _ in range(count - 1))], plan)
            for first, (plan, count) in zip(programs, used, strict=False)
        ]

    def restore_sequences(
        self, program: ScheduledProgram, allowed_qubits: IntArray, get_network: Callable[[], Network]
    ) -> Steps[None]:
        """Divide the batch of `program` again. Sequences are not replicated, and end with a device of their plan."""
        network, (holders, others) = get_network(), self._split_batch(program)
        if not others or len(holders) + len(others) == 1:
            return
        plans = yield from self.plan_copies(network, others, allowed_qubits, list(holders.values()))
        holders, others = self._split_batch(program)
        plans = [*holders.values(), *self.select_fitting_plans(plans, 0)]
        if plans and others and network is get_network():
            for sequence in self.build_sequences([*holders, *others], plans, self._table.running_load, len(holders)):
                self._table.set_sequence(*sequence)

    def list_waiting_footprints(self) -> list[Footprint]:
        """Return the reserved footprints of the programs with deadlines that do not run."""
        return [item.footprint for item in self._guard.get_schedule().reservations if not item.program.is_running]

    def _split_batch(self, program: ScheduledProgram) -> tuple[dict[ScheduledProgram, Plan], list[ScheduledProgram]]:
        """Return the reserved plans in the batch of `program`, and its programs without one.

        Both are empty while a suspended program has no plan, or one that an earlier leader started no known progress.
        """
        key, graph = get_batch_key(program), _get_part_graph(program.demand)
        # Separate submissions of one instant can have equal keys, but a plan fits only one part graph.
        members = [
            member
            for member in self._table.list_with_deadline()
            if get_batch_key(member) == key and _get_part_graph(member.demand) == graph
        ]
        for member in members:
            is_unreported = member.is_running and not member.started_at_s and member.acknowledged_count is None
            if is_unreported or (member.has_started and member.plan is None):
                return {}, []
        holders = {member: member.plan for member in members if member.plan and self._guard.is_reserved(member)}
        return holders, [member for member in members if member not in holders and not member.has_started]

    def _compute_spare_capacity(self) -> tuple[IntArray, int]:
        """Return the data qubits, and the number of programs, that the running and the reserved programs leave."""
        free, waiting = self._network.data_qubits - self._table.running_load.data_qubits, self.list_waiting_footprints()
        for footprint in waiting:
            free[footprint.processors] -= footprint.qubit_counts
        return free.clip(min=0), max(self._capacity.running_limit - self._table.running_count - len(waiting), 0)

    def _is_sufficient(
        self, programs: Sequence[ScheduledProgram], held_plans: Sequence[Plan], plans: Sequence[Plan], load: Load
    ) -> bool:
        demand, count = programs[0].demand, len(held_plans) + len(programs)
        _, duration_s = self._distribute_programs(demand, [*held_plans, *plans], count, [1.0] * len(held_plans), load)
        reserve_s = estimate_reserve_s(self._network, demand, plans[0].footprint, duration_s)
        reserve_s += self._guard.sampling.compute_batch_wait_s(demand, count)
        return duration_s <= _SUFFICIENT_TIME_SHARE * (programs[0].due_at_s - self._guard.now_s - reserve_s)

    def _distribute_programs(
        self, demand: Demand, plans: Sequence[Plan], program_count: int, held_fractions: list[float], load: Load
    ) -> tuple[list[int], float]:
        """Give each program the plan with which it ends first. Return the counts by plan, and the latest end.

        The first plans already have one program each, of which `held_fractions` remain.
        """
        footprints = [plan.footprint for plan in plans]
        run_times_s = np.array([estimate_run_time_s(self._network, demand, item, load) for item in footprints])
        resources = np.unique(np.concatenate([footprint.resources for footprint in footprints]))
        work_s = np.zeros((len(plans), len(resources)))
        for row, item in zip(work_s, footprints, strict=True):
            row[resources.searchsorted(item.resources)] = item.work_s * item.delay_factors
        counts, is_used = (np.arange(len(plans)) < len(held_fractions)).astype(np.intp), work_s > 0
        done_fractions = counts - np.pad(held_fractions, (0, len(plans) - len(held_fractions)))
        while True:
            remaining_counts = counts - done_fractions
            own_s = remaining_counts[:, None] * work_s
            ends_s = remaining_counts * run_times_s + ((own_s.sum(axis=0) - own_s) * is_used).max(axis=1, initial=0)
            if counts.sum() >= program_count:
                return counts.tolist(), float(ends_s[counts > 0].max())
            counts[(ends_s + run_times_s).argmin()] += 1


def _get_part_graph(demand: Demand) -> tuple[object, ...]:
    return demand.qubit_counts, demand.pinned_processors, [edge[:2] for edge in demand.edges]
