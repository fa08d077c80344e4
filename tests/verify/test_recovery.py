"""Directed faults on the whole stack, each with the outcome that the fault model promises."""

from random import Random

import pytest

from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.protocol.report_codec import read_report_header
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.faults import FaultInjector
from tests.verify import defects
from tests.verify.harness import WAITING_SETTINGS, create_cluster, submit_mirror_program, wait_for_results

A, B, C = "ledger-0-c0", "ledger-0-c1", "ledger-0-c2"
TIMEOUT_NS = 5 * SECOND


def start_program(gate_count=120, **cluster_options):
    cluster = create_cluster(**cluster_options)
    auditor = SimulatedAuditor(cluster)
    job = submit_mirror_program(cluster, gate_count=gate_count)
    return cluster, auditor, job


def wait_for_progress(cluster, job):
    """Run until a further remote operation is acknowledged."""
    count = cluster.get_status(job).acknowledged_remote_operation_count
    deadline_ns = cluster.time_ns + TIMEOUT_NS
    while cluster.get_status(job).acknowledged_remote_operation_count == count:
        assert cluster.time_ns < deadline_ns


def lose_majority_state(is_disk_empty):
    """Consume pairs on A and B while C is down, kill both, and start C and B, which has lost those entries."""
    cluster, auditor, job = start_program()
    wait_for_results(cluster, job, TIMEOUT_NS)
    cluster.crash_node(C)
    old_disk = MemoryDisk() if is_disk_empty else cluster.disks[B].clone()
    for _ in range(3):
        wait_for_progress(cluster, job)
    results = cluster.read_results(job)
    cluster.crash_node(A)
    cluster.crash_node(B)
    cluster.disks[B] = old_disk
    cluster.start_node(B)
    cluster.start_node(C)
    cluster.simulator.run_for(2 * SECOND)
    return cluster, auditor, job, results


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_pair_consumed_while_a_replica_was_down_is_not_consumed_again(is_disk_empty):
    cluster, auditor, job, results = lose_majority_state(is_disk_empty)
    with pytest.raises(UnavailableError):
        cluster.client.run_task(job.fetch_status(), 2 * SECOND)
    cluster.start_node(A)
    assert auditor.audit_after_recovery().violations == []
    assert cluster.read_results(job)[: len(results)] == results


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_voting_before_catch_up_loses_those_results(is_disk_empty, monkeypatch):
    defects.vote_before_catch_up(monkeypatch)
    cluster, auditor, _, _ = lose_majority_state(is_disk_empty)
    assert cluster.find_leader([B, C])
    assert any("lost or changed" in violation.message for violation in auditor.audit_disks().violations)


def test_replica_that_forgot_its_vote_while_the_candidate_was_paused():
    cluster, auditor, job = start_program()
    simulator = cluster.simulator
    wait_for_results(cluster, job, TIMEOUT_NS)
    old_disk = cluster.disks[C].clone()
    heal_partition = simulator.partition_network([A], [B, C])
    voter_log = simulator.get_node(C).replica.log
    assert simulator.wait_until(lambda: voter_log.vote.candidate == B, TIMEOUT_NS, MILLISECOND // 10)
    simulator.pause_node(B, SECOND)
    simulator.run_for(5 * MILLISECOND)
    cluster.crash_node(C)
    cluster.disks[C] = old_disk
    heal_partition()
    cluster.start_node(C)
    simulator.run_for(2 * SECOND)
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("stale_index", range(5))
def test_all_five_coordinators_restart_one_with_an_old_disk(stale_index):
    cluster, auditor, job = start_program(coordinator_count=5)
    wait_for_results(cluster, job, TIMEOUT_NS)
    old_disks = {group[stale_index]: cluster.disks[group[stale_index]].clone() for group in cluster.groups}
    wait_for_progress(cluster, job)
    results = cluster.read_results(job)
    for name in cluster.disks:
        cluster.crash_node(name)
    cluster.disks.update(old_disks)
    for name in cluster.disks:
        cluster.start_node(name)
    assert auditor.audit_after_recovery().violations == []
    assert cluster.read_results(job)[: len(results)] == results


@pytest.mark.parametrize("after_clock_reads", range(1, 400, 19))
def test_pause_between_two_clock_reads_never_uses_an_expired_pair(after_clock_reads):
    cluster, auditor, job = start_program(worker_count=1, coordinator_count=1)
    wait_for_results(cluster, job, TIMEOUT_NS)
    cluster.simulator.pause_node("worker-0", 45 * MILLISECOND, after_clock_reads)
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("kind", ["crash", "pause", "partition"])
def test_leader_failure_causes_no_rollback(kind):
    cluster, auditor, job = start_program(coordinator_count=5)
    wait_for_results(cluster, job, TIMEOUT_NS)
    FaultInjector(cluster, Random(0)).inject_fault(kind, SECOND, [A])
    cluster.simulator.run_for(SECOND)
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


def test_pairs_are_final_in_time_when_heartbeats_arrive_but_reports_do_not():
    cluster, auditor, job = start_program()
    wait_for_results(cluster, job, TIMEOUT_NS)
    cluster.simulator.interceptor = lambda source, destination, payload: None if payload[0] == Kind.REPORT else payload
    cluster.simulator.run_for(3 * SECOND)
    cluster.simulator.interceptor = None
    assert auditor.audit_after_recovery().violations == []


def test_reports_behind_a_lost_one_need_not_arrive_again():
    cluster, auditor, job = start_program(gate_count=600)
    wait_for_results(cluster, job, TIMEOUT_NS)
    sequences = []

    def pass_one_copy(source, destination, payload):
        """Lose the first copy of the first report, and every further copy of the others."""
        if source != "worker-1" or payload[0] != Kind.REPORT:
            return payload
        sequences.append(sequence := read_report_header(payload).sequence)
        return payload if sequences.count(sequence) == 1 + (sequence == sequences[0]) else None

    cluster.simulator.interceptor = pass_one_copy
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


def test_heralds_of_a_worker_that_was_paused_when_its_program_ended_are_recorded():
    cluster, auditor, job = start_program()
    wait_for_results(cluster, job, TIMEOUT_NS)
    trace_count = len(cluster.traces)
    assert cluster.simulator.wait_until(lambda: len(cluster.traces) > trace_count + 10, TIMEOUT_NS)
    for worker in cluster.layout.list_workers():
        cluster.simulator.pause_node(worker, 4 * SECOND)
    cluster.cancel(job)
    cluster.simulator.run_for(4 * SECOND)
    assert auditor.audit_after_recovery().violations == []
    assert job.status.state == "cancelled"


@pytest.mark.parametrize("options", [{}, WAITING_SETTINGS, {"gate_count": 240}])
def test_herald_times_stay_right_after_log_time_stood_still(options):
    cluster, auditor, job = start_program(**options)
    wait_for_results(cluster, job, TIMEOUT_NS)
    for name in cluster.disks:
        cluster.crash_node(name)
        cluster.simulator.hosts[name].wall_clock_offset_ns = -10 * SECOND
    cluster.simulator.run_for(3 * SECOND)
    for name in cluster.disks:
        cluster.start_node(name)
    assert auditor.audit_after_recovery().violations == []
    last_pair = cluster.read_pairs(job)[-1]
    assert last_pair.heralded_at < last_pair.finalized_at


@pytest.mark.parametrize(("settings", "executions"), [(WAITING_SETTINGS, 10), ({}, 40)])
@pytest.mark.parametrize("is_outgoing", [False, True])
@pytest.mark.parametrize("role", ["ledger", "relay", "worker"])
def test_program_leaves_a_worker_that_stays_cut_off_from_one_role(role, is_outgoing, settings, executions):
    """The program outlasts the detection of each partition, including those through which an executor goes on."""
    cluster = create_cluster(BUILT_IN_TESTBEDS["small"], worker_count=4, **settings)
    auditor = SimulatedAuditor(cluster)
    program = generate_mirror_program(Random(1), (0, 1, 2) * 2, 100, executions=executions)
    job = cluster.submit(program.submission, expected=program.expected)
    wait_for_results(cluster, job, TIMEOUT_NS)
    worker = f"worker-{cluster.layout.processor_workers[cluster.get_status(job).processors[0]]}"
    peers = [name for name in cluster.simulator.hosts if name.startswith(role) and name != worker]
    sides = ([worker], peers) if is_outgoing else (peers, [worker])
    heal_partition = cluster.simulator.partition_network(*sides, is_one_way=True)
    assert cluster.run_until_done(20 * SECOND)
    assert job.status.rollback_count > 0
    heal_partition()
    assert auditor.audit_after_recovery().violations == []
