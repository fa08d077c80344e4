from random import Random

import pytest

from qlease.devices.kernel import scheduling
from qlease.devices.kernel.space import has_headroom
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.harness import assert_testbed_is_idle, count_occupied_slots
from tests.verify.harness import create_cluster


def build_two_hub_testbed(slot_count):
    links = ((0, 1), *((0, leaf) for leaf in range(2, 7)), *((1, leaf) for leaf in range(7, 12)))
    return TestbedSpec(processor_count=12, links=links, communication_qubits=slot_count)


@pytest.mark.parametrize("slot_count", [2, 4, 8, 13])
def test_adjacent_hubs_stay_within_their_slots_and_finish(monkeypatch, slot_count):
    cluster = create_cluster(build_two_hub_testbed(slot_count), worker_count=3, coordinator_count=1)
    auditor = SimulatedAuditor(cluster)
    pairs = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 7), (1, 8), (1, 9), (2, 10), (5, 11), (5, 6)]
    for seed, pair in enumerate(pairs):
        program = generate_mirror_program(Random(seed), pair * 6, 60, pinned=True)
        cluster.submit(program.submission, expected=program.expected)
    occupied_counts, run_events = set(), scheduling.run_events

    def run_single_events(tables, max_count):
        """A turn has many events, and the peak can lie between any two."""
        next_ns = run_events(tables, 0)
        for _ in range(max_count):
            if next_ns > tables.counters[0]["horizon_ns"] or not has_headroom(tables):
                break
            next_ns = run_events(tables, 1)
            occupied_counts.update(count_occupied_slots(cluster, hub) for hub in (0, 1))
        return next_ns

    monkeypatch.setattr(scheduling, "run_events", run_single_events)
    assert cluster.run_until_done(60 * SECOND)
    assert max(occupied_counts) == slot_count
    assert all(list(job.status.counts) == [job.expected] for job in cluster.jobs)
    assert sum(job.status.rollback_count for job in cluster.jobs) == 0
    assert auditor.audit_after_recovery().violations == []


def test_cancellation_frees_slots_and_data_qubits_within_a_second():
    cluster = create_cluster(build_two_hub_testbed(8), coordinator_count=1)
    job = cluster.submit(generate_mirror_program(Random(1), (2, 11) * 8, 2000, pinned=True).submission)
    assert cluster.simulator.wait_until(lambda: count_occupied_slots(cluster, 0), 5 * SECOND)
    cluster.cancel(job)
    cluster.simulator.run_for(SECOND // 2)
    assert_testbed_is_idle(cluster)
    assert cluster.get_cluster_status().running_count == 0
    assert {pair.state for pair in cluster.read_pairs(job)} <= {"consumed", "discarded"}


@pytest.mark.parametrize("cancel_time_ms", range(200, 400, 20))
def test_cancelled_requests_keep_no_slot_of_a_hub(cancel_time_ms):
    links = ((0, 1), (0, 2), (0, 3), (0, 4), (1, 5), (2, 6))
    cluster = create_cluster(TestbedSpec(processor_count=7, links=links, communication_qubits=2), 3, 1)
    cluster.run_until(SECOND)
    job = cluster.submit(generate_mirror_program(Random(0), (5, 6) * 8, 200, pinned=True).submission)
    cluster.cancel(job, SECOND + cancel_time_ms * MILLISECOND)
    cluster.run_until(3 * SECOND)
    assert count_occupied_slots(cluster, 0) == 0
    job = cluster.submit(generate_mirror_program(Random(0), (3, 4), 5, pinned=True).submission)
    assert cluster.run_until_done(5 * SECOND)
    assert job.status.state == "completed" and job.status.remote_operation_count


def test_swaps_at_a_hub_get_their_second_slot_ahead_of_waiting_one_hop_operations():
    testbed = TestbedSpec(processor_count=21, links=tuple((0, leaf) for leaf in range(1, 21)))
    cluster = create_cluster(testbed, coordinator_count=1)
    pairs = [*((0, leaf) for leaf in range(1, 21)), *((leaf, leaf + 10) for leaf in range(1, 11))]
    for seed, pair in enumerate(pairs):
        cluster.submit(generate_mirror_program(Random(seed), pair * 4, 60, pinned=True).submission, f"user-{seed}")
    assert cluster.run_until_done(60 * SECOND)
    heralded = sorted((pair for job in cluster.jobs for pair in cluster.read_pairs(job)), key=lambda p: p.heralded_at)
    busy = heralded[: len(heralded) // 2]
    assert sum(pair.state == "consumed" for pair in busy) >= 0.97 * len(busy)
    # Eight slots allow about 3,000 one-hop pairs per simulated second, or 2,200 that are swapped.
    assert len(busy) / (busy[-1].heralded_at - busy[0].heralded_at) > 1800
