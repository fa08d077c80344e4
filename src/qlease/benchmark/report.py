"""The figures of a benchmark run."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from qlease.benchmark.checks import CheckSummary, list_count_tables
from qlease.benchmark.load import JobOutcome, Recording
from qlease.benchmark.monitor import ProcessSample
from qlease.benchmark.statistics import (
    CounterSeries,
    Percentiles,
    compute_latency_percentiles,
    compute_percentiles,
    compute_share,
    sum_increases,
)
from qlease.model.settings import Settings
from qlease.runtime.step_meter import LongestStep
from qlease.workloads.bounds import Bound, TestbedCapacity

_GOODPUT_COUNTER = "remote_operations"
_SERIES_COUNTERS = (_GOODPUT_COUNTER, "reservations", "pairs_heralded", "pairs_consumed", "rollbacks")
# A user's class follows from their share of the workload's jobs.
_USER_CLASSES = (("flooding", 0.3), ("heavy", 0.02), ("light", 0.0))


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


class GroupReport(msgspec.Struct, frozen=True, kw_only=True):
    """The jobs of one user class, within one phase if the workload has phases."""

    phase: str | None
    user_class: str
    job_count: int
    refused_count: int
    turnaround_s: Percentiles | None
    turnaround_ratio: Percentiles | None


class RoleUsage(msgspec.Struct, frozen=True):
    """`peak_rss_mib` is that of the role's largest process."""

    cores: float
    cpu_us_per_remote_operation: float | None
    peak_rss_mib: float


class BenchmarkReport(msgspec.Struct, frozen=True, kw_only=True):
    """`docs/benchmarks.md` defines each field."""

    format_version: int = 1
    workload: str
    is_correct: bool
    goodput: float
    bound: Bound
    bound_share: float
    capacity_share: float
    window_s: tuple[float, float]
    goodput_per_second: Percentiles | None
    min_goodput_per_second: float | None
    goodput_by_phase: dict[str, float]
    reservation_rate: float
    programs_per_hour: float = 0.0
    mean_running_programs: float | None
    mean_queued_programs: float | None
    user_count: int
    job_count: int
    state_counts: dict[str, int]
    refusal_counts: dict[str, int]
    turnaround_s: Percentiles | None
    turnaround_ratio: Percentiles | None
    sampling_s: Percentiles | None
    submit_latency_s: Percentiles | None
    send_delay_s: Percentiles | None
    retry_count: int
    groups: list[GroupReport]
    on_time_share: float | None
    added_latency_ms: Percentiles | None
    consumed_share: float | None
    rollback_count: int
    deadline_count: int
    deadline_met_count: int
    counted_remote_operations: int
    program_remote_operations: int
    checks: CheckSummary
    setup: Setup
    roles: dict[str, RoleUsage]
    longest_steps: dict[str, LongestStep] = {}
    started_at: float
    series: dict[str, list[float]]


def build_report(
    name: str,
    recording: Recording,
    window: Window,
    bound: Bound,
    capacity: TestbedCapacity,
    checks: CheckSummary,
    setup: Setup,
) -> BenchmarkReport:
    """Return the report. Latencies cover the jobs that arrived from the start of `window` on."""
    series = CounterSeries(recording.counter_samples)
    interval_s = (window.start_s, window.end_s)
    samples = series.list_samples(*interval_s)
    # The counters trail the results, so a batch's totals are complete only after its window.
    counted_samples = recording.counter_samples if window.is_batch else samples
    outcomes = recording.outcomes
    measured = [outcome for outcome in outcomes if outcome.job.at_s >= window.start_s]
    completed = [outcome for outcome in outcomes if outcome.status and outcome.status.state == "completed"]
    with_deadline = [outcome for outcome in completed if outcome.job.submission.deadline_s is not None]
    if window.is_batch:
        goodput = recording.sum_remote_operations() / window.end_s
    else:
        goodput = series.compute_rate(_GOODPUT_COUNTER, *interval_s)
    rates = series.list_rates(_GOODPUT_COUNTER, *interval_s)
    on_time_count = sum_increases(sample.on_time_count for sample in counted_samples)
    late_count = sum_increases(sample.late_count for sample in counted_samples)
    latency_buckets = zip(*filter(None, (sample.added_latency_counts for sample in counted_samples)), strict=True)
    return BenchmarkReport(
        workload=name,
        is_correct=not checks.messages,
        goodput=goodput,
        bound=bound,
        bound_share=goodput / bound.goodput,
        capacity_share=goodput / bound.capacity,
        window_s=interval_s,
        goodput_per_second=compute_percentiles(rates),
        min_goodput_per_second=min(rates, default=None),
        goodput_by_phase=_compute_phase_goodputs(outcomes, series),
        reservation_rate=series.compute_rate("reservations", *interval_s),
        programs_per_hour=_compute_programs_per_hour(completed, window),
        mean_running_programs=compute_share(sum(sample.running_count for sample in samples), len(samples)),
        mean_queued_programs=compute_share(sum(sample.queued_count for sample in samples), len(samples)),
        user_count=recording.user_count,
        job_count=len(outcomes),
        state_counts=Counter(map(_get_state, outcomes)),
        refusal_counts=Counter(_get_refusal_reason(item.refusal.message) for item in outcomes if item.refusal),
        turnaround_s=compute_percentiles(map(_get_turnaround_s, measured)),
        turnaround_ratio=_compute_ratio_percentiles(measured, capacity),
        sampling_s=compute_percentiles(map(_get_sampling_s, measured)),
        submit_latency_s=compute_percentiles(outcome.submit_latency_s for outcome in measured),
        send_delay_s=compute_percentiles(outcome.send_delay_s for outcome in measured),
        retry_count=recording.retry_count,
        groups=_build_groups(outcomes, capacity),
        on_time_share=compute_share(on_time_count, on_time_count + late_count),
        added_latency_ms=compute_latency_percentiles([sum_increases(bucket) for bucket in latency_buckets]),
        consumed_share=compute_share(
            series.list_values("pairs_consumed")[-1], series.list_values("pairs_heralded")[-1]
        ),
        rollback_count=sum(outcome.status.rollback_count for outcome in outcomes if outcome.status),
        deadline_count=len(with_deadline),
        deadline_met_count=sum(map(is_deadline_met, with_deadline)),
        counted_remote_operations=series.list_values(_GOODPUT_COUNTER)[-1],
        program_remote_operations=recording.sum_remote_operations(),
        checks=checks,
        setup=setup,
        roles=_compute_role_usage(recording.process_samples, series, window),
        longest_steps=recording.longest_steps,
        started_at=recording.started_at,
        series=_build_series(recording, series),
    )


def _compute_programs_per_hour(completed: list[JobOutcome], window: Window) -> float:
    """Count the programs that got their counts within `window`, or in a batch all until the last did."""
    ends_s = [item.job.at_s + (item.turnaround_s or 0) + (_get_sampling_s(item) or 0) for item in completed]
    end_s = max([window.end_s, *ends_s]) if window.is_batch else window.end_s
    return 3600 * sum(window.start_s <= time_s <= end_s for time_s in ends_s) / (end_s - window.start_s)


def _get_state(outcome: JobOutcome) -> str:
    return "refused" if outcome.refusal else "error" if outcome.error or not outcome.status else outcome.status.state


def _get_refusal_reason(message: str) -> str:
    """Return the first clause of `message` without the names and numbers that differ between refusals."""
    return re.sub(r"'[^' ]*'|qlease-bench-\d+|\d+(?:[,.]\d+)*", "*", re.split("[:;]", message)[0])


def _get_turnaround_s(outcome: JobOutcome) -> float | None:
    return outcome.turnaround_s if _get_state(outcome) == "completed" else None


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


def is_deadline_met(outcome: JobOutcome) -> bool:
    status = outcome.status
    assert status is not None and status.operations_finished_at is not None
    return status.operations_finished_at - status.submitted_at <= (status.deadline_s or math.inf)


def _compute_ratio_percentiles(outcomes: Sequence[JobOutcome], capacity: TestbedCapacity) -> Percentiles | None:
    return compute_percentiles(
        turnaround_s / capacity.compute_ideal_turnaround_s(outcome.job.profile)
        for outcome in outcomes
        if outcome.job.profile and (turnaround_s := _get_turnaround_s(outcome)) is not None
    )


def _build_groups(outcomes: Sequence[JobOutcome], capacity: TestbedCapacity) -> list[GroupReport]:
    job_counts = Counter(outcome.job.user for outcome in outcomes)
    class_names = {
        user: next(name for name, share in _USER_CLASSES if count >= share * len(outcomes))
        for user, count in job_counts.items()
    }
    groups: dict[tuple[str | None, str], list[JobOutcome]] = {
        (outcome.job.phase, name): [] for outcome in outcomes for name, _ in _USER_CLASSES
    }
    for outcome in outcomes:
        groups[outcome.job.phase, class_names[outcome.job.user]].append(outcome)
    return [
        GroupReport(
            phase=phase,
            user_class=user_class,
            job_count=len(members),
            refused_count=sum(member.refusal is not None for member in members),
            turnaround_s=compute_percentiles(map(_get_turnaround_s, members)),
            turnaround_ratio=_compute_ratio_percentiles(members, capacity),
        )
        for (phase, user_class), members in groups.items()
        if members
    ]


def _compute_phase_goodputs(outcomes: Sequence[JobOutcome], series: CounterSeries) -> dict[str, float]:
    times_s = defaultdict(list)
    for outcome in outcomes:
        if outcome.job.phase is not None:
            times_s[outcome.job.phase].append(outcome.job.at_s)
    return {phase: series.compute_rate(_GOODPUT_COUNTER, min(times), max(times)) for phase, times in times_s.items()}


def _compute_role_usage(
    samples: Sequence[ProcessSample], series: CounterSeries, window: Window
) -> dict[str, RoleUsage]:
    inside = [sample for sample in samples if window.start_s <= sample.elapsed_s <= window.end_s]
    if len(inside) < 2:
        return {}
    first, last = inside[0], inside[-1]
    remote_count = series.count_between(_GOODPUT_COUNTER, first.elapsed_s, last.elapsed_s)
    cpu_s = {role: total_s - first.cpu_s.get(role, 0.0) for role, total_s in last.cpu_s.items()}
    return {
        role: RoleUsage(
            cpu_s[role] / (last.elapsed_s - first.elapsed_s),
            compute_share(cpu_s[role] * 1e6, remote_count),
            max(sample.rss_bytes.get(role, 0) for sample in samples) / 2**20,
        )
        for role in sorted(cpu_s, key=cpu_s.__getitem__, reverse=True)
    }


def _build_series(recording: Recording, series: CounterSeries) -> dict[str, list[float]]:
    samples = recording.counter_samples
    return {
        "elapsed_s": [round(sample.elapsed_s, 4) for sample in samples],
        "running_programs": [sample.running_count for sample in samples],
        "queued_programs": [sample.queued_count for sample in samples],
        **{name: [*series.list_values(name)] for name in _SERIES_COUNTERS},
    }
