"""A congested shard defers runs, and new programs avoid it. All times are virtual."""

from random import Random

import pytest

from qlease.ledger.leader import congestion
from qlease.ledger.leader.congestion import CongestionWindow
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program

LEADER = "ledger-0-c0"


def limit_runs(monkeypatch, cluster, run_limit):
    """Give shard 0 this limit, which does not hold back a small program."""
    assert cluster.wait_until_ready()
    limited = cluster.simulator.get_node(LEADER)._leases.window
    monkeypatch.setattr(CongestionWindow, "run_limit", property(lambda window: run_limit if window is limited else 99))
    small_job = submit_mirror_program(cluster, (0, 1), gate_count=4)
    assert cluster.simulator.wait_until(lambda: small_job.status and small_job.status.state == "completed", SECOND)


def test_window_closes_for_a_lasting_backlog_and_reopens_at_the_service_rate():
    window = CongestionWindow(Testbed(build_line_testbed(2)))
    for time_ms, has_backlog in [(0, True), (90, True), (95, False), (1000, True)]:
        assert not window.update_window(time_ms * MILLISECOND, has_backlog, 0)
    assert window.update_window(1100 * MILLISECOND, True, 100_000) and window.run_limit == 0
    assert window.update_window(2 * SECOND, False, 1_000_000)
    assert window.byte_count == pytest.approx(1_000_000 * congestion.CYCLE_NS / SECOND)
    assert window.run_limit == congestion.MIN_RUN_LIMIT
    window.update_window(20 * SECOND, False, 9_000_000)
    assert window.byte_count is None


def test_window_closes_at_once_for_a_backlog_that_will_last():
    window = CongestionWindow(Testbed(build_line_testbed(2)))
    assert not window.update_window(0, True, 0, backlog_ns=congestion.MAX_BACKLOG_NS)
    assert window.update_window(MILLISECOND, True, 0, backlog_ns=2 * congestion.MAX_BACKLOG_NS)
    assert not window.update_window(2 * MILLISECOND, True, 0) and window.is_closed


def test_deferred_programs_neither_fail_nor_roll_back(monkeypatch):
    cluster = create_cluster(unavailable_timeout_s=1)
    auditor, state = SimulatedAuditor(cluster), cluster.simulator.get_node(LEADER).state
    limit_runs(monkeypatch, cluster, 0)
    jobs = [submit_mirror_program(cluster, (0, 1), gate_count=200) for _ in range(3)]
    cluster.simulator.run_for(8 * SECOND)
    assert [cluster.get_status(job).acknowledged_operation_count for job in jobs] == [0] * 3
    limit_runs(monkeypatch, cluster, 1)
    assert not cluster.simulator.wait_until(lambda: len(state.live_runs) > 1, 5 * SECOND)
    report = auditor.audit_after_recovery()
    assert report.violations == [] and report.counts["rollbacks"] == 0


def test_one_users_runs_do_not_exclude_another_user(monkeypatch):
    cluster = create_cluster()
    limit_runs(monkeypatch, cluster, 2)
    for user in ["heavy"] * 3 + ["light"]:
        cluster.submit(generate_mirror_program(Random(0), (0, 1), 200, executions=50).submission, user=user)
        cluster.simulator.run_for(300 * MILLISECOND)
    live_runs = cluster.simulator.get_node(LEADER).state.live_runs
    assert [program.record.user for program in live_runs.values()] == ["heavy", "heavy", "light"]


def test_new_programs_avoid_a_shard_that_defers_runs(monkeypatch):
    cluster = SimulatedCluster(
        build_layout(build_line_testbed(4), coordinator_count=3, shard_count=2), create_gateway=SimulatedGateway
    )
    assert cluster.wait_until_ready()
    limited = cluster.simulator.get_node(LEADER)._leases.window
    monkeypatch.setattr(CongestionWindow, "run_limit", property(lambda window: 0 if window is limited else 99))
    for _ in range(30):
        submit_mirror_program(cluster, (0, 1), gate_count=150)
        cluster.simulator.run_for(400 * MILLISECOND)
    cluster.simulator.run_for(3 * SECOND)
    outcomes = {
        (cluster.layout.get_shard(job.id), job.refusal.resource if job.refusal else job.status.state)
        for job in cluster.jobs[15:]
    }
    assert outcomes == {(0, "shard"), (1, "completed")}
