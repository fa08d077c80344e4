"""The open-loop load generator: submits each job at its time, whatever has become of the earlier ones."""

import asyncio
import contextlib
import itertools
import math
import secrets
import threading
import time
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from qlease.benchmark.gateways import Endpoint, GatewayGroup, cancel_tasks, open_gateways
from qlease.benchmark.monitor import CounterSample, Monitor
from qlease.model.errors import (
    ConflictError,
    OverloadedError,
    PermissionDeniedError,
    ProgramRefusedError,
    QleaseError,
    UnavailableError,
)
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.workloads.workload import WorkloadJob

_POLL_S = 20
_USER_CREATION_CONCURRENCY = 32
_MAX_KEY_CHANGE_COUNT = 8
_CANCELLATION_TIMEOUT_S = 10.0
_REFUSED_STEP_DELAY_S = 1.0
_MAX_CATCH_UP_S = 0.005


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
    `ended_s` is when the generator had the final status, and so the counts. A failed download takes infinite time.
    """

    job: WorkloadJob
    send_delay_s: float | None = None
    submit_latency_s: float | None = None
    status: ProgramStatus | None = None
    refusal: ProgramRefusedError | None = None
    error: str | None = None
    ended_s: float | None = None
    download_s: float | None = None
    downloaded_line_count: int | None = None

    @property
    def remote_operation_count(self) -> int:
        return self.status.acknowledged_remote_operation_count if self.status else 0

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
    """What `drive_load` observed. The first counter sample precedes every job, and the last follows them."""

    outcomes: list[JobOutcome]
    counter_samples: list[CounterSample]


class _CreatedUser(msgspec.Struct):
    token: str


async def drive_load(
    jobs: Sequence[WorkloadJob],
    endpoint: Endpoint,
    options: LoadOptions,
    report_progress: Callable[[str], None] = lambda line: None,
) -> Recording:
    """Run `jobs` from this process. Programs that are unfinished at the end, or on cancellation, are cancelled."""
    async with open_gateways(endpoint) as gateways:
        tokens = await obtain_tokens(gateways, endpoint.token, name_accounts(job.user for job in jobs))
        outcomes, monitor = list(map(JobOutcome, jobs)), Monitor(gateways, endpoint.token, None)
        await monitor.read_first_counters()
        monitor.started_at = time.monotonic()
        options.started.set()
        async with monitor.observe_cluster(options.sample_interval_s, report_progress):
            driver = LoadDriver(gateways, tokens, monitor.get_elapsed_s, options)
            await driver.run_chains([outcome] for outcome in outcomes)
        arrived = [outcome for outcome in outcomes if outcome.send_delay_s is not None]
        await monitor.wait_for_counters(sum(outcome.remote_operation_count for outcome in arrived))
        return Recording(arrived, monitor.counter_samples)


def name_accounts(users: Iterable[str]) -> dict[str, str]:
    """Return the account `qlease-bench-N` of each user."""
    return {user: f"qlease-bench-{index}" for index, user in enumerate(sorted(set(users)))}


async def obtain_tokens(gateways: GatewayGroup, token: str, accounts: Mapping[str, str]) -> dict[str, str]:
    """Return a new token for each user of `accounts`. Without the admin role, all share `token`."""
    semaphore = asyncio.Semaphore(_USER_CREATION_CONCURRENCY)

    async def obtain_token(name: str) -> str:
        async with semaphore:
            try:
                return (await gateways.call("POST", "/v1/users", token, _CreatedUser, {"name": name})).token
            except (ConflictError, UnavailableError):
                # The user exists, or an attempt whose response was lost may have created it.
                return (await gateways.call("POST", f"/v1/users/{name}/token", token, _CreatedUser)).token
            except PermissionDeniedError:
                return token

    return dict(zip(accounts, await asyncio.gather(*map(obtain_token, accounts.values())), strict=True))


class LoadDriver:
    """Keeps only the jobs in progress. It passes every job that has arrived to `handle_outcome`, once."""

    def __init__(
        self,
        gateways: GatewayGroup,
        tokens: Mapping[str, str],
        get_elapsed_s: Callable[[], float],
        options: LoadOptions,
        handle_outcome: Callable[[JobOutcome], None] = lambda outcome: None,
    ) -> None:
        self._gateways = gateways
        self._tokens = tokens
        self._get_elapsed_s = get_elapsed_s
        self._options = options
        self._handle_outcome = handle_outcome
        self._run_id = secrets.token_hex(8)
        self._job_indices = itertools.count()
        self._open_outcomes: dict[int, JobOutcome] = {}
        self._chain_tasks: set[asyncio.Task[None]] = set()
        self._submission_tasks: set[asyncio.Task[None]] = set()

    async def run_chains(self, chains: Iterable[Sequence[JobOutcome]]) -> None:
        """Start each chain at its first job's time. Each later job arrives when the one before it has ended."""
        resumed_s = -math.inf
        try:
            for index, chain in enumerate(chains):
                if (delay_s := chain[0].job.at_s - self._get_elapsed_s()) > 0:
                    await asyncio.sleep(delay_s)
                if index and self._options.stop_arrivals.is_set():
                    break
                _start_task(self._chain_tasks, self._run_chain(chain))
                # A job on time starts before `chains` builds the next. Late ones share an event loop iteration.
                if delay_s > 0 or self._get_elapsed_s() - resumed_s > _MAX_CATCH_UP_S:
                    await asyncio.sleep(0)
                    resumed_s = self._get_elapsed_s()
            # Each chain's task has now begun its submission.
            await asyncio.sleep(0)
            await _wait_for_tasks(self._submission_tasks)
            await _wait_for_tasks(self._chain_tasks, self._options.drain_timeout_s)
            await cancel_tasks(list(self._chain_tasks))
            await _wait_for_tasks(self._submission_tasks)
        finally:
            await cancel_tasks([*self._chain_tasks, *self._submission_tasks])
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CANCELLATION_TIMEOUT_S):
                    pending = (outcome for outcome in self._open_outcomes.values() if outcome.is_pending)
                    await asyncio.gather(*map(self._cancel_program, pending))
        for outcome in self._open_outcomes.values():
            self._handle_outcome(outcome)

    async def _run_chain(self, chain: Sequence[JobOutcome]) -> None:
        async with asyncio.TaskGroup() as downloads:
            for step, outcome in enumerate(chain):
                if step:
                    if chain[step - 1].status is None:
                        await asyncio.sleep(_REFUSED_STEP_DELAY_S)
                    outcome.job = msgspec.structs.replace(outcome.job, at_s=self._get_elapsed_s())
                self._open_outcomes[index := next(self._job_indices)] = outcome
                outcome.send_delay_s = max(0.0, self._get_elapsed_s() - outcome.job.at_s)
                # A submission outlasts the drain timeout, so that its program is known and can be cancelled.
                await asyncio.shield(_start_task(self._submission_tasks, self._submit_job(outcome, index)))
                while outcome.is_pending:
                    await self._update_status(outcome, "GET", f"?wait_s={_POLL_S}")
                outcome.ended_s = self._get_elapsed_s()
                downloads.create_task(self._close_outcome(index))

    async def _submit_job(self, outcome: JobOutcome, index: int) -> None:
        try:
            outcome.status = await self._create_program(outcome, f"{self._run_id}-{index}")
            outcome.submit_latency_s = self._get_elapsed_s() - outcome.job.at_s
        except ProgramRefusedError as error:
            outcome.refusal = error
        except QleaseError as error:
            outcome.error = error.message

    async def _close_outcome(self, index: int) -> None:
        outcome = self._open_outcomes[index]
        if outcome.job.is_downloaded and outcome.status and outcome.status.state == "completed":
            path, start_s = f"/v1/programs/{outcome.status.id}/results", self._get_elapsed_s()
            outcome.download_s = math.inf
            if download := await self._gateways.download(path, self._tokens[outcome.job.user]):
                outcome.download_s, outcome.downloaded_line_count = self._get_elapsed_s() - start_s, download.line_count
        self._handle_outcome(self._open_outcomes.pop(index))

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


def _start_task(tasks: set[asyncio.Task[None]], coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
    """Keep the new task in `tasks` while it runs, or for `cancel_tasks` to raise its error."""

    def discard_task(task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception() is None:
            tasks.discard(task)

    tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(discard_task)
    return task


async def _wait_for_tasks(tasks: set[asyncio.Task[None]], timeout_s: float | None = None) -> None:
    if tasks:
        await asyncio.wait(tasks, timeout=timeout_s)
