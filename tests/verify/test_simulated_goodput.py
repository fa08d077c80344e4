"""Goodput and frames of the `reference` testbed on one-core hosts. Time is virtual, so the figures repeat exactly.

The limits are 10 to 15% from the present figures. Tighten them when the data plane improves.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from qlease.model.errors import QleaseError
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed
from qlease.verify.simulated_cluster import build_layout
from qlease.verify.simulated_goodput import create_cluster, measure_goodput
from qlease.workloads.bounds import TestbedCapacity
from qlease.workloads.generation import WorkloadOptions, generate_workload

REFERENCE, SMALL = BUILT_IN_TESTBEDS["reference"], BUILT_IN_TESTBEDS["small"]


def generate_jobs(name, testbed, job_count, operation_count):
    sizes = {"min_operations": operation_count // 2, "max_operations": operation_count}
    return generate_workload(name, WorkloadOptions(testbed=testbed, duration_s=0, burst=job_count, **sizes)).jobs


def create_hosts(testbed, worker_count):
    layout = build_layout(testbed, worker_count, coordinator_count=5, shard_count=5, relay_count=2)
    return create_cluster(layout, seed=1, latency_us=800, has_one_core_hosts=True)


def pin_at_distance(jobs, hop_count):
    pairs = np.argwhere(TestbedCapacity(Testbed(REFERENCE)).hop_counts == hop_count)
    for job, ends in zip(jobs, np.random.default_rng(1).choice(pairs, len(jobs)), strict=True):
        parts = np.unique(job.submission.partition, return_inverse=True)[1]
        yield replace(job, submission=replace(job.submission, partition=tuple(ends[parts].tolist())))


def test_one_hop_goodput_and_frames_with_many_workers_per_relay():
    jobs = generate_jobs("adjacent", REFERENCE, 400, 2000)
    measurement = measure_goodput(create_hosts(REFERENCE, 48), jobs, 150, warm_up_s=0.5, duration_s=0.3)
    assert measurement.goodput > 66_000
    assert measurement.frames_per_operation < 1.7
    assert measurement.counters["rollbacks"] == 0
    assert measurement.answer_count > 0


def test_six_hop_goodput_and_frames():
    jobs = pin_at_distance(generate_jobs("pinned", REFERENCE, 400, 400), 6)
    measurement = measure_goodput(create_hosts(REFERENCE, 24), jobs, 60, warm_up_s=0.6, duration_s=0.6)
    assert measurement.goodput > 2_700
    assert measurement.frames_per_operation < 27
    assert measurement.counters["pairs_consumed"] >= 6 * measurement.counters["remote_operations"]
    assert measurement.counters["rollbacks"] == 0
    assert measurement.answer_count > 0


def measure_small_testbed(jobs):
    return measure_goodput(create_hosts(SMALL, 2), jobs, 2, warm_up_s=0, duration_s=0.5)


def test_measurement_repeats_exactly():
    jobs = generate_jobs("adjacent", SMALL, 30, 400)
    assert measure_small_testbed(jobs) == measure_small_testbed(jobs)


def test_wrong_answer_fails_the_measurement():
    jobs = [replace(job, expected="0") for job in generate_jobs("adjacent", SMALL, 30, 400)]
    with pytest.raises(QleaseError, match="expected 0"):
        measure_small_testbed(jobs)
