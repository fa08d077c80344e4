"""Backup and restore of a cluster whose programs, counts and outputs are stored as blobs of several pieces."""

import random

import numpy as np
import pytest
import stim

from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.launcher import start_cluster
from tests.cluster.harness import OPTIONS, connect, wait_until

pytestmark = pytest.mark.cluster

QUBIT_COUNT = 40
UNIFORM_BITS = "H {0}\nM {0}".format(" ".join(map(str, range(QUBIT_COUNT))))
REPETITION_CODE = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=30, before_measure_flip_probability=0.1
)


def build_long_program(gate_count=120_000):
    """Return a circuit that compresses badly and takes seconds, and its only outcome."""
    generator, bits, lines = (
        random.Random(1),
        [1] * QUBIT_COUNT,
        [f"qreg q[{QUBIT_COUNT}]; creg c[{QUBIT_COUNT}]; x q;"],
    )
    for _ in range(gate_count):
        control, target = generator.sample(range(QUBIT_COUNT), 2)
        lines.append(f"cx q[{control}], q[{target}];")
        bits[target] ^= bits[control]
    lines.insert(len(lines) // 2, "delay[800ms] q;")
    header = 'OPENQASM 3.0; include "stdgates.inc";'
    return "\n".join([header, *lines, "measure q -> c;"]), "".join(map(str, reversed(bits)))


def test_online_and_offline_backups_restore_large_programs_counts_and_outputs(tmp_path):
    source, expected_bits = build_long_program()
    with start_cluster(tmp_path / "original", OPTIONS) as cluster, connect(cluster) as client:
        counts_job, code_job = client.submit(UNIFORM_BITS, shots=30_000), client.submit(REPETITION_CODE, shots=50_000)
        counts_status, code_status = counts_job.result(), code_job.result()
        assert min(counts_status.outputs["counts"], code_status.outputs["detection_events.npz"]) > 1 << 18
        events = code_job.fetch_detection_events()
        running_job = client.submit(source, partition=[0] * QUBIT_COUNT, shots=10, ideal=True, optimize=False)
        wait_until(lambda: running_job.get_status().acknowledged_operation_count)
        first_results = list(running_job.stream_results(follow=False))
        create_backup(cluster, tmp_path / "online")
        assert running_job.get_status().state == "running"
    create_backup(cluster, tmp_path / "offline")

    for name in ("online", "offline"):
        restore_backup(tmp_path / name, tmp_path / f"restored-{name}")
        with start_cluster(tmp_path / f"restored-{name}", OPTIONS) as restored, connect(restored) as client:
            assert client.get_job(counts_job.id).result().counts == counts_status.counts
            assert all(map(np.array_equal, client.get_job(code_job.id).fetch_detection_events(), events))
            status = (job := client.get_job(running_job.id)).result()
            assert status.counts == {expected_bits: 10} and status.rollback_count > 0
            results = list(job.stream_results())
            assert results[: len(first_results)] == first_results
            assert sorted(result.operation for result in results) == list(range(status.operation_count))
