"""The kernel's declared times agree with closed forms and with release 0.6.0. Times are virtual."""

import math
from random import Random
from statistics import fmean

import pytest

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor

# A mean generation time of 10 ms, and nothing else that takes time.
IDEAL_FIELDS = {
    "attempt_period_us": 10,
    "success_probability": 0.001,
    "link_delay_us": 0,
    "gate_duration_us": 0,
    "measurement_duration_us": 0,
    "memory_loss_probability": 0,
    "coordinator_round_trip_ms": (0, 0),
    "pair_lifetime_ms": 500,
}


def build_line(hop_count, **fields):
    return TestbedSpec(hop_count + 1, tuple((index, index + 1) for index in range(hop_count)), **fields)


def start_cluster(testbed, **settings):
    settings = Settings(**settings)
    cluster = SimulatedCluster(build_layout(testbed, 3, True, coordinator_count=1, settings=settings))
    cluster.run_until(SECOND)
    return cluster


def submit_chain(cluster, gate_count, gates="cx q[0], q[1];"):
    source = f'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; {gates * gate_count}'
    ends = (0, len(cluster.testbed.processors) - 1)
    return cluster.submit(Submission(source=source, partition=ends, pinned=True, shots=0, executions=1))


def measure_gate_time_ms(cluster, job, gate_count):
    assert cluster.run_until_done()
    return 1000 * cluster.get_status(job).physical_time_s / gate_count


@pytest.mark.parametrize("hop_count", [1, 2, 4])
def test_route_takes_the_longest_of_its_generation_times(hop_count):
    cluster = start_cluster(build_line(hop_count, **IDEAL_FIELDS))
    expected_ms = 10 * sum(1 / count for count in range(1, hop_count + 1))
    assert measure_gate_time_ms(cluster, submit_chain(cluster, 2000), 2000) == pytest.approx(expected_ms, rel=0.06)


def test_sequential_route_takes_the_sum_of_its_generation_times():
    cluster = start_cluster(build_line(4, **IDEAL_FIELDS), swapping="sequential")
    assert measure_gate_time_ms(cluster, submit_chain(cluster, 1000), 1000) == pytest.approx(40, rel=0.06)


def test_two_hops_with_a_cutoff_take_the_time_of_the_closed_form():
    cluster = start_cluster(build_line(2, **IDEAL_FIELDS | {"pair_lifetime_ms": 5}))
    expected_ms = 10 + 10 / (2 * (1 - math.exp(-0.5)))
    assert measure_gate_time_ms(cluster, submit_chain(cluster, 2000), 2000) == pytest.approx(expected_ms, rel=0.06)


# Means of 4,000 gates. That release booked three hops in six link delays, and the kernel needs four.
@pytest.mark.parametrize(
    ("gates", "hop_count", "duration_ms", "storage_ms"),
    [
        ("cx q[0], q[1];", 1, 2.64, 0.72),
        ("cx q[0], q[1];", 3, 7.61 - 0.5, 10.5),
        ("cx q[0], q[1]; h q[0]; t q[0]; t q[1];", 1, 27.6, 0.72),
        ("cx q[0], q[1]; h q[0]; t q[0]; t q[1];", 3, 32.6 - 0.5, 10.5),
    ],
)
def test_lone_chain_has_the_duration_and_storage_of_release_0_6_0(gates, hop_count, duration_ms, storage_ms):
    cluster = start_cluster(build_line(hop_count, swap_success_probability=0.9))
    job = submit_chain(cluster, 1200, gates)
    assert measure_gate_time_ms(cluster, job, 1200) == pytest.approx(duration_ms, rel=0.1)
    results = cluster.read_results(job)
    assert fmean(result.storage_ms for result in results if result.pairs) == pytest.approx(storage_ms, rel=0.1)


def test_pause_of_the_controller_delays_a_run_without_a_rollback_or_a_longer_storage():
    def run_chain(pause_ns):
        cluster = start_cluster(build_line(3), trace=True)
        auditor, job = SimulatedAuditor(cluster), submit_chain(cluster, 100)
        cluster.run_until(cluster.time_ns + 200 * MILLISECOND)
        cluster.simulator.pause_node("worker-0", pause_ns)
        assert cluster.run_until_done()
        assert auditor.audit_after_recovery().violations == []
        status = cluster.get_status(job)
        return status.rollback_count, status.physical_time_s, [item.storage_ms for item in cluster.read_results(job)]

    (_, duration_s, storages_ms), (rollback_count, paused_s, paused_ms) = run_chain(1), run_chain(150 * MILLISECOND)
    assert rollback_count == 0
    assert paused_s > duration_s + 0.05
    assert fmean(paused_ms) < 1.2 * fmean(storages_ms)


@pytest.mark.parametrize("slot_count", [2, 3, 8])
def test_crossing_routes_and_one_hop_gates_all_finish_and_free_every_slot(slot_count):
    cluster, random = start_cluster(build_line(5, communication_qubits=slot_count), trace=True), Random(slot_count)
    auditor = SimulatedAuditor(cluster)
    for index, ends in enumerate([[0, 5], [1, 4], [0, 2], [2, 3], [1, 2], [3, 5]]):
        program = generate_mirror_program(random, ends * 4, 60, pinned=True)
        cluster.submit(program.submission, f"user-{index}", expected=program.expected)
    assert cluster.run_until_done(20 * SECOND)
    assert [list(cluster.get_status(job).counts) for job in cluster.jobs] == [[job.expected] for job in cluster.jobs]
    assert auditor.audit_after_recovery().violations == []
    assert not any(cluster.simulator.get_node("worker-0").get_status().occupied_slots.values())
