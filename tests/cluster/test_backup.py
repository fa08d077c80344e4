"""A backup that succeeds is intact and whole, and a restore that did not finish never starts."""

import contextlib
import dataclasses
import hashlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys

import pytest

from qlease.cluster.backup import replica_copy
from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.checked_records import read_record, write_record
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.raft.service import ReplicaStatus
from qlease.storage.detached_log import DetachedSegment
from qlease.storage.encoding import FILE_HEADER, EntryRun, Position, encode_frame
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.log_reader import read_log
from qlease.verify.audit.audit_records import read_outages
from qlease.verify.audit.directory_audit import audit_cluster
from tests.cluster.harness import OPTIONS, QLEASE_COMMAND, read_counts, read_files, run_circuit, run_qlease, wait_until

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("stopped")
    with start_cluster(root / "data", OPTIONS) as cluster:
        program_id = run_circuit(cluster)
    create_backup(cluster, root / "backup")
    return root, program_id


@pytest.fixture
def program_id(stopped_cluster, tmp_path):
    """Copy the stopped cluster and its backup to `tmp_path`."""
    shutil.copytree(stopped_cluster[0], tmp_path, dirs_exist_ok=True)
    return stopped_cluster[1]


def corrupt_records(directory):
    """Overwrite every page but the first, and remove the write-ahead log that would hide them."""
    path = directory / "records.sqlite"
    path.write_bytes(path.read_bytes()[:4096].ljust(max(path.stat().st_size, 8192), b"\xff"))
    for suffix in ("-wal", "-shm"):
        path.with_name(path.name + suffix).unlink(missing_ok=True)


def rewrite_manifest(backup):
    """Make the checksums match, as for a backup in which an earlier release copied damage."""
    manifest = json.loads((path := backup / "manifest.json").read_text())
    names = [name for name in manifest["checksums"] if (backup / name).exists()]
    manifest["checksums"] = {name: hashlib.sha256((backup / name).read_bytes()).hexdigest() for name in names}
    path.write_text(json.dumps(manifest))


def test_stopped_backup_skips_a_corrupt_replica_or_fails(tmp_path, program_id):
    cluster = open_cluster(tmp_path / "data")
    (first_choice,) = (path.name for path in (tmp_path / "backup" / "nodes").glob("ledger-*"))
    corrupt_records(cluster.directory.nodes / first_choice)
    assert first_choice not in create_backup(cluster, tmp_path / "second")
    for name in cluster.layout.list_ledger_replicas(0):
        corrupt_records(cluster.directory.nodes / name)
    with pytest.raises(QleaseError, match="no intact replica of ledger-0"):
        create_backup(cluster, tmp_path / "third")
    assert not (tmp_path / "third").exists()


@pytest.mark.parametrize("missing_files", ["none", "index", "write-ahead log"])
def test_read_only_directory_is_backed_up(tmp_path, program_id, missing_files):
    for path in tmp_path.glob("data/nodes/*/records.sqlite"):
        if missing_files == "index":
            path.with_name(f"{path.name}-shm").unlink()
        elif missing_files == "write-ahead log":
            with contextlib.closing(sqlite3.connect(path)) as connection:
                connection.execute("PRAGMA wal_checkpoint")
    if missing_files != "none":
        (tmp_path / "data/supervisor.lock").unlink()
    subprocess.run(["chmod", "-R", "a-w", tmp_path / "data"], check=True)
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    arguments = ["cluster", "backup", tmp_path / "second", "--data-dir", tmp_path / "data"]
    completed = subprocess.run([*prefix, *QLEASE_COMMAND, *arguments], capture_output=True, text=True)
    subprocess.run(["chmod", "-R", "u+w", tmp_path / "data"], check=True)
    assert completed.returncode == 0, completed.stderr
    restore_backup(tmp_path / "second", tmp_path / "restored")
    with start_cluster(tmp_path / "restored", OPTIONS) as cluster:
        assert read_counts(cluster, program_id) == {"11": 10}


def test_replica_of_an_abandoned_history_is_not_copied(tmp_path, program_id, monkeypatch):
    """After each restart, it gives its status until it has heard from a majority."""
    cluster = open_cluster(tmp_path / "data")
    group = cluster.layout.list_ledger_replicas(0)
    status = ReplicaStatus(None, term=9, is_leader=False, is_voter=False, applied_index=100, free_disk_bytes=0)
    monkeypatch.setattr(cluster, "query_replicas", lambda _: {group[0]: status})
    monkeypatch.setattr(replica_copy, "query_leader", lambda *_: (1, 1))
    monkeypatch.setattr(replica_copy, "CATCH_UP_TIMEOUT_S", 0.2)
    with pytest.raises(QleaseError, match="follows no leader"):
        replica_copy.copy_running_group(cluster, group, group[:1], ClusterDirectory(tmp_path / "second"))


def test_stopped_backup_omits_a_replica_of_an_abandoned_history(tmp_path, program_id):
    # Each start raises the term.
    for _ in range(3):
        start_cluster(data := tmp_path / "data", OPTIONS).stop()
    data.rename(tmp_path / "abandoned")
    restore_backup(tmp_path / "backup", data)
    # As after a forced recovery, the directory knows the starts of both histories.
    start_cluster(data, OPTIONS).stop()
    histories = [read_record(path / "start-history", dict)["start_ids"] for path in (tmp_path / "abandoned", data)]
    write_record(data / "start-history", {"start_ids": histories[0] + histories[1]})
    with start_cluster(data, OPTIONS) as cluster:
        later_id = run_circuit(cluster)
    shutil.rmtree(data / "nodes/ledger-0-c2")
    (tmp_path / "abandoned/nodes/ledger-0-c2").rename(data / "nodes/ledger-0-c2")
    assert "ledger-0-c2" not in create_backup(cluster, tmp_path / "second")
    restore_backup(tmp_path / "second", tmp_path / "third")
    with start_cluster(tmp_path / "third", OPTIONS) as third:
        assert read_counts(third, later_id) == {"11": 10}
    shutil.rmtree(data / "nodes/ledger-0-c1")
    with pytest.raises(QleaseError, match="committed entries differ"):
        create_backup(cluster, tmp_path / "ambiguous")


def test_backup_keeps_the_outages_that_the_audit_exempts(tmp_path, program_id):
    (cluster := start_cluster(tmp_path / "data", OPTIONS)).stop()
    create_backup(cluster, tmp_path / "second")
    restore_backup(tmp_path / "second", tmp_path / "restored")
    replicas = cluster.layout.list_ledger_replicas(0)
    expected, *copies = (
        read_outages(ClusterDirectory(tmp_path / name), 0, replicas, list) for name in ("data", "second", "restored")
    )
    assert len(expected) > 1 and copies == [expected] * 2


def test_stopped_backup_does_not_count_a_replica_of_another_group(tmp_path, program_id):
    nodes = tmp_path / "data" / "nodes"
    shutil.rmtree(nodes / "ledger-0-c0")
    shutil.rmtree(nodes / "ledger-0-c1")
    shutil.copytree(nodes / "catalog-c1", nodes / "ledger-0-c1")
    with pytest.raises(QleaseError, match="holds the data of group catalog"):
        create_backup(open_cluster(tmp_path / "data"), tmp_path / "second")


def test_running_backup_skips_a_corrupt_replica_and_needs_a_majority(tmp_path, program_id, monkeypatch):
    copy_replica, corrupt_names = replica_copy.copy_replica, []

    def copy_with_first_replica_corrupt(source, destination):
        copy_replica(source, destination)
        corrupt_names[:] = corrupt_names or [source.name]
        if source.name in corrupt_names:
            corrupt_records(destination)

    monkeypatch.setattr(replica_copy, "copy_replica", copy_with_first_replica_corrupt)
    with start_cluster(tmp_path / "data", OPTIONS) as cluster:
        later_id = run_circuit(cluster)
        names = create_backup(cluster, tmp_path / "second")
        assert corrupt_names[0] not in names

        # The statuses are those of a leader that does not know that it has lost its majority.
        group = cluster.layout.list_ledger_replicas(0)
        leader = wait_until(
            lambda: {name: item for name, item in cluster.query_replicas(group).items() if item.is_leader}
        )
        for name in set(group) - set(leader):
            cluster.stop_node(name)
        monkeypatch.setattr(replica_copy, "CATCH_UP_TIMEOUT_S", 1)
        with monkeypatch.context() as patch, pytest.raises(QleaseError, match="no majority of ledger-0"):
            patch.setattr(ClusterHandle, "query_replicas", lambda *_: leader)
            create_backup(cluster, tmp_path / "third")
    restore_backup(tmp_path / "second", tmp_path / "restored")
    with start_cluster(tmp_path / "restored", OPTIONS) as restored:
        assert [read_counts(restored, item) for item in (program_id, later_id)] == [{"11": 10}] * 2


def test_restore_refuses_copied_damage_and_a_missing_group(tmp_path, program_id):
    (replica,) = (tmp_path / "backup" / "nodes").glob("ledger-*")
    corrupt_records(replica)
    rewrite_manifest(tmp_path / "backup")
    with pytest.raises(InvalidInputError, match=f"{replica.name} was copied with damage"):
        restore_backup(tmp_path / "backup", tmp_path / "restored")
    shutil.rmtree(replica)
    with pytest.raises(InvalidInputError, match="is missing"):
        restore_backup(tmp_path / "backup", tmp_path / "restored")
    rewrite_manifest(tmp_path / "backup")
    with pytest.raises(InvalidInputError, match="no replica of ledger-0"):
        restore_backup(tmp_path / "backup", tmp_path / "restored")
    assert not (tmp_path / "restored").exists()


def test_backup_is_restorable_after_other_commands_ran_on_it(tmp_path, program_id):
    files = read_files(tmp_path / "backup")
    assert "is a backup" in run_qlease("cluster", "up", "--data-dir", tmp_path / "backup", expected_status=2).stderr
    assert read_files(tmp_path / "backup") == files
    run_qlease("audit", "--data-dir", tmp_path / "backup")
    (tmp_path / "backup" / ".DS_Store").touch()
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    assert not (tmp_path / "restored" / ".DS_Store").exists()


@pytest.mark.parametrize("rename_count", [0, 1])
def test_killed_restore_is_refused(tmp_path, program_id, rename_count):
    script = """
import os, sys
from pathlib import Path
from qlease.cluster.backup.backups import restore_backup
rename, remaining = os.rename, iter(range(int(sys.argv[3])))
os.rename = lambda *paths: os._exit(9) if next(remaining, None) is None else rename(*paths)
restore_backup(Path(sys.argv[1]), Path(sys.argv[2]))
"""
    arguments = [tmp_path / "backup", tmp_path / "restored", str(rename_count)]
    assert subprocess.run([sys.executable, "-c", script, *arguments]).returncode == 9
    with pytest.raises(InvalidInputError, match="restore has not finished"):
        start_cluster(tmp_path / "restored", OPTIONS)
    if not rename_count:
        restore_backup(tmp_path / "backup", tmp_path / "restored")
        with start_cluster(tmp_path / "restored", OPTIONS) as restored:
            assert read_counts(restored, program_id) == {"11": 10}


def test_restore_as_root_gives_the_files_to_the_directorys_owner(tmp_path, program_id, monkeypatch):
    (path := tmp_path / "restored").mkdir()
    if os.geteuid() == 0:
        os.chown(path, 12345, 12345)
    owners = {}
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "chown", lambda entry, *owner: owners.update({entry.name: owner}))
    restore_backup(tmp_path / "backup", path)
    assert owners == {entry.name: (path.stat().st_uid, path.stat().st_gid) for entry in path.rglob("*")}


def test_replica_that_finds_damage_is_rebuilt_without_restarts(tmp_path, program_id):
    options = dataclasses.replace(OPTIONS, restart=False)
    with start_cluster(tmp_path / "data", options) as cluster:
        cluster.stop_node("ledger-0-c1")
        # A backup has all its rows in the database file, so the damage is found only after the start.
        (source,) = (tmp_path / "backup" / "nodes").glob("ledger-*")
        shutil.rmtree(path := cluster.directory.nodes / "ledger-0-c1")
        shutil.copytree(source, path)
        with (path / "records.sqlite").open("r+b") as file:
            file.seek(-4096, os.SEEK_END)
            file.write(bytes(4096))
        cluster.start_node("ledger-0-c1")
        wait_until(lambda: "quarantined" in cluster.directory.get_log_file("ledger-0-c1").read_text())
        cluster.wait_until_ready()


def test_stopped_backup_is_refused_if_only_detached_entries_hold_the_newest_state(tmp_path, program_id):
    paths = sorted(tmp_path.glob("data/nodes/ledger-0-*"))
    entries = max((read_log(DiskFileSystem(path), Position()).entries for path in paths), key=len)
    run = EntryRun((entries[-1].term, len(entries)), entries[-1:], 0)
    content = FILE_HEADER + encode_frame(run)
    for path in paths[:2]:
        (path / DetachedSegment(0, len(content), run.previous, run.end).name).write_bytes(content)
    with pytest.raises(QleaseError, match="no intact replica of ledger-0 is known to be up to date"):
        create_backup(open_cluster(tmp_path / "data"), tmp_path / "second")


def test_audit_needs_a_majority_of_catalog_replicas(tmp_path, program_id):
    for name, is_clean in (("catalog-c0", True), ("catalog-c1", False)):
        shutil.rmtree(tmp_path / "data" / "nodes" / name)
        assert audit_cluster(tmp_path / "data", process_count=1).is_clean == is_clean
