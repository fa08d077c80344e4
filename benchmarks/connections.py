"""Counts each node's busy peers and open connections after many programs on a whole cluster in the simulator.

The layout and all but one setting are the planner's for one-core hosts. Connections follow programs and not
operations, so the programs are very short. The run starts as many as full load does in `--seconds`, and no
connection closes.

Usage: python benchmarks/connections.py PROCESSORS [--seconds 40] [--workload adjacent]
"""

import argparse
import gc
import statistics
from collections import Counter, defaultdict
from random import Random

import msgspec

from qlease.cluster.deployment.cost_model import compute_link_goodput
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.options import ClusterOptions
from qlease.compiler.pipeline import compile_submission
from qlease.model.testbed import Testbed, TestbedSpec, build_grid_links
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.layout import get_role
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.workloads.generation import WorkloadOptions, generate_workload

OPERATION_COUNT = 100
ROW_COUNT = 8
HOSTS_PER_PROCESSOR = 3.1
# This keeps about 1.2 programs running for each processor.
ARRIVALS_PER_PROCESSOR_PER_S = 5
FULL_LOAD_STARTS_PER_PROCESSOR_PER_S = 100 / 320
DISTINCT_PROGRAM_COUNT = 200
USER_COUNT = 300


def plan_layout(processor_count):
    spec = TestbedSpec(processor_count=processor_count, links=build_grid_links(ROW_COUNT, processor_count // ROW_COUNT))
    hosts = [Host(f"host-{index}", 1, 4) for index in range(round(HOSTS_PER_PROCESSOR * processor_count))]
    return plan_deployment(hosts, ClusterOptions(testbed=spec), compute_link_goodput(spec)).layout


def compile_programs(name, spec):
    sizes = {"min_operations": OPERATION_COUNT, "max_operations": OPERATION_COUNT}
    options = WorkloadOptions(testbed=spec, burst=DISTINCT_PROGRAM_COUNT, duration_s=0, **sizes)
    submissions = (msgspec.structs.replace(job.submission, shots=0) for job in generate_workload(name, options).jobs)
    testbed = Testbed(spec)
    return [compile_submission(submission, testbed) for submission in submissions]


def run_load(cluster, programs, full_load_s):
    """Submit Poisson arrivals. Return, by pair of nodes, the time of their last frame."""
    last_frames_ns, random = {}, Random(1)

    def record_frame(source, destination, payload):
        last_frames_ns[(source, destination) if source < destination else (destination, source)] = cluster.time_ns
        return payload

    cluster.wait_until_ready()
    cluster.simulator.interceptor = record_frame
    processor_count = cluster.layout.testbed.processor_count
    rate = ARRIVALS_PER_PROCESSOR_PER_S * processor_count
    for _ in range(round(FULL_LOAD_STARTS_PER_PROCESSOR_PER_S * full_load_s * processor_count)):
        cluster.submit(random.choice(programs), f"user-{random.randrange(USER_COUNT)}")
        cluster.simulator.run_for(round(random.expovariate(rate) * SECOND))
    return last_frames_ns


def count_peers(last_frames_ns, since_ns):
    """Return, by node, the peers since `since_ns`. The simulator has one client in place of gateways and samplers."""
    pairs = (pair for pair, time_ns in last_frames_ns.items() if time_ns >= since_ns)
    return Counter(name for pair in pairs if "gateway" not in map(get_role, pair) for name in pair)


def print_report(cluster, last_frames_ns):
    layout, leaders = cluster.layout, set(map(cluster.find_leader, cluster.groups))
    counts = [count_peers(last_frames_ns, since_ns) for since_ns in (cluster.time_ns - 200 * MILLISECOND, 0)]
    names_by_role = defaultdict(list)
    for name in counts[1]:
        names_by_role[get_role(name) + " leader" * (name in leaders)].append(name)
    completed_count = sum(job.is_done and job.refusal is None for job in cluster.jobs)
    print(f"{layout.worker_count} workers, {layout.shard_count} shards, {completed_count} programs completed")
    for role, names in sorted(names_by_role.items()):
        busy, open_ = ([peers[name] for name in names] for peers in counts)
        print(
            f"{role:15} busy peers: mean {statistics.mean(busy):.0f}, most {max(busy)}; "
            f"open connections: mean {statistics.mean(open_):.0f}, most {max(open_)}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("processors", type=int, help=f"a multiple of {ROW_COUNT}")
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--workload", default="adjacent")
    arguments = parser.parse_args()
    # Full collections of the whole cluster's heap are slow.
    gc.set_threshold(100_000, 50, 1000)
    layout = plan_layout(arguments.processors)
    cluster = SimulatedCluster(layout, 1, latency_ns=1300 * MICROSECOND)
    programs = compile_programs(arguments.workload, layout.testbed)
    print_report(cluster, run_load(cluster, programs, arguments.seconds))


if __name__ == "__main__":
    main()
