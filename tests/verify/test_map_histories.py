"""Nothing that a host keeps from an abandoned history takes effect in a restored deployment."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.assignment import assign_devices
from qlease.protocol.cluster_map import MapProbe, encode_map
from qlease.protocol.node import Kind, encode_payload
from qlease.protocol.versions import MAX_PROTOCOL_VERSION, MIN_PROTOCOL_VERSION
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.deployment import SimulatedDeployment
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.restores import AbandonedHistory, SimulatedRestore
from qlease.verify.simulation.scenario import FIRST_RESTORE_SEED, run_seed
from tests.expected_failures import expect_failure
from tests.verify.harness import assert_no_violation, create_cluster, submit_mirror_program

TIMEOUT_NS = 30 * SECOND


class RestoredDeployment:
    """Each of `abandoned_changes` has the layout's new fields in one change between the backup and its restore."""

    def __init__(self, *abandoned_changes, protocol_version=MAX_PROTOCOL_VERSION):
        layout, random = replace(create_cluster().layout, protocol_version=protocol_version), Random(0)
        (history := AbandonedHistory(layout, random)).create_backup()
        for fields in abandoned_changes:
            history.operator.start_change(lambda layout, fields=fields: fields)
            history.finish_changes()
        self.abandoned_map = history.cluster.cluster_map
        self.cluster = SimulatedCluster(layout)
        self.auditor = SimulatedAuditor(self.cluster)
        self.operator = SimulatedDeployment(self.cluster, injector := FaultInjector(self.cluster, random), random)
        self.return_host = SimulatedRestore(self.cluster, injector, history, random).return_host
        assert self.cluster.wait_until_ready()
        self.cluster.simulator.run_for(SECOND)

    def change_layout(self, **fields):
        self.operator.start_change(lambda layout: fields)
        assert self.cluster.simulator.wait_until(lambda: not self.operator.pending_count, TIMEOUT_NS)

    def assert_every_node_has(self, layout):
        self.cluster.simulator.run_for(3 * SECOND)
        assert all(self.cluster.cached_maps[name].layout == layout for name in layout.list_node_names())


def select_workers(count):
    processor_workers, link_workers = assign_devices(create_cluster().testbed, count)
    return {"processor_workers": processor_workers, "link_workers": link_workers}


@pytest.mark.parametrize("first_seed", range(FIRST_RESTORE_SEED, FIRST_RESTORE_SEED + 4, 2))
def test_promises_hold_after_a_restore_while_hosts_return_and_changes_are_aborted(first_seed):
    for seed in range(first_seed, first_seed + 2):
        result = run_seed(seed)
        assert result.fault_counts["host of the abandoned history"]
        assert result.report.violations == [], (seed, result.faults)


@pytest.mark.parametrize("protocol_version", [MIN_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION])
@pytest.mark.parametrize("host", ["host-worker-1", "host-2"])
def test_added_shard_stays_when_a_host_returns_with_a_later_version(host, protocol_version):
    restored = RestoredDeployment(*map(select_workers, (3, 4, 2)), protocol_version=protocol_version)
    restored.change_layout(shard_count=2)
    cluster, layout = restored.cluster, restored.cluster.layout
    jobs = [submit_mirror_program(cluster, gate_count=10) for _ in range(6)]
    assert cluster.run_until_done() and any(job.shard == 1 for job in jobs)
    assert restored.abandoned_map.version > cluster.cluster_map.version
    restored.return_host(host, keeps_disks=True)
    restored.assert_every_node_has(layout)
    assert {cluster.get_status(job).state for job in jobs} == {"completed"}


def test_map_of_the_same_version_is_replaced():
    restored = RestoredDeployment({"relay_count": 2})
    cluster, layout = restored.cluster, restored.cluster.layout
    cluster.crash_node("relay-0-c0")
    cluster.cached_maps["relay-0-c0"] = replace(restored.abandoned_map, version=cluster.cluster_map.version)
    cluster.start_node("relay-0-c0")
    restored.assert_every_node_has(layout)


@pytest.mark.parametrize("group_index", [0, 1])
def test_leader_acts_on_no_cached_map_of_another_history(group_index):
    restored = RestoredDeployment(select_workers(3), {"coordinator_count": 5}, {"coordinator_count": 3})
    cluster, layout, group = restored.cluster, restored.cluster.layout, restored.cluster.groups[group_index]
    stale_map = replace(restored.abandoned_map, layout=restored.abandoned_map.layout.replace_replicas(group[:1]))
    heal_partition = cluster.simulator.partition_network(*cluster.groups)
    for name in group[1:]:
        cluster.kill_node(name)
        cluster.cached_maps[name] = stale_map
        cluster.start_node(name)
    cluster.kill_node(group[0])
    cluster.simulator.run_for(2 * SECOND)
    cluster.start_node(group[0])
    heal_partition()
    restored.assert_every_node_has(layout)
    assert cluster.simulator.get_node(cluster.groups[1][1]).state.layout.generation == layout.generation
    assert cluster.simulator.get_node(group[1]).replica.membership.configuration.members == tuple(group)


def test_catalog_takes_no_map_from_a_node_of_release_0_7_0():
    class MapStatus(msgspec.Struct, tag=True):
        version: int
        max_protocol_version: int
        encoded_map: bytes

    restored = RestoredDeployment({"relay_count": 2}, protocol_version=MIN_PROTOCOL_VERSION)
    cluster, layout, stale_map = restored.cluster, restored.cluster.layout, restored.abandoned_map
    payload = encode_payload(Kind.MAP, MapStatus(stale_map.version, 9, encode_map(replace(stale_map, history_id=0))))
    cluster.simulator.hosts["worker-0"].process.node.send(cluster.find_leader(cluster.groups[0]), payload)
    restored.assert_every_node_has(layout)
    assert cluster.cluster_map.version > stale_map.version


def send_map_of_release_0_7_0(restored, duration_s):
    """Send the abandoned map to a relay as a catalog replica of release 0.7.0 does. Return its maps meanwhile."""
    cluster, stale_map, relay_counts = restored.cluster, replace(restored.abandoned_map, history_id=0), set()
    payload = encode_payload(Kind.MAP, MapProbe(stale_map.version, encode_map(stale_map)))
    for _ in range(10 * duration_s):
        cluster.simulator.hosts["worker-0"].process.node.send("relay-0-c0", payload)
        cluster.simulator.run_for(SECOND // 10)
        relay_counts.add(cluster.cached_maps.get("relay-0-c0", cluster.cluster_map).layout.relay_count)
    return relay_counts


def test_node_takes_no_map_of_release_0_7_0_while_a_later_release_leads():
    restored = RestoredDeployment({"relay_count": 2}, protocol_version=MIN_PROTOCOL_VERSION)
    assert send_map_of_release_0_7_0(restored, 3) == {1}


@expect_failure("a replica of release 0.7.0 sends the same probe whether or not it leads", "== {1}")
def test_node_takes_no_map_of_an_abandoned_history_while_the_catalog_is_silent():
    restored = RestoredDeployment({"relay_count": 2}, protocol_version=MIN_PROTOCOL_VERSION)
    for name in restored.cluster.groups[0]:
        restored.cluster.crash_node(name)
    assert send_map_of_release_0_7_0(restored, 3) == {1}


def test_shard_is_added_again_although_its_hosts_have_marked_the_abandoned_one():
    restored = RestoredDeployment({"shard_count": 2})
    cluster, names = restored.cluster, restored.abandoned_map.layout.list_ledger_replicas(1)
    restored.operator.start_change(lambda layout: {"shard_count": 2})
    assert cluster.simulator.wait_until(lambda: names[0] in cluster.disks, TIMEOUT_NS, MILLISECOND)
    assert cluster.simulator.wait_until(lambda: all(map(cluster.simulator.is_running, names)), TIMEOUT_NS, MILLISECOND)
    for name in names:
        cluster.simulator.get_node(name).replica.recovery.has_had_data = True
    restored.change_layout(shard_count=2)
    submit_mirror_program(cluster, gate_count=10)
    assert_no_violation(restored.auditor.audit_after_recovery())
