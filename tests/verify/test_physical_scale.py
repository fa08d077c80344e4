"""The physics follows from the declared durations alone: textbook rates, and the same fidelity at any scale."""

import math
from statistics import mean

import pytest

import qlease
from qlease.analysis.virtual import VirtualCluster
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import SECOND
from tests.verify.harness import build_line_testbed
from tests.verify.test_lone_programs import INSTANT_DEVICES, build_chains, scale_durations, start_cluster

FAST_TESTBED = TestbedSpec(
    processor_count=2,
    links=((0, 1),),
    success_probability=0.5,
    pair_lifetime_ms=10,
    attempt_period_us=1,
    memory_coherence_ms=0.1,
    gate_duration_us=0.03,
    measurement_duration_us=0.3,
    link_delay_us=0.15,
    coordinator_round_trip_ms=(0.001, 0.001),
)


def run_chain(testbed, worker_count, length, local_gates="", seed=0, **fields):
    cluster = start_cluster(testbed, worker_count, seed)
    job = cluster.submit(build_chains((0, testbed.processor_count - 1), length, 1, local_gates, **fields))
    assert cluster.run_until_done(3600 * SECOND)
    return job, [result for result in cluster.read_results(job) if result.pairs] if job.status else []


@pytest.mark.parametrize(
    ("hop_count", "worker_count", "expected_ms"), [(2, 1, 45), (2, None, 45), (4, 1, 238), (4, 3, 238)]
)
def test_uncontended_route_matches_the_rate_of_swap_asap(hop_count, worker_count, expected_ms):
    fields = {"success_probability": 0.005, "memory_loss_probability": 0, "coordinator_round_trip_ms": (0, 0)}
    testbed = build_line_testbed(hop_count + 1, pair_lifetime_ms=10, **fields, **INSTANT_DEVICES)
    job, results = run_chain(testbed, worker_count, 300)
    assert job.status.rollback_count == 0
    assert 1e3 * job.status.physical_time_s / len(results) == pytest.approx(expected_ms, rel=0.2)


@pytest.mark.parametrize("worker_count", [1, 2])
def test_fast_hardware_has_its_declared_fidelity(worker_count):
    _, results = run_chain(FAST_TESTBED, worker_count, 100)
    assert mean(result.fidelity for result in results) == pytest.approx(0.983, abs=0.001)


@pytest.mark.cluster
def test_fast_hardware_has_its_declared_fidelity_on_a_cluster_of_processes():
    with qlease.LocalCluster(FAST_TESTBED) as cluster:
        job = cluster.submit(build_chains((0, 1), 100))
        fidelities = [result.fidelity for result in job.stream_results() if result.pairs]
    assert (len(fidelities), mean(fidelities)) == (100, pytest.approx(0.983, abs=0.001))


def build_noisy_testbed(hop_count, factor):
    return scale_durations(build_line_testbed(hop_count + 1, t1_ms=900, t2_ms=600, memory_coherence_ms=100), factor)


def measure_physics(hop_count, factor, length):
    """Return the duration, the pairs' fidelity and an idle qubit's decay, for a chain that waits for every frame."""
    chain = "cx q[0],q[1]; t q[1];" * length
    source = f'include "qelib1.inc"; qreg q[3]; creg c[1]; x q[2]; {chain} cz q[1],q[2]; measure q[2] -> c[0];'
    submission = Submission(source, partition=(0, hop_count, hop_count), pinned=True, executions=1, shots=4000, seed=1)
    job = VirtualCluster(build_noisy_testbed(hop_count, factor)).submit(submission)
    fidelities = job.fetch_record().results["fidelity"].dropna()
    return job.last_status.physical_time_s / factor, mean(fidelities), job.last_status.counts["0"] / 4000


@pytest.mark.parametrize("hop_count", [1, 3])
@pytest.mark.parametrize(("factor", "length"), [(1e-3, 80), (0.1, 20), (1e3, 2)])
def test_virtual_clock_gives_the_same_physics_at_any_scale(hop_count, factor, length):
    duration_s, fidelity, zero_share = measure_physics(hop_count, factor, length)
    expected_duration_s, expected_fidelity, expected_zero_share = measure_physics(hop_count, 1, length)
    assert duration_s == pytest.approx(expected_duration_s, rel=0.01)
    assert fidelity == pytest.approx(expected_fidelity, abs=0.001)
    assert zero_share == pytest.approx(expected_zero_share, abs=0.02)
    # The excited qubit decays to 0 with T1, whatever the diagonal gate before its measurement.
    assert zero_share == pytest.approx(1 - math.exp(-duration_s / 0.9), abs=0.03)


@pytest.mark.parametrize("factor", [1e-3, 1e-2])
def test_lifetime_below_the_latency_between_workers_needs_no_time_scale(factor):
    job, results = run_chain(testbed := build_noisy_testbed(3, factor), 3, 3)
    assert (job.status.state, job.status.rollback_count, len(results)) == ("completed", 0, 3)
    assert max(result.pair_age_ms for result in results) <= testbed.pair_lifetime_ms
