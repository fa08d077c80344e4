"""Commands take the cluster map from the catalog, whatever `cluster-map` holds."""

import dataclasses
import shutil
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from qlease.cluster import changes
from qlease.cluster.backup.backups import Manifest, create_backup, restore_backup
from qlease.cluster.backup.forced_recovery import force_recovery
from qlease.cluster.config import read_config, store_cached_map
from qlease.cluster.deployment import files
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.placement import add_spare_hosts, place_new_nodes, vacate_host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.launcher import ClusterOptions, open_cluster, start_cluster
from qlease.cluster.map_copies import choose_map_copy
from qlease.model.errors import ConflictError, InvalidInputError, SupersededError
from qlease.protocol.catalog_api import MapProgress
from qlease.protocol.map_edits import undo_change
from qlease.verify.audit.directory_audit import audit_cluster
from tests.cluster.harness import OPTIONS, SLOW_TESTBED, read_counts, run_circuit, wait_until


@pytest.fixture
def plan():
    options = ClusterOptions(testbed=SLOW_TESTBED, coordinator_count=3, worker_count=2, spare_count=0, shard_count=1)
    return plan_deployment([Host(f"host-{index}", 2, 8) for index in range(5)], options, 100)


def list_copied_groups(path):
    return sorted(item.name.rpartition("-c")[0] for item in ClusterDirectory(path).nodes.iterdir())


@pytest.mark.cluster
def test_added_shard_outlives_the_cached_map_and_the_catalog(tmp_path):
    options, directory = dataclasses.replace(OPTIONS, is_owned=False), ClusterDirectory(tmp_path / "data")
    with start_cluster(directory.path, options) as cluster:
        changes.resize_cluster(cluster, ClusterOptions(shard_count=2))
        program_ids = [run_circuit(cluster) for _ in range(3)]
        directory.map_file.write_bytes(b"corrupt")
        create_backup(open_cluster(directory.path), tmp_path / "running")
        directory.map_file.unlink()
        wait_until(directory.map_file.exists)
    directory.map_file.unlink()
    create_backup(open_cluster(directory.path), tmp_path / "stopped")
    for name in ("running", "stopped"):
        assert list_copied_groups(tmp_path / name) == ["catalog", "ledger-0", "ledger-1"]

    # Release 0.7.0 wrote such a backup.
    backup = ClusterDirectory(tmp_path / "running")
    backup.map_file.unlink()
    shutil.rmtree(next(backup.nodes.glob("ledger-1-*")))
    manifest = msgspec.json.decode(backup.manifest_file.read_bytes(), type=Manifest)
    checksums = {name: value for name, value in manifest.checksums.items() if (backup.path / name).exists()}
    backup.manifest_file.write_bytes(msgspec.json.encode(replace(manifest, checksums=checksums)))
    with pytest.raises(InvalidInputError, match="no replica of ledger-1"):
        restore_backup(backup.path, tmp_path / "restored")
    assert [violation.subject for violation in audit_cluster(backup.path).violations] == ["shard 1"]

    with start_cluster(directory.path, ClusterOptions(shard_count=2)) as cluster:
        assert cluster.layout.shard_count == 2
        for name in (catalog := cluster.layout.list_catalog_replicas()):
            cluster.stop_node(name)
            shutil.rmtree(directory.get_node_directory(name))
        for name in catalog:
            cluster.start_node(name)
        wait_until(lambda: len(cluster.query_recovery_statuses(catalog)) == len(catalog))
        assert force_recovery(cluster, problems := []) == catalog and not problems
        cluster.wait_until_ready()
        assert changes.fetch_map(cluster).layout.shard_count == 2
        assert all(read_counts(cluster, program_id) == {"11": 10} for program_id in program_ids)


def test_copy_of_most_coordinators_is_chosen_over_a_later_one_of_another_history(plan):
    old, new, abandoned = (replace(plan.cluster_map, version=v, history_id=h) for v, h in ((4, 7), (5, 7), (9, 8)))
    copies = {"catalog-c0": old, "catalog-c1": None, "worker-0": abandoned, "worker-1": abandoned}
    assert choose_map_copy(copies, new) == new and choose_map_copy(copies, abandoned) == old


def test_replace_host_moves_the_replicas_that_the_plan_has_not_cached(plan, tmp_path, monkeypatch):
    files.write_deployment(plan, tmp_path)
    layout = replace(plan.layout, shard_count=2, origin=plan.layout)
    committed = place_new_nodes(plan.cluster_map, replace(plan.cluster_map, version=3, layout=layout))
    monkeypatch.setattr(files, "query_map_copies", lambda cluster: {"catalog-c0": None})
    monkeypatch.setattr(changes, "query_map", lambda cluster, timeout_s: committed)
    monkeypatch.setattr(files, "_check_majorities_remain", lambda cluster, old_host: [])
    names, _ = files.replace_host(tmp_path, old_host := committed.addresses["ledger-1-c2"].host, "new")
    assert "ledger-1-c2" in names
    assert old_host not in read_config(ClusterDirectory(tmp_path).cluster_file).group_nodes_by_host()


def test_replaced_spare_host_keeps_its_failure_domain(plan):
    cluster_map = replace(add_spare_hosts(plan.cluster_map, ["old"], 2), version=3)
    moved = {"spare-0": replace(cluster_map.addresses["spare-0"], host="new", epoch=1)}
    config = replace(plan, addresses=plan.addresses | moved).with_map(cluster_map)
    assert config.cluster_map.hosts == {"new": 2} and config.cluster_map.list_hosts()["new"] == 2


def test_host_that_is_added_again_runs_its_spare_despite_the_map_of_its_removal(plan):
    host = plan.addresses["catalog-c2"].host
    removed = replace(vacate_host(add_spare_hosts(plan.cluster_map, ["spare"], 2), host), version=6)
    assert host not in replace(plan, addresses=removed.addresses).with_map(removed).group_nodes_by_host()
    config = replace(plan, addresses=add_spare_hosts(removed, [host], 2).addresses).with_map(removed)
    assert config.group_nodes_by_host()[host] == ["spare-1"]


def test_waiting_command_fails_after_an_abort_that_it_has_not_seen_begin(plan, tmp_path, monkeypatch):
    def begin_and_abort_change(cluster, description, desired):
        maps.append(undo_change(replace(maps[-1], version=maps[-1].version + 2, change=desired.change)))

    files.write_deployment(plan, tmp_path)
    cluster, maps = open_cluster(tmp_path), [plan.cluster_map]
    monkeypatch.setattr(cluster, "check_connection", lambda: None)
    monkeypatch.setattr(changes, "query_map", lambda cluster, timeout_s: maps[-1])
    monkeypatch.setattr(changes, "fetch_progress", lambda cluster: MapProgress())
    monkeypatch.setattr(changes, "_send_change", begin_and_abort_change)
    with pytest.raises(ConflictError, match="was aborted"):
        changes.set_settings(cluster, {"max_queued_programs": 7}, changes.ChangeWait(timeout_s=60))
    assert len(maps) == 2


def test_waiting_command_reads_the_map_again_after_its_request_is_superseded(plan, monkeypatch):
    def edit_map(current):
        return replace(
            current, layout=replace(current.layout, settings=replace(current.layout.settings, max_queued_programs=7))
        )

    maps = iter([plan.cluster_map, edit_map(plan.cluster_map)])
    monkeypatch.setattr(changes, "fetch_map", lambda _: next(maps))
    monkeypatch.setattr(changes, "fetch_progress", lambda _: MapProgress())
    monkeypatch.setattr(changes, "_assign_addresses", lambda _, current, desired: desired)
    monkeypatch.setattr(changes, "_send_change", mock.Mock(side_effect=SupersededError("the map has changed")))
    result = changes.request_change(mock.Mock(), "set", edit_map, changes.ChangeWait(timeout_s=2))
    assert result.layout.settings.max_queued_programs == 7


@pytest.mark.parametrize("has_cache", [False, True])
def test_host_that_only_the_map_names_finds_its_nodes(plan, tmp_path, monkeypatch, has_cache):
    files.write_deployment(plan, (source := ClusterDirectory(tmp_path / "plan")).path)
    added = add_spare_hosts(plan.cluster_map, ["added"], 2)
    moved = vacate_host(added, plan.addresses["catalog-c2"].host)
    cluster_map = replace(moved, version=9, layout=replace(moved.layout, spare_count=0))
    monkeypatch.setattr(files, "query_map_copies", lambda cluster: {} if has_cache else {"catalog-c0": cluster_map})
    if has_cache:
        store_cached_map(ClusterDirectory(tmp_path), cluster_map)
    host, config = files._find_host_config(plan, source, ClusterDirectory(tmp_path), "added")
    assert "catalog-c2r1" in config.group_nodes_by_host()[host]


@pytest.mark.parametrize(("leader_history_id", "expected_version"), [(7, 9), (8, 2)])
def test_host_keeps_its_map_beside_a_rolled_back_catalog_of_its_history(
    plan, tmp_path, monkeypatch, leader_history_id, expected_version
):
    files.write_deployment(plan, (directory := ClusterDirectory(tmp_path / "plan")).path)
    store_cached_map(directory, replace(plan.cluster_map, version=9, history_id=7))
    statuses = {"catalog-c0": SimpleNamespace(has_leader=True, history_id=leader_history_id)}
    monkeypatch.setattr(files, "query_map", lambda *_: replace(plan.cluster_map, version=2, history_id=7))
    monkeypatch.setattr(files.ClusterHandle, "query_recovery_statuses", lambda *_: statuses)
    files._replace_cached_map(directory)
    assert read_config(directory.cluster_file).cached_map.version == expected_version
