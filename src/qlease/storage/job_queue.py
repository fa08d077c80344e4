"""Runs disk jobs in order, off the event loop, and retries those that fail."""

import logging
import sqlite3
import threading
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, Final, TypeVar

from qlease.model.time_units import MILLISECOND

NEVER: Final = 1 << 63
_RETRY_INTERVAL_NS: Final = 250 * MILLISECOND

_logger = logging.getLogger(__name__)

Result = TypeVar("Result")
Callback = Callable[[], None]
# Runs its first argument off the event loop, and then its second on the loop.
Executor = Callable[[Callable[[], None], Callable[[], None]], None]


class WriterThread:
    def __init__(self, name: str, call_soon_threadsafe: Callable[[Callback], object]) -> None:
        self._call_soon_threadsafe = call_soon_threadsafe
        self._jobs: SimpleQueue[tuple[Callback, Callback] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run_jobs, name=name, daemon=True)
        self._thread.start()

    def submit(self, job: Callback, on_done: Callback) -> None:
        self._jobs.put((job, on_done))

    def stop(self) -> None:
        self._jobs.put(None)
        self._thread.join()

    def _run_jobs(self) -> None:
        for job, on_done in iter(self._jobs.get, None):
            job()
            try:
                self._call_soon_threadsafe(on_done)
            except RuntimeError:  # The event loop has closed.
                return


class JobQueue:
    """One job runs at a time. A job that fails with an I/O error blocks the queue and is retried, so is idempotent.

    Completion callbacks run only inside `advance`, and any other exception of a job is raised there.
    """

    def __init__(self, executor: Executor) -> None:
        self.is_blocked = False
        # Since when jobs have waited without any of them succeeding.
        self.waiting_since_ns = NEVER
        self._last_wait_ns = self._finished_ns = 0
        self._executor = executor
        self._jobs: deque[tuple[Callable[[], Any], Callable[[Any], None] | None]] = deque()
        self._is_running = False
        self._is_finished = False
        self._result: object = None
        self._error: Exception | None = None
        self._retry_ns = 0

    @property
    def is_idle(self) -> bool:
        return not self._jobs

    @property
    def has_finished_job(self) -> bool:
        """Whether `advance` has a completion to process."""
        return self._is_finished

    def measure_latency_ns(self, now_ns: int) -> int:
        """Return the wait of the present job, or a longer one of the last, which counts for as long as it took."""
        last_wait_ns = self._last_wait_ns if self._jobs or now_ns - self._finished_ns < self._last_wait_ns else 0
        return NEVER if self.is_blocked else max(now_ns - self.waiting_since_ns, last_wait_ns)

    def submit(self, job: Callable[[], Result], on_done: Callable[[Result], None] | None = None) -> None:
        self._jobs.append((job, on_done))
        if not self.is_blocked:
            self._start_job()

    def advance(self, now_ns: int) -> int:
        """Process a finished job, start the next and return the time of the next retry."""
        while self._is_finished:
            self._is_finished = self._is_running = False
            self._finish_job(now_ns)
            if not self.is_blocked:
                self._start_job()
        if self.is_blocked and now_ns >= self._retry_ns:
            self._start_job()
        self.waiting_since_ns = min(self.waiting_since_ns, now_ns) if self._jobs else NEVER
        return self._retry_ns if self.is_blocked and not self._is_running else NEVER

    def _start_job(self) -> None:
        if self._jobs and not self._is_running:
            self._is_running = True
            self._executor(self._run_job, self._mark_finished)

    def _run_job(self) -> None:
        try:
            self._result, self._error = self._jobs[0][0](), None
        except Exception as error:
            self._result, self._error = None, error

    def _mark_finished(self) -> None:
        self._is_finished = True

    def _finish_job(self, now_ns: int) -> None:
        if isinstance(self._error, OSError | sqlite3.OperationalError):
            if not self.is_blocked:
                _logger.error("a disk operation failed and will be retried: %s", self._error)
            self.is_blocked = True
            self._retry_ns = now_ns + _RETRY_INTERVAL_NS
            return
        if self._error is not None:
            raise self._error
        self._last_wait_ns = 0 if self.is_blocked else max(now_ns - self.waiting_since_ns, 0)
        self.is_blocked, self.waiting_since_ns, self._finished_ns = False, NEVER, now_ns
        _, on_done = self._jobs.popleft()
        result, self._result = self._result, None
        if on_done is not None:
            on_done(result)
