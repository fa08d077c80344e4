"""Hosts of a simulated deployment are lost, repaired, removed and upgraded."""

import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from random import Random

import pytest

from qlease.cluster.deployment.placement import vacate_host
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.simulation.deployment import SimulatedDeployment
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.scenario import FIRST_DEPLOYMENT_SEED, run_seed
from tests.verify.harness import create_cluster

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
    assert "to protocol version 10" in subprocess.check_output(command, env=environment, text=True)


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
