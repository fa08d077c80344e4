"""The commands that change a running cluster of real processes."""

import dataclasses
import shutil

import pytest
from msgspec.structs import replace

from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.checked_records import update_replica_superblock
from qlease.cluster.config import read_config, store_cached_map, write_config
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.placement import allocate_address, place_new_nodes, vacate_host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.handle import StorageOutageError
from qlease.cluster.launcher import ClusterOptions, open_cluster, start_cluster
from qlease.cluster.voter_records import get_record_path, scope_local_records
from qlease.model.errors import ConflictError
from qlease.model.testbed_file import write_testbed
from qlease.verify.audit.directory_audit import audit_cluster
from tests.cluster.harness import (
    CIRCUIT,
    OPTIONS,
    SLOW_TESTBED,
    connect,
    read_counts,
    run_circuit,
    run_qlease,
    wait_until,
)


@pytest.fixture
def plan():
    options = ClusterOptions(testbed=SLOW_TESTBED, coordinator_count=3, worker_count=2, spare_count=0, shard_count=1)
    return plan_deployment([Host(f"host-{index}", 2, 8) for index in range(5)], options, 100)


def submit_keys(cluster, keys):
    with connect(cluster) as client:
        return [client.submit(CIRCUIT, shots=10, ideal=True, idempotency_key=key).result() for key in keys]


def list_endpoints(cluster_map):
    addresses = map(cluster_map.addresses.get, cluster_map.layout.list_node_names())
    return [(item.host, port) for item in addresses for port in (item.port, item.http_port) if port]


@pytest.mark.cluster
def test_resized_cluster_keeps_its_keys_and_restores_into_its_shape(tmp_path, monkeypatch):
    with start_cluster(tmp_path / "data", OPTIONS) as cluster:
        expected = submit_keys(cluster, "abcdef")
        run_qlease("cluster", "resize", "--data-dir", tmp_path / "data", "--shards", 2, "--workers", 3)
        run_qlease("cluster", "set", "max_queued_programs=7", "--data-dir", tmp_path / "data")
        write_testbed(updated := replace(SLOW_TESTBED, links=SLOW_TESTBED.links[1:]), tmp_path / "testbed.toml")
        monkeypatch.setenv("QLEASE_TOKEN", cluster.admin_token)
        update = run_qlease("testbed", "update", tmp_path / "testbed.toml", "--url", cluster.urls[0])
        assert "version 2. Changed keys: links." in update.stdout
        assert submit_keys(cluster, "abcdef") == expected
        expected += submit_keys(cluster, "ghijkl")
        wait_until(lambda: "worker-2" in cluster.get_processes())
        assert "Map version 9," in run_qlease("cluster", "status", "--data-dir", tmp_path / "data").stdout
        create_backup(cluster, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    options = ClusterOptions(is_owned=True, setting_overrides={"max_running_programs": 5})
    with start_cluster(tmp_path / "restored", options) as cluster, connect(cluster) as client:
        assert submit_keys(cluster, "abcdefghijkl") == expected and len(client.list_programs()) == 12
        wait_until(
            lambda: all(shard["counters"].get("programs_completed") for shard in client.get_cluster_status()["shards"])
        )
        assert client.get_testbed() == updated and [status.testbed_version for status in expected] == [1] * 6 + [2] * 6
        settings = client.get_configuration().settings
        assert (cluster.layout.shard_count, settings["max_queued_programs"], settings["max_running_programs"]) == (
            2,
            7,
            5,
        )
    report = audit_cluster(tmp_path / "restored")
    assert report.is_clean and report.counts["programs"] == 12


def test_new_nodes_get_unused_ports_in_their_failure_domains(plan):
    current = plan.cluster_map
    desired = place_new_nodes(current, replace(current, layout=replace(plan.layout, shard_count=3, gateway_count=2)))
    assert desired.list_hosts() == current.list_hosts() and desired.addresses.items() > current.addresses.items()
    assert len(set(endpoints := list_endpoints(desired))) == len(endpoints)
    assert len({desired.addresses[name].host for name in desired.layout.list_ledger_replicas(2)}) == 3


def test_removed_host_is_fenced_and_its_spare_is_renumbered(plan):
    addresses, host = dict(plan.addresses), plan.addresses["worker-0"].host
    for name, spare_host in (("spare-0", host), ("spare-1", "added")):
        addresses[name] = allocate_address(addresses, name, spare_host)
    current = replace(plan.cluster_map, layout=replace(plan.layout, spare_count=2), addresses=addresses)
    desired = vacate_host(current, host)
    assert host not in desired.list_hosts() and desired.layout.list_spares() == ["spare-0"]
    assert {(desired.addresses[name].host, desired.addresses[name].epoch) for name in ("spare-0", "worker-0")} == {
        ("added", 1)
    }
    assert vacate_host(desired, host) == desired
    with pytest.raises(ConflictError, match="add-host NAME --coordinator 1"):
        vacate_host(current, plan.addresses["relay-0-c1"].host)


def test_cache_keeps_the_latest_map_and_the_cluster_file_its_first_layout(plan, tmp_path):
    write_config(plan, (directory := ClusterDirectory(tmp_path)).cluster_file)
    for version in (5, 4):
        store_cached_map(
            directory, replace(plan.cluster_map, version=version, layout=replace(plan.layout, relay_count=version))
        )
    config = read_config(directory.cluster_file)
    assert config.layout.relay_count == 5
    write_config(config, directory.cluster_file)
    directory.map_file.write_bytes(directory.map_file.read_bytes()[:-9])
    assert read_config(directory.cluster_file) == plan


@pytest.mark.cluster
def test_majority_of_a_resized_cluster_serves_after_a_clean_stop(tmp_path):
    options, data_directory = dataclasses.replace(OPTIONS, is_owned=False), tmp_path / "data"
    with start_cluster(data_directory, options) as cluster:
        program_id = run_circuit(cluster)
        run_qlease("cluster", "resize", "--data-dir", data_directory, "--coordinators", 5)
    # A replica of another history runs, but takes part in no election.
    update_replica_superblock(cluster.directory.get_node_directory("ledger-0-c0"), history_id=7)
    try:
        with pytest.raises(StorageOutageError, match="ledger-0-c0 waits"):
            start_cluster(data_directory)
        assert read_counts(open_cluster(data_directory), program_id) == {"11": 10}
        shrinking = run_qlease(
            "cluster", "resize", "--data-dir", data_directory, "--coordinators", 3, expected_status=1
        )
        assert "ledger-0-c0 would remain" in shrinking.stderr
    finally:
        open_cluster(data_directory).stop()
    record_path = get_record_path(cluster.directory, cluster.config, "catalog-c4")
    other_directory = ClusterDirectory(shutil.move(data_directory, tmp_path / "moved"))
    with scope_local_records(other_directory, cluster.config, outlives_stop=False):
        pass
    assert not record_path.exists()


@pytest.mark.cluster
def test_regional_schedulers_are_added_and_survive_a_stopped_node_and_a_restore(tmp_path):
    with start_cluster(tmp_path / "data", OPTIONS) as cluster:
        run_qlease("cluster", "resize", "--data-dir", tmp_path / "data", "--regional-schedulers")
        program_id = run_circuit(cluster)
        cluster.stop_node("scheduler-0-c0")
        run_circuit(cluster)
        create_backup(cluster, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    with start_cluster(tmp_path / "restored", ClusterOptions(is_owned=True)) as cluster:
        assert cluster.layout.list_schedulers() == ["scheduler-0-c0", "scheduler-0-c1"]
        assert read_counts(cluster, program_id) == {"11": 10}
        run_circuit(cluster)
