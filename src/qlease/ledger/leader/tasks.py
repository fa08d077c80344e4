"""Runs a leader's background coroutines in bounded slices of its event loop. It does no I/O of its own."""

import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine, Generator
from functools import partial
from typing import Any, Final, Generic, TypeVar, cast

from qlease.model.time_units import MILLISECOND
from qlease.raft.replica import Replica
from qlease.storage.job_queue import NEVER, Executor

# While tasks have work, they get half of the leader's time, in slices of this length.
TASK_SLICE_NS: Final = 2 * MILLISECOND

T = TypeVar("T")
Task = Coroutine[Any, None, None]


class Future(Generic[T]):
    """The first outcome counts. Awaiting the future raises an outcome that is an exception."""

    def __init__(self) -> None:
        self.is_done = False
        self.outcome: T | Exception | None = None
        self._callbacks: list[Callable[[], object]] = []

    def set_outcome(self, outcome: T | Exception) -> None:
        if not self.is_done:
            self.is_done, self.outcome = True, outcome
            while self._callbacks:
                self._callbacks.pop(0)()

    def add_callback(self, callback: Callable[[], object]) -> None:
        if self.is_done:
            callback()
        else:
            self._callbacks.append(callback)

    def __await__(self) -> Generator["Future[T]", None, T]:
        if not self.is_done:
            yield self
        if isinstance(self.outcome, Exception):
            raise self.outcome
        return cast(T, self.outcome)


def run_job(executor: Executor, job: Callable[[], T]) -> Future[T]:
    """Run the blocking `job` off the event loop."""
    future: Future[T] = Future()
    outcomes: list[T | Exception] = []

    def store_outcome() -> None:
        try:
            outcomes.append(job())
        except Exception as error:
            outcomes.append(error)

    executor(store_outcome, lambda: future.set_outcome(outcomes.pop()))
    return future


class TaskRunner:
    """The tasks of one term, which await only a `Future`. `close` ends them wherever they wait."""

    def __init__(self, replica: Replica) -> None:
        self.replica = replica
        self.read_clock = replica.environment.read_clock
        self._tasks: set[Task] = set()
        self._ready: deque[Task] = deque()
        self._timers: list[tuple[int, int, Future[None]]] = []
        self._timer_numbers = itertools.count()
        self._slice_end_ns = self._resume_ns = 0

    def start_task(self, task: Task) -> None:
        """Run `task` now, until it first waits."""
        self._tasks.add(task)
        self._resume_task(task)

    def close(self) -> None:
        self._ready = deque()
        while self._tasks:
            self._tasks.pop().close()

    def sleep(self, duration_ns: int) -> Future[None]:
        future: Future[None] = Future()
        heapq.heappush(self._timers, (self.read_clock() + duration_ns, next(self._timer_numbers), future))
        return future

    async def share_loop(self) -> None:
        """Wait for the next slice if this one has ended."""
        if self.read_clock() >= self._slice_end_ns:
            await self.sleep(0)

    async def wait_for(self, future: Future[Any], timeout_ns: int) -> bool:
        """Return whether `future` is done within `timeout_ns`."""
        if not future.is_done:
            future.add_callback(partial((timer := self.sleep(timeout_ns)).set_outcome, None))
            await timer
        return future.is_done

    def commit(self, command: bytes | None = None) -> Future[object]:
        """Propose `command`, or a read barrier. The future is done once that is applied in this term, or never."""
        future: Future[object] = Future()
        if command is None:
            self.replica.read(partial(future.set_outcome, None))
        else:
            self.replica.propose(command, future.set_outcome)
        return future

    def advance(self) -> int:
        start_ns = self.read_clock()
        while self._timers and (self._timers[0][0] <= start_ns or self._timers[0][2].is_done):
            heapq.heappop(self._timers)[2].set_outcome(None)
        if self._ready and start_ns >= self._resume_ns:
            self._slice_end_ns = start_ns + TASK_SLICE_NS
            while self._ready and self.read_clock() < self._slice_end_ns:
                self._resume_task(self._ready.popleft())
            now_ns = self.read_clock()
            # The limit keeps a pause of the process out of the delay.
            self._resume_ns = now_ns + min(now_ns - start_ns, 10 * TASK_SLICE_NS)
        return min(self._resume_ns if self._ready else NEVER, self._timers[0][0] if self._timers else NEVER)

    def _resume_task(self, task: Task) -> None:
        try:
            future = task.send(None)
        except StopIteration:
            self._tasks.remove(task)
        else:
            future.add_callback(partial(self._ready.append, task))
