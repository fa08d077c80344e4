"""The load generator's processes. Each sends the jobs of its own users, and measures whether it keeps up."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import resource
import signal
import time
from collections.abc import AsyncIterator, Sequence
from multiprocessing.connection import Connection
from random import Random
from typing import Any, Final, NamedTuple

import psutil
import uvloop

from qlease.benchmark.checks import check_outcome
from qlease.benchmark.dashboards import POLL_INTERVAL_S, poll_dashboard
from qlease.benchmark.gateways import Endpoint, cancel_tasks, open_gateways
from qlease.benchmark.load import JobOutcome, LoadDriver, LoadOptions
from qlease.benchmark.records import GeneratorUsage, JobRecord, LoadRecord, build_job_record
from qlease.benchmark.statistics import compute_percentiles
from qlease.model.errors import QleaseError
from qlease.model.testbed import Testbed
from qlease.runtime.processes.controls import exit_with_parent
from qlease.workloads.bounds import TestbedCapacity
from qlease.workloads.streams import JobStream

_PROBE_INTERVAL_S: Final = 0.02
# A terminated process first cancels its programs.
_EXIT_TIMEOUT_S: Final = 15.0


class GeneratorTask(NamedTuple):
    """`drain_timeout_s` is that of `BenchmarkOptions`. `sample_count` outcomes are kept for `check_streams`."""

    stream: JobStream
    endpoint: Endpoint
    tokens: dict[str, str]
    drain_timeout_s: float | None
    warm_up_s: float
    sample_count: int


class GeneratorResult(NamedTuple):
    """`stream_samples` has right programs, drawn uniformly, with their records in `load`."""

    load: LoadRecord
    stream_samples: list[tuple[JobOutcome, JobRecord]]
    refusal_message: str | None


class LoadGenerator:
    """Runs one task in this process. It checks each answer at once, and then keeps only the job's record."""

    def __init__(self, task: GeneratorTask) -> None:
        self._task = task
        self._capacity = TestbedCapacity(Testbed(task.stream.testbed))
        self._chains = task.stream.iterate_chains()
        self._load = LoadRecord()
        self._samples: list[tuple[JobOutcome, JobRecord]] = []
        self._right_count = 0
        self._random = Random(0)
        self._refusal_message: str | None = None
        self._started_at = 0.0
        self._cpu_share = 0.0
        self._loop_delays_s: list[float] = []

    async def run(self, started_at: float) -> GeneratorResult:
        """`started_at` is the workload's time zero on the monotonic clock."""
        task, self._started_at = self._task, started_at
        options = LoadOptions(drain_timeout_s=task.drain_timeout_s or 0.0)
        async with open_gateways(task.endpoint) as gateways:
            delays = Random(min(task.tokens))
            dashboards = [
                poll_dashboard(gateways, task.tokens[user], delays.uniform(0, POLL_INTERVAL_S), self._record_refresh)
                for user in task.stream.list_dashboard_users()
            ]
            background_tasks = list(map(asyncio.create_task, (self._measure_usage(), *dashboards)))
            try:
                driver = LoadDriver(gateways, task.tokens, self._get_elapsed_s, options, self._record_outcome)
                await driver.run_chains(list(map(JobOutcome, chain)) for chain in self._chains)
                # The dashboards stay open while other processes have arrivals.
                await asyncio.sleep(task.stream.span_s - self._get_elapsed_s())
            finally:
                await cancel_tasks(background_tasks)
            self._load.retry_count = gateways.retry_count
        rss_mib = psutil.Process().memory_info().rss / 2**20
        self._load.usages.append(GeneratorUsage(self._cpu_share, compute_percentiles(self._loop_delays_s), rss_mib))
        return GeneratorResult(self._load, self._samples, self._refusal_message)

    def _get_elapsed_s(self) -> float:
        return time.monotonic() - self._started_at

    def _record_outcome(self, outcome: JobOutcome) -> None:
        is_right = check_outcome(self._load.checks, outcome, allows_unfinished=self._task.drain_timeout_s is None)
        self._load.jobs.append(record := build_job_record(outcome, is_right, self._capacity))
        if outcome.refusal and self._refusal_message is None:
            self._refusal_message = outcome.refusal.message
        if is_right:
            # Reservoir sampling.
            self._right_count += 1
            if len(self._samples) < self._task.sample_count:
                self._samples.append((outcome, record))
            elif (index := self._random.randrange(self._right_count)) < len(self._samples):
                self._samples[index] = (outcome, record)

    def _record_refresh(self, duration_s: float) -> None:
        if self._get_elapsed_s() >= self._task.warm_up_s:
            self._load.dashboard_refreshes_s.append(duration_s)

    async def _measure_usage(self) -> None:
        """Probes have fixed times, so that a long step counts once for each that it delays. A batch lasts a second."""
        due_s = self._task.warm_up_s
        await asyncio.sleep(due_s - self._get_elapsed_s())
        start_cpu_s = time.process_time()
        while (due_s := due_s + _PROBE_INTERVAL_S) <= max(self._task.stream.span_s, 1.0):
            if (remaining_s := due_s - self._get_elapsed_s()) > 0:
                await asyncio.sleep(remaining_s)
            elapsed_s = max(self._get_elapsed_s(), due_s)
            self._loop_delays_s.append(elapsed_s - due_s)
            self._cpu_share = (time.process_time() - start_cpu_s) / (elapsed_s - self._task.warm_up_s)


class GeneratorProcess:
    """The parent's handle of a child with a `LoadGenerator`. All processes of a host share the monotonic clock."""

    def __init__(self) -> None:
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_run_child, args=(child_connection, os.getpid()))
        with child_connection:
            self._process.start()
        self.pid = self._process.pid or 0

    async def prepare(self, task: GeneratorTask) -> None:
        await self._call_child(task)

    async def run(self, started_at: float) -> GeneratorResult:
        result: GeneratorResult = await self._call_child(started_at)
        return result

    def terminate(self) -> None:
        self._process.terminate()

    def close(self) -> None:
        self._process.join(_EXIT_TIMEOUT_S)
        self._process.kill()
        self._process.join()

    async def _call_child(self, request: object) -> Any:
        """Wait in the event loop, because a thread that blocked on the child would delay the parent's exit."""
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._connection.fileno(), is_readable.set)
        try:
            self._connection.send(request)
            await is_readable.wait()
            return self._connection.recv()
        except (EOFError, OSError):
            raise QleaseError(f"the load generator's process {self.pid} exited before the end of the run") from None
        finally:
            loop.remove_reader(self._connection.fileno())


@contextlib.asynccontextmanager
async def start_generators(tasks: Sequence[GeneratorTask]) -> AsyncIterator[list[GeneratorProcess]]:
    """Yield a ready process for each task. One that still runs at the end cancels its programs and exits."""
    generators: list[GeneratorProcess] = []
    try:
        generators += (GeneratorProcess() for _ in tasks)
        await asyncio.gather(*map(GeneratorProcess.prepare, generators, tasks))
        yield generators
    finally:
        for generator in generators:
            generator.terminate()
        for generator in generators:
            generator.close()


def raise_open_file_limit() -> None:
    """Each unfinished program holds one connection."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def _run_child(connection: Connection, parent_pid: int) -> None:
    """Ctrl-C reaches the parent too, which then sends SIGTERM."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    exit_with_parent(parent_pid)
    raise_open_file_limit()
    generator = LoadGenerator(connection.recv())
    # A full collection would traverse the workload and delay arrivals.
    gc.freeze()
    connection.send(None)
    started_at = connection.recv()

    async def run_until_terminated() -> GeneratorResult:
        task = asyncio.create_task(generator.run(started_at))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        return await task

    with contextlib.suppress(asyncio.CancelledError):
        connection.send(uvloop.run(run_until_terminated()))
