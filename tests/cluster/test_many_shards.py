"""What changes with dozens of shards and hundreds of processors. All times are virtual."""

from qlease.model.node import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program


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


def test_leased_worker_contacts_only_the_leader_and_its_successor(monkeypatch):
    cluster = create_cluster(coordinator_count=5)
    transmit, destinations = cluster.simulator.transmit, set()

    def record_destination(process, destination, payload):
        if process.name == "worker-0" and destination.startswith("ledger"):
            destinations.add(destination)
        transmit(process, destination, payload)

    monkeypatch.setattr(cluster.simulator, "transmit", record_destination)
    submit_mirror_program(cluster, gate_count=200)
    assert cluster.run_until_done()
    assert destinations == set(cluster.layout.rank_ledger_replicas(0)[:2])
