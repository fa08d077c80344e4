"""Runs programs one at a time on an idle cluster, and prints their turnarounds from submission to the last result.

It uses only what every release has, so it can time an older checkout too.

Usage: [SEED=N] python benchmarks/alone.py [WORKLOAD ...]
"""

import os
import sys
import tempfile

import msgspec
import numpy as np

import qlease
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.program import Submission
from qlease.workloads.circuits import PartLayout, build_mirror_circuit
from qlease.workloads.generation import WorkloadOptions, generate_workload

PROGRAM_COUNT = 4
SEED = int(os.environ.get("SEED", "5"))


def generate_programs(name):
    """Yield (submission fields, expected bitstring). `wide` has 2 parts of 64 qubits, which keep their link busy."""
    if name == "wide":
        random, layout = np.random.default_rng(SEED), PartLayout(2, 64, [(0, 1)])
        for _ in range(PROGRAM_COUNT):
            circuit = build_mirror_circuit(random, layout, 3000, is_clifford=True, condition_count=0)
            fields = {"source": circuit.source, "partition": layout.list_parts(), "shots": 128, "ideal": True}
            yield fields | ({"optimize": False} if hasattr(Submission, "optimize") else {}), circuit.expected
        return
    options = WorkloadOptions(seed=SEED, duration_s=0, burst=PROGRAM_COUNT, max_operations=5000)
    for job in generate_workload(name, options).jobs:
        yield msgspec.to_builtins(job.submission), job.expected


def measure_workload(client, name):
    turnarounds_s, sampling_s = [], 0
    for fields, expected in generate_programs(name):
        status = client.submit(fields.pop("source"), **fields).result()
        assert list(status.counts) == [expected]
        turnarounds_s.append(status.operations_finished_at - status.submitted_at)
        sampling_s += status.finished_at - status.operations_finished_at
    each = " ".join(f"{turnaround_s:.3f}" for turnaround_s in turnarounds_s)
    print(f"{name}: {sum(turnarounds_s):.3f} s in all ({each}), sampling {sampling_s:.3f} s", flush=True)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(directory, ClusterOptions(is_owned=True)) as cluster,
        qlease.Client(cluster.urls, token=cluster.admin_token) as client,
    ):
        for workload in sys.argv[1:] or ("adjacent", "all-pairs", "deep", "pinned", "wide"):
            measure_workload(client, workload)
