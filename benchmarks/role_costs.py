"""Counts the CPU time, system calls, fsyncs and bytes of each role of a local cluster, per operation and per program.

Usage: python benchmarks/role_costs.py WORKLOAD [--window 20] [--set KEY=VALUE ...] [options of `qlease bench`]

WORKLOAD is a built-in one, `bell` for Bell circuits at `--rate`, or `idle` for the cost per second without load.
System calls are counted only if `perf stat` may read tracepoints, and fsyncs only on ext4.
journal/roofline-0.7.md has the results.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from random import Random

import psutil

from qlease.benchmark.processes import find_leader_pids, find_process_trees
from qlease.benchmark.runner import open_local_cluster
from qlease.client.client import Client
from qlease.cluster.options import ClusterOptions, count_usable_cores, parse_setting_overrides

BELL_PATH = Path(__file__).parents[1] / "examples" / "bell.qasm"
# The file system's tracepoint also counts the log's writes with O_DSYNC.
TRACEPOINTS = {"raw_syscalls:sys_enter": "system calls", "ext4:ext4_sync_file_enter": "fsyncs"}
COLUMNS = ("CPU us", "kernel us", "system calls", "fsyncs", "wakeups", "bytes written", "bytes to disk")


def write_bell_workload(directory, rate, duration_s):
    shutil.copy(BELL_PATH, directory)
    random = Random(1)
    times_s = sorted(random.uniform(0, duration_s) for _ in range(round(rate * duration_s)))
    fields = {"circuit": BELL_PATH.name, "optimize": True}
    lines = [json.dumps({"at_s": at_s, "user": random.randrange(50), **fields}) for at_s in times_s]
    (directory / "jobs.jsonl").write_text("\n".join(lines))


def read_role_counters(cluster, leader_pids):
    """A fork server also counts its exited children, except in `wakeups`. Writes go to files, pipes and sockets."""
    counters = defaultdict(Counter)
    for tree in find_process_trees(cluster, leader_pids):
        for pid in tree.pids:
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                times, io_counters = process.cpu_times(), process.io_counters()
                counters[tree.role].update(
                    {
                        "CPU us": 1e6 * sum(times[:4]),
                        "kernel us": 1e6 * (times.system + times.children_system),
                        "wakeups": process.num_ctx_switches().voluntary,
                        "bytes written": io_counters.write_chars,
                        "bytes to disk": io_counters.write_bytes,
                    }
                )
    return counters


def start_tracepoint_counter(pids):
    command = ["perf", "stat", "-x,", "-e", ",".join(TRACEPOINTS), "-p", ",".join(map(str, pids))]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True) if shutil.which("perf") else None


def stop_tracepoint_counter(process):
    counters = Counter()
    if process is not None:
        process.send_signal(signal.SIGINT)
        for fields in (line.split(",") for line in process.communicate()[1].splitlines()):
            if fields[0].isdigit():
                counters[TRACEPOINTS[fields[2]]] += int(fields[0])
    return counters


def measure_window(cluster, client, window_s):
    """Return each role's counters, and the cluster's, as increases over `window_s`."""
    leader_pids, role_pids = find_leader_pids(cluster), defaultdict(list)
    for tree in sorted(find_process_trees(cluster, leader_pids)):
        role_pids[tree.role] += tree.pids
    tracers = {role: start_tracepoint_counter(pids) for role, pids in role_pids.items()}
    first, first_totals = read_role_counters(cluster, leader_pids), Counter(client.get_cluster_status()["counters"])
    time.sleep(window_s)
    last, totals = read_role_counters(cluster, leader_pids), Counter(client.get_cluster_status()["counters"])
    increases = {role: last[role] - first[role] + stop_tracepoint_counter(tracer) for role, tracer in tracers.items()}
    if find_leader_pids(cluster) != leader_pids:
        print("warning: a leader changed during the window")
    return increases, totals - first_totals


def print_table(unit, role_counters, divisor):
    print(f"\n| Per {unit} | {' | '.join(COLUMNS)} |\n|{'---|' * (len(COLUMNS) + 1)}")
    for role, counters in (role_counters | {"total": sum(role_counters.values(), Counter())}).items():
        cells = (f"{float(f'{counters[name] / divisor:.3g}'):,.9g}" if name in counters else "-" for name in COLUMNS)
        print(f"| {role} | {' | '.join(cells)} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload")
    parser.add_argument("--rate", type=float, default=10, help="programs per second")
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--window", type=float, default=20)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments, bench_arguments = parser.parse_known_args()
    options = ClusterOptions(setting_overrides=parse_setting_overrides(arguments.set), is_owned=True)
    duration_s = arguments.warm_up + arguments.window + 4
    with (
        open_local_cluster(options, None) as cluster,
        Client(cluster.urls, cluster.admin_token) as client,
        tempfile.TemporaryDirectory() as directory,
    ):
        layout = cluster.layout
        print(
            f"{count_usable_cores()} cores, {layout.coordinator_count} coordinators, {layout.shard_count} shards, "
            f"{layout.worker_count} workers"
        )
        if arguments.workload == "idle":
            time.sleep(arguments.warm_up)
            print_table("second", measure_window(cluster, client, arguments.window)[0], arguments.window)
            return 0
        source = [arguments.workload, "--rate", str(arguments.rate), "--duration", str(duration_s)]
        if arguments.workload == "bell":
            write_bell_workload(Path(directory), arguments.rate, duration_s)
            source = [directory]
        command = [sys.executable, "-m", "qlease", "bench", *source, "--json", *bench_arguments]
        environment = os.environ | {"QLEASE_URL": ",".join(cluster.urls), "QLEASE_TOKEN": cluster.admin_token}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as bench:
            while bench.poll() is None and not client.get_cluster_status()["counters"].get("remote_operations"):
                time.sleep(0.2)
            time.sleep(arguments.warm_up)
            role_counters, totals = measure_window(cluster, client, arguments.window)
            output = bench.communicate()[0]
    if bench.returncode == 0:
        report = json.loads(output)
        print({name: round(count / arguments.window, 1) for name, count in totals.items()}, "per second")
        print(report["state_counts"], f"{report['checks']['answer_count']} answers checked")
        print_table("remote operation", role_counters, totals["remote_operations"])
        print_table("program", role_counters, max(totals["programs_completed"], 1))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
