"""The text form of a benchmark report."""

import math

from qlease.benchmark.processes import GENERATOR_ROLE
from qlease.benchmark.records import Setup
from qlease.benchmark.report import BenchmarkReport
from qlease.benchmark.statistics import Percentiles
from qlease.cli.output import print_table
from qlease.workloads.bounds import Bound


def print_report(report: BenchmarkReport) -> None:
    print_table(_list_summary_rows(report))
    print()
    _print_waits(report)
    print()
    distributions = (
        ("Turnaround, s", report.turnaround_s),
        ("Turnaround / ideal", report.turnaround_ratio),
        ("Sampling, s", report.sampling_s),
        ("Submit latency, s", report.submit_latency_s),
        ("Generator delay, s", report.send_delay_s),
        ("Download, s", report.download_s),
        ("Dashboard refresh, s", report.dashboard_refresh_s),
    )
    rows = [(name, *_format_percentiles(values)) for name, values in distributions if values]
    rows.append(("Added latency, ms (at most)", *_format_percentiles(report.added_latency_ms, "over 50")))
    print_table([("", "p50", "p99", "p99.9", "max", "count"), *rows])
    print()
    _print_groups(report)
    if report.roles:
        print()
        _print_roles(report)
    if steps := report.longest_steps:
        print()
        step_rows = [(role, f"{1e3 * step.cpu_s:.1f}", f"{1e3 * step.delay_s:.1f}") for role, step in steps.items()]
        print_table([("Event loop", "longest step, ms of CPU time", "longest delay, ms"), *step_rows])


def format_bound(bound: Bound) -> str:
    terms = ", ".join(f"{name.replace('_', ' ')} {rate:,.0f}" for name, rate in bound.terms.items())
    return f"{bound.goodput:,.0f}/s, set by {bound.binding_term.replace('_', ' ')} ({terms})"


def _list_summary_rows(report: BenchmarkReport) -> list[tuple[str, str]]:
    start_s, end_s = report.window_s
    checks = report.checks
    states = ", ".join(f"{count:,} {state}" for state, count in sorted(report.state_counts.items()))
    concurrency = f"{report.mean_running_programs or 0:.1f} running and {report.mean_queued_programs or 0:.1f} queued"
    rows = [
        ("Workload", f"{report.workload}: {report.job_count:,} jobs from {report.user_count} users; {states}"),
        ("Setup", _format_setup(report.setup)),
        ("Goodput", f"{report.goodput:,.0f} remote operations/s from {start_s:.1f} s to {end_s:.1f} s"),
    ]
    if rates := report.goodput_per_second:
        rows.append(("  by second", f"min {report.min_goodput_per_second:,.0f}, max {rates.max:,.0f}"))
    rows += [(f"  {phase}", f"{rate:,.0f}") for phase, rate in report.goodput_by_phase.items()]
    rows += [
        ("Bound", format_bound(report.bound)),
        ("Share of bound", f"{report.bound_share:.1%}; {report.capacity_share:.1%} of the bound without the arrivals"),
        ("Programs", f"{concurrency} on average; the bound assumes {report.bound.concurrency} running"),
        ("Completed", f"{report.programs_per_hour:,.0f} programs/h"),
        ("Reservations", f"{report.reservation_rate:,.0f}/s"),
        ("On time", _format_share(report.on_time_share) + " of attempts"),
        ("Consumed", _format_share(report.consumed_share) + " of heralded pairs"),
        ("Rollbacks", f"{report.rollback_count:,}"),
        ("Request retries", f"{report.retry_count:,}"),
        ("Load generator", _format_generator(report)),
    ]
    if report.share != (1, 1):
        rows.insert(1, ("Share", "{}/{} of the jobs; goodput and counters cover all shares".format(*report.share)))
    if report.deadline_count:
        rows.append(("Deadlines met", f"{report.deadline_met_count:,} of {report.deadline_count:,}"))
    rows += [("Refused", f"{count:,}: {reason}") for reason, count in report.refusal_counts.items()]
    counted = f"{report.counted_remote_operations:,} by the cluster, {report.program_remote_operations:,} by programs"
    answers = f"{checks.answer_count:,} checked, {checks.wrong_count} wrong; {checks.failed_count} programs failed"
    return [
        *rows,
        ("Remote operations", counted),
        ("Answers", answers),
        (
            "Result streams",
            f"{checks.stream_count - checks.unread_stream_count:,} checked, {checks.wrong_stream_count} wrong; "
            f"{checks.unread_stream_count} could not be read",
        ),
    ]


def _format_setup(setup: Setup) -> str:
    counts = (
        (setup.processor_count, "processors"),
        (setup.link_count, "links"),
        (setup.core_count, "cores"),
        (setup.coordinator_count, "coordinators"),
        (setup.shard_count, "shards"),
        (setup.worker_count, "workers"),
        (setup.process_count, "processes"),
    )
    sizes = ", ".join(f"{count} {noun}" for count, noun in counts if count is not None)
    return f"{sizes}, fsync on, time_scale {setup.time_scale:g}"


def _format_generator(report: BenchmarkReport) -> str:
    usages = report.generator.processes
    delay_s = max((usage.loop_delay_s.p99 for usage in usages if usage.loop_delay_s), default=0.0)
    return (
        f"{'LIMITED THE RUN; raise --processes or add cores' if report.generator.is_limit else 'not the limit'} "
        f"({len(usages)} processes, at most {max((usage.cpu_share for usage in usages), default=0):.0%} busy, "
        f"timers {1e3 * delay_s:.0f} ms late at p99)"
    )


def _print_waits(report: BenchmarkReport) -> None:
    rows = [(name, *_format_percentiles(item.wait_s), item.unserved_count) for name, item in report.waits.items()]
    if rows:
        print_table([("Wait until the counts, s", "p50", "p99", "p99.9", "max", "count", "unserved"), *rows])
    else:
        print("Waits are not measured with --no-drain, or without an arrival after the warm-up")


def _print_groups(report: BenchmarkReport) -> None:
    rows = [
        (
            f"{group.phase}: {group.user_class}" if group.phase else group.user_class,
            f"{group.job_count:,}",
            f"{group.refused_count / group.job_count:.1%}",
            *_format_percentiles(group.turnaround_ratio)[:2],
        )
        for group in report.groups
    ]
    print_table([("Users", "jobs", "refused", "turnaround / ideal p50", "p99"), *rows])


def _print_roles(report: BenchmarkReport) -> None:
    rows = [
        (
            role,
            f"{usage.cores:.2f}",
            f"{usage.cpu_us_per_remote_operation or 0:,.1f}",
            f"{usage.cpu_ms_per_program or 0:,.1f}",
            "" if usage.leader_share is None else f"{usage.leader_share:.0%}",
            f"{usage.peak_rss_mib:,.0f}",
        )
        for role, usage in report.roles.items()
    ]
    usages = [usage for role, usage in report.roles.items() if role != GENERATOR_ROLE]
    total = (
        "cluster total",
        f"{sum(usage.cores for usage in usages):.2f}",
        f"{report.cpu_us_per_remote_operation or 0:,.1f}",
        f"{sum(usage.cpu_ms_per_program or 0 for usage in usages):,.1f}",
        "",
        "",
    )
    header = ("Role", "cores", "CPU us per remote operation", "ms per program", "by leaders", "peak RSS, MiB")
    print_table([header, *rows, total])


def _format_percentiles(values: Percentiles | None, infinity_text: str = "never") -> tuple[str, ...]:
    if values is None:
        return ("-", "-", "-", "-", "0")
    numbers = (values.p50, values.p99, values.p999, values.max)
    return (*(f"{number:.3f}" if math.isfinite(number) else infinity_text for number in numbers), f"{values.count:,}")


def _format_share(share: float | None) -> str:
    return "unknown share" if share is None else f"{share:.3%}"
