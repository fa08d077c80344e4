"""The open-loop load generator: submits each job at its time, whatever has become of the earlier ones."""

import asyncio
import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from qlease.benchmark.gateways import Endpoint, GatewayGroup, cancel_tasks, open_gateways
from qlease.benchmark.monitor import CounterSample, Monitor, ProcessSample
from qlease.cluster.launcher import ClusterHandle
from qlease.model.errors import ConflictError, OverloadedError, PermissionDeniedError, ProgramRefusedError, QleaseError
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.runtime.step_meter import LongestStep
from qlease.workloads.workload import WorkloadJob

_POLL_S = 20
_USER_CREATION_CONCURRENCY = 32
_COUNTER_SETTLING_S = 5.0
_MAX_KEY_CHANGE_COUNT = 8
_CANCELLATION_TIMEOUT_S = 10.0
_PROGRESS_INTERVAL_S = 5.0


@dataclass(frozen=True, kw_only=True)
class LoadOptions:
    """Programs that still run `drain_timeout_s` after the last arrival are cancelled.

    They count as failed, unless `allows_unfinished` is set. For another thread, `started` is set at time zero, and
    setting `stop_arrivals` drops the jobs that have not arrived yet.
    """

    sample_interval_s: float = 0.25
    drain_timeout_s: float = 900.0
    allows_unfinished: bool = False
    started: threading.Event = field(default_factory=threading.Event)
    stop_arrivals: threading.Event = field(default_factory=threading.Event)


@dataclass
class JobOutcome:
    """What became of one job. Both latencies count from its arrival time, so they include any delay of the generator.

    `status` is the last program object; it is None if the job was refused, or if `error` prevented its submission.
    """

    job: WorkloadJob
    send_delay_s: float | None = None
    submit_latency_s: float | None = None
    status: ProgramStatus | None = None
    refusal: ProgramRefusedError | None = None
    error: str | None = None

    @property
    def is_pending(self) -> bool:
        return not (self.refusal or self.error or (self.status and self.status.state in FINAL_STATES))

    @property
    def turnaround_s(self) -> float | None:
        """The time from arrival to the last operation result. It adds two durations, each from a single clock."""
        if self.status is None or self.status.operations_finished_at is None or self.submit_latency_s is None:
            return None
        return self.submit_latency_s + self.status.operations_finished_at - self.status.submitted_at


# asyncio formats its main task's result when it restores the SIGINT handler, and that would include every circuit.
@dataclass(repr=False)
class Recording:
    """Everything that a run observed. The first counter sample precedes every job, and the last follows them."""

    outcomes: list[JobOutcome]
    counter_samples: list[CounterSample] = field(default_factory=list)
    process_samples: list[ProcessSample] = field(default_factory=list)
    longest_steps: dict[str, LongestStep] = field(default_factory=dict)
    user_count: int = 0
    retry_count: int = 0
    started_at: float = 0.0

    def sum_remote_operations(self) -> int:
        return sum(item.status.acknowledged_remote_operation_count for item in self.outcomes if item.status)


class _CreatedUser(msgspec.Struct):
    token: str


async def drive_load(
    jobs: Sequence[WorkloadJob],
    endpoint: Endpoint,
    options: LoadOptions,
    cluster: ClusterHandle | None = None,
    report_progress: Callable[[str], None] = lambda line: None,
) -> Recording:
    """Run `jobs` in real time. Programs that are unfinished at the end, or on cancellation, are cancelled."""
    async with open_gateways(endpoint) as gateways:
        tokens = await _obtain_tokens(gateways, endpoint.token, (job.user for job in jobs))
        recording = Recording([JobOutcome(job) for job in jobs], user_count=len(set(tokens.values())))
        monitor = Monitor(gateways, endpoint.token, cluster)
        monitor.counter_samples.append(await monitor.read_counters())
        monitor.counter_samples[0].elapsed_s = 0.0
        monitor.started_at, recording.started_at = time.monotonic(), time.time()
        options.started.set()
        observers = [
            asyncio.create_task(monitor.sample_counters(options.sample_interval_s)),
            asyncio.create_task(monitor.sample_processes()),
            asyncio.create_task(_report_progress(monitor, recording, report_progress)),
        ]
        try:
            await _Driver(gateways, tokens, monitor).run_jobs(recording.outcomes, options)
        finally:
            await cancel_tasks(observers)
        await _wait_for_counters(monitor, recording.sum_remote_operations())
        recording.counter_samples, recording.process_samples = monitor.counter_samples, monitor.process_samples
        recording.longest_steps = await monitor.read_longest_steps()
        recording.retry_count = gateways.retry_count
        return recording


async def _obtain_tokens(gateways: GatewayGroup, token: str, users: Iterable[str]) -> dict[str, str]:
    """Return a token for each user, as the account `qlease-bench-N`. Without the admin role, all share `token`."""
    semaphore = asyncio.Semaphore(_USER_CREATION_CONCURRENCY)

    async def obtain_token(name: str) -> str:
        async with semaphore:
            try:
                return (await gateways.call("POST", "/v1/users", token, _CreatedUser, {"name": name})).token
            except ConflictError:
                return (await gateways.call("POST", f"/v1/users/{name}/token", token, _CreatedUser)).token
            except PermissionDeniedError:
                return token

    names = sorted(set(users))
    tokens = await asyncio.gather(*(obtain_token(f"qlease-bench-{index}") for index in range(len(names))))
    return dict(zip(names, tokens, strict=True))


class _Driver:
    def __init__(self, gateways: GatewayGroup, tokens: dict[str, str], monitor: Monitor) -> None:
        self._gateways = gateways
        self._tokens = tokens
        self._monitor = monitor
        self._run_id = secrets.token_hex(8)

    async def run_jobs(self, outcomes: list[JobOutcome], options: LoadOptions) -> None:
        submissions: list[asyncio.Task[None]] = []
        waits: list[asyncio.Task[None]] = []
        try:
            for index, outcome in enumerate(outcomes):
                await asyncio.sleep(outcome.job.at_s - self._monitor.get_elapsed_s())
                if submissions and options.stop_arrivals.is_set():
                    del outcomes[index:]
                    break
                submissions.append(asyncio.create_task(self._submit_job(outcome, f"{self._run_id}-{index}", waits)))
            await asyncio.wait(submissions)
            if waits:
                await asyncio.wait(waits, timeout=options.drain_timeout_s)
        finally:
            await cancel_tasks(submissions + waits)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CANCELLATION_TIMEOUT_S):
                    await asyncio.gather(*(self._cancel_program(item) for item in outcomes if item.is_pending))

    async def _submit_job(self, outcome: JobOutcome, key: str, waits: list[asyncio.Task[None]]) -> None:
        job = outcome.job
        outcome.send_delay_s = max(0.0, self._monitor.get_elapsed_s() - job.at_s)
        try:
            outcome.status = await self._create_program(outcome, key)
            outcome.submit_latency_s = self._monitor.get_elapsed_s() - job.at_s
            waits.append(asyncio.create_task(self._wait_for_program(outcome)))
        except ProgramRefusedError as error:
            outcome.refusal = error
        except QleaseError as error:
            outcome.error = error.message

    async def _create_program(self, outcome: JobOutcome, key: str) -> ProgramStatus:
        """Like `Client.submit`, take another key while the key's shard refuses."""
        token, submission = self._tokens[outcome.job.user], outcome.job.submission
        submit = partial(self._gateways.call, "POST", "/v1/programs", token, ProgramStatus, submission)
        for index in range(_MAX_KEY_CHANGE_COUNT):
            try:
                return await submit(f"{key}-{index}")
            except OverloadedError as error:
                if error.resource != "shard":
                    raise
        return await submit(key)

    async def _wait_for_program(self, outcome: JobOutcome) -> None:
        while outcome.is_pending:
            await self._update_status(outcome, "GET", f"?wait_s={_POLL_S}")

    async def _cancel_program(self, outcome: JobOutcome) -> None:
        if outcome.status is not None:
            await self._update_status(outcome, "POST", "/cancel")

    async def _update_status(self, outcome: JobOutcome, method: str, suffix: str) -> None:
        assert outcome.status is not None
        path = f"/v1/programs/{outcome.status.id}{suffix}"
        try:
            outcome.status = await self._gateways.call(method, path, self._tokens[outcome.job.user], ProgramStatus)
        except QleaseError as error:
            outcome.error = error.message


async def _wait_for_counters(monitor: Monitor, remote_operation_count: int) -> None:
    """Append a last sample. The catalog's counters trail the shards, so wait until they cover the programs' counts."""
    expected = monitor.counter_samples[0].remote_operation_count + remote_operation_count
    deadline_s = monitor.get_elapsed_s() + _COUNTER_SETTLING_S
    while True:
        sample = await monitor.read_counters()
        if sample.remote_operation_count >= expected or sample.elapsed_s > deadline_s:
            monitor.counter_samples.append(sample)
            return
        await asyncio.sleep(0.1)


async def _report_progress(monitor: Monitor, recording: Recording, report_progress: Callable[[str], None]) -> None:
    previous = monitor.counter_samples[-1]
    while True:
        await asyncio.sleep(_PROGRESS_INTERVAL_S)
        sample = monitor.counter_samples[-1]
        count = sample.remote_operation_count - previous.remote_operation_count
        goodput = count / max(sample.elapsed_s - previous.elapsed_s, 1e-9)
        refused_count = sum(outcome.refusal is not None for outcome in recording.outcomes)
        pending_count = sum(outcome.is_pending for outcome in recording.outcomes)
        report_progress(
            f"{monitor.get_elapsed_s():4.0f} s: {goodput:7,.0f} remote operations/s, {sample.running_count} running, "
            f"{sample.queued_count} queued, {refused_count} refused, {pending_count} jobs to go"
        )
        previous = sample
