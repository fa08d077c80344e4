"""Run named `qlease bench` configurations and print one line for each. docs/performance.md lists the results.

It runs the `qlease` of the current interpreter, so another checkout's interpreter measures that checkout.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

QLEASE = str(Path(sys.executable).with_name("qlease"))
WARM_UP_S = 10
# The short queue keeps the drain short. Rates are in programs per second, so every version gets the same arrivals.
PEAK = "--burst 200 --set max_running_programs=200 --set max_queued_programs=20"
CONFIGURATIONS = {
    "adjacent": f"adjacent --rate 70 {PEAK}",
    "all-pairs": f"all-pairs --rate 50 {PEAK}",
    "pinned": f"pinned --rate 8 {PEAK}",
    "deep": f"deep --rate 40 {PEAK}",
    "mixed": f"mixed --rate 48 {PEAK}",
    "adjacent-turnaround": "adjacent --rate 37",
    "mixed-turnaround": "mixed --rate 21",
}


def run_qlease(arguments, timeout_s):
    """Return the JSON output of `qlease arguments`. Raise `RuntimeError` if there is none."""
    command = ["timeout", "--kill-after=10", str(timeout_s), QLEASE, *arguments, "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    try:
        return json.loads(result.stdout)
    except json.JSONDecodeError:
        raise RuntimeError(f"{arguments[0]} exited with status {result.returncode}: {result.stderr[-200:]!r}") from None


def format_number(value, digit_count=3):
    return "-" if value is None else f"{value:.{digit_count}g}"


def format_percentiles(percentiles, infinity_text="-"):
    if percentiles is None:
        return "-"
    values = (percentiles[key] for key in ("p50", "p99", "p999"))
    return "/".join(infinity_text if value is None else format_number(value) for value in values)


def format_report(report):
    """Return one line. Percentiles are p50/p99/p99.9; a role is cores/us per remote operation/peak RSS in MiB."""
    checks, setup = report["checks"], report["setup"]
    cluster_costs_us = [
        usage["cpu_us_per_remote_operation"] or 0 for role, usage in report["roles"].items() if role != "load_generator"
    ]
    fields = {
        "goodput": round(report["goodput"]),
        "bound": round(report["bound"]["capacity"]),
        "running": format_number(report["mean_running_programs"]),
        "on_time": format_number(report["on_time_share"], 6),
        "added_ms": format_percentiles(report["added_latency_ms"]),
        "consumed": format_number(report["consumed_share"]),
        "rollbacks": report["rollback_count"],
        "jobs": report["job_count"],
        "refused": report["state_counts"].get("refused", 0),
        "cancelled": report["state_counts"].get("cancelled", 0),
        "checked": checks["answer_count"],
        "wrong": checks["wrong_count"] + checks["wrong_stream_count"],
        "failed": checks["failed_count"],
        "cpu_us": round(sum(cluster_costs_us)),
        "wait_s": format_percentiles(report.get("waits", {}).get("all", {}).get("wait_s"), "never"),
        "turnaround_s": format_percentiles(report["turnaround_s"]),
        "sampling_s": format_percentiles(report["sampling_s"]),
        "submit_s": format_percentiles(report["submit_latency_s"]),
        "deadlines": f"{report['deadline_met_count']}/{report['deadline_count']}",
        "cores/shards/workers/processes": "/".join(
            str(setup[f"{name}_count"]) for name in ("core", "shard", "worker", "process")
        ),
    }
    for role, usage in report["roles"].items():
        cpu_us = usage["cpu_us_per_remote_operation"] or 0
        fields[role] = f"{usage['cores']:.1f}/{cpu_us:.0f}/{usage['peak_rss_mib']:.0f}"
    if not report["is_correct"]:
        fields["error"] = repr(checks["messages"][0][:150])
    return " ".join(f"{name}={value}" for name, value in fields.items())


def run_configuration(name, options, bench_arguments):
    """Print the configuration's line, and return whether its checks and its audit passed."""
    started_at = time.monotonic()
    is_correct = False
    print(name, *bench_arguments, end=": ")
    with tempfile.TemporaryDirectory(prefix="qlease-") as directory:
        data_arguments = ["--data-dir", f"{directory}/data"]
        window_arguments = ["--duration", str(WARM_UP_S + options.window), "--warm-up", str(WARM_UP_S)]
        arguments = ["bench", *CONFIGURATIONS[name].split(), *window_arguments, *data_arguments, *bench_arguments]
        try:
            report = run_qlease(arguments, options.timeout)
            print(format_report(report), end=" ")
            is_clean = True
            if options.audit:
                audit = run_qlease(["audit", *data_arguments], options.timeout)
                is_clean = audit["is_clean"]
                print(f"violations={audit['violation_counts']} audited={audit['counts']}", end=" ")
            is_correct = report["is_correct"] and is_clean
        except RuntimeError as error:
            print(error, end=" ")
    print(f"elapsed_s={time.monotonic() - started_at:.0f}", flush=True)
    return is_correct


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options, after the names, go to `qlease bench`.", allow_abbrev=False
    )
    parser.add_argument("names", nargs="+", choices=CONFIGURATIONS)
    parser.add_argument("--window", type=int, default=60, help="measured seconds, after the warm-up [60]")
    parser.add_argument("--timeout", type=int, default=600, help="seconds for each run and each audit [600]")
    parser.add_argument("--audit", action="store_true", help="audit each run's data directory")
    options, bench_arguments = parser.parse_known_args()
    results = [run_configuration(name, options, bench_arguments) for name in options.names]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
