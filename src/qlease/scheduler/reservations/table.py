"""The admitted programs, with the load and the per-user counts that follow from them."""

from collections import Counter
from collections.abc import Mapping

import numpy as np

from qlease.protocol.catalog_api import User
from qlease.scheduler.performance.footprint import estimate_nominal_times
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network, compute_mean
from qlease.scheduler.placement.planner import Plan
from qlease.scheduler.reservations.program import TRANSITIONS, ScheduledProgram, State

# A program is short if it needs no longer than this on an idle testbed.
SHORT_DURATION_S = 0.1


class ProgramTable:
    """`running_load` sums the running programs, and `light_load` those of them that are light.

    `crossing_counts` counts those that span regions by `is_short`, and `running_batch_counts` all by
    `Demand.sequential_batch_id`.
    Change a program's `state`, `plan` and `remaining_fraction` only through this class. `deadline_revision` counts
    those changes for the programs with deadlines, and `tightening_revision` those that may make one of them urgent.
    """

    def __init__(self, network: Network, users: Mapping[str, User]) -> None:
        self.programs: dict[str, ScheduledProgram] = {}
        self.running_load = Load(network)
        self.light_load = Load(network)
        self.active_counts: Counter[str] = Counter()
        self.running_counts: Counter[str] = Counter()
        self.running_batch_counts: Counter[str] = Counter()
        self.deadline_revision = self.tightening_revision = 0
        self.crossing_counts = [0, 0]
        self.short_duration_s = SHORT_DURATION_S * network.testbed.spec.time_scale
        self._network = network
        self._mean_utilization: float | None = None
        self._users = users
        self._running: dict[str, ScheduledProgram] = {}
        self._with_deadline: dict[str, ScheduledProgram] = {}
        self._waiting: dict[str, ScheduledProgram] = {}

    @property
    def running_count(self) -> int:
        return len(self._running)

    @property
    def waiting_count(self) -> int:
        return len(self._waiting)

    @property
    def deadline_count(self) -> int:
        return len(self._with_deadline)

    def get_user(self, name: str) -> User:
        return self._users.get(name) or User(name)

    def get_mean_utilization(self) -> float:
        """Return the running programs' mean load on a link."""
        if self._mean_utilization is None:
            self._mean_utilization = compute_mean(self.running_load.utilization[self._network.own_links])
        return self._mean_utilization

    def is_overloaded(self, excluded: ScheduledProgram) -> bool:
        """Return whether the links are contended while programs other than `excluded` wait."""
        return self.waiting_count > excluded.is_waiting and self.get_mean_utilization() > 1

    def list_running(self) -> list[ScheduledProgram]:
        return list(self._running.values())

    def list_with_deadline(self) -> list[ScheduledProgram]:
        return list(self._with_deadline.values())

    def list_waiting(self) -> list[ScheduledProgram]:
        return list(self._waiting.values())

    def estimate_duration_s(self, program: ScheduledProgram) -> float:
        """Return the time that all of `program` needs on an idle testbed."""
        if program.plan is None:
            return estimate_nominal_times(self._network, program.demand)[1]
        return program.plan.footprint.duration_s

    def is_short(self, program: ScheduledProgram) -> bool:
        return self.estimate_duration_s(program) <= self.short_duration_s

    def set_state(self, program: ScheduledProgram, state: State, plan: Plan | None) -> None:
        """Apply one of `TRANSITIONS`. A successor that starts or ends leaves its sequence."""
        assert state in TRANSITIONS[program.state], f"program {program.id}: {program.state} cannot become {state}"
        _check_plan(program, plan)
        if program.state is not State.NEW:
            self._count_program(program, -1)
        program.state, program.plan = state, plan
        if is_final := not TRANSITIONS[state]:
            del self.programs[program.id]
            self._with_deadline.pop(program.id, None)
        else:
            self.programs[program.id] = program
            if program.demand.deadline_s is not None:
                self._with_deadline[program.id] = program
            self._count_program(program, 1)
        if is_final or program.is_successor:
            self._leave_sequence(program)
        elif plan is None:
            self.end_sequence(program)

    def set_plan(self, program: ScheduledProgram, plan: Plan | None) -> None:
        """Replace the plan of a waiting program. A sequence ends when its first program loses its plan."""
        assert program.is_waiting, f"program {program.id} cannot change its plan in {program.state}"
        _check_plan(program, plan)
        program.plan = plan
        self._record_change(program, is_tightening=True)
        if plan is None and not program.is_successor:
            self.end_sequence(program)

    def refine_plan(self, program: ScheduledProgram, plan: Plan) -> None:
        """Replace the footprint of a running or waiting program's placement."""
        assert program.plan is not None and program.plan.placement is plan.placement
        self._count_program(program, -1)
        program.plan = plan
        self._count_program(program, 1)

    def set_sequence(self, programs: list[ScheduledProgram], plans: list[Plan]) -> None:
        """Reserve one of `plans` for each of `programs`. If the first runs, its plan must be the present one."""
        for program, plan in zip(programs, plans, strict=True):
            _check_plan(program, plan)
            program.sequence, program.sequence_plan = programs, plan
        self._record_change(programs[0], is_tightening=True)
        if not programs[0].is_running:
            programs[0].next_attempt_at_s = 0.0
            self.set_plan(programs[0], plans[0])

    def end_sequence(self, program: ScheduledProgram) -> None:
        """Dissolve the sequence that `program` is in. Its first program keeps its plan."""
        self._record_change(program, is_tightening=True)
        for member in program.sequence:
            member.sequence, member.sequence_plan = [], None

    def set_remaining_fraction(self, program: ScheduledProgram, fraction: float) -> None:
        if program.plan is not None and program.is_running:
            for load in (self.running_load, self.light_load)[: 1 + program.is_light]:
                load.update_remaining_fraction(program.plan.footprint, program.remaining_fraction, fraction)
        self._record_change(program, is_tightening=fraction > program.remaining_fraction)
        program.remaining_fraction = fraction

    def validate_state(self) -> None:
        """Assert that the indexes, counts and loads follow from `programs`."""
        programs, load = self.programs.values(), Load(self._network)
        assert self._running == {program.id: program for program in programs if program.is_running}
        assert self._waiting == {program.id: program for program in programs if program.is_waiting}
        assert self._with_deadline.keys() == {p.id for p in programs if p.demand.deadline_s is not None}
        assert self.running_count + self.waiting_count == len(programs)
        assert self.active_counts == Counter(program.user for program in programs)
        kinds = [self.is_short(p) for p in self._running.values() if p.plan and p.plan.footprint.spans_regions]
        assert self.crossing_counts == [kinds.count(False), kinds.count(True)]
        assert self.running_counts == Counter(program.user for program in self._running.values())
        batch_ids = [program.demand.sequential_batch_id for program in self._running.values()]
        assert self.running_batch_counts == Counter(filter(None, batch_ids))
        assert all(p in p.sequence and p.sequence[0].sequence is p.sequence for p in programs if p.sequence)
        for program in self._running.values():
            assert program.plan is not None and program.blocker is None and not program.is_successor
            load.add_footprint(program.plan.footprint, program.remaining_fraction)
        assert np.allclose(load.backlog_s, self.running_load.backlog_s)
        assert (load.data_qubits == self.running_load.data_qubits).all()
        assert (load.data_qubits <= self._network.data_qubits).all()

    def _record_change(self, program: ScheduledProgram, *, is_tightening: bool) -> None:
        if program.demand.deadline_s is not None:
            self.deadline_revision += 1
            self.tightening_revision += is_tightening

    def _leave_sequence(self, program: ScheduledProgram) -> None:
        if len(sequence := program.sequence) > 1 and (plan := sequence[0].plan) is not None:
            plans = dict(zip(sequence, [plan, *sequence[0].list_successor_plans(plan)], strict=True))
            del plans[program]
            self.set_sequence(list(plans), list(plans.values()))
        program.sequence, program.sequence_plan = [], None

    def _count_program(self, program: ScheduledProgram, sign: int) -> None:
        # The waiting programs of a batch may have counted on the plan of one that ends.
        self._record_change(program, is_tightening=sign > 0 or bool(self._waiting))
        index = self._running if program.is_running else self._waiting
        if sign > 0:
            index[program.id] = program
        else:
            del index[program.id]
        for counts in (self.active_counts, self.running_counts)[: 1 + program.is_running]:
            counts[program.user] += sign
            if not counts[program.user]:
                del counts[program.user]
        if program.is_running and (batch_id := program.demand.sequential_batch_id):
            self.running_batch_counts += Counter({batch_id: sign})
        if program.plan is not None and program.is_running:
            for load in (self.running_load, self.light_load)[: 1 + program.is_light]:
                load.add_footprint(program.plan.footprint, program.remaining_fraction, sign)
            self._mean_utilization = None
            self.crossing_counts[self.is_short(program)] += sign * program.plan.footprint.spans_regions


def _check_plan(program: ScheduledProgram, plan: Plan | None) -> None:
    assert plan is None or plan.footprint.demand == program.demand, f"program {program.id} got another demand's plan"
