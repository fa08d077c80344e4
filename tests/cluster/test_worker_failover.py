"""A dead worker runs on another node until its own returns, and an earlier owner can do no harm."""

import dataclasses
import os
import signal
from random import Random

import pytest

from qlease.cluster.launcher import start_cluster
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import Core, NodeCosts
from tests.cluster.harness import CIRCUIT, OPTIONS, connect, wait_until
from tests.expected_failures import expect_failure
from tests.verify.harness import (
    build_line_testbed,
    submit_mirror_program,
    use_longest_report_interval,
    wait_for_results,
)

MOVE_LIMIT_NS = 5 * SECOND
SPARE_LIMIT_NS = 1500 * MILLISECOND


def start_program(spare_count=0, seed=0, worker_count=4, gate_count=1500):
    """Run a program that is pinned to processors 0, 1 and 3 of a line, and whose routes cross processor 2."""
    layout = build_layout(
        build_line_testbed(4),
        worker_count,
        coordinator_count=3,
        spare_count=spare_count,
        settings=Settings(trace=True),
    )
    cluster = SimulatedCluster(layout, seed)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=gate_count)
    wait_for_results(cluster, job, MOVE_LIMIT_NS)
    return cluster, auditor, job


def list_owners(cluster, worker):
    """Return the live nodes that run `worker`."""
    names = cluster.layout.list_workers() + cluster.layout.list_spares()
    processes = (cluster.simulator.hosts[name].process for name in names)
    return [process.name for process in processes if process and worker in process.node._workers]


def has_progress(cluster, job, timeout_ns):
    """Return whether the program commits more than the results that were on their way, within `timeout_ns`."""
    deadline_ns = cluster.time_ns + timeout_ns
    cluster.simulator.run_for(600 * MILLISECOND)
    count = cluster.get_status(job).acknowledged_remote_operation_count
    while cluster.time_ns < deadline_ns:
        if cluster.get_status(job).acknowledged_remote_operation_count > count:
            return True
        cluster.simulator.run_for(50 * MILLISECOND)
    return False


def check_outcome(cluster, auditor, job):
    assert auditor.audit_after_recovery().violations == []
    assert job.status.state == "completed"


@pytest.mark.parametrize(("spare_count", "worker"), [(0, "worker-1"), (0, "worker-2"), (1, "worker-0")])
def test_pinned_program_resumes_within_five_seconds_and_the_worker_returns(spare_count, worker):
    cluster, auditor, job = start_program(spare_count)
    cluster.crash_node(worker)
    assert has_progress(cluster, job, MOVE_LIMIT_NS)
    (adopter,) = list_owners(cluster, worker)
    assert adopter.startswith("spare" if spare_count else "worker")
    cluster.start_node(worker)
    cluster.simulator.run_for(SECOND)
    assert has_progress(cluster, job, MOVE_LIMIT_NS)
    assert list_owners(cluster, worker) == [worker]
    check_outcome(cluster, auditor, job)


@pytest.mark.parametrize("is_shard_busy", [False, True])
@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
@pytest.mark.parametrize("delay_ms", [500, 590])
def test_spare_commits_a_result_within_one_and_a_half_seconds(monkeypatch, worker, is_shard_busy, delay_ms):
    if is_shard_busy:
        use_longest_report_interval(monkeypatch)
    cluster, _, job = start_program(spare_count=1, gate_count=900)
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    cluster.crash_node(worker)
    assert has_progress(cluster, job, SPARE_LIMIT_NS)
    assert list_owners(cluster, worker) == ["spare-0"]


@expect_failure("a spare loads the plans only after the move", "assert all(")
def test_slow_spare_resumes_many_programs_within_one_and_a_half_seconds():
    cluster, _, _ = start_program(spare_count=1, gate_count=20)
    spare = cluster.simulator.hosts["spare-0"]
    spare.core, spare.costs = Core(), NodeCosts(clock_read_ns=5 * MILLISECOND)
    jobs = [submit_mirror_program(cluster, (0, 1), gate_count=40, executions=100) for _ in range(24)]
    cluster.simulator.run_for(SECOND)
    cluster.crash_node("worker-0")
    cluster.simulator.run_for(600 * MILLISECOND)
    programs = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state.programs
    counts = {job.id: programs[job.id].record.progress.committed_count for job in jobs}
    assert min(counts.values()) > 0
    cluster.simulator.run_for(SPARE_LIMIT_NS - 600 * MILLISECOND)
    assert all(programs[key].record.progress.committed_count > count for key, count in counts.items())


@pytest.mark.parametrize("delay_ms", range(760, 921, 40))
def test_run_on_a_new_controller_is_not_revoked_for_the_silence_of_executors_without_leases(monkeypatch, delay_ms):
    use_longest_report_interval(monkeypatch)
    cluster, _, job = start_program(gate_count=900)
    cluster.crash_node("worker-0")
    cluster.simulator.run_for((700 + delay_ms) * MILLISECOND)
    cluster.start_node("worker-0")
    assert cluster.simulator.wait_until(lambda: cluster.simulator.get_node("worker-0")._host.runs, SECOND, MILLISECOND)
    runs = list(cluster.simulator.get_node("worker-0")._host.runs)
    assert has_progress(cluster, job, SECOND)
    assert list(cluster.simulator.get_node("worker-0")._host.runs) == runs


@pytest.mark.parametrize("is_loaded", [False, True])
def test_executor_that_waits_for_a_dead_controller_is_silent_only_once_it_is_dead_too(monkeypatch, is_loaded):
    if is_loaded:
        use_longest_report_interval(monkeypatch)
    cluster, _, _ = start_program(gate_count=900)
    state = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state
    cluster.crash_node("worker-0")
    assert not cluster.simulator.wait_until(lambda: not state.get_incarnation(1), 2 * SECOND, MILLISECOND)
    cluster.crash_node("worker-1")
    assert cluster.simulator.wait_until(lambda: not state.get_incarnation(1), SECOND // 2, MILLISECOND)


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_worker_that_is_paused_for_half_a_second_stays(worker):
    cluster, _, _ = start_program(spare_count=1, gate_count=900)
    for _ in range(3):
        cluster.simulator.pause_node(worker, 550 * MILLISECOND)
        cluster.simulator.run_for(1040 * MILLISECOND)
    assert cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners == {}


def test_busy_worker_returns_to_a_home_that_was_only_late_once_it_is_idle():
    cluster, _, _ = start_program(spare_count=1, gate_count=20)
    submit_mirror_program(cluster, gate_count=1000, executions=100)
    spare = cluster.simulator.hosts["spare-0"]
    spare.core, spare.costs = Core(), NodeCosts(clock_read_ns=MILLISECOND // 2)
    cluster.simulator.run_for(SECOND // 2)
    cluster.simulator.pause_node("worker-0", 1200 * MILLISECOND)
    cluster.simulator.run_for(5 * SECOND)
    assert list_owners(cluster, "worker-0") == ["spare-0"]
    spare.costs = NodeCosts()
    cluster.simulator.run_for(4 * SECOND)
    assert list_owners(cluster, "worker-0") == ["worker-0"]


def test_no_worker_moves_to_a_spare_that_is_cut_off_with_it():
    cluster, _, _ = start_program(spare_count=1, gate_count=900)
    nodes = [*cluster.layout.list_workers(), "spare-0"]
    cluster.simulator.partition_network(nodes, [name for name in cluster.simulator.hosts if name not in nodes])
    cluster.simulator.run_for(SPARE_LIMIT_NS)
    assert cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners == {}


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_new_owner_starts_while_the_old_one_holds_a_lease_and_no_epochs_overlap(worker):
    """The old owner still reaches the other workers and the relays."""
    cluster, auditor, job = start_program(spare_count=1, gate_count=900)
    sessions = cluster.simulator.get_node(worker)._host.sessions
    heal_partition = cluster.simulator.partition_network([worker], [*cluster.groups[0], *cluster.groups[1]])
    assert cluster.simulator.wait_until(lambda: "spare-0" in list_owners(cluster, worker), SPARE_LIMIT_NS)
    assert sessions[0].expires_ns > cluster.simulator.hosts[worker].process.read_clock()
    assert has_progress(cluster, job, SECOND)
    heal_partition()
    check_outcome(cluster, auditor, job)
    results = [result for result in cluster.read_results(job) if result.pairs]
    last_time = max(result.finished_at for result in results if not result.epoch)
    assert last_time < min(result.ready_at for result in results if result.epoch)


def test_idle_worker_moves_and_survives_the_loss_of_its_adopter_and_of_every_table():
    cluster, auditor, job = start_program(spare_count=1, gate_count=20)
    cluster.run_until_done()
    cluster.simulator.run_for(3 * SECOND)
    cluster.crash_node("worker-1")
    cluster.simulator.run_for(MOVE_LIMIT_NS)
    assert list_owners(cluster, "worker-1") == ["spare-0"]
    cluster.crash_node("spare-0")
    cluster.simulator.run_for(MOVE_LIMIT_NS)
    assert len(list_owners(cluster, "worker-1")) == 1
    survivors = [name for name, host in cluster.simulator.hosts.items() if host.process]
    for step in (cluster.crash_node, cluster.start_node):
        for name in survivors:
            step(name)
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(30 * SECOND)
    check_outcome(cluster, auditor, job)


def test_worker_moves_although_the_catalogs_leader_dies_with_it():
    cluster, auditor, job = start_program(gate_count=300)
    for name in ("worker-1", cluster.find_leader(cluster.groups[0])):
        cluster.crash_node(name)
    assert has_progress(cluster, job, MOVE_LIMIT_NS)
    cluster.start_node(name)
    check_outcome(cluster, auditor, job)


def test_old_owner_that_never_learns_of_the_move_is_ignored():
    cluster, auditor, job = start_program(spare_count=1, gate_count=2400)
    cluster.simulator.pause_node("worker-1", 6 * SECOND)
    stale_payloads = []

    def hide_move(source, destination, payload):
        if source == "worker-1":
            stale_payloads.append(payload)
        return None if destination == "worker-1" and payload[0] == Kind.OWNERSHIP else payload

    cluster.simulator.interceptor = hide_move
    assert has_progress(cluster, job, MOVE_LIMIT_NS)
    rollback_count = cluster.get_status(job).rollback_count
    assert cluster.run_until_done(120 * SECOND)
    assert list_owners(cluster, "worker-1") == ["worker-1", "spare-0"]
    assert {Kind.HEARTBEAT, Kind.LINK_FRAME} <= {payload[0] for payload in stale_payloads}
    assert job.status.rollback_count == rollback_count
    check_outcome(cluster, auditor, job)


def test_worker_that_only_the_catalog_cannot_reach_keeps_running():
    cluster, _, job = start_program()
    cluster.simulator.partition_network(["worker-1"], cluster.groups[0])
    cluster.simulator.run_for(2 * MOVE_LIMIT_NS)
    assert list_owners(cluster, "worker-1") == ["worker-1"] and cluster.get_status(job).rollback_count == 0


@pytest.mark.parametrize("lost_direction", ["requests", "answers", "both"])
def test_idle_worker_that_only_the_catalog_cannot_reach_moves_only_once_it_dies(lost_direction):
    cluster, _, _ = start_program(spare_count=1, gate_count=20)
    cluster.run_until_done()
    sides = (cluster.groups[0], ["worker-1"])
    cluster.simulator.partition_network(*sides[:: -1 if lost_direction == "answers" else 1], lost_direction != "both")
    cluster.simulator.run_for(2 * MOVE_LIMIT_NS)
    cluster.crash_node(cluster.find_leader(cluster.groups[0]))
    cluster.simulator.run_for(2 * MOVE_LIMIT_NS)
    assert cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners == {}
    cluster.crash_node("worker-1")
    cluster.simulator.run_for(MOVE_LIMIT_NS)
    assert list_owners(cluster, "worker-1") == ["spare-0"]


def run_random_outages(seed):
    random = Random(seed)
    cluster, auditor, job = start_program(seed % 2, seed, random.choice((4, None)), gate_count=400)
    simulator, names = cluster.simulator, cluster.layout.list_workers() + cluster.layout.list_spares()
    for _ in range(8):
        name, duration_ns = random.choice(names), random.randrange(SECOND, 7 * SECOND)
        others = [other for other in simulator.hosts if other != name and random.random() < 0.9]
        kind = random.choice(("crash", "pause", "partition"))
        if kind == "crash":
            cluster.crash_node(name)
            simulator.schedule(cluster.time_ns + duration_ns, cluster.start_node, name)
        elif kind == "pause":
            simulator.pause_node(name, duration_ns)
        else:
            heal = simulator.partition_network(*random.choice((([name], others), (others, [name]))), seed % 3 == 0)
            simulator.schedule(cluster.time_ns + duration_ns, heal)
        simulator.run_for(random.randrange(5 * SECOND))
    simulator.run_for(20 * SECOND)
    check_outcome(cluster, auditor, job)
    assert all(list_owners(cluster, worker) == [worker] for worker in cluster.layout.list_workers())
    return sum(owner.epoch for owner in simulator.get_node(cluster.groups[0][0]).state.worker_owners.values())


def test_every_worker_ends_at_home_after_random_outages():
    assert sum(map(run_random_outages, range(3))) > 6


@pytest.mark.cluster
@pytest.mark.parametrize(("use_tls", "spare_count"), [(False, None), (True, 0)])
def test_processes_adopt_a_killed_and_a_stopped_worker(tmp_path, use_tls, spare_count):
    testbed = build_line_testbed(2, pair_lifetime_ms=400)
    options = dataclasses.replace(OPTIONS, testbed=testbed, restart=False, use_tls=use_tls, spare_count=spare_count)

    def run_pinned_program():
        with connect(cluster) as client:
            job = client.submit(CIRCUIT, partition=[0, 1], pinned=True, shots=10, ideal=True)
            assert job.result().counts == {"11": 10}

    def find_adopter():
        return next(node.moved_to for node in cluster.list_nodes() if node.name == "worker-1")

    with start_cluster(tmp_path, dataclasses.replace(options, setting_overrides={"trace": True})) as cluster:
        run_pinned_program()
        for signal_number in (signal.SIGKILL, signal.SIGSTOP):
            pid = cluster.get_processes()["worker-1"].pid
            os.kill(pid, signal_number)
            assert wait_until(find_adopter) == ("worker-0" if spare_count == 0 else "spare-0")
            run_pinned_program()
            if signal_number == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
            else:
                cluster.start_node("worker-1")
                wait_until(lambda: find_adopter() is None)
                cluster.wait_until_ready()
            run_pinned_program()
    assert audit_cluster(tmp_path).violations == []


def test_worker_that_sends_but_receives_nothing_moves_within_five_seconds():
    cluster, auditor, job = start_program(spare_count=1)
    others = [name for name in cluster.simulator.hosts if name != "worker-1"]
    heal_partition = cluster.simulator.partition_network(others, ["worker-1"], is_one_way=True)
    assert has_progress(cluster, job, MOVE_LIMIT_NS)
    heal_partition()
    check_outcome(cluster, auditor, job)


def test_restarted_catalog_leader_does_not_take_a_dead_worker_for_one_that_is_starting():
    cluster, auditor, job = start_program(spare_count=1, gate_count=20)
    cluster.run_until(12 * SECOND)
    cluster.crash_node(leader := cluster.find_leader(cluster.groups[0]))
    cluster.start_node(leader)
    cluster.simulator.run_for(2 * SECOND)
    job = submit_mirror_program(cluster, gate_count=1500)
    wait_for_results(cluster, job, MOVE_LIMIT_NS)
    cluster.crash_node("worker-1")
    assert has_progress(cluster, job, MOVE_LIMIT_NS)
    check_outcome(cluster, auditor, job)


def test_hosts_that_compile_at_different_speeds_keep_their_workers():
    cluster = SimulatedCluster(build_layout(build_line_testbed(4), 3, coordinator_count=3, spare_count=1))
    start_times_s = {"spare-0": 15, "worker-0": 17, "worker-1": 25, "worker-2": 36}
    for name, time_s in start_times_s.items():
        cluster.crash_node(name)
        cluster.simulator.schedule(time_s * SECOND, cluster.start_node, name)
    cluster.run_until(38 * SECOND)
    assert cluster.simulator.hosts[cluster.find_leader(cluster.groups[0])].process.node.owners == {}
