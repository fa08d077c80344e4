"""Grants and heartbeats between the reports of a worker. All times are virtual."""

from collections import Counter, defaultdict
from statistics import median

import numpy as np
import pytest

from qlease.ledger.tables import REPORT_ROW
from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import pacing
from qlease.protocol.node import Kind
from qlease.protocol.report_codec import RowKind, decode_report
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import (
    build_line_testbed,
    create_cluster,
    submit_mirror_program,
    use_longest_report_interval,
    wait_for_results,
)


def start_program(monkeypatch, report_interval_ms):
    monkeypatch.setattr(pacing, "INTERVAL_PER_WORKER_NS", round(report_interval_ms * MILLISECOND / 2))
    cluster = create_cluster()
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=400, executions=5)
    wait_for_results(cluster, job, 5 * SECOND)
    return cluster, auditor, job


@pytest.mark.parametrize(("report_interval_ms", "expected_grant_count"), [(25.0, 30), (100.0, 10)])
def test_renewals_follow_the_report_interval_and_heartbeats_accompany_reports(
    monkeypatch, report_interval_ms, expected_grant_count
):
    cluster, _, job = start_program(monkeypatch, report_interval_ms)
    times_ns, herald_counts = defaultdict(list), Counter()

    def record_frame(source, destination, payload):
        if "worker-0" in (source, destination):
            times_ns[payload[0]].append(cluster.time_ns)
            if payload[0] == Kind.REPORT:
                ranges = decode_report(payload).herald_ranges
                herald_counts[cluster.time_ns] += sum(stop - start for start, stop in ranges)
        return payload

    cluster.simulator.interceptor = record_frame
    cluster.simulator.run_for(3 * SECOND)
    assert not job.is_done
    assert len(times_ns[Kind.GRANT]) == pytest.approx(expected_grant_count, abs=2)
    assert set(times_ns[Kind.HEARTBEAT]) <= set(times_ns[Kind.REPORT])
    assert min(np.diff(sorted(set(times_ns[Kind.REPORT])))) >= 0.99 * report_interval_ms * MILLISECOND
    # An instant has one report, which is split into several frames only if each gets at least 32 heralds.
    expected_counts = {time_ns: max(count // 32, 1) for time_ns, count in herald_counts.items()}
    assert Counter(times_ns[Kind.REPORT]) == expected_counts


def test_failover_with_rare_renewals_causes_no_rollback(monkeypatch):
    cluster, auditor, job = start_program(monkeypatch, 100.0)
    leader = cluster.find_leader(cluster.groups[1])
    cluster.crash_node(leader)
    cluster.simulator.run_for(SECOND)
    cluster.start_node(leader)
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


def test_report_that_waited_for_its_rows_is_complete_up_to_the_next_unreported_herald():
    cluster, reports = create_cluster(lookahead_ms=140.0), []

    def record_report(source, _, payload):
        if source == "worker-0" and payload[0] == Kind.REPORT:
            reports.append((cluster.simulator.hosts[source].process.read_clock() // 1000, decode_report(payload)))
        return payload

    cluster.simulator.interceptor = record_report
    submit_mirror_program(cluster, (0, 1) * 4, gate_count=1500)
    assert cluster.run_until_done()
    complete_us, lags_us = 0, []
    for sent_us, report in reports:
        rows = np.frombuffer(report.rows, REPORT_ROW)
        births_us = rows["time_us"][rows["kind"] <= RowKind.LOST_HERALD] - report.offset_us
        assert (births_us >= complete_us).all()
        complete_us = report.complete_us or complete_us
        lags_us += [sent_us - complete_us] * len(births_us)
    assert len(lags_us) > 500 and median(lags_us) < 70_000


def test_lookahead_adds_nothing_to_the_lag_of_reports(monkeypatch):
    use_longest_report_interval(monkeypatch)
    cluster, lags_ns = create_cluster(lookahead_ms=200), []
    leader, job = cluster.simulator.get_node("ledger-0-c0"), submit_mirror_program(cluster, (0, 1) * 4, 1500)
    assert cluster.simulator.wait_until(lambda: leader.state.live_runs, 5 * SECOND)
    started_us, workers = leader.state.record.time_us, leader.state.record.workers
    while not job.is_done and leader.state.live_runs:
        lags_ns.append(leader.replica.read_log_time() - 1000 * max(workers[0].complete_us, started_us))
        cluster.simulator.run_for(5 * MILLISECOND)
    assert len(lags_ns) > 100 and max(lags_ns) < pacing.MAX_REPORT_INTERVAL_NS + pacing.MAX_HOLD_NS + 30 * MILLISECOND


def start_idle_executor(monkeypatch):
    """Return a busy shard's cluster, in which worker 2 holds a lease and has no rows for some seconds."""
    use_longest_report_interval(monkeypatch)
    cluster = create_cluster(build_line_testbed(3), worker_count=3)
    source = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; cx q[0], q[1]; delay[4s] q[0]; cx q[0], q[1];'
    job = cluster.submit(Submission(source, (1, 2), pinned=True, shots=0, optimize=False))
    cluster.simulator.run_for(SECOND)
    return cluster, job


def test_worker_without_rows_or_heralds_reports_once_per_renewal(monkeypatch):
    (cluster, job), times_ns = start_idle_executor(monkeypatch), defaultdict(set)

    def record_frame(source, destination, payload):
        if destination == "ledger-0-c0":
            times_ns[source].add(cluster.time_ns)
        return payload

    cluster.simulator.interceptor = record_frame
    cluster.simulator.run_for(1800 * MILLISECOND)
    assert (len(times_ns["worker-0"]), len(times_ns["worker-2"])) == (18, 6)
    assert cluster.run_until_done() and (job.status.state, job.status.rollback_count) == ("completed", 0)


@pytest.mark.parametrize("delay_ms", [0, 100, 200])
def test_worker_that_pauses_its_reports_may_stall_as_long_as_another(monkeypatch, delay_ms):
    cluster, job = start_idle_executor(monkeypatch)
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    cluster.simulator.pause_node("worker-2", 310 * MILLISECOND)
    cluster.simulator.run_for(SECOND)
    assert cluster.get_status(job).rollback_count == 0
    cluster.crash_node("worker-2")
    cluster.simulator.run_for(750 * MILLISECOND)
    assert cluster.get_status(job).rollback_count == 1
