"""The admitted programs, with the load and the per-user counts that follow from them."""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from qlease.model.errors import Resource
from qlease.model.program import Demand
from qlease.protocol.catalog_api import User
from qlease.scheduler.performance.footprint import Footprint, estimate_nominal_times
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network, compute_mean
from qlease.scheduler.placement.planner import Plan

# A program is short if it needs no longer than this on an idle testbed.
SHORT_DURATION_S = 0.1


class Blocker(NamedTuple):
    """Why a program cannot start now. `device` is the index of a resource that is hot, or that a deadline needs."""

    resource: Resource
    message: str
    device: int | None = None
    is_deadline: bool = False


class ProposedPlan(NamedTuple):
    """A plan that another process chose at log time `received_at_s`, or None if it found none."""

    plan: Plan | None
    received_at_s: float


@dataclass(eq=False, slots=True)
class ScheduledProgram:
    """An admitted program. While it waits, `plan` is tentative or None. Times are log time in seconds.

    A suspension for a short program sets `waiting_since_s` to minus infinity, and does not end the time slice.
    `acknowledged_count` is None until its shard reports it, and was `start_acknowledged_count` at its last start.
    A run that has committed nothing is not preempted within `commit_timeout_s`.
    `LinkHold` maintains `deadline_blocked_at_s` and `link_hold_until_s`.
    It `is_light` if its present run started on overloaded links, as that of a light user.
    The programs of a `sequence` share that list, and take over the plan of its first in turn; see `batch_planner`.
    """

    id: str
    user: str
    demand: Demand
    admitted_at_s: float
    plan: Plan | None = None
    is_running: bool = False
    has_started: bool = False
    is_light: bool = False
    delay_allowance_ns: int = 0
    remaining_fraction: float = 1.0
    blocker: Blocker | None = None
    next_attempt_at_s: float = 0.0
    next_claim_at_s: float = 0.0
    waiting_since_s: float = 0.0
    started_at_s: float = 0.0
    suspended_at_s: float = 0.0
    slice_started_at_s: float = 0.0
    acknowledged_count: int | None = None
    start_acknowledged_count: int = 0
    commit_timeout_s: float = 0.0
    preemption_count: int = 0
    deadline_blocked_at_s: float = math.inf
    link_hold_until_s: float = 0.0
    proposal: ProposedPlan | None = None
    sequence: list["ScheduledProgram"] = field(default_factory=list, repr=False)
    # Both matter only until the program appears in its shard.
    memory_bytes: int = 0
    renewed_at_s: float = 0.0

    @property
    def due_at_s(self) -> float:
        return self.admitted_at_s + (self.demand.deadline_s or math.inf)

    @property
    def is_successor(self) -> bool:
        return bool(self.sequence) and self.sequence[0] is not self

    @property
    def has_committed(self) -> bool:
        """Whether its present run has committed a result."""
        return (self.acknowledged_count or 0) > self.start_acknowledged_count

    @property
    def remaining_s(self) -> float:
        """The time that it still needs alone on the testbed."""
        return self.remaining_fraction * self.plan.footprint.duration_s if self.plan else 0.0

    def is_repeating_step(self, now_s: float) -> bool:
        return not self.has_committed and now_s - self.started_at_s < self.commit_timeout_s


class ProgramTable:
    """`running_load` sums the running programs, and `user_loads` those of each user without backlogs.

    Change a program's `plan`, `is_running` and `remaining_fraction` only through this class. `deadline_revision` counts
    those changes for the programs with deadlines, and `revision` the first two for all. `light_count` and
    `light_load` cover the running programs that are light.
    """

    def __init__(self, network: Network, users: Mapping[str, User]) -> None:
        self.programs: dict[str, ScheduledProgram] = {}
        self.running_load = Load(network)
        self.light_load = Load(network)
        self.user_loads: dict[str, Load] = {}
        self.active_counts: Counter[str] = Counter()
        self.running_counts: Counter[str] = Counter()
        self.short_running_counts: Counter[str] = Counter()
        self.revision = self.deadline_revision = self.light_count = 0
        self._short_duration_s = SHORT_DURATION_S * network.testbed.spec.time_scale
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
            self._mean_utilization = compute_mean(self.running_load.utilization[: self._network.link_count])
        return self._mean_utilization

    def is_overloaded(self, excluded: ScheduledProgram) -> bool:
        """Return whether the links are contended while programs other than `excluded` wait."""
        return self.waiting_count > self.is_waiting(excluded) and self.get_mean_utilization() > 1

    def list_running(self) -> list[ScheduledProgram]:
        return list(self._running.values())

    def list_with_deadline(self) -> list[ScheduledProgram]:
        return list(self._with_deadline.values())

    def list_waiting(self) -> list[ScheduledProgram]:
        return list(self._waiting.values())

    def is_short(self, program: ScheduledProgram) -> bool:
        if program.plan is None:
            return estimate_nominal_times(self._network, program.demand)[1] <= self._short_duration_s
        return program.plan.footprint.duration_s <= self._short_duration_s

    def is_running(self, program: ScheduledProgram) -> bool:
        return self._running.get(program.id) is program

    def is_waiting(self, program: ScheduledProgram) -> bool:
        return self._waiting.get(program.id) is program

    def add_program(self, program: ScheduledProgram) -> None:
        self.programs[program.id] = program
        if program.demand.deadline_s is not None:
            self._with_deadline[program.id] = program
        self._count_program(program, 1)

    def remove_program(self, program: ScheduledProgram) -> None:
        del self.programs[program.id]
        self._with_deadline.pop(program.id, None)
        self._count_program(program, -1)
        self._leave_sequence(program)

    def set_plan(self, program: ScheduledProgram, plan: Plan | None, *, is_running: bool) -> None:
        """A successor that starts leaves its sequence. A sequence ends when its first program loses its plan."""
        if program.is_successor:
            if is_running:
                self._leave_sequence(program)
        elif plan is None:
            for member in program.sequence:
                member.sequence = []
        self._count_program(program, -1)
        program.plan, program.is_running = plan, is_running
        self._count_program(program, 1)

    def set_sequence(self, programs: list[ScheduledProgram], plan: Plan) -> None:
        """Reserve `plan` for `programs`. If the first runs, `plan` must be its own."""
        for program in programs:
            program.sequence = programs
        self.deadline_revision += 1
        if not programs[0].is_running:
            programs[0].next_attempt_at_s = 0.0
            self.set_plan(programs[0], plan, is_running=False)

    def set_remaining_fraction(self, program: ScheduledProgram, fraction: float) -> None:
        if program.plan is not None and program.is_running:
            for load in (self.running_load, self.light_load)[: 1 + program.is_light]:
                load.update_remaining_fraction(program.plan.footprint, program.remaining_fraction, fraction)
        program.remaining_fraction = fraction
        self.deadline_revision += program.demand.deadline_s is not None

    def _leave_sequence(self, program: ScheduledProgram) -> None:
        sequence, program.sequence = program.sequence, []
        if len(sequence) > 1 and (plan := sequence[0].plan) is not None:
            self.set_sequence([member for member in sequence if member is not program], plan)

    def _count_program(self, program: ScheduledProgram, sign: int) -> None:
        self.deadline_revision += program.demand.deadline_s is not None
        self.revision += 1
        self.light_count += sign * (program.is_running and program.is_light)
        index = self._running if program.is_running else self._waiting
        if sign > 0:
            index[program.id] = program
        else:
            del index[program.id]
        changes = (
            (self.active_counts, sign),
            (self.running_counts, sign * program.is_running),
            (self.short_running_counts, sign * (program.is_running and self.is_short(program))),
        )
        for counts, change in changes:
            counts[program.user] += change
            if not counts[program.user]:
                del counts[program.user]
        if program.plan is not None and program.is_running:
            self.running_load.add_footprint(program.plan.footprint, program.remaining_fraction, sign)
            if program.is_light:
                self.light_load.add_footprint(program.plan.footprint, program.remaining_fraction, sign)
            self._mean_utilization = None
            self._add_user_load(program.user, program.plan.footprint, sign)

    def _add_user_load(self, user: str, footprint: Footprint, sign: int) -> None:
        if user not in self.running_counts:
            del self.user_loads[user]
            return
        if user not in self.user_loads:
            self.user_loads[user] = Load(self._network)
        self.user_loads[user].add_footprint(footprint, 0.0, sign)
