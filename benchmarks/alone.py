"""Runs programs one at a time on an idle cluster, and compares each turnaround with the program's own lower bound.

Usage: python benchmarks/alone.py [WORKLOAD ...]
"""

import sys
import tempfile
from collections import Counter

import msgspec

import qlease
from qlease.benchmark.generation import WorkloadOptions, generate_workload
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.timing import RuntimeDelays, compute_route_timing

TESTBED = Testbed(TestbedSpec())


def compute_bound_s(results):
    """Return max(critical path, busiest link's generation time, 1 s) on the routes that the program took."""
    spec = TESTBED.processors[0]
    link = TESTBED.links[0]
    finished_ns, link_pair_counts = Counter(), Counter()
    for result in results:
        duration_ns = spec.measurement_duration_ns if result.name == "measure" else spec.gate_duration_ns
        if result.route:
            timing = compute_route_timing(TESTBED, result.route, RuntimeDelays(0))
            slowest_hop_ns = sum(link.mean_generation_ns / count for count in range(1, len(result.route)))
            duration_ns = link.delay_ns + slowest_hop_ns + timing.propagation_ns + timing.feed_forward_ns
            link_pair_counts.update(TESTBED.list_route_links(result.route))
        end_ns = max(finished_ns[qubit] for qubit in result.qubits) + duration_ns
        for qubit in result.qubits:
            finished_ns[qubit] = end_ns
    return max(*finished_ns.values(), max(link_pair_counts.values()) * link.mean_generation_ns, 1e9) / 1e9


def measure_workload(client, name):
    options = WorkloadOptions(seed=5, duration_s=0, burst=4, max_operations=5000)
    ratios = []
    for job in generate_workload(name, options).jobs:
        fields = msgspec.to_builtins(job.submission)
        program = client.submit(fields.pop("source"), **fields)
        status = program.result()
        assert list(status.counts) == [job.expected]
        ratios.append((status.operations_finished_at - status.submitted_at) / compute_bound_s(program.stream_results()))
    print(name, *(f"{ratio:.2f}" for ratio in sorted(ratios)), flush=True)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(directory, ClusterOptions(is_owned=True)) as cluster,
        qlease.Client(cluster.urls, token=cluster.admin_token) as client,
    ):
        for workload in sys.argv[1:] or ("adjacent", "all-pairs", "deep", "pinned"):
            measure_workload(client, workload)
