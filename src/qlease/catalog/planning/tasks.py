"""Runs the scheduler's computations one short step at a time, between the catalog's messages."""

from collections import OrderedDict, deque
from collections.abc import Callable
from typing import NamedTuple

from qlease.model.fair_share import FairQueue
from qlease.model.steps import Steps, advance_task

_FAST_STEP_COUNT = 8
# After this many steps a task of the slow lane lets other users' tasks run. A batch can take thousands.
_SLOW_STEP_COUNT = 128


class TaskTimeout(NamedTuple):
    time_ns: int
    callback: Callable[[], None]


class _Task(NamedTuple):
    steps: Steps[None]
    user: str
    is_urgent: bool


class TaskQueue:
    """Three lanes that take turns.

    The fast lane places ordinary programs one after another, so that each sees the load of the last. A task that
    outlasts `_FAST_STEP_COUNT` steps there continues in the urgent lane if it is urgent, and otherwise in the slow one.
    A very wide program therefore delays others by only one step each. Users share both lanes by fair queueing.
    """

    def __init__(self) -> None:
        # The fast lane's task in progress, and the urgent ones that follow it before `_fast_backlog`.
        self._fast: deque[_Task] = deque()
        self._fast_backlog: FairQueue[_Task] = FairQueue()
        self._expiring: OrderedDict[_Task, TaskTimeout] = OrderedDict()
        self._urgent: deque[_Task] = deque()
        self._slow: FairQueue[_Task] = FairQueue()
        self._slow_task: _Task | None = None
        self._fast_step_count = self._slow_step_count = self._turn_count = 0

    def __len__(self) -> int:
        return self.count_prompt_tasks() + len(self._slow) + (self._slow_task is not None)

    def add_task(
        self,
        steps: Steps[None],
        user: str = "",
        *,
        is_urgent: bool = False,
        is_slow: bool = False,
        timeout: TaskTimeout | None = None,
    ) -> None:
        """Queue `steps`. An urgent task runs as soon as the task in progress ends. Timeouts must come in order."""
        task = _Task(steps, user, is_urgent)
        if is_slow:
            self._slow.push_item(user, task, 1.0)
        elif is_urgent:
            self._fast.insert(min(self._fast_step_count, 1), task)
        else:
            self._fast_backlog.push_item(user, task, 1.0)
            if timeout is not None:
                self._expiring[task] = timeout

    def run_step(self) -> None:
        lanes = (self._run_fast_step, self._run_urgent_step, self._run_slow_step)
        for _ in lanes:
            self._turn_count += 1
            if lanes[self._turn_count % len(lanes)]():
                return

    def count_prompt_tasks(self) -> int:
        """Return the number of tasks outside the slow lane."""
        return len(self._fast) + len(self._fast_backlog) + len(self._urgent)

    def count_user_tasks(self, user: str) -> int:
        """Return the number of tasks of `user` that wait for their turn."""
        return self._fast_backlog.count_items(user) + self._slow.count_items(user)

    def count_waiting_users(self) -> int:
        return self._fast_backlog.count_users()

    def expire_tasks(self, now_ns: int) -> None:
        """Drop the tasks that have not started in the fast lane by the time of their `timeout`, and call that."""
        while self._expiring:
            task, timeout = next(iter(self._expiring.items()))
            if timeout.time_ns > now_ns:
                return
            del self._expiring[task]
            self._fast_backlog.remove_item(task.user, task)
            timeout.callback()

    def count_tasks_ahead(self, user: str) -> float:
        """Return the number of tasks in the fast lane that would precede a new one of `user`."""
        return self._fast_backlog.estimate_cost_ahead(user, 1.0)

    def _run_fast_step(self) -> bool:
        if not self._fast:
            if (task := self._fast_backlog.pop_item()) is None:
                return False
            self._expiring.pop(task, None)
            self._fast.append(task)
        self._fast_step_count += 1
        is_unfinished = advance_task(self._fast[0].steps)
        if not is_unfinished or self._fast_step_count >= _FAST_STEP_COUNT:
            task = self._fast.popleft()
            self._fast_step_count = 0
            if is_unfinished and task.is_urgent:
                self._urgent.append(task)
            elif is_unfinished:
                self._slow.push_item(task.user, task, 1.0)
        return True

    def _run_urgent_step(self) -> bool:
        if not self._urgent:
            return False
        if not advance_task(self._urgent[0].steps):
            self._urgent.popleft()
        return True

    def _run_slow_step(self) -> bool:
        task = self._slow_task = self._slow_task or self._slow.pop_item()
        if task is None:
            return False
        self._slow.charge_user(task.user, 1.0)
        self._slow_step_count += 1
        is_unfinished = advance_task(task.steps)
        if not is_unfinished or self._slow_step_count >= _SLOW_STEP_COUNT:
            self._slow_task, self._slow_step_count = None, 0
            if is_unfinished:
                self._slow.push_item(task.user, task, 1.0, is_next=True)
        return True
