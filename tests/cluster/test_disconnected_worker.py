"""A worker that answers the catalog, but cannot serve its programs, moves to another node."""

from random import Random

import pytest

from qlease.gateway.monitoring.metrics import GatewayMetrics
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.protocol.ownership import Owner
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.simulator import Core, NodeCosts
from tests.cluster.test_worker_failover import MOVE_LIMIT_NS, check_outcome, list_owners, start_program
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results

CONTROLLER, EXECUTOR = "worker-0", "worker-1"


def list_nodes(cluster, role):
    return [name for name in cluster.simulator.hosts if name.startswith(role)]


def get_owners(cluster):
    return cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners


@pytest.mark.parametrize(
    ("role", "step", "is_one_way"),
    [
        ("relay", 1, False),
        ("relay", 1, True),
        ("relay", -1, True),
        ("ledger", 1, False),
        ("ledger", 1, True),
        ("ledger", -1, True),
    ],
)
@pytest.mark.parametrize("worker", [CONTROLLER, EXECUTOR])
def test_worker_that_is_cut_off_from_one_role_moves(worker, role, step, is_one_way):
    cluster, auditor, job = start_program(gate_count=600)
    sides = [[worker], list_nodes(cluster, role)][::step]
    heal_partition = cluster.simulator.partition_network(*sides, is_one_way=is_one_way)
    # An executor can finish a run without another grant, but can start none.
    submit_mirror_program(cluster, gate_count=300)
    assert cluster.run_until_done(15 * SECOND)
    assert list_owners(cluster, worker) not in ([], [worker])
    heal_partition()
    check_outcome(cluster, auditor, job)


def test_worker_returns_after_the_partition():
    cluster, _, _ = start_program(worker_count=2, gate_count=300)
    heal_partition = cluster.simulator.partition_network(["worker-1"], list_nodes(cluster, "relay"))
    assert cluster.simulator.wait_until(lambda: list_owners(cluster, "worker-1") == ["worker-0"], 10 * SECOND)
    heal_partition()
    assert cluster.simulator.wait_until(lambda: list_owners(cluster, "worker-1") == ["worker-1"], 65 * SECOND, SECOND)


def test_worker_whose_spare_fails_avoids_its_disconnected_home():
    cluster, _, _ = start_program(spare_count=2, gate_count=900)
    cluster.simulator.partition_network(["worker-1"], list_nodes(cluster, "relay"))
    assert cluster.simulator.wait_until(lambda: list_owners(cluster, "worker-1") == ["spare-0"], 10 * SECOND)
    cluster.crash_node("spare-0")
    assert cluster.simulator.wait_until(lambda: list_owners(cluster, "worker-1") == ["spare-1"], MOVE_LIMIT_NS)
    cluster.simulator.partition_network(["spare-1"], list_nodes(cluster, "relay"))
    assert cluster.run_until_done(20 * SECOND)


def test_worker_moves_again_if_its_spare_is_cut_off_later():
    cluster, _, _ = start_program(spare_count=2, gate_count=300)
    for node, expected in (("worker-1", "spare-0"), ("spare-0", "spare-1")):
        cluster.simulator.partition_network([node], list_nodes(cluster, "relay"))
        cluster.simulator.run_for(15 * SECOND)
        assert list_owners(cluster, "worker-1") == [expected]
        # Nothing reports the paths of an idle worker.
        wait_for_results(cluster, submit_mirror_program(cluster, gate_count=300), MOVE_LIMIT_NS)


@pytest.mark.parametrize("role", ["relay", "ledger"])
def test_worker_skips_a_spare_that_is_cut_off_too(role):
    cluster, _, _ = start_program(spare_count=2, gate_count=900)
    cluster.simulator.partition_network(["worker-1", "spare-0"], list_nodes(cluster, role))
    assert cluster.run_until_done(15 * SECOND)
    assert get_owners(cluster) == {"worker-1": Owner("spare-1", 1)}


def test_end_of_a_partition_that_no_move_could_bypass_moves_no_worker():
    cluster = create_cluster(build_line_testbed(8), worker_count=4)
    wait_for_results(cluster, submit_mirror_program(cluster, (0, 1) * 2, gate_count=1500), 5 * SECOND)
    heal_partition = cluster.simulator.partition_network(list_nodes(cluster, "ledger"), cluster.layout.list_workers())
    cluster.simulator.run_for(15 * SECOND)
    heal_partition()
    assert cluster.run_until_done(15 * SECOND)
    assert get_owners(cluster) == {}


def test_worker_moves_although_the_catalog_cannot_probe_through_the_relays():
    cluster, _, _ = start_program(spare_count=1, gate_count=300)
    cluster.simulator.partition_network(["worker-1", *list_nodes(cluster, "catalog")], list_nodes(cluster, "relay"))
    assert cluster.run_until_done(15 * SECOND)


def test_new_catalog_leader_returns_no_worker_to_its_disconnected_home():
    cluster, _, _ = start_program(spare_count=1, gate_count=300)
    cluster.simulator.partition_network(["worker-1"], list_nodes(cluster, "relay"))
    cluster.simulator.run_for(10 * SECOND)
    cluster.crash_node(cluster.find_leader(cluster.groups[0]))
    cluster.simulator.run_for(10 * SECOND)
    assert cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners["worker-1"].epoch == 1


@pytest.mark.parametrize("role", ["relay", "ledger"])
def test_no_worker_moves_if_all_are_cut_off(role):
    cluster, _, _ = start_program(gate_count=300)
    workers = cluster.layout.list_workers()
    cluster.simulator.partition_network(workers, list_nodes(cluster, role))
    cluster.simulator.run_for(15 * SECOND)
    assert cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners == {}


def test_worker_moves_at_most_once_a_minute_if_its_shard_reaches_no_node():
    """The other workers are idle, so they look healthy."""
    cluster = create_cluster(build_line_testbed(8), worker_count=4)
    wait_for_results(cluster, submit_mirror_program(cluster, (0, 1) * 2, gate_count=1500), 5 * SECOND)
    cluster.simulator.partition_network(list_nodes(cluster, "ledger"), cluster.layout.list_workers(), is_one_way=True)
    cluster.simulator.run_for(30 * SECOND)
    owners = cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners
    assert all(owner.epoch <= 1 for owner in owners.values())


def test_shard_that_reaches_no_worker_causes_no_rollback_in_another_shard():
    cluster = SimulatedCluster(build_layout(build_line_testbed(8), 4, coordinator_count=3, shard_count=2))
    jobs = [submit_mirror_program(cluster, (0, 1) * 2, gate_count=600, executions=6) for _ in range(2)]
    (job,) = (job for job in jobs if cluster.layout.get_shard(job.id) == 1)
    cluster.simulator.run_for(SECOND)
    cluster.simulator.partition_network(cluster.layout.list_ledger_replicas(0), cluster.layout.list_workers())
    cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    assert (job.status.state, job.status.rollback_count) == ("completed", 0)


def drop_messages(cluster, names, loss_probability):
    random = Random(0)

    def drop_message(source, destination, payload):
        return None if {source, destination} & set(names) and random.random() < loss_probability else payload

    cluster.simulator.interceptor = drop_message


@pytest.mark.parametrize(("loss_probability", "spare_count"), [(0.1, 0), (0.25, 1), (0.5, 1)])
@pytest.mark.parametrize("worker", [CONTROLLER, EXECUTOR])
def test_program_finishes_although_its_worker_loses_messages(worker, loss_probability, spare_count):
    cluster, auditor, job = start_program(spare_count=spare_count, gate_count=300)
    drop_messages(cluster, [worker], loss_probability)
    deadline_ns = cluster.time_ns + 10 * SECOND
    assert cluster.run_until_done(10 * SECOND)
    # At the least loss a program finishes in 2 s, which is less than a loss must last for a move.
    while loss_probability == 0.1 and not get_owners(cluster):
        submit_mirror_program(cluster, gate_count=300)
        assert cluster.run_until_done(deadline_ns - cluster.time_ns)
    assert list_owners(cluster, worker) not in ([], [worker])
    cluster.simulator.interceptor = None
    assert auditor.audit_after_recovery().list_unexplained_violations() == []
    assert job.status.state == "completed"


@expect_failure("a move needs three lost pings on every path", "get_owners(cluster), 5 * SECOND")
def test_worker_that_loses_one_percent_of_its_messages_moves_within_five_seconds():
    cluster, _, _ = start_program(spare_count=1, gate_count=600)
    drop_messages(cluster, [EXECUTOR], 0.01)
    assert cluster.simulator.wait_until(lambda: get_owners(cluster), 5 * SECOND)


@pytest.mark.parametrize(
    "names", [["relay-0-c0"], ["relay-0-c0", "relay-0-c1"], ["relay-0-c0", "relay-0-c1", "relay-0-c2"]]
)
def test_no_worker_moves_if_relays_lose_messages(names):
    cluster, _, _ = start_program(spare_count=1)
    assert set(names) <= cluster.simulator.hosts.keys()
    drop_messages(cluster, names, 0.15)
    cluster.simulator.run_for(15 * SECOND)
    assert cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners == {}


@pytest.mark.parametrize("loss_probability", [0.02, 0.03])
@pytest.mark.parametrize("worker", [CONTROLLER, EXECUTOR])
def test_worker_that_keeps_losing_few_messages_moves(worker, loss_probability):
    cluster, _, _ = start_program(spare_count=1, gate_count=20)
    # An idle worker sends too few pings to measure a loss.
    submit_mirror_program(cluster, gate_count=1000, executions=10)
    drop_messages(cluster, [worker], loss_probability)
    assert cluster.simulator.wait_until(lambda: get_owners(cluster), 25 * SECOND, SECOND)
    assert get_owners(cluster) == {worker: Owner("spare-0", 1)}


def start_busy_worker(worker):
    """Return a cluster in which `worker` has a slow core, and a turn of 90 ms twice in each second."""
    cluster, _, _ = start_program(spare_count=1, gate_count=20)
    submit_mirror_program(cluster, gate_count=1000, executions=10)
    simulator = cluster.simulator
    simulator.hosts[worker].core, simulator.hosts[worker].costs = Core(), NodeCosts(clock_read_ns=200_000)
    for index in range(60):
        simulator.schedule(cluster.time_ns + index * SECOND // 2, simulator.pause_node, worker, 90 * MILLISECOND, 3)
    simulator.run_for(2 * SECOND)
    assert simulator.get_node(worker).get_status().busy_fraction > 0.4
    return cluster


@pytest.mark.parametrize("worker", [CONTROLLER, EXECUTOR])
def test_busy_worker_moves_only_once_it_loses_messages(worker):
    cluster = start_busy_worker(worker)
    cluster.simulator.run_for(5 * SECOND)
    assert get_owners(cluster) == {} and cluster.simulator.get_node(worker).get_status().relay_loss_count == 0
    drop_messages(cluster, [worker], 0.1)
    assert cluster.simulator.wait_until(lambda: get_owners(cluster), 20 * SECOND, SECOND)
    text = GatewayMetrics([]).format_metrics(cluster.get_cluster_status(), [], [], {}).decode()
    assert f'qlease_worker_moves_total{{cause="lossy",worker="{worker[-1]}"}} 1.0' in text


def test_busy_worker_whose_reports_lag_stays():
    cluster = start_busy_worker(CONTROLLER)
    cluster.simulator.interceptor = lambda source, _, payload: (
        None if source == CONTROLLER and payload[0] == Kind.REPORT else payload
    )
    cluster.simulator.hosts[CONTROLLER].costs = NodeCosts(clock_read_ns=MILLISECOND)
    cluster.simulator.run_for(8 * SECOND)
    assert get_owners(cluster) == {}


@pytest.mark.parametrize("worker", [CONTROLLER, EXECUTOR])
def test_worker_that_loses_few_messages_moves_or_keeps_its_speed(worker):
    durations_ns = []
    for loss_probability in (0, 0.02):
        cluster, _, _ = start_program(spare_count=1, gate_count=600)
        drop_messages(cluster, [worker], loss_probability)
        cluster.run_until_done(60 * SECOND)
        durations_ns.append(cluster.time_ns)
    assert list_owners(cluster, worker) != [worker] or durations_ns[1] < 1.5 * durations_ns[0]
