"""Prints where the time of a run on several hosts went: that of the programs, and that of the hosts by role.

Usage: python benchmarks/time_breakdown.py CLUSTER_JSON --records FILE... --hosts HOST.jsonl...

The records are those of `qlease bench --save`, and each HOST.jsonl is from host_times.py on the host of that name.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np

from qlease.benchmark.records import merge_runs, read_run
from qlease.cluster.config import read_config
from qlease.protocol.layout import get_node_index, get_role

PHASES = {
    "Submit: compile, admit, commit": "submit_latency_s",
    "Queue": "queued_s",
    "Run, to the last committed result": "running_s",
    "The least that physics allows for it": "min_running_s",
    "Sample": "sampling_s",
    "Wait": "wait_s",
}
QUANTILES = (0.5, 0.9, 0.99, 1)


def print_table(header, rows):
    for cells in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, cells)), "|")
    print()


def print_program_times(jobs):
    """The last column is the mean of the programs whose wait is in the slowest 1%. Unknown phases are omitted."""
    jobs_by_class, rows = defaultdict(list), []
    for job in jobs:
        jobs_by_class[job.program_class].append(job)
    for name, members in sorted(jobs_by_class.items()):
        completed = sorted((job for job in members if np.isfinite(job.wait_s)), key=lambda job: job.wait_s)
        label = f"{name}: {len(completed):,} of {len(members):,}"
        for phase, field in PHASES.items() if completed else ():
            values = np.array([value for job in completed if (value := getattr(job, field)) is not None])
            if not values.any():
                continue
            figures = (*np.quantile(values, QUANTILES), values[-max(len(values) // 100, 1) :].mean())
            rows.append([label, phase, *(f"{figure:.2f}" for figure in figures)])
            label = ""
    print_table(["Completed programs", "Phase, s", "Median", "90%", "99%", "Last", "Slowest 1%"], rows)


def describe_node(layout, name):
    """A replica counts as a leader if its group prefers it."""
    match get_role(name):
        case "worker" if layout.regional_controllers and get_node_index(name) == layout.controller:
            return "backbone"
        case "worker":
            return "executor" if get_node_index(name) in layout.processor_workers else "controller"
        case "ledger":
            return "shard leader" if layout.rank_ledger_replicas(get_node_index(name))[0] == name else "shard follower"
        case "scheduler" if layout.rank_schedulers(get_node_index(name))[0] != name:
            return "standby scheduler"
        case role:
            return role


def measure_host_rates(path, start_time, end_time):
    """Return each counter's increase per second between two Unix times, or None without two samples."""
    samples = [row for row in map(json.loads, path.read_text().splitlines()) if start_time <= row["time"] <= end_time]
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]
    rates = {key: (last[key] - first[key]) / (last["time"] - first["time"]) for key in first}
    return rates | {"own": rates["user"] - rates["foreign"], "busy": rates["user"] + rates["kernel"] + rates["steal"]}


def print_host_times(config, paths, start_time, end_time):
    nodes_by_host, rates_by_kind, rows = config.group_nodes_by_host(), defaultdict(list), []
    for path in paths:
        if path.stem in nodes_by_host and (rates := measure_host_rates(path, start_time, end_time)):
            kinds = {describe_node(config.layout, name) for name in nodes_by_host[path.stem]} - {"standby scheduler"}
            rates_by_kind[", ".join(sorted(kinds)) or "standby scheduler"].append(rates)
    for kind, hosts in sorted(rates_by_kind.items()):
        means = {key: np.mean([rates[key] for rates in hosts]) for key in hosts[0]}
        shares = [f"{100 * means[key]:.0f}" for key in ("own", "kernel", "foreign", "disk", "steal", "idle")]
        busy_shares = np.quantile([rates["busy"] for rates in hosts], (0.5, 0.9, 1))
        busy_text = "; ".join(f"{100 * share:.0f}" for share in busy_shares)
        rows.append([kind, len(hosts), *shares, busy_text, f"{means['segments']:,.0f}"])
    states = ["Computing, %", "Kernel", "Other processes", "Disk wait", "Hypervisor", "Idle"]
    print_table(["Roles", "Hosts", *states, "Not idle: median; 90%; busiest", "TCP segments/s"], rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--records", type=Path, nargs="+", required=True)
    parser.add_argument("--hosts", type=Path, nargs="*", default=[])
    arguments = parser.parse_args()
    run = merge_runs(list(map(read_run, arguments.records)))
    start_s, end_s, _ = run.steady_window
    print_program_times([job for job in run.load.jobs if start_s <= job.at_s <= end_s])
    config = read_config(arguments.cluster_file)
    print_host_times(config, arguments.hosts, run.started_at + start_s, run.started_at + end_s)


if __name__ == "__main__":
    main()
