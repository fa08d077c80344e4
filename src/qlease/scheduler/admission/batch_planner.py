"""Divides a batch with a deadline into *sequences*: programs that run one after another on reserved data qubits.

Each distinct demand has its own plan in a sequence. The sequences fit the data qubits and the running limit together,
so the batch's time follows from the resources that it will really use.
See journal/bugs/batch-deadline-assumed-equal-links.md and journal/mixed-batches.md.
"""

import contextlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Demand
from qlease.model.steps import Steps
from qlease.scheduler.admission.estimate import estimate_reserve_s, estimate_run_time_s
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import IntArray, Network, compute_mean
from qlease.scheduler.placement.planner import Plan, get_placement_key, measure_placement, plan_program
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.capacity import Capacity, check_data_qubits, find_hot_resource
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard, get_batch_key
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.reservation import DataQubits, Reservation, merge_data_qubits
from qlease.scheduler.reservations.table import ProgramTable

# A batch gets no further sequences once it needs at most this share of the time that its deadline leaves.
_SUFFICIENT_TIME_SHARE = 0.25
# This many edges bound the time that planning takes. If a plan for every demand in every sequence would have more, the
# sequences are *sparse*: all but the first begin with one demand, and then get plans for an equal share of the others.
_MAX_PLANNED_EDGE_COUNT = 2048

# The plans with which one sequence can run programs. A demand that does not fit its data qubits is missing.
SequencePlans = dict[Demand, Plan]


class ProgramSequence(NamedTuple):
    programs: list[ScheduledProgram]
    plans: SequencePlans

    def list_plans(self) -> list[Plan]:
        """Return the plan of each of `programs`."""
        return [self.plans[program.demand] for program in self.programs]


class BatchPlanner:
    """`network` has every device in service."""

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

    def plan_sequences(
        self,
        network: Network,
        programs: Sequence[ScheduledProgram],
        allowed_qubits: IntArray,
        held_plans: Mapping[ScheduledProgram, SequencePlans] | None = None,
        *,
        idle_plans: SequencePlans | None = None,
    ) -> Steps[list[SequencePlans]]:
        """Return the plans of sequences that can run together, beside the present programs.

        With `idle_plans`, which has each demand's plan on an idle testbed, they are for that instead.
        The batch has further programs, which begin the sequences with `held_plans`. Those may get further plans.
        """
        demands, held_plans = list(dict.fromkeys(program.demand for program in programs)), held_plans or {}
        load, free, max_count = Load(network), network.data_qubits, self._capacity.running_limit
        if idle_plans is None:
            free, max_count = self._compute_spare_capacity(held_plans)
            for program in self._table.list_running():
                assert program.plan is not None
                load.add_footprint(program.plan.footprint, program.remaining_fraction)
            for reservation in self.list_waiting_reservations():
                load.add_footprint(reservation.footprint, 1.0)
        if demands[0].sequential_batch_id:
            max_count = min(max_count, int(not held_plans))
        free, sequences = np.minimum(free, allowed_qubits), list[SequencePlans]()
        competing_load = Load(network) if idle_plans else self._table.running_load
        own_load, max_count = Load(network), min(max_count, len(programs))
        is_sparse = _is_sparse(demands, max_count + len(held_plans))
        max_count = min(max_count, max(_MAX_PLANNED_EDGE_COUNT // max(map(_count_edges, demands)), 1))
        longest = sorted((program.demand for program in programs), key=self._guard.estimate_nominal_s, reverse=True)
        for program, demand in zip(programs[:max_count], longest, strict=False):
            planned, known_plans = demands, {}
            if is_sparse and (sequences or held_plans):
                planned = [demand]
            elif is_sparse and idle_plans:
                planned, known_plans = demands[:1], idle_plans
            plans = known_plans | (yield from self.plan_demands(network, program.affinity_id, planned, load, free))
            if not plans:
                break
            # A plan that the batch's own load keeps from starting would only reserve a part of the running limit.
            footprint = max((plan.footprint for plan in plans.values()), key=lambda item: item.link_work_s)
            mean_utilization = compute_mean(own_load.utilization[network.own_links])
            if find_hot_resource(footprint, own_load.utilization, mean_utilization) is not None:
                break
            sequences.append(plans)
            own_load.add_footprint(footprint, 1.0)
            load.add_footprint(footprint, 1.0)
            _subtract_qubits(free, _merge_qubits(plans))
            if len(sequences).bit_count() == 1 and self._is_sufficient(
                [*held_plans, *programs], [*held_plans.values(), *sequences], len(held_plans), competing_load, is_sparse
            ):
                break
            yield
        if is_sparse:
            times_s = [item.remaining_fraction * self._guard.estimate_nominal_s(item.demand) for item in held_plans]
            times_s += map(self._guard.estimate_nominal_s, longest[: len(sequences)])
            shares = self._divide_demands(longest[len(sequences) :], times_s)
            for program, plans, share in zip(
                [*held_plans, *programs], [*held_plans.values(), *sequences], shares, strict=False
            ):
                if missing := [demand for demand in share if demand not in plans]:
                    own, first_plan = _merge_qubits(plans), next(iter(plans.values()))
                    free[own.processors] += own.qubit_counts
                    plans |= yield from self.plan_demands(network, program.affinity_id, missing, load, free, first_plan)
                    _subtract_qubits(free, _merge_qubits(plans))
        return sequences

    def plan_demands(
        self,
        network: Network,
        program_id: str,
        demands: Sequence[Demand],
        load: Load,
        free_data_qubits: IntArray,
        first_plan: Plan | None = None,
    ) -> Steps[SequencePlans]:
        """Return `first_plan`, and plans for those of `demands` that each fit `free_data_qubits`.

        A demand takes the placement of one with the same parts and edges, unless it has more remote operations.
        """
        plans = {} if first_plan is None else {first_plan.footprint.demand: first_plan}
        largest_plans = {get_placement_key(network, demand): plan for demand, plan in plans.items()}
        affinity = self._get_affinity_hop_counts(program_id)
        for demand in (*demands[:1], *sorted(demands[1:], key=lambda item: -item.remote_operation_count)):
            if demand in plans:
                continue
            if plans:
                yield
            largest = largest_plans.get(key := get_placement_key(network, demand))
            if largest and largest.footprint.demand.remote_operation_count >= demand.remote_operation_count:
                plans[demand] = yield from measure_placement(network, demand, largest.placement)
                continue
            with contextlib.suppress(ProgramRefusedError):
                plan = yield from plan_program(self._policy, network, demand, load, free_data_qubits, affinity)
                plans[demand] = largest_plans[key] = plan
        return plans

    def select_fitting_plans(
        self, held_plans: Mapping[ScheduledProgram, SequencePlans], sequences: Iterable[SequencePlans]
    ) -> list[SequencePlans]:
        """Return `held_plans`, and those of `sequences` that still fit beside them after the steps of planning."""
        (free, max_count), selected = self._compute_spare_capacity(held_plans), list[SequencePlans]()
        for plans in sequences:
            if len(selected) < max_count and not check_data_qubits(qubits := _merge_qubits(plans), free):
                selected.append(plans)
                _subtract_qubits(free, qubits)
        return [*held_plans.values(), *selected]

    def build_sequences(
        self, programs: Sequence[ScheduledProgram], sequences: Sequence[SequencePlans], load: Load, held_count: int = 1
    ) -> list[ProgramSequence]:
        """Divide the `programs` that have a plan. The first `held_count` of both arguments belong together."""
        members, _ = self._distribute_programs(programs, sequences, held_count, load)
        return [ProgramSequence(*row) for row in zip(members, sequences, strict=True) if row[0]]

    def restore_sequences(
        self, program: ScheduledProgram, allowed_qubits: IntArray, get_network: Callable[[], Network]
    ) -> Steps[None]:
        """Divide the batch of `program` again. Sequences are not replicated, and end with a device of their plans."""
        network, (holders, others) = get_network(), self._split_batch(program)
        if not others or len(holders) + len(others) == 1:
            return
        demands = list(dict.fromkeys(other.demand for other in others))
        held_plans: dict[ScheduledProgram, SequencePlans] = {}
        is_sparse = _is_sparse(demands, len(holders) + len(others))
        for holder, plan in holders.items():
            if is_sparse and held_plans:
                held_plans[holder] = {holder.demand: plan}
                continue
            free = self._subtract_unreserved_plans(self._guard.compute_unreserved_qubits(holder), held_plans)
            load = self._table.running_load
            held_plans[holder] = yield from self.plan_demands(network, holder.affinity_id, demands, load, free, plan)
        sequences = yield from self.plan_sequences(network, others, allowed_qubits, held_plans)
        holders, others = self._split_batch(program)
        held_plans = {holder: held_plans.get(holder, {}) | {holder.demand: plan} for holder, plan in holders.items()}
        sequences = self.select_fitting_plans(held_plans, sequences)
        if sequences and others and network is get_network():
            load = self._table.running_load
            for sequence in self.build_sequences([*holders, *others], sequences, load, len(holders)):
                self._table.set_sequence(sequence.programs, sequence.list_plans())

    def list_waiting_reservations(self) -> list[Reservation]:
        """Return the reservations whose first programs do not run."""
        return [item for item in self._guard.get_schedule().reservations if not item.program.is_running]

    def _split_batch(self, program: ScheduledProgram) -> tuple[dict[ScheduledProgram, Plan], list[ScheduledProgram]]:
        """Return the reserved plans in the batch of `program`, and its programs without one.

        Both are empty while a suspended program has no plan, or one that an earlier leader started no known progress.
        """
        key = get_batch_key(program)
        members = [member for member in self._table.list_with_deadline() if get_batch_key(member) == key]
        for member in members:
            is_unreported = member.is_running and not member.started_at_s and member.acknowledged_count is None
            if is_unreported or (member.has_started and member.plan is None):
                return {}, []
        holders = {member: member.plan for member in members if member.plan and self._guard.is_reserved(member)}
        return holders, [member for member in members if member not in holders and not member.has_started]

    def _compute_spare_capacity(self, held_plans: Mapping[ScheduledProgram, SequencePlans]) -> tuple[IntArray, int]:
        """Return the data qubits, and the number of programs, that the running and the reserved programs leave."""
        schedule, free = self._guard.get_schedule(), self._network.data_qubits - self._table.running_load.data_qubits
        free -= self._guard.sum_data_qubits(schedule.reservations)
        for reservation in schedule.reservations:
            if reservation.program.is_running:
                free[reservation.footprint.processors] += reservation.footprint.qubit_counts
        count = self._table.running_count + len(self.list_waiting_reservations())
        count += len(held_plans.keys() - schedule.indexes.keys())
        return self._subtract_unreserved_plans(free, held_plans), max(self._capacity.running_limit - count, 0)

    def _subtract_unreserved_plans(
        self, free: IntArray, held_plans: Mapping[ScheduledProgram, SequencePlans]
    ) -> IntArray:
        """Return `free` without the data qubits that `held_plans` need beyond the reservations of their programs."""
        schedule = self._guard.get_schedule()
        for program, plans in held_plans.items():
            own = [schedule.reservations[schedule.indexes[program]]] if program in schedule.indexes else []
            processors, qubit_counts = _merge_qubits(plans)
            free[processors] -= (qubit_counts - self._guard.sum_data_qubits(own)[processors]).clip(min=0)
        return free.clip(min=0)

    def _divide_demands(self, demands: Sequence[Demand], times_s: list[float]) -> list[list[Demand]]:
        """Give each of `demands` in turn to the sequence with the least of `times_s`, by nominal durations."""
        shares: list[list[Demand]] = [[] for _ in times_s]
        for demand in demands if times_s else ():
            shares[index := times_s.index(min(times_s))].append(demand)
            times_s[index] += self._guard.estimate_nominal_s(demand)
        return shares

    def _is_sufficient(
        self,
        programs: Sequence[ScheduledProgram],
        sequences: Sequence[SequencePlans],
        held_count: int,
        load: Load,
        is_sparse: bool,
    ) -> bool:
        members, duration_s = self._distribute_programs(programs, sequences, held_count, load)
        # Until sparse sequences have their shares, the first has the other programs.
        duration_s /= len(sequences) if is_sparse else 1
        reserve_s = max(
            estimate_reserve_s(self._network, plan.footprint, duration_s)
            + self._guard.sampling.compute_batch_wait_s(programs, demand)
            for demand, plan in sequences[held_count].items()
        )
        max_duration_s = _SUFFICIENT_TIME_SHARE * (programs[-1].due_at_s - self._guard.now_s - reserve_s)
        return sum(map(len, members)) == len(programs) and duration_s <= max_duration_s

    def _distribute_programs(
        self, programs: Sequence[ScheduledProgram], sequences: Sequence[SequencePlans], held_count: int, load: Load
    ) -> tuple[list[list[ScheduledProgram]], float]:
        """Give each program, the longest first, the sequence in which it ends first. Also return the latest end.

        The first `held_count` programs begin the sequences with the same indices.
        """
        demands = {demand: index for index, demand in enumerate(dict.fromkeys(item.demand for item in programs))}
        resources = np.unique(
            np.concatenate([plan.footprint.resources for plans in sequences for plan in plans.values()])
        )
        # By demand and sequence.
        run_times_s = np.full((len(demands), len(sequences)), np.inf)
        work_s = np.zeros((len(demands), len(sequences), len(resources)))
        for index, plans in enumerate(sequences):
            for demand in plans.keys() & demands.keys():
                row, footprint = demands[demand], plans[demand].footprint
                run_times_s[row, index] = estimate_run_time_s(self._network, footprint, load)
                work_s[row, index, resources.searchsorted(footprint.resources)] = (
                    footprint.work_s * footprint.delay_factors
                )
        members: list[list[ScheduledProgram]] = [[] for _ in sequences]
        times_s, own_s = np.zeros(len(sequences)), np.zeros(work_s.shape[1:])

        def add_program(program: ScheduledProgram, index: int) -> None:
            members[index].append(program)
            times_s[index] += program.remaining_fraction * run_times_s[demands[program.demand], index]
            own_s[index] += program.remaining_fraction * work_s[demands[program.demand], index]

        def compute_ends_s(is_used: np.ndarray) -> np.ndarray:
            ends_s: np.ndarray = times_s + ((own_s.sum(axis=0) - own_s) * is_used).max(axis=1, initial=0)
            return ends_s

        for index, program in enumerate(programs[:held_count]):
            add_program(program, index)
        least_times_s = run_times_s.min(axis=1)
        for program in sorted(programs[held_count:], key=lambda item: -least_times_s[demands[item.demand]]):
            if least_times_s[row := demands[program.demand]] < np.inf:
                add_program(program, int((compute_ends_s(own_s + work_s[row] > 0) + run_times_s[row]).argmin()))
        return members, float(compute_ends_s(own_s > 0).max())


def _count_edges(demand: Demand) -> int:
    return max(len(demand.edges), 1)


def _is_sparse(demands: Sequence[Demand], sequence_count: int) -> bool:
    return len(demands) > 1 and sequence_count * sum(map(_count_edges, demands)) > _MAX_PLANNED_EDGE_COUNT


def _merge_qubits(plans: SequencePlans) -> DataQubits:
    return merge_data_qubits([plan.footprint for plan in plans.values()])


def _subtract_qubits(free_data_qubits: IntArray, qubits: DataQubits) -> None:
    free_data_qubits[qubits.processors] -= qubits.qubit_counts
