"""A shard's choice of the intervals between reports and between their log entries. All times are virtual."""

from itertools import pairwise
from random import Random
from statistics import median

import msgspec
import pytest

from qlease.devices import open_report
from qlease.ledger.leader import batching
from qlease.ledger.state.frontier import Frontier
from qlease.ledger.state.joining import ReportJoiner
from qlease.model.program import ProgramStatus, Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.node import Kind
from qlease.protocol.pacing import MAX_REPORT_INTERVAL_NS, choose_pacing, compute_run_weight
from qlease.raft.messages import Append, decode_message
from qlease.raft.replica import Replica
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program, use_longest_report_interval


def measure_report_interval_ms(cluster):
    times_ns = []

    def record_report(source, _, payload):
        if source == "worker-0" and payload[0] == Kind.REPORT:
            times_ns.append(cluster.time_ns)
        return payload

    cluster.simulator.interceptor = record_report
    cluster.simulator.run_for(300 * MILLISECOND)
    return median(later - earlier for earlier, later in pairwise(times_ns)) / MILLISECOND


def test_workers_report_less_often_to_a_busy_shard_which_still_answers_promptly():
    cluster = create_cluster(coordinator_count=1)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1) * 8, gate_count=900)
    service = cluster.simulator.get_node(cluster.groups[1][0])
    assert cluster.simulator.wait_until(lambda: service.state.live_runs, 5 * SECOND)
    lone_interval_ms = measure_report_interval_ms(cluster)
    for _ in range(20):
        submit_mirror_program(cluster, (0, 1), gate_count=100, executions=6)
    assert cluster.simulator.wait_until(lambda: len(service.state.live_runs) >= 16, 5 * SECOND)
    assert lone_interval_ms < 20
    cluster.simulator.run_for(200 * MILLISECOND)
    assert measure_report_interval_ms(cluster) > 30
    start_ns = cluster.time_ns
    cluster.call(cluster.groups[1], api.GetProgram(job.id, None), ProgramStatus)
    assert cluster.time_ns - start_ns < 25 * MILLISECOND
    program = generate_mirror_program(Random(1), (2, 3), 60, pinned=True, executions=4)
    urgent_job = cluster.submit(msgspec.structs.replace(program.submission, deadline_s=1.5))
    cluster.simulator.run_for(150 * MILLISECOND)
    assert urgent_job.status and len(service.state.live_runs) >= 16
    assert service._leases.batcher.pacing.report_interval_ns < 20 * MILLISECOND
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("seed", range(4))
def test_idle_shard_does_not_hold_the_last_report_of_a_program(seed):
    cluster, times_ns = create_cluster(coordinator_count=1, seed=seed), []
    service = cluster.simulator.get_node(cluster.groups[1][0])

    def record_report(_, __, payload):
        times_ns.extend([cluster.time_ns] * (payload[0] == Kind.REPORT))
        return payload

    cluster.simulator.interceptor = record_report
    submit_mirror_program(cluster, (0, 1), gate_count=20)
    assert cluster.simulator.wait_until(lambda: service.state.live_runs, 5 * SECOND)
    assert cluster.simulator.wait_until(lambda: not service.state.live_runs, 5 * SECOND)
    assert cluster.time_ns - times_ns[-1] < 6 * MILLISECOND


def test_slow_commits_and_many_workers_lengthen_the_batches_up_to_a_limit():
    idle = choose_pacing(1, 2, MILLISECOND)
    assert idle < choose_pacing(1, 2, 10 * MILLISECOND) < choose_pacing(1, 90, MILLISECOND)
    assert compute_run_weight(50, MILLISECOND) < 1 / 3 < compute_run_weight(50, 7 * MILLISECOND)
    assert compute_run_weight(50, SECOND) == compute_run_weight(2000, MILLISECOND) == 1
    assert idle == choose_pacing(1, 2, MILLISECOND, 15) < choose_pacing(1, 2, MILLISECOND, 50)
    assert choose_pacing(1000, 1000, SECOND).report_interval_ns == MAX_REPORT_INTERVAL_NS


@pytest.mark.parametrize("seed", range(3))
def test_busiest_shard_joins_the_reports_of_all_workers_once_per_interval(monkeypatch, seed):
    use_longest_report_interval(monkeypatch)
    cluster = create_cluster(worker_count=4, coordinator_count=1, seed=seed)
    times_ns, join_reports = [], ReportJoiner.join_reports
    auditor = SimulatedAuditor(cluster)
    submit_mirror_program(cluster, (0, 1, 2, 3) * 2, gate_count=200, executions=20)
    cluster.simulator.run_for(SECOND // 2)
    for index, name in enumerate(cluster.layout.list_workers()):
        cluster.simulator.pause_node(name, (100 + 25 * index) * MILLISECOND)
    cluster.simulator.run_for(SECOND)
    monkeypatch.setattr(
        ReportJoiner, "join_reports", lambda *items: times_ns.append(cluster.time_ns) or join_reports(*items)
    )
    session = cluster.simulator.get_node("worker-1")._host.sessions[0]
    last_sequence = session.next_sequence + 10
    assert cluster.simulator.wait_until(lambda: session.next_sequence == last_sequence, 10 * MAX_REPORT_INTERVAL_NS)
    assert 9 <= len(times_ns) <= 11
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize(("grace_ms", "max_count"), [(0, 1024), (50, 384)])
def test_no_entry_joins_more_than_a_batch_of_local_operations(monkeypatch, grace_ms, max_count):
    monkeypatch.setattr(Replica, "load_grace_ns", grace_ms * MILLISECOND)
    monkeypatch.setattr(open_report, "MAX_REPORTED_LOCAL_OPERATIONS", 256)
    monkeypatch.setattr(batching, "MAX_BATCH_BYTES", 16 * 1024)
    counts, commit_operations = [], Frontier.commit_operations

    def count_operations(frontier, ids, *times):
        counts.append(len(ids))
        return commit_operations(frontier, ids, *times)

    monkeypatch.setattr(Frontier, "commit_operations", count_operations)
    cluster = create_cluster(coordinator_count=1)
    job = cluster.submit(Submission('include "qelib1.inc"; qreg q[200];' + "x q;" * 100, shots=0, optimize=False))
    assert cluster.run_until_done() and (job.status.state, job.status.rollback_count) == ("completed", 0)
    assert sum(counts) == 20_000 and max(counts) <= max_count


@pytest.mark.parametrize(("executions", "is_paced_as_idle"), [(1, True), (100, False)])
def test_small_programs_lengthen_the_report_interval_less_than_large_ones(executions, is_paced_as_idle):
    cluster = create_cluster(coordinator_count=1)
    leader = cluster.simulator.get_node("ledger-0-c0")
    for _ in range(12):
        submit_mirror_program(cluster, (0, 1), gate_count=8, executions=executions)
    assert cluster.simulator.wait_until(lambda: len(leader.state.live_runs) == 12, 5 * SECOND)
    assert (leader._leases.batcher.pacing == choose_pacing(0, 0, 0)) == is_paced_as_idle


def start_long_runs(cluster, run_count):
    leader = cluster.simulator.get_node("ledger-0-c0")
    for _ in range(run_count):
        submit_mirror_program(cluster, (0, 1), gate_count=100, executions=30)
    assert cluster.simulator.wait_until(lambda: len(leader.state.live_runs) == run_count, 5 * SECOND)
    return leader


@pytest.mark.parametrize(("run_count", "min_interval_ms", "max_interval_ms"), [(1, 10, 15), (10, 50, 100)])
def test_slow_leader_of_several_runs_batches_for_longer(monkeypatch, run_count, min_interval_ms, max_interval_ms):
    cluster, join_reports = create_cluster(coordinator_count=1), ReportJoiner.join_reports
    leader = start_long_runs(cluster, run_count)
    assert leader._leases.batcher.pacing.report_interval_ns < 30 * MILLISECOND

    def join_slowly(*arguments):
        cluster.simulator.hosts["ledger-0-c0"].process.local_time_ns += run_count * MILLISECOND // 2 + MILLISECOND
        return join_reports(*arguments)

    monkeypatch.setattr(ReportJoiner, "join_reports", join_slowly)
    cluster.simulator.run_for(2 * SECOND)
    assert min_interval_ms <= leader._leases.batcher.pacing.report_interval_ns / MILLISECOND <= max_interval_ms


def test_missed_deadline_does_not_keep_a_busy_shard_at_the_pacing_of_an_idle_one():
    cluster = create_cluster(coordinator_count=1)
    program = generate_mirror_program(Random(1), (2, 3), 60, pinned=True, executions=4)
    job = cluster.submit(msgspec.structs.replace(program.submission, deadline_s=1.5))
    leader = cluster.simulator.get_node("ledger-0-c0")
    assert cluster.simulator.wait_until(lambda: leader.state.live_runs, 5 * SECOND)
    leader.state.programs[job.id].record.submitted_us -= 2_000_000
    for _ in range(12):
        submit_mirror_program(cluster, (0, 1), gate_count=100, executions=3)
    assert cluster.simulator.wait_until(lambda: len(leader.state.live_runs) == 13, SECOND)
    assert leader._leases.batcher.pacing.report_interval_ns > 15 * MILLISECOND


def test_busiest_shard_without_a_fault_sends_no_heartbeat_and_no_herald_query(monkeypatch):
    use_longest_report_interval(monkeypatch)
    cluster, payloads = create_cluster(lookahead_ms=200), []
    start_long_runs(cluster, 1)
    cluster.simulator.run_for(SECOND // 2)
    cluster.simulator.interceptor = lambda source, _, data: payloads.extend([data] * (source == "ledger-0-c0")) or data
    for _ in range(8):
        job = submit_mirror_program(cluster, (2, 3), gate_count=20)
        cluster.simulator.run_for(130 * MILLISECOND)
    cluster.simulator.run_for(SECOND)
    assert job.status.state == "completed"
    messages = [decode_message(payload) for payload in payloads if payload[0] == Kind.CONSENSUS]
    assert {bool(message.entries) for message in messages if isinstance(message, Append)} == {True}
    assert Kind.HERALD_QUERY not in {payload[0] for payload in payloads}


@pytest.mark.parametrize("seed", range(3))
def test_small_program_on_the_busiest_shard_waits_for_no_interval_and_no_row_of_another_run(monkeypatch, seed):
    use_longest_report_interval(monkeypatch)
    cluster = create_cluster(worker_count=2, seed=seed, lookahead_ms=200)
    auditor, long_job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (1, 2), 100, executions=60)
    cluster.simulator.run_for(SECOND)
    for _ in range(4):
        job = submit_mirror_program(cluster, (2, 3), gate_count=10)
        assert cluster.simulator.wait_until(lambda job=job: job.is_done, SECOND)
        last_s, status = max(result.finished_at for result in cluster.read_results(job)), job.status
        # The declared delay of a report is at most 12.5 ms.
        assert status.operations_finished_at - last_s < 0.02
        assert status.finished_at - status.operations_finished_at < 0.01
    assert not long_job.is_done and auditor.audit_after_recovery().violations == []
