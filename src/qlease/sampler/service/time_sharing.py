"""Share a number of cores among sampling jobs by user, and preempt a job by stopping its process.

One simulation can take a minute and cannot be divided, so each started job keeps a process of its own. At most
`core_count` of them run; the others are stopped with SIGSTOP. After each time slice the fair queue picks the next user.
A job that finds no idle process at its first turn forks one, so it waits for a slice and never for another job's end.
The earliest urgent job goes before the fair queue, for `URGENT_SHARE` of the time.
"""

import asyncio
import math
import signal
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field

from qlease.model.fair_share import FairQueue
from qlease.protocol.sampling_filter import MAX_SHORT_COST_S
from qlease.protocol.sampling_urgency import URGENT_SHARE, compute_urgency_s
from qlease.runtime.processes.pool import JobTimeoutError, PoolProcess, start_process
from qlease.runtime.processes.running_time import MAX_STEP_S

SLICE_S = 0.05
# Far above the largest budget, because the processes have a low priority. Stops and pauses are excluded.
JOB_TIMEOUT_S = 900.0
SPARE_IDLE_TIMEOUT_S = 10.0
# The time that other jobs may take from waiting urgent jobs, for each second that an urgent job has run.
_YIELD_RATIO = (1 - URGENT_SHARE) / URGENT_SHARE


@dataclass(eq=False)
class SharedJob:
    """Among the jobs of one user, the lowest `priority` runs first. `cost_s` is an estimate.

    `due_s` is the job's deadline on the event loop's clock, and `deadline_s` counts from the submission.
    `credit_rate` is what each second of its present slice adds to the pool's credit for fair turns.
    """

    user: str
    weight: float
    cost_s: float
    priority: int
    due_s: float = math.inf
    deadline_s: float = 0.0
    first_turn: asyncio.Event = field(default_factory=asyncio.Event)
    process: PoolProcess | None = None
    timeout: asyncio.Timeout = field(default_factory=lambda: asyncio.timeout(None))
    served_s: float = 0.0
    credit_rate: float = 0.0

    @property
    def slice_cost_s(self) -> float:
        return SLICE_S if self.served_s else min(self.cost_s, SLICE_S)

    def is_urgent(self, now_s: float) -> bool:
        return compute_urgency_s(self.cost_s, self.deadline_s, self.due_s - now_s) < math.inf


class TimeSharingPool:
    """`create_process` returns a process that is not started yet."""

    def __init__(self, create_process: Callable[[], PoolProcess], core_count: int) -> None:
        self._create_process = create_process
        self._core_count = core_count
        self._processes: set[PoolProcess] = set()
        # The time at which each became idle, in ascending order.
        self._idle_processes: dict[PoolProcess, float] = {}
        self._queue = FairQueue[SharedJob]()
        # Each job that has a core, with the start and the timer of its slice once it also has a process.
        self._slices: dict[SharedJob, tuple[float, asyncio.TimerHandle] | None] = {}
        # For how long the fair queue may still go before a waiting urgent job.
        self._credit_s = 0.0
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()

    async def start(self) -> None:
        """Return when `core_count` processes are ready."""
        for _ in range(self._core_count):
            process = self._create_process()
            await process.start()
            self._processes.add(process)
            self._idle_processes[process] = self._loop.time()
        self._start_task(self._close_spare_processes())

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await asyncio.gather(*(process.close() for process in self._processes))

    async def run(self, job: SharedJob, payload: bytes) -> bytes:
        """Return the result for `payload`, or raise what `PoolProcess.run` raises."""
        result = None
        try:
            async with job.timeout:
                self._queue.push_item(job.user, job, job.slice_cost_s, job.weight)
                self._schedule_jobs()
                await job.first_turn.wait()
                job.process = await self._acquire_process()
                self._start_slice(job)
                result = await job.process.run(payload, None)
            return result
        except TimeoutError:
            raise JobTimeoutError(f"the job exceeded its time limit of {JOB_TIMEOUT_S:g} s") from None
        finally:
            self._remove_job(job, is_process_reusable=result is not None)

    async def _acquire_process(self) -> PoolProcess:
        while self._idle_processes:
            process, _ = self._idle_processes.popitem()
            if process.is_ready:
                return process
            self._discard_process(process)
        self._processes.add(process := await start_process(self._create_process))
        return process

    def _discard_process(self, process: PoolProcess) -> None:
        process.send_signal(signal.SIGKILL)
        self._processes.remove(process)
        self._start_task(process.close())

    def _remove_job(self, job: SharedJob, is_process_reusable: bool) -> None:
        is_stopped = job not in self._slices
        if is_stopped:
            self._queue.remove_item(job.user, job)
        else:
            self._end_slice(job)
        if job.process and is_process_reusable:
            if is_stopped:
                job.process.send_signal(signal.SIGCONT)
            self._idle_processes[job.process] = self._loop.time()
        elif job.process:
            self._discard_process(job.process)
        self._schedule_jobs()

    def _schedule_jobs(self, continuing_job: SharedJob | None = None) -> None:
        """Give the free cores to the next jobs. The process of `continuing_job` is not stopped yet."""
        while len(self._slices) < self._core_count and (job := self._choose_job()):
            self._queue.remove_item(job.user, job, is_served=True)
            if job.process is None:
                self._slices[job] = None
                job.first_turn.set()
                continue
            if job is not continuing_job:
                job.process.send_signal(signal.SIGCONT)
            self._start_slice(job)
        if continuing_job and continuing_job.process and continuing_job not in self._slices:
            continuing_job.process.send_signal(signal.SIGSTOP)

    def _choose_job(self) -> SharedJob | None:
        """Return the next user's job of the lowest priority, and among those the one that has run longest.

        The urgent job with the earliest deadline takes that turn, and its user is charged, unless the credit covers a
        slice. A short job may overdraw the credit.
        """
        jobs = list(self._queue)
        own_jobs = (job for job in jobs if job.user == jobs[0].user)
        next_job = min(own_jobs, key=lambda job: (job.priority, -job.served_s), default=None)
        if next_job is None:
            return None
        now_s = self._loop.time()
        urgent_job = min((job for job in jobs if job.is_urgent(now_s)), key=lambda job: job.due_s, default=None)
        if urgent_job is None:
            next_job.credit_rate = self._credit_s = 0.0
        elif next_job is not urgent_job and self._credit_s >= (0 if next_job.cost_s <= MAX_SHORT_COST_S else SLICE_S):
            next_job.credit_rate = -1.0
        else:
            next_job, urgent_job.credit_rate = urgent_job, _YIELD_RATIO
        return next_job

    def _preempt_job(self, job: SharedJob) -> None:
        self._end_slice(job)
        if job.served_s > JOB_TIMEOUT_S and not job.timeout.expired():
            job.timeout.reschedule(self._loop.time())
        self._queue.push_item(job.user, job, job.slice_cost_s, job.weight)
        self._schedule_jobs(job)

    def _start_slice(self, job: SharedJob) -> None:
        self._slices[job] = (self._loop.time(), self._loop.call_later(SLICE_S, self._preempt_job, job))

    def _end_slice(self, job: SharedJob) -> None:
        if time_slice := self._slices.pop(job):
            start_s, timer = time_slice
            timer.cancel()
            duration_s = min(self._loop.time() - start_s, MAX_STEP_S)
            self._queue.charge_user(job.user, duration_s - job.slice_cost_s)
            job.served_s += duration_s
            self._credit_s = min(self._credit_s + job.credit_rate * duration_s, SLICE_S)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _close_spare_processes(self) -> None:
        while True:
            await asyncio.sleep(SPARE_IDLE_TIMEOUT_S / 4)
            for process, idle_since_s in list(self._idle_processes.items()):
                if len(self._processes) > self._core_count and self._loop.time() - idle_since_s > SPARE_IDLE_TIMEOUT_S:
                    del self._idle_processes[process]
                    self._discard_process(process)
