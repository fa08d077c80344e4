"""P5 holds however slowly a shard's leader joins its reports. All times are virtual."""

import pytest

from qlease.ledger.intake import ReportIntake
from qlease.model.node import MILLISECOND, SECOND
from qlease.verify.simulated_audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program, use_longest_report_interval

LEADER, SUCCESSOR = "ledger-0-c0", "ledger-0-c1"
# At this cost per byte of rows, a leader joins about as fast as the two busy links generate.
SATURATING_NS_PER_BYTE = 4000


@pytest.fixture
def cluster(monkeypatch):
    use_longest_report_interval(monkeypatch)
    cluster = create_cluster()
    cluster.auditor = SimulatedAuditor(cluster)
    for partition in [(0, 1), (2, 3)] * 3:
        submit_mirror_program(cluster, partition, gate_count=400, executions=5)
    state = cluster.simulator.get_node(LEADER).state
    assert cluster.simulator.wait_until(lambda: len(state.live_runs) == 6, 5 * SECOND)
    cluster.simulator.run_for(500 * MILLISECOND)
    return cluster


def slow_down_join(monkeypatch, cluster, name, load):
    """Make the replica `name` need `load` times its core for the reports of the links."""
    apply_report, process = ReportIntake.apply_report, cluster.simulator.hosts[name].process
    state = cluster.simulator.get_node(name).state

    def apply_report_slowly(intake, report):
        if intake is state._intake:
            process.local_time_ns += round(load * SATURATING_NS_PER_BYTE * len(report.rows))
        apply_report(intake, report)

    monkeypatch.setattr(ReportIntake, "apply_report", apply_report_slowly)


def count_events(cluster, name, duration_ns):
    state = cluster.simulator.get_node(name).state
    before = state.count_events()
    cluster.simulator.run_for(duration_ns)
    return {key: count - before.get(key, 0) for key, count in state.count_events().items()}


@pytest.mark.parametrize("load", [1.5, 3, 10])
@pytest.mark.parametrize("slow_node", [LEADER, SUCCESSOR])
def test_overloaded_leader_finalizes_in_time_and_settles_without_rollbacks(monkeypatch, cluster, slow_node, load):
    with monkeypatch.context() as context:
        slow_down_join(context, cluster, slow_node, load)
        if slow_node == SUCCESSOR:
            cluster.crash_node(LEADER)
        cluster.simulator.run_for(3 * SECOND)
        counts = count_events(cluster, slow_node, 5 * SECOND)
        print(slow_node, load, counts, cluster.simulator.get_node(slow_node).replica.is_leader,cluster.simulator.get_node(slow_node).replica.term)
    if slow_node == SUCCESSOR:
        cluster.start_node(LEADER)
    report = cluster.auditor.audit_after_recovery()
    print(report.counts, report.violation_counts, report.violations[:1])
    assert not report.violations
