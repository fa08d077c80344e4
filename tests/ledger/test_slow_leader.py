"""P5 holds however slowly a shard's leader joins its reports. All times are virtual."""

from collections import Counter

import pytest

from qlease.ledger.leader import batching
from qlease.ledger.state.intake import ReportIntake
from qlease.ledger.state.runs import MAX_PAGED_PROGRAMS_PER_SWEEP
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, use_longest_report_interval

LEADER, SUCCESSOR = "ledger-0-c0", "ledger-0-c1"
# At this cost per byte of rows, a leader joins about as fast as the four busy links generate.
SATURATING_NS_PER_BYTE = 2000
LINK_RATE = 2000


def start_programs(monkeypatch):
    use_longest_report_interval(monkeypatch)
    cluster = create_cluster(build_line_testbed(8), worker_count=8)
    cluster.auditor = SimulatedAuditor(cluster)
    for partition in [(0, 1), (2, 3), (4, 5), (6, 7)] * 2:
        submit_mirror_program(cluster, partition, gate_count=400, executions=5)
    state = cluster.simulator.get_node(LEADER).state
    assert cluster.simulator.wait_until(lambda: len(state.live_runs) == 8, 5 * SECOND)
    cluster.simulator.run_for(500 * MILLISECOND)
    return cluster


def slow_down_leaders(monkeypatch, cluster, load):
    """Make whichever replica leads need `load` times its core for the reports of the links."""
    apply_report, simulator = ReportIntake.apply_report, cluster.simulator
    nodes = [(simulator.get_node(name), simulator.hosts[name].process) for name in cluster.groups[1]]

    def apply_report_slowly(intake, report):
        for service, process in nodes:
            if intake is service.state._intake and service.replica.is_leader:
                process.local_time_ns += round(load * SATURATING_NS_PER_BYTE * len(report.rows))
        apply_report(intake, report)

    monkeypatch.setattr(ReportIntake, "apply_report", apply_report_slowly)


def count_events(cluster, duration_ns):
    state = cluster.simulator.get_node(SUCCESSOR).state
    before = state.count_events()
    cluster.simulator.run_for(duration_ns)
    return {key: count - before.get(key, 0) for key, count in state.count_events().items()}


@pytest.mark.parametrize("load", [1.5, 3, 10])
@pytest.mark.parametrize("has_failover", [False, True])
def test_overloaded_leader_finalizes_in_time_and_settles_without_rollbacks(monkeypatch, has_failover, load):
    cluster = start_programs(monkeypatch)
    with monkeypatch.context() as context:
        slow_down_leaders(context, cluster, load)
        if has_failover:
            cluster.crash_node(LEADER)
        cluster.simulator.run_for(round((2 + load) * SECOND))
        counts = count_events(cluster, 6 * SECOND)
    if has_failover:
        cluster.start_node(LEADER)
    assert cluster.auditor.audit_after_recovery().violations == []
    assert counts["rollbacks"] == 0
    assert counts["remote_operations"] / 6 > 0.4 * LINK_RATE / load


@pytest.mark.parametrize("load", [3, 6])
def test_overloaded_leader_whose_entries_are_short_finalizes_in_time(monkeypatch, load):
    """No entry is long enough for an election, so a faster leader never takes over."""
    monkeypatch.setattr(batching, "MAX_BATCH_BYTES", 2000)
    cluster = start_programs(monkeypatch)
    with monkeypatch.context() as context:
        slow_down_leaders(context, cluster, load)
        cluster.simulator.run_for(4 * SECOND)
    assert cluster.auditor.audit_after_recovery().violation_counts == {}


def test_leader_that_becomes_too_slow_for_its_reports_rolls_nothing_back(monkeypatch):
    monkeypatch.setattr(batching, "MAX_BATCH_BYTES", 4000)
    cluster = create_cluster(coordinator_count=1)
    auditor, state = SimulatedAuditor(cluster), cluster.simulator.get_node(LEADER).state
    for partition in [(0, 1), (2, 3)] * 3:
        submit_mirror_program(cluster, partition, gate_count=400, executions=6)
    assert cluster.simulator.wait_until(lambda: len(state.live_runs) == 6, 5 * SECOND)
    with monkeypatch.context() as context:
        slow_down_leaders(context, cluster, load=5)
        cluster.simulator.run_for(6 * SECOND)
    report = auditor.audit_after_recovery()
    assert report.violations == [] and report.counts["rollbacks"] == 0


@pytest.mark.parametrize("has_crashed", [False, True])
def test_revocation_of_every_run_stores_few_pages_in_one_entry(monkeypatch, has_crashed):
    cluster = create_cluster(coordinator_count=1, testbed=build_line_testbed(2, data_qubits=100))
    auditor, service, page_counts = SimulatedAuditor(cluster), cluster.simulator.get_node(LEADER), Counter()
    for _ in range(20):
        submit_mirror_program(cluster, (0, 1), gate_count=200)
    programs = service.state.live_runs.values()
    assert cluster.simulator.wait_until(lambda: sum(bool(p.record.history.results) for p in programs) == 20, 5 * SECOND)
    put_page = service.state.program_store.put_page

    def count_page(*arguments):
        page_counts[service.replica.applied_index] += 1
        put_page(*arguments)

    with monkeypatch.context() as context:
        context.setattr(service.state.program_store, "put_page", count_page)
        cluster.crash_node("worker-0") if has_crashed else cluster.simulator.pause_node("worker-0", SECOND)
        cluster.simulator.run_for(SECOND)
    assert page_counts.total() == 20 and max(page_counts.values()) <= MAX_PAGED_PROGRAMS_PER_SWEEP
    cluster.start_node("worker-0")
    assert auditor.audit_after_recovery().violations == []


def test_worker_that_restarts_at_once_makes_no_entry_store_many_pages(monkeypatch):
    """A worker's move back to its own node is such a restart. An entry with 100 pages outlasts the election timeout."""
    cluster = create_cluster(coordinator_count=1, testbed=build_line_testbed(2, data_qubits=100))
    auditor, service, page_counts = SimulatedAuditor(cluster), cluster.simulator.get_node(LEADER), Counter()
    jobs = [submit_mirror_program(cluster, (0, 1), gate_count=200) for _ in range(40)]
    programs = service.state.live_runs.values()
    assert cluster.simulator.wait_until(lambda: sum(bool(p.record.history.results) for p in programs) == 40, 9 * SECOND)
    put_page = service.state.program_store.put_page

    def count_page(*arguments):
        page_counts[service.replica.applied_index] += 1
        put_page(*arguments)

    monkeypatch.setattr(service.state.program_store, "put_page", count_page)
    cluster.kill_node("worker-0")
    cluster.start_node("worker-0")
    assert cluster.simulator.wait_until(lambda: sum(p.record.epoch for p in programs) == 40, SECOND)
    assert page_counts.total() >= 40 and max(page_counts.values()) <= 3 * MAX_PAGED_PROGRAMS_PER_SWEEP
    assert auditor.audit_after_recovery().violations == []
    assert {job.status.rollback_count for job in jobs} == {1}
