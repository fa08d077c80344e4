"""P5 through a change of leader, mostly with the settings for one-core hosts. All times are virtual."""

import json

import pytest

from qlease.cli.main import main
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import START_UNIX_NS
from tests.verify.harness import (
    create_cluster,
    submit_mirror_program,
    use_longest_report_interval,
    wait_for_results,
    write_data_directory,
)

ONE_CORE_SETTINGS = {"election_timeout_ms": 400.0}
LEADER, SUCCESSOR = "ledger-0-c0", "ledger-0-c1"


@pytest.fixture(autouse=True)
def set_report_interval(request, monkeypatch):
    if "settings" not in request.fixturenames or request.getfixturevalue("settings"):
        use_longest_report_interval(monkeypatch)


def start_program(settings=ONE_CORE_SETTINGS):
    cluster = create_cluster(coordinator_count=5, **settings)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=200)
    wait_for_results(cluster, job, 5 * SECOND)
    return cluster, auditor, job


def drop_reports(cluster, worker):
    """Lose the reports of a worker whose devices and heartbeats continue, so that nothing else ends its run."""
    cluster.simulator.interceptor = lambda source, _, payload: (
        None if source == worker and payload[0] == Kind.REPORT else payload
    )


@pytest.mark.parametrize("settings", [ONE_CORE_SETTINGS, {}])
@pytest.mark.parametrize("delay_ms", [0, 300, 400, 500, 575])
def test_leader_loses_power_in_a_snapshot_while_pairs_wait_for_a_worker(settings, delay_ms):
    cluster, auditor, _ = start_program(settings)
    cluster.crash_node(SUCCESSOR)
    drop_reports(cluster, "worker-1")
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    cluster.simulator.get_node(LEADER).replica._snapshotter.request_snapshot()
    cluster.simulator.hosts[LEADER].process.request_turn(cluster.time_ns)
    cluster.simulator.run_for(MILLISECOND)
    cluster.crash_node(LEADER)
    cluster.simulator.run_for(2 * SECOND)
    cluster.simulator.interceptor = None
    for name in (LEADER, SUCCESSOR):
        cluster.start_node(name)
    assert auditor.audit_after_recovery().violations == []


def test_leader_is_replaced_during_a_slow_snapshot(monkeypatch):
    cluster, auditor, _ = start_program()
    node, process = cluster.simulator.get_node(LEADER), cluster.simulator.hosts[LEADER].process
    create_snapshot = node.state.create_snapshot

    def create_slowly():
        monkeypatch.undo()
        process.local_time_ns += 980 * MILLISECOND
        return create_snapshot()

    monkeypatch.setattr(node.state, "create_snapshot", create_slowly)
    node.replica._snapshotter.request_snapshot()
    assert auditor.audit_after_recovery().violations == []


def test_killed_leader_causes_no_rollback():
    cluster, auditor, job = start_program()
    cluster.kill_node(LEADER)
    cluster.simulator.run_for(SECOND)
    cluster.start_node(LEADER)
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


def test_stalled_leader_reads_the_waiting_reports_before_it_revokes_a_lease():
    cluster, auditor, job = start_program()
    cluster.simulator.pause_node(LEADER, 300 * MILLISECOND)
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


def test_audit_shows_the_gap_and_the_log_lines_around_late_pairs(tmp_path, capsys):
    cluster, auditor, job = start_program()
    cluster.simulator.run_for(200 * MILLISECOND)
    paused_at = (START_UNIX_NS + cluster.time_ns) / SECOND
    for name in cluster.groups[1]:
        cluster.simulator.pause_node(name, 2 * SECOND)
    assert auditor.audit_after_recovery().is_clean
    directory = write_data_directory(cluster, tmp_path)
    directory.get_log_file(LEADER).parent.mkdir(exist_ok=True)
    lines = [
        {"time": paused_at + offset_s, "logger": "qlease.raft.replica", "message": message}
        for offset_s, message in ((-10, "earlier event"), (2, "nearby event"))
    ]
    directory.get_log_file(LEADER).write_text("\n".join(map(json.dumps, lines)))

    report = audit_cluster(tmp_path, process_count=1)
    (interval,) = report.late_intervals
    assert (interval.shard, interval.program_ids) == (0, [job.id])
    assert sum(interval.state_counts.values()) == report.violation_counts["P5"]
    assert interval.longest_gap == pytest.approx((paused_at, paused_at + 2), abs=0.15)
    assert interval.events == [f"{paused_at + 2:.3f} nearby event"]
    with pytest.raises(SystemExit):
        main(["audit", "--data-dir", str(tmp_path), "--processes", "1"])
    assert str(interval) in capsys.readouterr().out


def test_audit_names_the_replicas_whose_logs_it_lacks(tmp_path):
    cluster, auditor, _ = start_program({})
    paused_at = (START_UNIX_NS + cluster.time_ns) / SECOND
    for name in cluster.groups[1]:
        cluster.simulator.pause_node(name, 2 * SECOND)
    assert auditor.audit_after_recovery().is_clean
    directory = write_data_directory(cluster, tmp_path)
    directory.logs.mkdir(exist_ok=True)
    for name, started_at in ((LEADER, START_UNIX_NS / SECOND), (SUCCESSOR, paused_at + 100)):
        directory.get_log_file(name).write_text(json.dumps({"time": started_at, "message": "started"}))

    (interval,) = audit_cluster(tmp_path, process_count=1).late_intervals
    assert interval.unlogged_replicas == [name for name in cluster.groups[1] if name != LEADER]
    assert f"lacks the starts and exits of {SUCCESSOR}, ledger-0-c2" in str(interval)
    assert "--outage" in str(interval)
