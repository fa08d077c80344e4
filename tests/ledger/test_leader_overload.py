"""Open-loop arrivals beyond the speed of a shard's leader. All times are virtual."""

from itertools import product
from random import Random

import msgspec
import pytest

from qlease.ledger.finality import MAX_UNAPPLIED_NS
from qlease.ledger.service import LedgerService
from qlease.ledger.state.intake import ReportIntake
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.pacing import MAX_REPORT_INTERVAL_NS
from qlease.protocol.report_codec import ROW
from qlease.raft.leader import Leader
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, submit_mirror_program, use_longest_report_interval

# The remote operations per second that the leader joins with its whole core. The links make five times as many.
CAPACITY = 400
# Arrivals at the capacity give about this much, so no peak is higher.
PEAK_GOODPUT = 0.95 * CAPACITY
LINK_RATE = 5 * CAPACITY
OVERLOAD_S, RECOVERY_S = 10, 5


def create_slow_cluster(monkeypatch, capacity=CAPACITY):
    use_longest_report_interval(monkeypatch)
    cluster = SimulatedCluster(build_layout(build_line_testbed(8), 2, True, coordinator_count=3))
    assert cluster.wait_until_ready()
    apply_report, simulator = ReportIntake.apply_report, cluster.simulator

    def apply_report_slowly(intake, report):
        for name in cluster.groups[1]:
            if (node := simulator.get_node(name)) and intake is node.state._intake:
                simulator.hosts[name].process.local_time_ns += len(report.rows) * SECOND // (3 * ROW.size * capacity)
        apply_report(intake, report)

    monkeypatch.setattr(ReportIntake, "apply_report", apply_report_slowly)
    return cluster


def submit_arrivals(cluster, gate_count, load, duration_s, choose_user):
    random, start_ns, jobs, elapsed_s = Random(len(cluster.jobs)), cluster.time_ns, [], 0.0
    programs = [generate_mirror_program(random, (first, first + 1), gate_count, pinned=True) for first in (0, 2, 4, 6)]
    while elapsed_s < duration_s:
        submission = msgspec.structs.replace(random.choice(programs).submission, shots=0)
        jobs.append(job := cluster.submit(submission, choose_user(random), at_ns=start_ns + round(elapsed_s * SECOND)))
        elapsed_s += random.expovariate(load * CAPACITY / job.program.demand.remote_operation_count)
    return jobs


def choose_any_user(random):
    return f"user-{random.randrange(50)}"


@pytest.mark.parametrize(("load", "gate_count"), [(0.5, 40), (1.5, 40), (4, 40), (4, 140)])
def test_leader_keeps_its_goodput_refuses_the_excess_and_recovers(monkeypatch, load, gate_count):
    cluster = create_slow_cluster(monkeypatch)
    auditor, leader = SimulatedAuditor(cluster), cluster.simulator.get_node(cluster.find_leader(cluster.groups[1]))
    term, jobs = leader.replica.term, submit_arrivals(cluster, gate_count, load, OVERLOAD_S, choose_any_user)
    cluster.simulator.run_for(OVERLOAD_S * SECOND)
    goodput = leader.state.count_events()["remote_operations"] / OVERLOAD_S
    assert goodput > 0.8 * min(load * CAPACITY, PEAK_GOODPUT)
    assert {job.refusal.resource for job in jobs if job.refusal} == ({"shard"} if load > 1 else set())
    cluster.simulator.run_for(RECOVERY_S * SECOND)
    later_jobs = submit_arrivals(cluster, 20, 0.3, 1, choose_any_user)
    cluster.simulator.run_for(2 * SECOND)
    assert {job.status.state for job in [*jobs, *later_jobs] if job.status} == {"completed"}
    assert not any(job.refusal for job in later_jobs)
    assert leader.replica.term == term and auditor.audit_after_recovery().violations == []


@expect_failure("the first reports are in the log before the leader has measured its speed", "assert not report.viol")
def test_sudden_load_of_ten_times_the_capacity_makes_no_pair_late(monkeypatch):
    auditor = SimulatedAuditor(cluster := create_slow_cluster(monkeypatch, capacity=LINK_RATE // 10))
    for first in (0, 2, 4, 6):
        submit_mirror_program(cluster, (first, first + 1), gate_count=200, executions=5)
    cluster.simulator.run_for(3 * SECOND)
    for job in cluster.jobs:
        cluster.cancel(job)
    report = auditor.audit_after_recovery()
    assert report.violation_counts.keys() <= {"P5"}
    assert not report.violations


def test_flood_of_one_user_gets_no_other_user_refused(monkeypatch):
    cluster = create_slow_cluster(monkeypatch)
    flood = submit_arrivals(cluster, 40, 4, 6, lambda _: "flooder")
    jobs = submit_arrivals(cluster, 10, 0.1, 6, choose_any_user)
    cluster.simulator.run_for(7 * SECOND)
    assert any(job.refusal for job in flood) and not any(job.refusal for job in jobs)


def start_busy_leader(monkeypatch, busy_share):
    """Return the cluster and the leader's successor. The followers wait for the longest grace."""
    cluster = create_slow_cluster(monkeypatch, capacity=round(LINK_RATE / busy_share))
    for first in (0, 2, 4, 6):
        submit_mirror_program(cluster, (first, first + 1), gate_count=200, executions=20)
    monkeypatch.setattr(Leader, "announced_grace_ns", property(lambda leader: leader._member.max_load_grace_ns))
    cluster.simulator.run_for(SECOND)
    return cluster, cluster.simulator.get_node("ledger-0-c1")


def fail_busy_leader(monkeypatch, busy_share):
    """Return the cluster and the successor half a second later."""
    cluster, successor = start_busy_leader(monkeypatch, busy_share)
    cluster.crash_node(cluster.find_leader(cluster.groups[1]))
    cluster.simulator.run_for(SECOND // 2)
    return cluster, successor


@pytest.mark.parametrize("busy_share", [0.3, 0.4])
def test_successor_starts_with_the_speed_that_it_has_measured_during_the_silence(monkeypatch, busy_share):
    """It measures only if it has committed reports whose delta has not arrived."""
    cluster, successor = start_busy_leader(monkeypatch, busy_share)
    replica, log = successor.replica, successor.replica.log
    assert cluster.simulator.wait_until(
        lambda: log.count_bytes(replica.applied_index, log.commit_index) > 2000, SECOND, MILLISECOND
    )
    cluster.crash_node(cluster.find_leader(cluster.groups[1]))
    assert cluster.simulator.wait_until(lambda: successor._leases, SECOND, MILLISECOND)
    batcher, bytes_per_s = successor._leases.batcher, 3 * ROW.size * LINK_RATE / busy_share
    assert batcher.applied_bytes == 0
    assert batcher._max_unapplied_bytes == pytest.approx(bytes_per_s * MAX_UNAPPLIED_NS / SECOND, rel=0.2)


def test_successor_applies_the_reports_of_its_election_before_the_waiting_submissions(monkeypatch):
    cluster, successor = start_busy_leader(monkeypatch, 0.5)
    cluster.crash_node(cluster.find_leader(cluster.groups[1]))
    jobs = [submit_mirror_program(cluster, (1, 2), gate_count=4) for _ in range(10)]
    assert cluster.simulator.wait_until(lambda: successor._leases, SECOND, MILLISECOND)
    state, due_us = successor.state, (successor.replica.read_log_time() - MAX_REPORT_INTERVAL_NS) // 1000
    assert state.record.workers[0].complete_us < due_us
    assert cluster.simulator.wait_until(lambda: state.record.workers[0].complete_us >= due_us, SECOND, MILLISECOND)
    assert state.programs.keys().isdisjoint(job.id for job in jobs)
    assert cluster.simulator.wait_until(lambda: any(job.id in state.programs for job in jobs), 100 * MILLISECOND)
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 5 * SECOND)
    assert {job.status.state for job in jobs} == {"completed"}


def test_runs_resume_within_half_a_second_of_the_power_failure_of_a_busy_leader(monkeypatch):
    cluster, successor = fail_busy_leader(monkeypatch, 0.5)
    failed_us = (successor.replica.read_log_time() - SECOND // 2) // 1000
    assert [program.record.progress_us > failed_us for program in successor.state.live_runs.values()] == [True] * 4
    cluster.simulator.run_for(SECOND)
    assert successor.state.count_events()["rollbacks"] == 0 and successor.replica.election_counts == {"silence": 1}


def count_failover_rollbacks(monkeypatch, step_ms, delay_ms):
    """Frames and requests take `step_ms` of each of a leader's steps, as on a slow one-core host."""
    advance_leader = LedgerService.advance_leader

    def advance_slowly(service):
        due_ns = advance_leader(service)
        service.environment._transmit.__self__.local_time_ns += step_ms * MILLISECOND
        return due_ns

    with monkeypatch.context() as patches:
        patches.setattr(LedgerService, "advance_leader", advance_slowly)
        cluster, successor = start_busy_leader(patches, 0.5)
        cluster.simulator.run_for(delay_ms * MILLISECOND)
        cluster.crash_node(cluster.find_leader(cluster.groups[1]))
        cluster.simulator.run_for(3 * SECOND // 2)
        return successor.state.count_events()["rollbacks"]


@expect_failure("a successor applies the waiting reports too slowly", "assert rollback_count == 0")
def test_power_failure_of_a_nearly_saturated_leader_causes_no_rollback(monkeypatch):
    """With steps of 40 ms, the outcome depends on the phase of the failure."""
    for step_ms, delay_ms in product((40, 50, 60), (0, 40, 80)):
        rollback_count = count_failover_rollbacks(monkeypatch, step_ms, delay_ms)
        assert rollback_count == 0
