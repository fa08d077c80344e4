"""Hosts of a simulated deployment are lost, repaired, removed and upgraded."""

import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from random import Random
from types import NoneType

import pytest
from msgspec.structs import replace

from qlease.cluster.deployment.placement import vacate_host
from qlease.model.testbed import Testbed
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.protocol.assignment import assign_devices
from qlease.protocol.catalog_api import ChangeMap
from qlease.protocol.cluster_map import encode_map
from qlease.protocol.layout_changes import replace_testbed
from qlease.protocol.versions import MAX_PROTOCOL_VERSION
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.deployment import SimulatedDeployment
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.scenario import FIRST_DEPLOYMENT_SEED, run_seed
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program

TIMEOUT_NS = 30 * SECOND


def create_deployment():
    """Return a cluster with the spare host `added-0`, and its operator."""
    deployment = SimulatedDeployment(cluster := create_cluster(), FaultInjector(cluster, Random(0)), Random(0))
    cluster.client.run_task(deployment.add_host(None), TIMEOUT_NS)
    return cluster, deployment


def list_replica_hosts(cluster):
    return {cluster.cluster_map.addresses[name].host for name in cluster.layout.list_replicas()}


@pytest.mark.parametrize("first_seed", range(FIRST_DEPLOYMENT_SEED + 4, FIRST_DEPLOYMENT_SEED + 10, 3))
def test_promises_hold_while_hosts_change_under_faults(first_seed):
    for seed in range(first_seed, first_seed + 3):
        result = run_seed(seed)
        assert result.report.violations == [], (seed, result.faults)


def test_promises_hold_while_a_later_release_is_activated_under_faults(tmp_path):
    shutil.copy(Path(__file__).parents[2] / "benchmarks/next_release.py", tmp_path / "sitecustomize.py")
    command = [sys.executable, "-m", "qlease", "simulate", "--seeds", str(FIRST_DEPLOYMENT_SEED + 25)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(tmp_path), *sys.path[1:]])}
    assert f"to protocol version {MAX_PROTOCOL_VERSION + 1}" in subprocess.check_output(
        command, env=environment, text=True
    )


def test_host_that_is_declared_lost_before_it_counts_as_silent_gets_no_new_replicas():
    cluster, deployment = create_deployment()
    cluster.lose_host(host := "host-2")
    cluster.client.start_task(deployment.wait_for_repair(host, declaration_delay_ns=0))
    assert cluster.simulator.wait_until(lambda: cluster.layout.removed_replicas, TIMEOUT_NS)
    assert list_replica_hosts(cluster) == {"host-0", "host-1", "added-0"}


def test_host_that_dies_before_its_added_shard_starts_is_replaced_and_the_change_finishes():
    cluster, deployment = create_deployment()
    deployment.start_change(lambda layout: {"shard_count": 2})
    assert cluster.simulator.wait_until(lambda: cluster.cluster_map.change, TIMEOUT_NS)
    cluster.lose_host("host-2")
    assert cluster.simulator.wait_until(lambda: not deployment.pending_count, TIMEOUT_NS)
    assert list_replica_hosts(cluster) == {"host-0", "host-1", "added-0"} and cluster.layout.shard_count == 2
    assert {"catalog-c2", "ledger-0-c2"}.isdisjoint(cluster.cluster_map.list_node_names())


def test_outgoing_leader_hands_over_only_to_a_restarted_replica_that_votes_again():
    cluster, deployment = create_deployment()
    cluster.client.run_task(deployment.add_host(2), TIMEOUT_NS)
    deployment.start_task(deployment.apply_edit("remove-host", partial(vacate_host, host="host-2")))
    assert cluster.simulator.wait_until(lambda: cluster.layout.removed_replicas, TIMEOUT_NS, MICROSECOND)
    for name in ("ledger-0-c0", "ledger-0-c1"):
        cluster.crash_node(name)
        cluster.simulator.schedule(cluster.time_ns + SECOND, cluster.start_node, name)
    cluster.disks["ledger-0-c0"] = MemoryDisk()
    assert cluster.simulator.wait_until(lambda: not deployment.pending_count, TIMEOUT_NS)


def test_host_that_returns_during_its_repair_votes_until_its_successor_does():
    cluster, _ = create_deployment()
    successors = ["catalog-c2r1", "ledger-0-c2r1"]
    heal_partition = cluster.simulator.partition_network(successors, list(cluster.simulator.hosts))
    cluster.simulator.run_for(SECOND)
    for name in (returning_names := cluster.list_nodes_on("host-2")):
        cluster.kill_node(name)
    assert cluster.simulator.wait_until(lambda: cluster.layout.removed_replicas, TIMEOUT_NS)
    for name in returning_names:
        cluster.start_node(name)
    cluster.simulator.run_for(2 * SECOND)
    assert cluster.get_cluster_status().map.change == "repair"
    cluster.lose_host("host-0")
    heal_partition()
    job = submit_mirror_program(cluster, gate_count=10)
    assert cluster.run_until_done(TIMEOUT_NS) and job.status.state == "completed"
    assert cluster.simulator.wait_until(lambda: not cluster.simulator.is_running("catalog-c2"), TIMEOUT_NS)


def test_abort_of_remove_host_moves_its_services_back():
    cluster, deployment = create_deployment()
    cluster.client.run_task(deployment.add_host(2), TIMEOUT_NS)
    cluster.client.run_task(deployment.apply_edit("first", partial(vacate_host, host="host-2")), TIMEOUT_NS)
    cluster.client.run_task(deployment.add_host(2), TIMEOUT_NS)
    before = cluster.cluster_map
    cluster.simulator.partition_network(["catalog-c2r2"], cluster.groups[0])
    deployment.start_task(deployment.apply_edit("second", partial(vacate_host, host="added-1")))
    deployment.start_abort(SECOND)
    assert cluster.simulator.wait_until(lambda: not deployment.pending_count, TIMEOUT_NS)
    after = cluster.cluster_map
    assert (after.layout, after.hosts, after.change) == (before.layout, before.hosts, None)
    assert all(after.addresses[name].host == before.addresses[name].host for name in before.list_node_names())
    assert after.addresses["relay-0-c2"].epoch == before.addresses["relay-0-c2"].epoch + 2


@pytest.mark.parametrize("is_scheduler_silent", [False, True])
def test_testbed_update_that_adds_a_region_gets_hosts_for_its_schedulers(is_scheduler_silent):
    layout = build_layout(build_line_testbed(6), 7, True, 2, coordinator_count=3, has_regional_schedulers=True)
    SimulatedDeployment(cluster := SimulatedCluster(layout), FaultInjector(cluster, Random(0)), Random(0))
    cluster.simulator.run_for(2 * SECOND)
    updated = replace_testbed(cluster.layout, build_line_testbed(9))
    processor_workers, link_workers = assign_devices(Testbed(updated.testbed), 7, True, 3)
    updated = replace(updated, processor_workers=processor_workers, link_workers=link_workers)
    if is_scheduler_silent:
        cluster.simulator.partition_network(["scheduler-2-c2"], cluster.groups[0])
    cluster.call(
        cluster.groups[0], ChangeMap("test", encode_map(replace(cluster.cluster_map, layout=updated))), NoneType
    )
    assert cluster.simulator.wait_until(lambda: cluster.layout.region_count == 3, TIMEOUT_NS)
    assert cluster.simulator.wait_until(lambda: cluster.cluster_map.change is None, TIMEOUT_NS)
    assert [cluster.cluster_map.addresses[name].host for name in updated.rank_schedulers(2)] == ["host-2", "host-0"]
