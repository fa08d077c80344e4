"""Measures a workload's peak goodput in the simulator, where computing takes no time and the network is a parameter.

Usage: python benchmarks/simulated_goodput.py WORKLOAD [--workers 16] [--latency-us 100] [--set KEY=JSON ...]

With `--one-core`, computing does take time: each node has its own one-core host, in a deployment of 5 coordinators.
"""

import argparse
import gc
import json
import time
from random import Random
from statistics import median

from qlease.model.settings import Settings
from qlease.model.testbed_file import load_testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import build_layout
from qlease.verify.simulated_goodput import create_cluster, measure_goodput
from qlease.workloads.generation import WorkloadOptions, generate_workload


def schedule_stall(cluster, random, rate):
    worker, simulator = random.choice(cluster.layout.list_workers()), cluster.simulator
    simulator.pause_node(worker, random.randint(5, 25) * MILLISECOND)
    simulator.schedule(
        cluster.time_ns + round(random.expovariate(rate) * SECOND), schedule_stall, cluster, random, rate
    )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--testbed", default="reference")
    parser.add_argument("--topology", default="grid")
    parser.add_argument("--programs", type=int, default=200, help="programs that are kept submitted")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--regions", type=int, help="by default, as a cluster chooses")
    parser.add_argument("--latency-us", type=int, default=100, help="one way; a quarter of it is jitter")
    parser.add_argument("--stall-rate", type=float, default=0, help="pauses of 5 to 25 ms, per worker and second")
    parser.add_argument("--one-core", action="store_true")
    parser.add_argument("--shards", type=int, default=5, help="with --one-core")
    parser.add_argument("--relays", type=int, default=2, help="per coordinator, with --one-core")
    parser.add_argument("--warm-up", type=float, default=1)
    parser.add_argument("--duration", type=float, default=2)
    parser.add_argument("--max-operations", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=JSON")
    return parser.parse_args()


def print_host_figures(cluster, measurement):
    operation_count, layout = max(measurement.counters["remote_operations"], 1), cluster.layout
    frames = ", ".join(f"{role} {count / operation_count:.2f}" for role, count in measurement.frame_counts.items())
    print(f"{measurement.frames_per_operation:.2f} frames per operation, by sender: {frames}")
    leaders = filter(None, map(cluster.find_leader, cluster.groups[1:]))
    for role, names in (("workers", layout.list_workers()), ("relays", layout.list_relays()), ("leaders", leaders)):
        shares = [measurement.busy_shares[name] for name in names]
        print(f"{role}: {median(shares):.0%} busy, at most {max(shares):.0%}")


def main():
    arguments = parse_arguments()
    gc.set_threshold(100_000, 50, 1000)
    program_rate = 100 * 20_000 / arguments.max_operations
    options = WorkloadOptions(
        seed=arguments.seed,
        testbed=load_testbed(arguments.testbed),
        topology=arguments.topology,
        duration_s=0,
        burst=arguments.programs + round((arguments.warm_up + arguments.duration) * program_rate),
        min_operations=arguments.max_operations // 10,
        max_operations=arguments.max_operations,
    )
    workload = generate_workload(arguments.workload, options)
    settings = Settings(**{key: json.loads(value) for key, value in (item.split("=") for item in arguments.set)})
    roles = {"coordinator_count": 1}
    if arguments.one_core:
        roles = {"coordinator_count": 5, "shard_count": arguments.shards, "relay_count": arguments.relays}
    layout = build_layout(workload.testbed, arguments.workers, True, arguments.regions, settings=settings, **roles)
    cluster = create_cluster(layout, arguments.seed, arguments.latency_us, arguments.one_core)
    if arguments.stall_rate:
        schedule_stall(cluster, Random(arguments.seed), arguments.stall_rate * layout.worker_count)
    start_s = time.process_time()
    measurement = measure_goodput(cluster, workload.jobs, arguments.programs, arguments.warm_up, arguments.duration)
    counters = measurement.counters
    print(
        f"{measurement.goodput:,.0f} remote operations/s, "
        f"{counters['pairs_consumed'] / measurement.duration_s:,.0f} pairs/s, "
        f"{counters['pairs_consumed'] / max(counters['pairs_heralded'], 1):.1%} consumed, "
        f"{counters['rollbacks']} rollbacks, {measurement.answer_count} right answers, "
        f"simulated in {time.process_time() - start_s:.0f} s of CPU time"
    )
    if arguments.one_core:
        print_host_figures(cluster, measurement)


if __name__ == "__main__":
    main()
