"""A scheduler's queue of admissions, estimates and starts of waiting programs."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from qlease.catalog.controllers.programs import ProgramReconciler
from qlease.catalog.planning.tasks import TaskQueue, TaskTimeout
from qlease.catalog.refusal_log import RefusalLog
from qlease.model.errors import ProgramRefusedError, QleaseError
from qlease.model.fair_share import exceeds_share
from qlease.model.program import Demand
from qlease.model.standing_backlog import StandingBacklog
from qlease.model.steps import Steps
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.estimates import AdmissionEstimate
from qlease.protocol.node import Environment
from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.admission.decision import Admission
from qlease.scheduler.admission.estimate import build_estimate
from qlease.scheduler.placement.planner import is_costly_to_plan
from qlease.scheduler.reservations.program import ScheduledProgram

T = TypeVar("T")

MAX_TASK_COUNT = 1024
# Behind more tasks than this, a request is refused once the backlog is no longer a burst.
MAX_STANDING_TASK_COUNT = 64
# So is then an admission that has waited this long, because the tasks of lighter users may overtake it without end.
_MAX_STANDING_WAIT_NS = SECOND
# The fair queue takes time in proportion to its users, for each task and each request.
_MAX_WAITING_USER_COUNT = 256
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
        self._backlog = StandingBacklog(MAX_STANDING_TASK_COUNT, lambda: environment.read_clock() / SECOND)

    @property
    def has_work(self) -> bool:
        return bool(self.tasks or self._reconciler.dispatcher.approximate_plans) or self._is_dispatch_due

    @property
    def _is_dispatch_due(self) -> bool:
        table = self._reconciler.table
        is_needed = self._reconciler.needs_dispatch and (table.waiting_count > 0 or table.deadline_count > 0)
        return is_needed and not self._is_dispatching

    def run_tasks(self) -> None:
        """Run one turn's steps."""
        dispatcher = self._reconciler.dispatcher
        for program, plan in dispatcher.approximate_plans:
            self.tasks.add_task(dispatcher.refine_plan(program, plan), program.user, is_slow=True)
        dispatcher.approximate_plans.clear()
        if self._is_dispatch_due:
            self._is_dispatching = True
            self.tasks.add_task(self._dispatch_programs(), is_urgent=True)
        if self._backlog.is_standing:
            self.tasks.expire_tasks(self._environment.read_clock())
        self._run_steps()

    def check_admission(self, user: str, may_be_short: bool) -> None:
        with self._record_refusals(user):
            self._check_task_count(user)
            self._admission.check_user(user, may_be_short=may_be_short)

    def admit_program(
        self, programs: Sequence[ScheduledProgram], callback: Callable[[ProgramRefusedError | None], None]
    ) -> None:
        """Decide a program or a batch in a task. If it is admitted, `callback` must commit it."""

        def refuse_program() -> None:
            self.record_refusal(user, error := self._build_backlog_refusal(user))
            callback(error)

        with self._record_refusals(user := programs[0].user):
            self._check_task_count(user)
        timeout = TaskTimeout(self._environment.read_clock() + _MAX_STANDING_WAIT_NS, refuse_program)
        self.admit_reserved_program(programs, callback, timeout)

    def admit_reserved_program(
        self,
        programs: Sequence[ScheduledProgram],
        callback: Callable[[ProgramRefusedError | None], None],
        timeout: TaskTimeout | None = None,
    ) -> None:
        """Like `admit_program`, but whatever the number of tasks, because another region holds devices meanwhile."""
        is_slow = any(is_costly_to_plan(program.demand) for program in programs)
        self.tasks.add_task(self._admit_program(programs, callback), programs[0].user, is_slow=is_slow, timeout=timeout)

    def estimate_program(
        self, user: str, demand: Demand, callback: Callable[[AdmissionEstimate | ProgramRefusedError], None]
    ) -> None:
        self._check_task_count(user)
        self.tasks.add_task(self._estimate_program(user, demand, callback), user, is_slow=is_costly_to_plan(demand))

    def run_slowly(self, user: str, steps: Steps[T], callback: Callable[[T], None]) -> None:
        """Pass the result of `steps` to `callback`. They run in the slow lane, in the turns of `user`."""

        def run_steps() -> Steps[None]:
            callback((yield from steps))

        with self._record_refusals(user):
            self._check_task_count(user)
        self.tasks.add_task(run_steps(), user, is_slow=True)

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
        tasks, count = self.tasks, len(self.tasks)
        is_full = tasks.count_waiting_users() >= _MAX_WAITING_USER_COUNT
        # The count is an upper bound of the estimate, which takes longer.
        ahead_count = count if is_full or count <= MAX_STANDING_TASK_COUNT else tasks.count_tasks_ahead(user)
        is_full |= exceeds_share(tasks.count_user_tasks(user) + 1, count + 1, MAX_TASK_COUNT)
        self._backlog.record_backlog(ahead_count)
        if is_full or (ahead_count > MAX_STANDING_TASK_COUNT and self._backlog.is_standing):
            raise self._build_backlog_refusal(user)

    def _build_backlog_refusal(self, user: str) -> ProgramRefusedError:
        """If many users make up the backlog, a gateway that repeats the refusal only to `user` spares few calls."""
        tasks = self.tasks
        is_common = 2 * tasks.count_waiting_users() > MAX_STANDING_TASK_COUNT
        detail = f"{len(tasks)} programs are waiting to be placed"
        detail += "" if is_common else f", {tasks.count_user_tasks(user)} of user {user}"
        error = build_refusal("queue", detail, 1.0)
        error.backlog_scope = "everyone" if is_common else "user"
        return error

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
