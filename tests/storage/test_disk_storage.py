"""Storage, inspection and backup on a real directory."""

import contextlib
import os
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from qlease.raft.inspection import copy_replica, load_memory_disk, load_replica, needs_migration
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.encoding import StorageError, encode_frame
from qlease.storage.records.database import RECORDS_FILE, release_disk_space
from qlease.storage.records.rows import build_row
from tests.raft.harness import RECORD_KEY_COUNT, Group, ListMachine, get_record_write
from tests.storage.disk_replica import DiskReplica

COMMANDS = [b"command-%d" % index for index in range(30)]
# Holds COMMANDS in format version 1. Every later release must open it; never regenerate it.
FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures" / "format-1"


def check_state(machine, expected_commands):
    assert machine.commands == expected_commands
    expected = {key: value for key, value in dict(map(get_record_write, expected_commands)).items() if value}
    assert {key: value for key, _, value in machine.records.scan("item/", None, None, RECORD_KEY_COUNT)} == expected


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "replica")


def test_format_1_opens_and_accepts_writes(directory):
    with DiskReplica(directory) as node:
        check_state(node.machine, COMMANDS)
        assert node.machine.restore_count == 1
        node.commit([b"new"])
    with DiskReplica(directory) as node:
        check_state(node.machine, [*COMMANDS, b"new"])


def test_later_format_is_refused_and_left_unchanged(directory):
    content = encode_frame(("qlease", 2))
    (directory / "snapshot").write_bytes(content)
    with pytest.raises(StorageError, match="format version 2"):
        DiskReplica(directory)
    assert (directory / "snapshot").read_bytes() == content


@pytest.mark.parametrize("tail", [bytes(4096), b"\xff" * 7, encode_frame("torn")[:-1]])
def test_torn_tail_is_truncated(directory, tail):
    segment = max(directory.glob("log-*"))
    segment.write_bytes(segment.read_bytes() + tail)
    with DiskReplica(directory) as node:
        node.commit([b"new"])
    with DiskReplica(directory) as node:
        check_state(node.machine, [*COMMANDS, b"new"])


@pytest.mark.parametrize("content", [b"", b"not a database" * 100])
def test_lost_record_database_invalidates_the_snapshot(directory, content):
    (directory / RECORDS_FILE).write_bytes(content)
    with contextlib.closing(DiskStorage(directory, [].append)) as storage:
        assert (storage.snapshot_position.index, storage.log.last_index, storage.log.vote.term) == (0, 0, 1)


def test_database_corruption_found_while_running_is_cleared_by_a_restart(directory):
    DiskStorage(directory, [].append).close()
    content = bytearray((directory / RECORDS_FILE).read_bytes())
    content[2 * 4096 : 4 * 4096] = b"\xff" * 2 * 4096
    (directory / RECORDS_FILE).write_bytes(content)
    with contextlib.closing(DiskStorage(directory, [].append)) as storage:
        with pytest.raises(StorageError, match="corrupt"):
            storage.records.get("item/1")
        with pytest.raises(StorageError, match="a restart rebuilds it"):
            storage.advance(0)
    with contextlib.closing(DiskStorage(directory, [].append)) as storage:
        assert storage.log.last_index == 0 and storage.records.get("item/1") is None


def test_database_whose_header_is_unreadable_is_quarantined(directory, monkeypatch):
    inode, connect = (directory / RECORDS_FILE).stat().st_ino, sqlite3.connect

    def connect_unless_damaged(database, **options):
        path = directory / RECORDS_FILE
        if str(path) in str(database) and path.exists() and path.stat().st_ino == inode:
            error = sqlite3.OperationalError("disk I/O error")
            error.sqlite_errorcode = sqlite3.SQLITE_IOERR_CORRUPTFS
            raise error
        return connect(database, **options)

    monkeypatch.setattr(sqlite3, "connect", connect_unless_damaged)
    release_disk_space(directory)
    assert not needs_migration(directory)
    with pytest.raises(StorageError, match="cannot read the header"):
        load_replica(directory, ListMachine)
    DiskStorage(directory, [].append).close()
    assert (directory / f"damaged-{RECORDS_FILE}").stat().st_ino == inode


def test_directory_serves_one_process(directory):
    with DiskReplica(directory), pytest.raises(StorageError, match="in use"):
        DiskStorage(directory, [].append)


def test_deleted_records_free_disk_space(tmp_path):
    with DiskReplica(tmp_path) as node:
        node.storage.records.put("large/1", Random(0).randbytes(4 << 20))
        node.wait_for_writes()
        node.storage.records.delete("large/1")
        node.wait_for_writes()
    assert (tmp_path / RECORDS_FILE).stat().st_size < 1 << 20


def test_load_replica_replays_without_changing_stored_data(directory):
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    with contextlib.closing(load_replica(directory, ListMachine)) as loaded:
        check_state(loaded.state_machine, COMMANDS)
    with contextlib.closing(load_replica(directory, ListMachine, committed_only=True)) as loaded:
        assert loaded.state_machine.commands == COMMANDS[:-1]
    assert all(path.read_bytes() == content for path, content in contents.items())


def test_load_memory_disk_replays_a_simulated_replica():
    group = Group().start()
    group.commit(30)
    check_state(load_memory_disk(group.disks["a"], ListMachine).state_machine, COMMANDS)


def test_copy_of_a_running_replica_is_consistent(tmp_path):
    commands, min_counts = [], []
    with DiskReplica(tmp_path / "live") as node, ThreadPoolExecutor(1) as executor:
        for index in range(6):
            min_counts.append(len(commands))
            future = executor.submit(copy_replica, tmp_path / "live", tmp_path / f"copy-{index}")
            while not future.done() or len(commands) < min_counts[-1] + 10:
                commands.append(b"command-%d" % len(commands))
                node.commit(commands[-1:])
            future.result()
    for index, min_count in enumerate(min_counts):
        with DiskReplica(tmp_path / f"copy-{index}") as node:
            check_state(node.machine, commands[: max(min_count, len(node.machine.commands))])


def test_inspection_refuses_a_wrong_directory(directory, tmp_path):
    with pytest.raises(StorageError, match="not a replica's directory"):
        load_replica(tmp_path, ListMachine)
    with pytest.raises(StorageError, match="not empty"):
        copy_replica(directory, tmp_path)
    (directory / "snapshot").write_bytes(b"corrupt")
    with pytest.raises(StorageError, match="inconsistent"):
        load_replica(directory, ListMachine)


def test_deleting_64_mib_does_not_grow_the_write_ahead_log_beyond_its_usual_size(tmp_path):
    random, keys = Random(0), [f"large/{index}" for index in range(256)]
    with DiskReplica(tmp_path) as node:
        records = node.storage.records
        for key in keys:
            records.put(key, random.randbytes(256 << 10))
        node.wait_for_writes()
        records.writer.truncate_wal()
        for key in keys:
            records.delete(key)
        node.wait_for_writes()
        assert (tmp_path / f"{RECORDS_FILE}-wal").stat().st_size < 40 << 20


def write_large_rows(node):
    rows = [build_row(f"large/{index}", "", 0, 1, Random(index).randbytes(64 << 10)) for index in range(32)]
    node.storage.records.writer.write_rows(rows)
    return rows


def test_replayed_rows_take_no_disk_space_but_replace_a_damaged_value(tmp_path):
    with DiskReplica(tmp_path) as node:
        rows, table = write_large_rows(node), node.storage.records.writer
        with table.connection:
            table.connection.execute("UPDATE records SET value = x'00' WHERE key = ?", (rows[0].key,))
        table.truncate_wal()
        table.write_rows(rows)
        assert (tmp_path / f"{RECORDS_FILE}-wal").stat().st_size < 256 << 10
        assert [table.get_row(row.key) for row in rows] == rows


def test_checkpoint_before_a_start_runs_only_if_it_fits(tmp_path, monkeypatch):
    with DiskReplica(tmp_path / "running") as node:
        write_large_rows(node)
        path = shutil.copytree(tmp_path / "running", tmp_path / "stopped") / RECORDS_FILE
    for free_bytes, is_expected in ((1 << 20, False), (4 << 20, True)):
        monkeypatch.setattr(shutil, "disk_usage", lambda _, free=free_bytes: SimpleNamespace(free=free))
        release_disk_space(path.parent)
        assert (path.stat().st_size > 1 << 20) == is_expected


def test_replica_opens_on_a_read_only_file_system_and_exits_once_it_is_writable(directory, monkeypatch):
    with DiskReplica(directory) as node:
        node.commit([b"new"])
        node.wait_for_writes()
        last_index = node.storage.log.last_index
    with monkeypatch.context() as patches:
        patches.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_RDONLY))
        patches.setattr(os, "access", lambda _, mode: not mode & os.W_OK)
        patches.setattr(os, "truncate", None)
        storage = DiskStorage(directory, [].append)
        storage.check_health()
    with contextlib.closing(storage):
        assert storage.log.last_index == last_index
        with pytest.raises(OSError, match="Read-only"):
            storage.records.writer.write_rows([])
        with pytest.raises(StorageError, match="writable again"):
            storage.check_health()
