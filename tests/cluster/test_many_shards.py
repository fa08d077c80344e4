"""What changes with dozens of shards and hundreds of processors. All times are virtual."""

from qlease.cluster.node.standby_connections import list_standby_peers
from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_role, get_worker_name
from qlease.protocol.node import Kind
from qlease.protocol.relay_choice import list_candidates
from qlease.raft.health.monitor import MAX_SUSPECT_COUNT
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results


def test_catalog_follows_many_shards_through_the_loss_of_its_leader():
    cluster = SimulatedCluster(build_layout(build_line_testbed(4), 2, coordinator_count=3, shard_count=50))
    assert cluster.wait_until_ready()
    cluster.crash_node(cluster.find_leader(cluster.layout.list_catalog_replicas()))
    jobs = [submit_mirror_program(cluster, gate_count=20) for _ in range(4)]
    assert cluster.run_until_done(30 * SECOND)
    assert [list(job.status.counts) for job in jobs] == [[job.expected] for job in jobs]
    cluster.simulator.run_for(SECOND)
    status = cluster.get_cluster_status()
    assert status.running_count == 0 and all(shard.is_reachable for shard in status.shards)


def test_leased_worker_contacts_only_the_leader_and_its_two_successors(monkeypatch):
    cluster = create_cluster(coordinator_count=5)
    transmit, destinations = cluster.simulator.transmit, set()

    def record_destination(process, destination, payload):
        if process.name == "worker-0" and destination.startswith("ledger"):
            destinations.add(destination)
        transmit(process, destination, payload)

    monkeypatch.setattr(cluster.simulator, "transmit", record_destination)
    submit_mirror_program(cluster, gate_count=200)
    assert cluster.run_until_done()
    assert destinations == set(cluster.layout.rank_ledger_replicas(0)[:3])


def test_new_shard_leader_probes_no_idle_workers_while_the_preferred_leader_is_dead():
    cluster = SimulatedCluster(build_layout(build_line_testbed(80), 80, coordinator_count=3))
    assert cluster.wait_until_ready()
    job = submit_mirror_program(cluster)
    wait_for_results(cluster, job, 5 * SECOND)
    preferred, *others = cluster.layout.rank_ledger_replicas(0)
    cluster.crash_node(preferred)
    cluster.crash_node("worker-1")
    cluster.simulator.run_for(4 * SECOND)
    assert all(len(cluster.simulator.hosts[name].sent_counts) < 20 for name in others)


def test_catalog_leader_without_one_of_many_shard_leaders_hands_over_once_with_few_probes():
    cluster = SimulatedCluster(build_layout(build_line_testbed(4), 2, coordinator_count=3, shard_count=40))
    assert cluster.wait_until_ready()
    cluster.simulator.run_for(4 * SECOND)
    catalog, shard = cluster.groups[0], cluster.groups[-1]
    leader = cluster.find_leader(catalog)
    term = cluster.simulator.get_node(leader).replica.term
    cluster.simulator.partition_network([leader], [cluster.find_leader(shard)])
    cluster.simulator.run_for(8 * SECOND)
    successor = cluster.find_leader(catalog)
    assert cluster.simulator.get_node(successor).replica.term == term + 1
    (follower,) = set(catalog) - {leader, successor}
    assert len(cluster.simulator.hosts[follower].sent_counts) <= len(cluster.groups) + 2 * MAX_SUSPECT_COUNT


def test_only_a_shards_leader_and_first_successor_keep_connections_to_its_callers():
    layout = build_layout(build_line_testbed(4), 2, coordinator_count=5, shard_count=3)
    callers = {*layout.list_workers(), *layout.list_gateways(), *layout.list_samplers()}
    peers = [set(list_standby_peers(layout, name)) for name in layout.rank_ledger_replicas(1)]
    assert callers <= peers[0] == peers[1]
    assert peers[2:] == [set()] * 3


def test_many_shards_do_not_probe_a_worker_during_a_short_pause(monkeypatch):
    cluster = SimulatedCluster(build_layout(build_line_testbed(4), 2, coordinator_count=3, shard_count=24))
    assert cluster.wait_until_ready()
    jobs = [submit_mirror_program(cluster, gate_count=400) for _ in range(3)]
    wait_for_results(cluster, jobs[0], 5 * SECOND)
    transmit, probe_senders = cluster.simulator.transmit, set()

    def record_probe(process, destination, payload):
        if process.name.startswith("ledger") and destination == "worker-1" and payload[0] == Kind.REQUEST:
            probe_senders.add(process.name)
        transmit(process, destination, payload)

    monkeypatch.setattr(cluster.simulator, "transmit", record_probe)
    cluster.simulator.pause_node("worker-1", SECOND)
    assert cluster.run_until_done(60 * SECOND)
    assert [list(job.status.counts) for job in jobs] == [[job.expected] for job in jobs]
    assert probe_senders == set()


def test_failure_of_the_backbone_needs_no_new_connection_to_a_replica():
    """Late relays also get queries through the followers, and push their copies to every replica."""
    layout = build_layout(build_line_testbed(8), 7, True, 2, shard_count=4, relay_count=2, spare_count=1)
    cluster, connections = SimulatedCluster(layout), set()
    assert cluster.wait_until_ready()
    jobs = [submit_mirror_program(cluster, (3, 4), gate_count=200, executions=60) for _ in range(8)]
    wait_for_results(cluster, jobs[0], 5 * SECOND)
    relays = list_candidates(layout, layout.controller)

    def record_connection(source, destination, payload):
        for name, peer in ((source, destination), (destination, source)):
            if name in (*relays, "spare-0") and get_role(peer) == "ledger":
                connections.add((name, peer))
        return payload

    cluster.simulator.interceptor = record_connection
    cluster.crash_node(get_worker_name(layout.controller))
    for relay in relays:
        cluster.simulator.pause_node(relay, SECOND // 2)
    cluster.simulator.run_for(2 * SECOND)
    followers = {name for shard in range(layout.shard_count) for name in layout.rank_ledger_replicas(shard)[2:]}
    assert {name for name, peer in connections if peer in followers} == {*relays, "spare-0"}
    for name, peer in connections:
        assert peer in list_standby_peers(layout, name) or name in list_standby_peers(layout, peer)
    assert not any(list_standby_peers(layout, name) for name in set(layout.list_relays()) - set(relays))
