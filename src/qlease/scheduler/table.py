"""The admitted programs, with the load and the per-user counts that follow from them."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple

from qlease.model.catalog_api import User
from qlease.model.program import Demand
from qlease.scheduler.footprint import Load
from qlease.scheduler.network import Network
from qlease.scheduler.planner import Plan

Resource = Literal[
    "queue",
    "link",
    "data qubits",
    "sampler backlog",
    "disk",
    "worker CPU",
    "worker latency",
    "commit latency",
    "quota",
    "devices",
]


class Blocker(NamedTuple):
    """Why a program cannot start now. `device` tells apart the links or processors of one `resource`."""

    resource: Resource
    message: str
    device: int | None = None


@dataclass(eq=False, slots=True)
class ScheduledProgram:
    """An admitted program. While it waits, `plan` is tentative or None. Times are log time in seconds."""

    id: str
    user: str
    demand: Demand
    admitted_at_s: float
    plan: Plan | None = None
    is_running: bool = False
    has_started: bool = False
    delay_allowance_ns: int = 0
    remaining_fraction: float = 1.0
    blocker: Blocker | None = None
    next_attempt_at_s: float = 0.0

    @property
    def remaining_s(self) -> float:
        """The time that it still needs alone on the testbed."""
        return self.remaining_fraction * self.plan.footprint.duration_s if self.plan else 0.0


class ProgramTable:
    """`running_load` sums the running programs. `committed_load` adds the waiting ones whose processors are pinned.

    Change a program's `plan`, `is_running` and `remaining_fraction` only through this class.
    """

    def __init__(self, network: Network, users: Mapping[str, User]) -> None:
        self.programs: dict[str, ScheduledProgram] = {}
        self.running_load = Load(network)
        self.committed_load = Load(network)
        self.running_count = 0
        self.active_counts: Counter[str] = Counter()
        self.running_counts: Counter[str] = Counter()
        self._users = users

    @property
    def waiting_count(self) -> int:
        return len(self.programs) - self.running_count

    def get_user(self, name: str) -> User:
        return self._users.get(name) or User(name)

    def get_weighted_count(self, user: str) -> float:
        """Return the user's queued and running programs per unit of weight."""
        return self.active_counts[user] / self.get_user(user).weight

    def list_running(self) -> list[ScheduledProgram]:
        return [program for program in self.programs.values() if program.is_running]

    def list_waiting(self) -> list[ScheduledProgram]:
        return [program for program in self.programs.values() if not program.is_running]

    def is_waiting(self, program: ScheduledProgram) -> bool:
        return self.programs.get(program.id) is program and not program.is_running

    def add_program(self, program: ScheduledProgram) -> None:
        self.programs[program.id] = program
        self._count_program(program, 1)

    def remove_program(self, program: ScheduledProgram) -> None:
        del self.programs[program.id]
        self._count_program(program, -1)

    def set_plan(self, program: ScheduledProgram, plan: Plan | None, *, is_running: bool) -> None:
        self._count_program(program, -1)
        program.plan, program.is_running = plan, is_running
        self._count_program(program, 1)

    def set_remaining_fraction(self, program: ScheduledProgram, fraction: float) -> None:
        if program.plan is not None and (loads := self._list_loads(program)):
            change_s = (fraction - program.remaining_fraction) * program.plan.footprint.work_s
            for load in loads:
                load.backlog_s[program.plan.footprint.resources] += change_s
        program.remaining_fraction = fraction

    def _list_loads(self, program: ScheduledProgram) -> tuple[Load, ...]:
        if program.is_running:
            return self.running_load, self.committed_load
        return () if program.demand.pinned_processors is None else (self.committed_load,)

    def _count_program(self, program: ScheduledProgram, sign: int) -> None:
        self.running_count += sign * program.is_running
        for counts, change in ((self.active_counts, sign), (self.running_counts, sign * program.is_running)):
            counts[program.user] += change
            if not counts[program.user]:
                del counts[program.user]
        if program.plan is not None:
            for load in self._list_loads(program):
                load.add_footprint(program.plan.footprint, program.remaining_fraction, sign)
