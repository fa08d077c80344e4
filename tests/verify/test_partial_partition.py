"""Leaders that reach their peers but not the nodes that they serve."""

import itertools

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import get_coordinator
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results


def start_cluster():
    cluster = create_cluster(coordinator_count=5)
    cluster.run_until(5 * SECOND)
    return cluster


def get_terms(cluster):
    return [cluster.simulator.get_node(cluster.find_leader(group)).replica.term for group in cluster.groups]


@pytest.mark.parametrize("direction", ["both", "to workers", "from workers"])
@pytest.mark.parametrize("is_running", [True, False])
def test_shard_leader_without_workers_hands_over_once_and_returns_after_the_partition(direction, is_running):
    cluster = start_cluster()
    auditor, shard = SimulatedAuditor(cluster), cluster.groups[1]
    job = submit_mirror_program(cluster)
    if is_running:
        wait_for_results(cluster, job, 5 * SECOND)
    leader, term = cluster.find_leader(shard), get_terms(cluster)[1]
    isolated = [name for name in cluster.simulator.hosts if get_coordinator(name) in (0, 1)]
    sides = [isolated, cluster.layout.list_workers()][:: -1 if direction == "from workers" else 1]
    heal_partition = cluster.simulator.partition_network(*sides, is_one_way=direction != "both")
    assert leader in isolated
    assert cluster.run_until_done(10 * SECOND)
    assert job.status.state == "completed"
    cluster.simulator.run_for(10 * SECOND)
    assert cluster.find_leader(shard) not in isolated
    assert get_terms(cluster)[1] == term + 1
    heal_partition()
    assert cluster.simulator.wait_until(lambda: cluster.find_leader(shard) == leader, 5 * SECOND)
    assert auditor.audit_after_recovery().violations == []


def test_dead_worker_moves_no_leader():
    cluster = start_cluster()
    job, terms = submit_mirror_program(cluster), get_terms(cluster)
    wait_for_results(cluster, job, 5 * SECOND)
    cluster.crash_node("worker-1")
    cluster.simulator.run_for(10 * SECOND)
    cluster.start_node("worker-1")
    assert cluster.run_until_done(20 * SECOND)
    assert get_terms(cluster) == terms


def test_catalog_leader_without_the_shard_leader_hands_over_once():
    cluster = start_cluster()
    catalog_term, shard_term = get_terms(cluster)
    cluster.simulator.partition_network(*([cluster.find_leader(group)] for group in cluster.groups))
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(15 * SECOND)
    assert job.status.state == "completed"
    cluster.simulator.run_for(10 * SECOND)
    assert get_terms(cluster) == [catalog_term + 1, shard_term]


@pytest.mark.parametrize("roles", [("gateway",), ("catalog",), ("gateway", "catalog", "worker")])
def test_idle_shard_serves_callers_that_cannot_reach_its_leader(roles):
    cluster = start_cluster()
    auditor, leader = SimulatedAuditor(cluster), cluster.find_leader(cluster.groups[1])
    callers = [name for name in cluster.simulator.hosts if name.startswith(roles)]
    assert callers
    heal_partition = cluster.simulator.partition_network([leader], callers)
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(10 * SECOND)
    assert job.status.state == "completed"
    assert (cluster.find_leader(cluster.groups[1]) != leader) == ("worker" in roles)
    heal_partition()
    assert auditor.audit_after_recovery().violations == []


def test_catalog_serves_gateways_that_cannot_reach_its_leader():
    cluster = start_cluster()
    gateways = [name for name in cluster.simulator.hosts if name.startswith("gateway")]
    cluster.simulator.partition_network([cluster.find_leader(cluster.groups[0])], gateways)
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(10 * SECOND)
    assert job.status.state == "completed"


@pytest.mark.parametrize("follower", [f"ledger-0-c{index}" for index in range(1, 5)])
def test_gateways_leave_a_proxy_that_hears_the_leader_but_cannot_send_to_it(follower):
    (cluster := create_cluster(coordinator_count=5)).wait_until_ready()
    cluster.simulator.partition_network([follower, *cluster.layout.list_gateways()], ["ledger-0-c0"], is_one_way=True)
    job = submit_mirror_program(cluster)
    assert cluster.run_until_done(15 * SECOND)
    assert job.status.state == "completed"


@pytest.mark.parametrize("is_one_way", [False, True])
@pytest.mark.parametrize("coordinators", list(itertools.combinations(range(5), 2)))
def test_corrections_reach_a_worker_that_has_lost_two_relays(coordinators, is_one_way):
    cluster = create_cluster(coordinator_count=5)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=200)
    wait_for_results(cluster, job, 5 * SECOND)
    relays = [name for name in cluster.layout.list_relays() if get_coordinator(name) in coordinators]
    heal_partition = cluster.simulator.partition_network(relays, ["worker-1"], is_one_way=is_one_way)
    assert cluster.run_until_done(10 * SECOND)
    assert job.status.state == "completed"
    heal_partition()
    assert auditor.audit_after_recovery().violations == []


def test_leader_whose_only_majority_has_a_slow_follower_is_replaced_in_time():
    cluster = create_cluster(coordinator_count=5)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, gate_count=120, executions=7)
    wait_for_results(cluster, job, 5 * SECOND)
    heal_partition = cluster.simulator.partition_network(["ledger-0-c0"], ["ledger-0-c1", "ledger-0-c2"])
    cluster.disk_delays_ns["ledger-0-c3"] = 1500 * MILLISECOND
    cluster.simulator.run_for(4 * SECOND)
    heal_partition()
    cluster.disk_delays_ns.clear()
    assert auditor.audit_after_recovery().violations == []
