"""P5 with leaders that are starved of CPU time, or fail in turn. All times are virtual."""

import pytest

from qlease.ledger.state.joining import ReportJoiner
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.audit.evidence import AuditReport
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.expected_failures import expect_failure
from tests.verify.harness import assert_no_violation, create_cluster, submit_mirror_program, wait_for_results
from tests.verify.test_finality import LEADER, drop_reports, start_program

FOLLOWERS = [f"ledger-0-c{index}" for index in range(1, 5)]


def start_long_program():
    cluster = create_cluster(coordinator_count=5)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=2000)
    wait_for_results(cluster, job, 5 * SECOND)
    return cluster, auditor


def find_leader(cluster, names):
    return next((name for name in names if cluster.simulator.get_node(name).replica.leader == name), None)


def stall_node(cluster, name, duration_ms):
    cluster.simulator.pause_node(name, duration_ms * MILLISECOND)
    cluster.simulator.run_for((duration_ms + 1) * MILLISECOND)


@pytest.mark.parametrize("step_ms", [200, 290])
def test_starved_leader_is_replaced_before_pairs_are_late(step_ms):
    cluster, auditor = start_long_program()
    for _ in range(20):
        stall_node(cluster, LEADER, step_ms)
    assert cluster.simulator.get_node(find_leader(cluster, FOLLOWERS) or LEADER).replica.term == 2
    assert auditor.audit_after_recovery().violations == []


def test_separate_stalls_of_a_leader_cause_no_election():
    cluster, _ = start_long_program()
    for _ in range(10):
        stall_node(cluster, LEADER, 200)
        cluster.simulator.run_for(100 * MILLISECOND)
    assert cluster.simulator.get_node(LEADER).replica.term == 1


def start_loaded_program(monkeypatch):
    """Each join takes 3 ms, which is about a fifth of the leader's time."""
    (cluster, auditor), join_reports = start_long_program(), ReportJoiner.join_reports

    def join_slowly(joiner, *arguments, **options):
        for name in cluster.groups[1]:
            if joiner is cluster.simulator.get_node(name).state._joiner:
                cluster.simulator.hosts[name].process.local_time_ns += 3 * MILLISECOND
        return join_reports(joiner, *arguments, **options)

    monkeypatch.setattr(ReportJoiner, "join_reports", join_slowly)
    submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=100, executions=200)
    cluster.simulator.run_for(2 * SECOND)
    return cluster, auditor


def test_recurring_long_step_of_a_loaded_leader_causes_no_election(monkeypatch):
    cluster, _ = start_loaded_program(monkeypatch)
    stall_node(cluster, LEADER, 170)
    # Without load, the grace for that step would have ended by now.
    cluster.simulator.run_for(4 * SECOND)
    stall_node(cluster, LEADER, 250)
    cluster.simulator.run_for(SECOND // 2)
    assert cluster.simulator.get_node(LEADER).replica.term == 1


def test_loaded_leader_whose_steps_stay_long_is_replaced_before_pairs_are_late(monkeypatch):
    cluster, auditor = start_loaded_program(monkeypatch)
    stall_node(cluster, LEADER, 110)
    for _ in range(8):
        stall_node(cluster, LEADER, 235)
    assert cluster.simulator.get_node(FOLLOWERS[0]).replica.election_counts == {"slow_commits": 1}
    for job in cluster.jobs:
        cluster.cancel(job)
    assert auditor.audit_after_recovery().violations == []


def test_load_that_slows_every_leader_causes_two_elections():
    cluster, _ = start_long_program()
    for _ in range(60):
        stall_node(cluster, find_leader(cluster, [*FOLLOWERS, LEADER]) or LEADER, 200)
    assert cluster.simulator.get_node(LEADER).replica.term == 3


def test_pairs_are_final_in_time_although_each_step_of_a_new_leader_is_slow():
    cluster, auditor = start_long_program()
    cluster.simulator.get_node(LEADER).replica.transfer_leadership()
    cluster.simulator.wait_until(lambda: find_leader(cluster, FOLLOWERS), SECOND, MILLISECOND // 10)
    for _ in range(10):
        cluster.simulator.pause_node(find_leader(cluster, [*FOLLOWERS, LEADER]) or LEADER, 130 * MILLISECOND)
        cluster.simulator.run_for(130 * MILLISECOND)
    assert auditor.audit_after_recovery().violations == []


@expect_failure("a commit takes several steps of a majority", "assert not late_pairs")
def test_pairs_are_final_in_time_if_every_step_of_every_replica_is_slow():
    cluster, auditor = start_long_program()
    for _ in range(10):
        for name in cluster.groups[1]:
            cluster.simulator.pause_node(name, 400 * MILLISECOND)
        cluster.simulator.run_for(400 * MILLISECOND + MILLISECOND // 20)
    report = auditor.audit_after_recovery()
    # The outage monitor takes the pauses for outages. They stand for computation here.
    auditor._monitors[0]._outages.clear()
    report.merge(auditor.audit_disks())
    assert_no_violation(report)


@expect_failure("the limit holds a worker's timeout and one election", "assert not late_pairs")
def test_pairs_of_a_silent_worker_are_final_in_time_through_two_silent_leader_failures():
    report = AuditReport()
    for delay_ms in range(440, 500, 10):
        cluster, auditor, _ = start_program({})
        drop_reports(cluster, "worker-1")
        cluster.simulator.run_for(delay_ms * MILLISECOND)
        cluster.crash_node(LEADER)
        while (successor := find_leader(cluster, FOLLOWERS)) is None:
            cluster.simulator.run_for(MILLISECOND // 4)
        cluster.crash_node(successor)
        cluster.simulator.run_for(2 * SECOND)
        cluster.simulator.interceptor = None
        for name in (LEADER, successor):
            cluster.start_node(name)
        report.merge(auditor.audit_after_recovery())
    assert_no_violation(report)
