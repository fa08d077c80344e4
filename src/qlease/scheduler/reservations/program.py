"""An admitted program, and the states that it passes through."""

import math
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Final, NamedTuple

from qlease.model.errors import Resource
from qlease.model.program import Demand
from qlease.scheduler.placement.planner import Plan


class State(Enum):
    """Only `QUEUED`, `RUNNING` and `SUSPENDED` programs are in the table. A `WITHDRAWN` one left it uncharged."""

    NEW = auto()
    QUEUED = auto()
    RUNNING = auto()
    SUSPENDED = auto()
    FINISHED = auto()
    WITHDRAWN = auto()


# A new catalog leader adds programs in the state in which the last one left them.
TRANSITIONS: Final = {
    State.NEW: (State.QUEUED, State.RUNNING, State.SUSPENDED),
    State.QUEUED: (State.RUNNING, State.WITHDRAWN),
    State.RUNNING: (State.SUSPENDED, State.FINISHED, State.WITHDRAWN),
    State.SUSPENDED: (State.RUNNING, State.FINISHED, State.WITHDRAWN),
    State.FINISHED: (),
    State.WITHDRAWN: (),
}
_WAITING_STATES: Final = (State.QUEUED, State.SUSPENDED)
_STARTED_STATES: Final = (State.RUNNING, State.SUSPENDED, State.FINISHED)


class Blocker(NamedTuple):
    """Why a program cannot start now. `device` is the index of a resource that is hot, or that a deadline needs.

    With `is_backbone`, only the end of a program that spans regions would remove it.
    """

    resource: Resource
    message: str
    device: int | None = None
    is_deadline: bool = False
    is_backbone: bool = False

    @property
    def is_running_count(self) -> bool:
        """Whether the end of any running program would remove it."""
        return self.device is None and not self.is_backbone and self.resource in ("queue", "worker CPU", "link")


@dataclass(eq=False, slots=True)
class ScheduledProgram:
    """While it waits, `plan` is tentative or None. Times are log time in seconds.

    A suspension for a short program sets `waiting_since_s` to minus infinity, and does not end the time slice.
    `acknowledged_count` is None until its shard reports it, and was `start_acknowledged_count` at its last start.
    A program with a deadline `has_remote_work` until all of its remote operations have committed.
    A run that has committed nothing is not preempted within `commit_timeout_s`.
    It `is_light` if its present run started on overloaded links, as that of a light user.
    The programs of a `sequence` share that list, and run in turn, each with its `sequence_plan`; see `batch_planner`.
    Other regions may hold devices for its `fixed_plan`. It `is_foreign` while this region does so for another.
    """

    id: str
    user: str
    demand: Demand
    admitted_at_s: float
    state: State = State.NEW
    plan: Plan | None = None
    is_light: bool = False
    delay_allowance_ns: int = 0
    remaining_fraction: float = 1.0
    has_remote_work: bool = True
    blocker: Blocker | None = None
    next_attempt_at_s: float = 0.0
    next_preemption_at_s: float = 0.0
    waiting_since_s: float = 0.0
    started_at_s: float = 0.0
    suspended_at_s: float = 0.0
    slice_started_at_s: float = 0.0
    acknowledged_count: int | None = None
    start_acknowledged_count: int = 0
    commit_timeout_s: float = 0.0
    preemption_count: int = 0
    fixed_plan: Plan | None = None
    is_foreign: bool = False
    sequence: list["ScheduledProgram"] = field(default_factory=list, repr=False)
    sequence_plan: Plan | None = field(default=None, repr=False)
    # Both matter only until the program appears in its shard.
    memory_bytes: int = 0
    renewed_at_s: float = 0.0

    @property
    def is_running(self) -> bool:
        return self.state is State.RUNNING

    @property
    def is_waiting(self) -> bool:
        return self.state in _WAITING_STATES

    @property
    def has_started(self) -> bool:
        return self.state in _STARTED_STATES

    @property
    def due_at_s(self) -> float:
        return self.admitted_at_s + (self.demand.deadline_s or math.inf)

    @property
    def affinity_id(self) -> str:
        """The ID whose shard selects its neighborhood. The programs of a sequential batch share one."""
        return self.demand.sequential_batch_id or self.id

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

    def list_successor_plans(self, own_plan: Plan) -> list[Plan]:
        """Return the plans of the later programs in its sequence. Those with its demand take over `own_plan`."""
        plans = []
        for successor in self.sequence[1:] if self in self.sequence[:1] else ():
            assert successor.sequence_plan is not None
            plans.append(own_plan if successor.demand == self.demand else successor.sequence_plan)
        return plans

    def is_repeating_step(self, now_s: float) -> bool:
        return not self.has_committed and now_s - self.started_at_s < self.commit_timeout_s
