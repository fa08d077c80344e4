"""Pairs that are requested before their operations are ready."""

import pytest

from qlease.model.node import MILLISECOND, SECOND
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program

ONE_HOP, THREE_HOPS = (0, 1, 0, 1), (0, 3, 0, 3)


def run_program(partition, request_lead, **fields):
    cluster = create_cluster(build_line_testbed(4, **fields), 4, coordinator_count=1, request_lead=request_lead)
    job = submit_mirror_program(cluster, partition, 200)
    assert cluster.run_until_done()
    assert list(job.status.counts) == [job.expected]
    return cluster, job


@pytest.mark.parametrize("partition", [ONE_HOP, THREE_HOPS])
def test_early_pair_shortens_a_chain_and_is_measured_only_after_its_predecessors(partition):
    durations_s = []
    for request_lead in (0.0, 1.5):
        cluster, job = run_program(partition, request_lead, coordinator_round_trip_ms=(12, 12))
        results, finished_at = cluster.read_results(job), {}
        for result in results:
            if result.pairs:
                # `finished_at` is that of the later end. The other end is at most 1.1 ms ahead of it.
                predecessor_at = max(finished_at.get(qubit, 0) for qubit in result.qubits)
                assert result.measured_at > result.ready_at > predecessor_at - 0.0011
            finished_at.update(dict.fromkeys(result.qubits, result.finished_at))
        durations_s.append(job.status.operations_finished_at - job.status.started_at)
    assert durations_s[1] < 0.96 * durations_s[0]


def test_slow_link_wastes_no_pair_on_a_lead_beyond_the_lifetime():
    _, job = run_program(ONE_HOP, 5.0, success_probability=0.005, memory_loss_probability=0)
    assert (job.status.heralded_pair_count, job.status.rollback_count) == (job.status.consumed_pair_count, 0)


@pytest.mark.parametrize("partition", [ONE_HOP, THREE_HOPS])
def test_withheld_pairs_return_their_slots_when_programs_are_cancelled(partition):
    testbed = build_line_testbed(4, communication_qubits=2, success_probability=0.5)
    cluster = create_cluster(testbed, 4, coordinator_count=1, request_lead=50.0)
    for index in range(24):
        job = submit_mirror_program(cluster, partition, 100)
        cluster.cancel(job, cluster.time_ns + SECOND // 5 + index * MILLISECOND)
        assert cluster.run_until_done()
    job = submit_mirror_program(cluster, partition)
    assert cluster.run_until_done(30 * SECOND)
    assert list(job.status.counts) == [job.expected]
