"""A scheduler's queue of admissions, estimates and starts of waiting programs."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from qlease.catalog.controllers.programs import ProgramReconciler
from qlease.catalog.planning.tasks import TaskQueue
from qlease.catalog.refusal_log import RefusalLog
from qlease.model.errors import ProgramRefusedError, QleaseError
from qlease.model.fair_share import exceeds_share
from qlease.model.program import Demand
from qlease.model.steps import Steps
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.estimates import AdmissionEstimate
from qlease.protocol.node import Environment
from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.admission.decision import Admission
from qlease.scheduler.admission.estimate import build_estimate
from qlease.scheduler.placement.planner import is_costly_to_plan
from qlease.scheduler.reservations.program import ScheduledProgram

MAX_TASK_COUNT = 1024
# That many absorb a burst, but a lasting backlog only adds latency and retransmissions. So once this many tasks have
# waited throughout this time, a request is refused if twice as many would precede it.
STANDING_TASK_COUNT = 32
STANDING_DURATION_NS = 2 * SECOND
# A backlog outside the slow lane gets several steps per turn. With one, its retries take most of the CPU time.
_STEPS_PER_TASK = 4
_MAX_TURN_STEP_COUNT = 64
_MAX_TURN_NS = 6 * MILLISECOND


class DecisionQueue:
    """Each decision is a task."""

    def __init__(
        self, environment: Environment, reconciler: ProgramReconciler, admission: Admission, refusal_log: RefusalLog
    ) -> None:
        self.tasks = TaskQueue()
        self.refusal_counts: Counter[str] = Counter()
        self.refusal_log = refusal_log
        self._environment = environment
        self._reconciler = reconciler
        self._admission = admission
        self._is_dispatching = False
        self._backlog_since_ns: int | None = None

    @property
    def has_work(self) -> bool:
        return bool(self.tasks) or self._is_dispatch_due

    @property
    def _is_dispatch_due(self) -> bool:
        table = self._reconciler.table
        is_needed = self._reconciler.needs_dispatch and (table.waiting_count > 0 or table.deadline_count > 0)
        return is_needed and not self._is_dispatching

    def run_tasks(self) -> None:
        """Run one turn's steps."""
        if self._is_dispatch_due:
            self._is_dispatching = True
            self.tasks.add_task(self._dispatch_programs(), is_urgent=True)
        self._run_steps()
        if self.tasks.count_prompt_tasks() < STANDING_TASK_COUNT:
            self._backlog_since_ns = None
        elif self._backlog_since_ns is None:
            self._backlog_since_ns = self._environment.read_clock()

    def check_admission(self, user: str, may_be_short: bool) -> None:
        with self._record_refusals(user):
            self._check_task_count(user)
            self._admission.check_user(user, may_be_short=may_be_short)

    def admit_program(
        self, programs: Sequence[ScheduledProgram], callback: Callable[[ProgramRefusedError | None], None]
    ) -> None:
        """Decide a program or a batch in a task. If it is admitted, `callback` must commit it."""
        program = programs[0]
        with self._record_refusals(program.user):
            self._check_task_count(program.user)
        self.admit_reserved_program(programs, callback)

    def admit_reserved_program(
        self, programs: Sequence[ScheduledProgram], callback: Callable[[ProgramRefusedError | None], None]
    ) -> None:
        """Like `admit_program`, but whatever the number of tasks, because another region holds devices meanwhile."""
        is_slow = any(is_costly_to_plan(program.demand) for program in programs)
        self.tasks.add_task(self._admit_program(programs, callback), programs[0].user, is_slow=is_slow)

    def estimate_program(
        self, user: str, demand: Demand, callback: Callable[[AdmissionEstimate | ProgramRefusedError], None]
    ) -> None:
        self._check_task_count(user)
        self.tasks.add_task(self._estimate_program(user, demand, callback), user, is_slow=is_costly_to_plan(demand))

    def record_refusal(self, user: str, error: QleaseError) -> None:
        if isinstance(error, ProgramRefusedError):
            resource = error.resource or "infeasible"
            self.refusal_counts[resource] += 1
            self.refusal_log.add_refusal(user, resource, self._reconciler.read_time_s(), error.message)

    def _run_steps(self) -> None:
        end_ns = self._environment.read_clock() + _MAX_TURN_NS
        for _ in range(min(_STEPS_PER_TASK * self.tasks.count_prompt_tasks(), _MAX_TURN_STEP_COUNT) or 1):
            self.tasks.run_step()
            if self._environment.read_clock() > end_ns:
                return

    def _check_task_count(self, user: str) -> None:
        since_ns, count, own_count = self._backlog_since_ns, len(self.tasks), self.tasks.count_user_tasks(user)
        is_standing = since_ns is not None and self._environment.read_clock() - since_ns > STANDING_DURATION_NS
        ahead_count = self.tasks.count_tasks_ahead(user) if is_standing else 0
        if ahead_count > 2 * STANDING_TASK_COUNT or exceeds_share(own_count + 1, count + 1, MAX_TASK_COUNT):
            raise build_refusal("queue", f"{count} programs are waiting to be placed, {own_count} of user {user}", 1.0)

    def _admit_program(
        self, programs: Sequence[ScheduledProgram], callback: Callable[[ProgramRefusedError | None], None]
    ) -> Steps[None]:
        reconciler, first = self._reconciler, programs[0]
        self._set_admission_time(programs)
        try:
            with self._record_refusals(first.user):
                for _ in self._admission.admit_program(*programs):
                    yield
                    if first.demand.deadline_s is not None:
                        # A deadline counts from the program's creation, so planning uses none of it.
                        self._set_admission_time(programs)
        except ProgramRefusedError as error:
            callback(error)
        else:
            reconciler.renew_admissions(program.id for program in programs)
            if len(programs) > 1 or (not first.is_running and reconciler.dispatcher.is_interactive(first)):
                reconciler.request_dispatch()
            callback(None)

    def _set_admission_time(self, programs: Sequence[ScheduledProgram]) -> None:
        now_s = self._reconciler.read_time_s()
        self._reconciler.dispatcher.advance_time(now_s)
        for program in programs:
            program.admitted_at_s = now_s

    def _estimate_program(
        self, user: str, demand: Demand, callback: Callable[[AdmissionEstimate | ProgramRefusedError], None]
    ) -> Steps[None]:
        program = ScheduledProgram("", user, demand, 0.0)
        try:
            plan, blocker = yield from self._admission.plan_admission(program)
        except ProgramRefusedError as error:
            callback(error)
        else:
            wait_s = 0.0 if blocker is None else self._admission.estimate_queue_wait_s(program)
            reconciler, conditions = self._reconciler, self._admission.conditions
            commit_ns = conditions.commit_latency_ns
            callback(
                build_estimate(reconciler.dispatcher.network, plan, reconciler.table.running_load, wait_s, commit_ns)
            )

    def _dispatch_programs(self) -> Steps[None]:
        self._reconciler.needs_dispatch = False
        read_time_s = self._reconciler.read_time_s
        yield from self._reconciler.dispatcher.dispatch_programs(read_time_s(), read_time_s)
        self._is_dispatching = False

    @contextlib.contextmanager
    def _record_refusals(self, user: str) -> Iterator[None]:
        try:
            yield
        except ProgramRefusedError as error:
            self.record_refusal(user, error)
            raise
