"""Measures a workload's peak goodput in the simulator, where computing takes no time and the network is a parameter.

Usage: python benchmarks/simulated_goodput.py WORKLOAD [--workers 16] [--latency-us 100] [--set KEY=JSON ...]

With `--one-core`, computing does take time: each node has its own one-core host, in a deployment of 5 coordinators.
"""

import argparse
import gc
import json
import time
from collections import Counter
from random import Random
from statistics import median

from qlease.model.settings import Settings
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.layout import get_role
from qlease.protocol.ledger_api import GetShardStatus, ShardStatus
from qlease.verify.host_costs import assign_cores
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.workloads.generation import WorkloadOptions, generate_workload

PROGRAM_COUNT = 200
ONE_CORE_ROLES = {"coordinator_count": 5, "shard_count": 5, "relay_count": 2}


def read_counters(cluster):
    counters = Counter()
    for group in cluster.groups[1:]:
        counters.update(cluster.call(group, GetShardStatus(), ShardStatus).counters)
    for name, host in cluster.simulator.hosts.items():
        counters[name] = host.core.busy_ns / SECOND if host.core else 0
    for name, traffic in cluster.get_traffic().items():
        counters[f"{get_role(name)}_frames"] += traffic.message_count
    counters["seconds"] = cluster.time_ns / SECOND
    return counters


def run_closed_loop(cluster, jobs, duration_s):
    """Keep `PROGRAM_COUNT` programs submitted. Each has its own user, so that fair shares do not matter."""
    end_ns = cluster.time_ns + duration_s * SECOND
    while cluster.time_ns < end_ns:
        for _ in range(PROGRAM_COUNT - sum(not job.is_done for job in cluster.jobs)):
            job = next(jobs)
            cluster.submit(job.submission, f"user-{len(cluster.jobs)}", expected=job.expected)
        cluster.simulator.run_for(20 * MILLISECOND)


def schedule_stall(cluster, random, rate):
    worker, simulator = random.choice(cluster.layout.list_workers()), cluster.simulator
    simulator.pause_node(worker, random.randint(5, 25) * MILLISECOND)
    simulator.schedule(
        cluster.time_ns + round(random.expovariate(rate) * SECOND), schedule_stall, cluster, random, rate
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--topology", default="grid")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--latency-us", type=int, default=100, help="one way; a quarter of it is jitter")
    parser.add_argument("--stall-rate", type=float, default=0, help="pauses of 5 to 25 ms, per worker and second")
    parser.add_argument("--one-core", action="store_true")
    parser.add_argument("--warm-up", type=float, default=1)
    parser.add_argument("--duration", type=float, default=2)
    parser.add_argument("--max-operations", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=JSON")
    arguments = parser.parse_args()
    gc.set_threshold(100_000, 50, 1000)
    sizes = {"min_operations": arguments.max_operations // 10, "max_operations": arguments.max_operations}
    count = PROGRAM_COUNT + round((arguments.warm_up + arguments.duration) * 100 * 20_000 / arguments.max_operations)
    options = WorkloadOptions(seed=arguments.seed, topology=arguments.topology, duration_s=0, burst=count, **sizes)
    workload = generate_workload(arguments.workload, options)
    settings = Settings(**{key: json.loads(value) for key, value in (item.split("=") for item in arguments.set)})
    roles = ONE_CORE_ROLES if arguments.one_core else {"coordinator_count": 1}
    layout = build_layout(workload.testbed, arguments.workers, settings=settings, **roles)
    jitter_ns = arguments.latency_us * MICROSECOND // 4
    cluster = SimulatedCluster(layout, arguments.seed, latency_ns=3 * jitter_ns, jitter_ns=jitter_ns)
    if arguments.stall_rate:
        schedule_stall(cluster, Random(arguments.seed), arguments.stall_rate * layout.worker_count)
    if arguments.one_core:
        assign_cores(cluster.simulator, {name: name for name in cluster.simulator.hosts})
    cluster.run_until(SECOND)
    jobs = iter(workload.jobs)
    run_closed_loop(cluster, jobs, arguments.warm_up)
    first, start_s = read_counters(cluster), time.process_time()
    run_closed_loop(cluster, jobs, arguments.duration)
    counts = read_counters(cluster) - first
    finished = [job for job in cluster.jobs if job.is_done and job.status and job.status.counts]
    assert all(list(job.status.counts) == [job.expected] for job in finished if job.expected), "wrong answer"
    print(
        f"{counts['remote_operations'] / counts['seconds']:,.0f} remote operations/s, "
        f"{counts['pairs_consumed'] / counts['seconds']:,.0f} pairs/s, "
        f"{counts['pairs_consumed'] / counts['pairs_heralded']:.1%} consumed, {counts['rollbacks']} rollbacks, "
        f"{len(finished)} right answers, "
        f"{counts['worker_frames'] / counts['seconds'] / layout.worker_count:,.0f} frames/s per worker, "
        f"{counts['relay_frames'] / counts['seconds']:,.0f} from the relay, "
        f"{1e6 * (time.process_time() - start_s) / counts['remote_operations']:.0f} us of CPU time per operation"
    )
    if arguments.one_core:
        leaders = list(map(cluster.find_leader, cluster.groups[1:]))
        for role, names in (("workers", layout.list_workers()), ("relays", layout.list_relays()), ("leaders", leaders)):
            print(f"{role}: {median(counts[name] for name in names) / counts['seconds']:.0%} busy")


if __name__ == "__main__":
    main()
