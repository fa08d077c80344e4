"""What a run keeps of its jobs, and how the records of several processes and hosts merge."""

import math
import re
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Final, Literal, NamedTuple

import msgspec

from qlease.benchmark.checks import CheckSummary, list_count_tables
from qlease.benchmark.load import JobOutcome
from qlease.benchmark.monitor import CounterSample
from qlease.benchmark.processes import ProcessSample
from qlease.benchmark.statistics import Percentiles
from qlease.model.errors import InvalidInputError
from qlease.model.settings import Settings
from qlease.runtime.step_meter import LongestStep
from qlease.workloads.bounds import Bound, TestbedCapacity

_PROGRAM_NUMBER: Final = re.compile(r"-?\d+$")


class Window(NamedTuple):
    """The measured interval, in seconds from the workload's time zero. That of a batch contains every result."""

    start_s: float
    end_s: float
    is_batch: bool = False


class Setup(msgspec.Struct, frozen=True, kw_only=True):
    """The conditions of a run. The fields that only a local cluster reveals are otherwise None."""

    processor_count: int
    link_count: int
    time_scale: float
    fsync: bool = True
    coordinator_count: int
    shard_count: int
    core_count: int | None = None
    worker_count: int | None = None
    process_count: int | None = None
    settings: Settings | None = None


class JobRecord(msgspec.Struct, kw_only=True, array_like=True, gc=False):
    """One job without its circuit and counts. `wait_s` is infinite unless the job got a right answer.

    `running_s` is from the placement to the last result, and `min_running_s` is what the physics requires of it.
    """

    at_s: float
    user: str
    phase: str | None
    program_class: str
    state: str
    refusal_reason: str | None
    wait_s: float
    send_delay_s: float | None
    submit_latency_s: float | None
    turnaround_s: float | None
    turnaround_ratio: float | None
    sampling_s: float | None
    download_s: float | None
    remote_operation_count: int
    rollback_count: int
    is_deadline_met: bool | None
    queued_s: float | None = None
    running_s: float | None = None
    min_running_s: float | None = None


class GeneratorUsage(msgspec.Struct, frozen=True):
    """One process, from the end of the warm-up to the last arrival. `loop_delay_s` is the lateness of its timers."""

    cpu_share: float
    loop_delay_s: Percentiles | None
    final_rss_mib: float


class LoadRecord(msgspec.Struct):
    """What one or more generator processes observed. A failed refresh of a dashboard takes infinite time."""

    jobs: list[JobRecord] = []
    checks: CheckSummary = msgspec.field(default_factory=CheckSummary)
    dashboard_refreshes_s: list[float] = []
    usages: list[GeneratorUsage] = []
    retry_count: int = 0

    @property
    def remote_operation_count(self) -> int:
        return sum(job.remote_operation_count for job in self.jobs)


class RunRecord(msgspec.Struct, kw_only=True):
    """One share of a run, or all of it. The first counter sample precedes every job, and the last follows them."""

    format_version: Literal[1] = 1
    workload: str
    share: tuple[int, int] = (1, 1)
    steady_window: Window | None
    is_drained: bool = True
    bound: Bound
    setup: Setup
    started_at: float = 0.0
    user_count: int = 0
    load: LoadRecord = msgspec.field(default_factory=LoadRecord)
    counter_samples: list[CounterSample] = []
    process_samples: list[ProcessSample] = []
    longest_steps: dict[str, LongestStep] = {}


def build_job_record(outcome: JobOutcome, is_right: bool, capacity: TestbedCapacity) -> JobRecord:
    """The class of a program is its name without a trailing number."""
    job, status = outcome.job, outcome.status
    state = "refused" if outcome.refusal else "error" if outcome.error or not status else status.state
    turnaround_s = outcome.turnaround_s if state == "completed" else None
    ideal_s = job.profile and capacity.compute_ideal_turnaround_s(job.profile)
    has_deadline = state == "completed" and job.submission.deadline_s is not None
    queued_s = running_s = None
    if status is not None and status.started_at is not None and status.operations_finished_at is not None:
        queued_s, running_s = status.started_at - status.submitted_at, status.operations_finished_at - status.started_at
    return JobRecord(
        at_s=job.at_s,
        user=job.user,
        phase=job.phase,
        program_class=_PROGRAM_NUMBER.sub("", job.submission.name or ""),
        state=state,
        refusal_reason=_get_refusal_reason(outcome.refusal.message) if outcome.refusal else None,
        wait_s=outcome.ended_s - job.at_s if is_right and outcome.ended_s is not None else math.inf,
        send_delay_s=outcome.send_delay_s,
        submit_latency_s=outcome.submit_latency_s,
        turnaround_s=turnaround_s,
        turnaround_ratio=turnaround_s / ideal_s if ideal_s and turnaround_s is not None else None,
        sampling_s=_get_sampling_s(outcome),
        download_s=outcome.download_s,
        remote_operation_count=outcome.remote_operation_count,
        rollback_count=status.rollback_count if status else 0,
        is_deadline_met=is_deadline_met(outcome) if has_deadline else None,
        queued_s=queued_s,
        running_s=running_s,
        min_running_s=capacity.compute_min_running_s(job.profile) if job.profile else None,
    )


def is_deadline_met(outcome: JobOutcome) -> bool:
    status = outcome.status
    assert status is not None and status.operations_finished_at is not None
    return status.operations_finished_at - status.submitted_at <= (status.deadline_s or math.inf)


def _get_refusal_reason(message: str) -> str:
    """Return the first clause of `message` without the names and numbers that differ between refusals."""
    return re.sub(r"'[^' ]*'|qlease-bench-\d+|\d+(?:[,.]\d+)*", "*", re.split("[:;]", message)[0])


def _get_sampling_s(outcome: JobOutcome) -> float | None:
    status = outcome.status
    if (
        status is None
        or status.finished_at is None
        or status.operations_finished_at is None
        or not any(list_count_tables(status))
    ):
        return None
    return status.finished_at - status.operations_finished_at


def merge_loads(loads: Iterable[LoadRecord]) -> LoadRecord:
    """Return the union, with the same `JobRecord` objects in order of arrival."""
    merged = LoadRecord()
    for load in loads:
        merged.jobs += load.jobs
        merged.checks.add_summary(load.checks)
        merged.dashboard_refreshes_s += load.dashboard_refreshes_s
        merged.usages += load.usages
        merged.retry_count += load.retry_count
    merged.jobs.sort(key=lambda job: job.at_s)
    return merged


def merge_runs(runs: Sequence[RunRecord]) -> RunRecord:
    """Return the run of which `runs` has every share once. The cluster's counters are those of the longest share."""

    def identify_run(run: RunRecord) -> tuple[object, ...]:
        return run.workload, run.bound.remote_operation_count, run.steady_window, run.is_drained, run.started_at

    if len(set(map(identify_run, runs))) > 1:
        raise InvalidInputError("the records differ in their workload, its options or --start-at")
    shares = sorted(run.share for run in runs)
    if shares != [(number, len(runs)) for number in range(1, len(runs) + 1)]:
        listed = ", ".join(f"{number}/{count}" for number, count in shares)
        raise InvalidInputError(f"the records have the shares {listed}, and not every share of one run once")
    return msgspec.structs.replace(
        max(runs, key=lambda run: run.counter_samples[-1].elapsed_s),
        share=(1, 1),
        user_count=sum(run.user_count for run in runs),
        load=merge_loads(run.load for run in runs),
    )


def encode_run(run: RunRecord) -> bytes:
    """MessagePack keeps infinite waits, which JSON would not."""
    return msgspec.msgpack.encode(run)


def read_run(path: Path) -> RunRecord:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=RunRecord)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path} is no readable record of `qlease bench --save`: {error}") from None
