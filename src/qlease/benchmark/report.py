"""The figures of a benchmark run."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from qlease.benchmark.checks import CheckSummary
from qlease.benchmark.processes import GENERATOR_ROLE, LEADER_SUFFIX
from qlease.benchmark.records import GeneratorUsage, JobRecord, RunRecord, Setup, Window
from qlease.benchmark.statistics import (
    CounterSeries,
    Percentiles,
    compute_latency_percentiles,
    compute_percentiles,
    compute_share,
    sum_increases,
)
from qlease.runtime.step_meter import LongestStep
from qlease.workloads.bounds import Bound

_GOODPUT_COUNTER = "remote_operations"
_SERIES_COUNTERS = (_GOODPUT_COUNTER, "reservations", "pairs_heralded", "pairs_consumed", "rollbacks")
# A user's class follows from their share of the workload's jobs.
_USER_CLASSES = (("flooding", 0.3), ("heavy", 0.02), ("light", 0.0))
_MAX_PROGRAM_CLASS_COUNT = 32
# A generator process beyond either limit delays arrivals, or reads results late.
MAX_GENERATOR_CPU_SHARE = 0.8
MAX_GENERATOR_DELAY_S = 0.05


class WaitReport(msgspec.Struct, frozen=True):
    """`unserved_count` of the jobs were refused, failed, wrong or unfinished, and have an infinite wait."""

    wait_s: Percentiles
    unserved_count: int


class GeneratorReport(msgspec.Struct, frozen=True):
    """The load generator `is_limit` if a process is too busy, or a p99 of its delays is too long."""

    is_limit: bool
    processes: list[GeneratorUsage]


class GroupReport(msgspec.Struct, frozen=True, kw_only=True):
    """The jobs of one user class, within one phase if the workload has phases."""

    phase: str | None
    user_class: str
    job_count: int
    refused_count: int
    turnaround_s: Percentiles | None
    turnaround_ratio: Percentiles | None


class RoleUsage(msgspec.Struct, frozen=True):
    """`peak_rss_mib` is that of the role's largest process. `leader_share` is the leaders' part of the CPU time."""

    cores: float
    cpu_us_per_remote_operation: float | None
    peak_rss_mib: float
    cpu_ms_per_program: float | None
    leader_share: float | None


class BenchmarkReport(msgspec.Struct, frozen=True, kw_only=True):
    """`docs/reference/benchmarks.md` defines each field."""

    format_version: int = 1
    workload: str
    share: tuple[int, int]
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
    waits: dict[str, WaitReport]
    turnaround_s: Percentiles | None
    turnaround_ratio: Percentiles | None
    sampling_s: Percentiles | None
    submit_latency_s: Percentiles | None
    send_delay_s: Percentiles | None
    download_s: Percentiles | None
    dashboard_refresh_s: Percentiles | None
    generator: GeneratorReport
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
    cpu_us_per_remote_operation: float | None
    longest_steps: dict[str, LongestStep] = {}
    started_at: float
    series: dict[str, list[float]]


def build_report(run: RunRecord) -> BenchmarkReport:
    """Return the report. Latencies cover the jobs that arrived from the start of the window on."""
    jobs, series = run.load.jobs, CounterSeries(run.counter_samples)
    window = run.steady_window or _find_batch_window(run)
    interval_s = (window.start_s, window.end_s)
    samples = series.list_samples(*interval_s)
    # The counters trail the results, so a batch's totals are complete only after its window.
    counted_samples = run.counter_samples if window.is_batch else samples
    measured = [job for job in jobs if job.at_s >= window.start_s]
    deadlines_met = [job.is_deadline_met for job in jobs if job.is_deadline_met is not None]
    if window.is_batch:
        goodput = run.load.remote_operation_count / window.end_s
    else:
        goodput = series.compute_rate(_GOODPUT_COUNTER, *interval_s)
    rates = series.list_rates(_GOODPUT_COUNTER, *interval_s)
    on_time_count = sum_increases(sample.on_time_count for sample in counted_samples)
    late_count = sum_increases(sample.late_count for sample in counted_samples)
    latency_buckets = zip(*filter(None, (sample.added_latency_counts for sample in counted_samples)), strict=True)
    send_delay_s = compute_percentiles(job.send_delay_s for job in measured)
    roles = _compute_role_usage(run, series, window)
    role_costs_us = [usage.cpu_us_per_remote_operation or 0 for role, usage in roles.items() if role != GENERATOR_ROLE]
    return BenchmarkReport(
        workload=run.workload,
        share=run.share,
        is_correct=not run.load.checks.messages,
        goodput=goodput,
        bound=run.bound,
        bound_share=goodput / run.bound.goodput,
        capacity_share=goodput / run.bound.capacity,
        window_s=interval_s,
        goodput_per_second=compute_percentiles(rates),
        min_goodput_per_second=min(rates, default=None),
        goodput_by_phase=_compute_phase_goodputs(jobs, series),
        reservation_rate=series.compute_rate("reservations", *interval_s),
        programs_per_hour=_compute_programs_per_hour(jobs, window),
        mean_running_programs=compute_share(sum(sample.running_count for sample in samples), len(samples)),
        mean_queued_programs=compute_share(sum(sample.queued_count for sample in samples), len(samples)),
        user_count=run.user_count,
        job_count=len(jobs),
        state_counts=Counter(job.state for job in jobs),
        refusal_counts=Counter(job.refusal_reason for job in jobs if job.refusal_reason is not None),
        waits=_build_waits(measured) if run.is_drained else {},
        turnaround_s=compute_percentiles(job.turnaround_s for job in measured),
        turnaround_ratio=compute_percentiles(job.turnaround_ratio for job in measured),
        sampling_s=compute_percentiles(job.sampling_s for job in measured),
        submit_latency_s=compute_percentiles(job.submit_latency_s for job in measured),
        send_delay_s=send_delay_s,
        download_s=compute_percentiles(job.download_s for job in measured),
        dashboard_refresh_s=compute_percentiles(run.load.dashboard_refreshes_s),
        generator=_assess_generator(run.load.usages, send_delay_s),
        retry_count=run.load.retry_count,
        groups=_build_groups(jobs),
        on_time_share=compute_share(on_time_count, on_time_count + late_count),
        added_latency_ms=compute_latency_percentiles([sum_increases(bucket) for bucket in latency_buckets]),
        consumed_share=compute_share(
            series.list_values("pairs_consumed")[-1], series.list_values("pairs_heralded")[-1]
        ),
        rollback_count=sum(job.rollback_count for job in jobs),
        deadline_count=len(deadlines_met),
        deadline_met_count=sum(deadlines_met),
        counted_remote_operations=series.list_values(_GOODPUT_COUNTER)[-1],
        program_remote_operations=run.load.remote_operation_count,
        checks=run.load.checks,
        setup=run.setup,
        roles=roles,
        cpu_us_per_remote_operation=sum(role_costs_us) or None,
        longest_steps=run.longest_steps,
        started_at=run.started_at,
        series=_build_series(run, series),
    )


def _find_batch_window(run: RunRecord) -> Window:
    """Return the time until the last result, or until the end of the run if a program did not finish."""
    accepted = [job for job in run.load.jobs if job.submit_latency_s is not None]
    ends_s = [job.at_s + job.turnaround_s for job in accepted if job.turnaround_s is not None]
    is_finished = ends_s and len(ends_s) == len(accepted)
    return Window(0.0, max(ends_s) if is_finished else run.counter_samples[-1].elapsed_s, is_batch=True)


def _build_waits(jobs: Sequence[JobRecord]) -> dict[str, WaitReport]:
    """Return the waits of `all`, of each class, and of each prefix of a class up to a slash."""
    waits_s = defaultdict(list)
    for job in jobs:
        for name in {job.program_class, job.program_class.partition("/")[0]} - {"", "all"}:
            waits_s[name].append(job.wait_s)
    classes = dict(sorted(waits_s.items())) if len(waits_s) <= _MAX_PROGRAM_CLASS_COUNT else {}
    return {
        name: WaitReport(percentiles, values_s.count(math.inf))
        for name, values_s in ({"all": [job.wait_s for job in jobs]} | classes).items()
        if (percentiles := compute_percentiles(values_s))
    }


def _assess_generator(usages: list[GeneratorUsage], send_delay_s: Percentiles | None) -> GeneratorReport:
    delays = filter(None, (send_delay_s, *(usage.loop_delay_s for usage in usages)))
    is_late = any(percentiles.p99 > MAX_GENERATOR_DELAY_S for percentiles in delays)
    return GeneratorReport(is_late or any(usage.cpu_share > MAX_GENERATOR_CPU_SHARE for usage in usages), usages)


def _compute_programs_per_hour(jobs: Sequence[JobRecord], window: Window) -> float:
    """Count the programs that got their counts within `window`, or in a batch all until the last did."""
    ends_s = [job.at_s + (job.turnaround_s or 0) + (job.sampling_s or 0) for job in jobs if job.state == "completed"]
    end_s = max([window.end_s, *ends_s]) if window.is_batch else window.end_s
    return 3600 * sum(window.start_s <= time_s <= end_s for time_s in ends_s) / (end_s - window.start_s)


def _build_groups(jobs: Sequence[JobRecord]) -> list[GroupReport]:
    class_names = {
        user: next(name for name, share in _USER_CLASSES if count >= share * len(jobs))
        for user, count in Counter(job.user for job in jobs).items()
    }
    groups: dict[tuple[str | None, str], list[JobRecord]] = {
        (job.phase, name): [] for job in jobs for name, _ in _USER_CLASSES
    }
    for job in jobs:
        groups[job.phase, class_names[job.user]].append(job)
    return [
        GroupReport(
            phase=phase,
            user_class=user_class,
            job_count=len(members),
            refused_count=sum(member.state == "refused" for member in members),
            turnaround_s=compute_percentiles(member.turnaround_s for member in members),
            turnaround_ratio=compute_percentiles(member.turnaround_ratio for member in members),
        )
        for (phase, user_class), members in groups.items()
        if members
    ]


def _compute_phase_goodputs(jobs: Sequence[JobRecord], series: CounterSeries) -> dict[str, float]:
    times_s = defaultdict(list)
    for job in jobs:
        if job.phase is not None:
            times_s[job.phase].append(job.at_s)
    return {phase: series.compute_rate(_GOODPUT_COUNTER, min(times), max(times)) for phase, times in times_s.items()}


def _compute_role_usage(run: RunRecord, series: CounterSeries, window: Window) -> dict[str, RoleUsage]:
    inside = [sample for sample in run.process_samples if window.start_s <= sample.elapsed_s <= window.end_s]
    if len(inside) < 2:
        return {}
    first, last = inside[0], inside[-1]
    remote_count = series.count_between(_GOODPUT_COUNTER, first.elapsed_s, last.elapsed_s)
    program_count = series.count_between("programs_completed", first.elapsed_s, last.elapsed_s)
    increases_s = {name: total_s - first.cpu_s.get(name, 0.0) for name, total_s in last.cpu_s.items()}
    usages = {}
    for role in sorted({name.removesuffix(LEADER_SUFFIX) for name in increases_s}):
        names = (role, role + LEADER_SUFFIX)
        cpu_s = sum(increases_s.get(name, 0.0) for name in names)
        usages[role] = RoleUsage(
            cpu_s / (last.elapsed_s - first.elapsed_s),
            compute_share(cpu_s * 1e6, remote_count),
            max(sample.rss_bytes.get(name, 0) for sample in run.process_samples for name in names) / 2**20,
            compute_share(cpu_s * 1e3, program_count),
            compute_share(increases_s[names[1]], cpu_s) if names[1] in increases_s else None,
        )
    return dict(sorted(usages.items(), key=lambda item: -item[1].cores))


def _build_series(run: RunRecord, series: CounterSeries) -> dict[str, list[float]]:
    samples = run.counter_samples
    return {
        "elapsed_s": [round(sample.elapsed_s, 4) for sample in samples],
        "running_programs": [sample.running_count for sample in samples],
        "queued_programs": [sample.queued_count for sample in samples],
        **{name: [*series.list_values(name)] for name in _SERIES_COUNTERS},
    }
