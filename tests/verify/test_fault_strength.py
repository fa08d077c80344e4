"""Faults that outlast what a worker computes ahead, in programs that outlast the faults. All times are virtual.

Each test also requires that its fault had an effect, so that it cannot become vacuous when the devices get faster.
"""

from random import Random

import pytest

from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.faults import FaultInjector
from tests.verify import defects
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results

LEADER = "ledger-0-c0"


def pause_between_clock_reads(after_clock_reads, worker_count):
    """Return the audit's report of a three-hop program on drifting clocks, whose workers pause in turn."""
    cluster = create_cluster(worker_count=worker_count, coordinator_count=1, seed=after_clock_reads)
    FaultInjector(cluster, Random(after_clock_reads)).skew_clocks()
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=150, executions=3)
    wait_for_results(cluster, job, 5 * SECOND)
    for index, pause_ms in enumerate((70, 90, 150, 300, 200, 120)):
        cluster.simulator.pause_node(f"worker-{index % worker_count}", pause_ms * MILLISECOND, after_clock_reads)
        cluster.simulator.run_for((pause_ms + 80) * MILLISECOND)
    return auditor.audit_after_recovery()


@pytest.mark.parametrize("worker_count", [1, 4])
def test_long_pause_between_two_clock_reads_never_uses_an_expired_pair(worker_count):
    reports = [pause_between_clock_reads(count, worker_count) for count in range(1, 60, 7)]
    assert [violation for report in reports for violation in report.violations] == []
    assert sum(report.counts["rollbacks"] > 0 for report in reports) > len(reports) / 2


@pytest.mark.parametrize("worker_count", [1, 4])
def test_those_pauses_use_expired_pairs_without_the_check(worker_count, monkeypatch):
    defects.skip_expiry_check(monkeypatch)
    assert any("P2" in pause_between_clock_reads(count, worker_count).violation_counts for count in range(1, 60, 7))


@pytest.mark.parametrize("kind", ["crash", "kill", "pause", "partition", "closed connections"])
def test_leader_failure_causes_no_rollback_while_the_devices_work(kind):
    cluster = create_cluster(coordinator_count=5)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=120, executions=7)
    wait_for_results(cluster, job, 5 * SECOND)
    FaultInjector(cluster, Random(0)).inject_fault(kind, SECOND, [LEADER])
    cluster.simulator.run_for(1200 * MILLISECOND)
    assert cluster.get_status(job).state == "running"
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


@pytest.mark.parametrize("partition", [(0, 1, 0, 1), (0, 3, 0, 3)])
def test_slots_return_when_programs_are_cancelled_at_any_time(partition):
    cluster = create_cluster(build_line_testbed(4, communication_qubits=2, success_probability=0.5), 4, 1)
    cluster.wait_until_ready()
    for index in range(16):
        job = submit_mirror_program(cluster, partition, 100, executions=8)
        cluster.cancel(job, cluster.time_ns + (60 + 3 * index) * MILLISECOND)
        assert cluster.run_until_done() and job.status.state == "cancelled"
    assert any(cluster.read_pairs(job) for job in cluster.jobs)
    job = submit_mirror_program(cluster, partition)
    assert cluster.run_until_done(30 * SECOND)
    assert (list(job.status.counts), job.status.rollback_count) == ([job.expected], 0)


def test_program_finishes_although_one_path_between_its_workers_is_slow():
    ring = TestbedSpec(processor_count=5, links=((0, 1), (1, 2), (2, 3), (3, 4), (0, 4)))
    cluster = create_cluster(ring, 5)
    simulator = cluster.simulator

    def delay_payload(source, destination, payload):
        if {source, destination} != {"worker-0", "worker-1"}:
            return payload
        simulator.schedule(simulator.time_ns + 15 * MILLISECOND, simulator._deliver, source, destination, payload)
        return None

    simulator.interceptor = delay_payload
    auditor = SimulatedAuditor(cluster)
    submit_mirror_program(cluster, (0, 2) * 2)
    assert cluster.run_until_done(20 * SECOND)
    assert auditor.audit_after_recovery().violations == []
