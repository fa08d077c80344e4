"""Goodput, refusals and fairness of a built-in workload in the simulator, where computation takes no time.

Besides the workload, one more user submits a Bell circuit four times a second. Prints one line of JSON.
"""

import argparse
import json

import msgspec
import numpy as np

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.job import SimulatedJob
from qlease.workloads.generation import FLOODING_USER, RECIPES, Phase, WorkloadOptions, generate_workload

BELL = Submission("H 0\nCX 0 1\nM 0 1", partition=(0, 1), shots=0)
BELL_INTERVAL_S = 0.25
# Of the Zipf users, those from this rank on are light.
FIRST_LIGHT_USER = "user-010"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=RECIPES)
    parser.add_argument("--topology", default="grid")
    parser.add_argument("--grid", type=int, nargs=2, default=(8, 12), metavar=("ROWS", "COLUMNS"))
    parser.add_argument("--load", type=float, default=1.1, help="the ordinary users' share of the workload's bound")
    parser.add_argument("--flood", type=float, default=0.0, help="one further user's share of the bound")
    parser.add_argument("--burst", type=int, default=0, help="programs that arrive at time zero")
    parser.add_argument("--users", type=int, default=300)
    parser.add_argument("--running", type=int, default=200, help="max_running_programs, and max_queued_programs")
    parser.add_argument("--warmup", type=float, default=6.0)
    parser.add_argument("--duration", type=float, default=12.0)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def summarize_jobs(jobs: list[SimulatedJob]) -> dict[str, float]:
    """Turnarounds are those of the completed programs."""
    statuses = [job.status for job in jobs if job.status and job.status.finished_at]
    times_s = [(status.finished_at or 0) - status.submitted_at for status in statuses] or [0.0]
    return {
        "submitted": len(jobs),
        "refused": sum(job.refusal is not None for job in jobs),
        "completed": len(statuses),
        "rollbacks": sum(job.status.rollback_count for job in jobs if job.status),
        "p50_s": round(float(np.median(times_s)), 2),
        "max_s": round(max(times_s), 2),
    }


def main() -> None:
    arguments = parse_arguments()
    rows, columns = arguments.grid
    load = arguments.load + arguments.flood
    options = WorkloadOptions(
        seed=arguments.seed,
        duration_s=arguments.duration,
        load=load,
        burst=arguments.burst,
        testbed=TestbedSpec(processor_count=rows * columns, links=build_grid_links(rows, columns)),
        topology=arguments.topology,
        user_count=arguments.users,
        concurrency=arguments.running,
        phases=(Phase(flood_share=arguments.flood / load),),
    )
    workload = generate_workload(arguments.workload, options)
    settings = Settings(max_running_programs=arguments.running, max_queued_programs=arguments.running)
    layout = build_layout(workload.testbed, coordinator_count=1, shard_count=1, settings=settings)
    cluster = SimulatedCluster(layout, arguments.seed)
    cluster.wait_until_ready()
    start_ns = cluster.time_ns
    for job in workload.jobs:
        submission = msgspec.structs.replace(job.submission, shots=0)
        cluster.submit(submission, job.user, at_ns=start_ns + round(job.at_s * SECOND))
    for at_s in np.arange(0, arguments.duration - 2, BELL_INTERVAL_S).tolist():
        cluster.submit(BELL, "bell", at_ns=start_ns + round(at_s * SECOND))
    cluster.run_until(start_ns + round(arguments.warmup * SECOND))
    first = cluster.get_cluster_status()
    cluster.run_until(start_ns + round(arguments.duration * SECOND))
    last = cluster.get_cluster_status()
    elapsed_s = last.time - first.time
    rates = {name: (count - first.counters.get(name, 0)) / elapsed_s for name, count in last.counters.items()}
    groups = {
        "bell": [job for job in cluster.jobs if job.user == "bell"],
        "light": [job for job in cluster.jobs if job.user >= FIRST_LIGHT_USER],
        "heavy": [job for job in cluster.jobs if "user" < job.user < FIRST_LIGHT_USER],
        "flood": [job for job in cluster.jobs if job.user == FLOODING_USER],
    }
    summary = {
        "goodput": round(rates["remote_operations"]),
        "pair_rate": round(rates["pairs_heralded"]),
        "running": last.running_count,
        "queued": last.queued_count,
        "deadlines_missed": last.counters.get("deadlines_missed", 0),
    }
    print(json.dumps(summary | {name: summarize_jobs(jobs) for name, jobs in groups.items() if jobs}))


if __name__ == "__main__":
    main()
