"""Runs the scheduler's computations one short step at a time, between the catalog's messages."""

from collections import deque

from qlease.scheduler.planner import Steps

_FAST_STEP_COUNT = 8


class TaskQueue:
    """Two FIFO queues that take turns. A task that outlasts `_FAST_STEP_COUNT` steps moves to the slow one.

    Ordinary programs are therefore placed one after another, each seeing the load of the last, and a very wide one
    delays them by only one step each.
    """

    def __init__(self) -> None:
        self._fast: deque[Steps[None]] = deque()
        self._slow: deque[Steps[None]] = deque()
        self._fast_step_count = 0
        self._is_slow_turn = False

    def __len__(self) -> int:
        return len(self._fast) + len(self._slow)

    def add_task(self, task: Steps[None], *, is_urgent: bool = False) -> None:
        """Queue `task`. An urgent one runs as soon as the task in progress ends."""
        self._fast.insert(min(self._fast_step_count, 1) if is_urgent else len(self._fast), task)

    def run_step(self) -> None:
        self._is_slow_turn = not self._is_slow_turn
        if self._slow and (self._is_slow_turn or not self._fast):
            if not advance_task(self._slow[0]):
                self._slow.popleft()
        elif self._fast:
            self._fast_step_count += 1
            is_unfinished = advance_task(self._fast[0])
            if not is_unfinished or self._fast_step_count >= _FAST_STEP_COUNT:
                task = self._fast.popleft()
                self._fast_step_count = 0
                if is_unfinished:
                    self._slow.append(task)


def advance_task(task: Steps[None]) -> bool:
    """Run one step and return whether more follow."""
    try:
        next(task)
    except StopIteration:
        return False
    return True
