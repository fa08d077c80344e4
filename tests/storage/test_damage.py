"""A damaged replica gives no wrong answer, changes no other replica, and is repaired."""

import contextlib
import shutil
import sqlite3
from pathlib import Path
from random import Random

import pytest

from qlease.cluster.checked_records import update_replica_superblock
from qlease.raft.inspection import copy_replica, verify_replica
from qlease.raft.messages import Append
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.encoding import FILE_HEADER, CorruptionError, Entry, LogFrame, NewerFormatError, encode_frame
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.storage.records.database import RECORDS_FILE
from tests.storage.damage_sweep import DiskGroup, list_writes, run_damage
from tests.storage.test_disk_storage import FIXTURE_DIRECTORY

INDEXES = ("sqlite_autoindex_records_1", "records_by_version", "records_by_order", "records_by_owner")
KEY = list_writes(2)[0][0]


@pytest.fixture
def group(tmp_path):
    with DiskGroup(tmp_path / "group") as group:
        group.start().commit(60)
        group.check_final_state()
        assert all(process.storage.snapshot_position.index for process in group.processes.values())
        yield group


def execute_script(directory, script):
    with contextlib.closing(sqlite3.connect(directory / RECORDS_FILE)) as connection:
        connection.executescript(script)


def corrupt_key(directory, tree):
    """Flip a bit of `KEY` in one table or index of a stopped replica."""
    with contextlib.closing(sqlite3.connect(directory / RECORDS_FILE)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        pages = connection.execute("SELECT pageno FROM dbstat WHERE name = ?", [tree]).fetchall()
    content = bytearray((directory / RECORDS_FILE).read_bytes())
    for (page,) in pages:
        span = slice((page - 1) * 4096, page * 4096)
        content[span] = content[span].replace(KEY.encode(), KEY.replace("program", "qrogram").encode())
    assert content != (directory / RECORDS_FILE).read_bytes()
    (directory / RECORDS_FILE).write_bytes(content)


@pytest.mark.parametrize("seed", range(60))
def test_random_damage_loses_nothing_and_is_repaired(tmp_path, seed):
    run_damage(tmp_path, seed)


@pytest.mark.parametrize("index", INDEXES)
def test_corrupt_index_gives_no_answer_and_is_rebuilt(group, index):
    group.crash("a")
    corrupt_key(group.root / "a", index)
    with pytest.raises(CorruptionError):
        verify_replica(group.root / "a")
    group.start("a").check_final_state()
    assert group.corruption_count == 1
    group.run_for(100)
    assert not [*(group.root / "a").glob("damaged-*"), *(group.root / "a").glob("rebuilding-*")]


@pytest.mark.parametrize(
    "script",
    [
        f"DELETE FROM records WHERE key = '{KEY}'",
        f"UPDATE records SET version = version + (1 << 40) WHERE key = '{KEY}'",
        f"UPDATE records SET version = 'text' WHERE key = '{KEY}'",
        f"UPDATE records SET owner = CAST(x'ff' AS TEXT) WHERE key = '{KEY}'",
        f"UPDATE records SET owner = 'bob', sort_order = 1 WHERE key = '{KEY}'",
        "UPDATE coverage SET state = x''",
        "DELETE FROM digests WHERE shift = 63 AND scope = 0",
        "ALTER TABLE records RENAME COLUMN checksum TO checksun",
        "PRAGMA user_version = 0",
        "PRAGMA user_version = 3",
    ],
)
def test_damage_outside_a_value_is_rebuilt(group, script):
    group.crash("a")
    execute_script(group.root / "a", script)
    group.start("a").check_final_state()
    assert group["a"].machine.restore_count >= 1


def test_transfer_from_an_incomplete_table_omits_nothing(group):
    group.crash("c")
    shutil.rmtree(group.root / "c")
    execute_script(group.root / "a", f"DELETE FROM records WHERE key = '{KEY}'")
    group.start("c").run_for(100)
    assert group.corruption_count == 1
    # Only b is intact and a voter, so all three elect it.
    group.check_final_state()


def test_database_that_returns_to_an_earlier_state_while_it_is_open_gives_no_answer():
    callbacks = []
    storage = MemoryStorage(callbacks.append)
    old_disk = storage.disk.clone()
    storage.records.put("item/1", b"value")
    storage.records.write(0)
    callbacks.pop()()
    storage.advance(0)
    old_disk.database.backup(storage.disk.database)
    with pytest.raises(CorruptionError, match="0 of its 1 transactions"):
        storage.records.get("item/1")


def test_replicas_that_are_all_damaged_keep_their_files_and_elect_nobody(group):
    command_count = len(group["a"].machine.commands)
    group.reboot()
    for name in group.names:
        corrupt_key(group.root / name, INDEXES[0])
    group.start().run_for(5000)
    assert group.corruption_count == 3 and group.find_leader() is None
    group.crash()
    group.start().run_for(1000)
    assert group.find_leader() is None

    assert group.force_recovery()
    group.check_final_state()
    assert len(group["a"].machine.commands) == command_count
    assert (group.root / "a" / f"salvaged-{RECORDS_FILE}").exists()


def request_rebuild(group, name):
    group.crash(name)
    update_replica_superblock(group.root / name, has_corrupt_records=True)


def test_forced_recovery_prefers_the_files_that_were_quarantined_to_an_unfinished_rebuild(group):
    def drop_entries(sender, destination, message):
        return destination == "c" and isinstance(message, Append) and bool(message.entries)

    while group["a"].storage.snapshot_position.index > group["a"].replica.log.last_index - 3:
        group.commit()
    group.wait_for_convergence()
    last_index = group["c"].replica.log.last_index
    request_rebuild(group, "c")
    group.drop_filter = drop_entries
    group.start("c").wait_until(lambda: group["c"].storage.snapshot_position.index)
    assert group["c"].replica.log.last_index < last_index
    group.reboot()
    group.drop_filter = None
    group.digests = {index: digest for index, digest in group.digests.items() if index <= last_index}
    shutil.rmtree(group.root / "a")
    assert group.start("a", "c").force_recovery()
    group.check_final_state("ac")


def test_forced_replica_that_has_lost_rows_is_filled_from_an_intact_peer(group):
    group.reboot()
    corrupt_key(group.root / "a", "records")
    update_replica_superblock(group.root / "a", has_corrupt_records=True)
    assert not group.start("a", "b").run_until(group.find_leader, 1000)
    assert group.force_recovery()
    group.check_final_state("ab")


def corrupt_snapshots(group, names):
    """Corrupt them after the log was compacted, and let the replicas notice."""
    while any((group.root / name / "log-000000000001").exists() for name in names):
        group.commit(20)
    group.wait_for_convergence()
    group.reboot()
    for name in names:
        (group.root / name / "snapshot").write_bytes(FILE_HEADER + bytes(64))
    assert not group.start(*names).run_until(group.find_leader, 1000)
    group.crash()


def test_forced_majority_without_snapshots_is_filled_from_the_intact_peer(tmp_path):
    with DiskGroup(tmp_path, size=5) as group:
        group.start().commit(60)
        corrupt_snapshots(group, "ab")
        assert group.start("a", "b", "c").force_recovery()
        group.check_final_state("abc")
        assert list((group.root / "a").glob("salvaged-log-*"))


def force_group_without_snapshots(group):
    """Return the number of records that `a` had stored."""
    corrupt_snapshots(group, "abc")
    row_count = count_rows(group.root / "a" / RECORDS_FILE)
    assert group.start().force_recovery()
    group.wait_for_convergence()
    return row_count


def count_rows(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        return connection.execute("SELECT count(*) FROM records").fetchone()[0]


def test_forced_recovery_without_any_snapshot_keeps_a_copy_of_the_records(group):
    assert force_group_without_snapshots(group) == count_rows(group.root / "a" / f"salvaged-{RECORDS_FILE}") > 0


def test_forced_recovery_without_any_snapshot_serves_the_records(group):
    assert force_group_without_snapshots(group) == count_rows(group.root / "a" / RECORDS_FILE)


def test_forced_recovery_accepts_a_database_that_never_had_a_row(tmp_path, monkeypatch):
    monkeypatch.setattr("qlease.storage.records.store.RecordStore.put_rows", lambda *_: None)
    with DiskGroup(tmp_path / "group") as group:
        group.start().commit(60)
        for name in group.names:
            request_rebuild(group, name)
        assert not group.start().run_until(group.find_leader, 1000)
        assert group.force_recovery()
        assert group.wait_for_convergence().machine.commands == list(group.acknowledged)


@pytest.mark.parametrize("damage_segment", [Path.unlink, lambda path: path.write_bytes(b"")])
def test_segment_that_is_lost_while_the_replica_runs_is_replaced(group, damage_segment):
    leader = group.wait_for_convergence()
    name = next(name for name in group.names if name != leader.name)
    while group[name].replica.log._segments[-1].size >= group.limits.segment_bytes:
        group.commit()
        group.wait_for_convergence()
    damage_segment(max((group.root / name).glob("log-*")))
    assert leader.replica.transfer_leadership()
    group.run_for(1000)
    assert group.corruption_count == 1
    group.check_final_state()


def test_rebuild_removes_the_damaged_database_before_it_fills_the_disk(group, monkeypatch):
    group.reboot()
    (group.root / "c" / RECORDS_FILE).write_bytes(Random(0).randbytes(8192))
    (group.root / "c" / f"{RECORDS_FILE}-wal").unlink()
    monkeypatch.setattr(DiskStorage, "get_free_bytes", lambda _: 1 << 20)
    group.start("c").run_for(1000)
    assert (group.root / "c" / f"damaged-{RECORDS_FILE}").exists()
    group.start("a", "b").wait_until(lambda: group["c"].replica.transferred_index)
    assert not (group.root / "c" / f"damaged-{RECORDS_FILE}").exists()
    group.check_final_state()


def test_old_segment_does_not_splice_replaced_entries_into_the_log():
    disk = MemoryDisk()
    stale, current = Entry(1, 0, [b"stale"]), Entry(2, 0, [b"current"])
    # The end of the first segment, which replaced entry 2, is lost.
    disk.files["log-1"] = bytearray(FILE_HEADER + encode_frame(LogFrame(1, 0, [stale, stale], 0)))
    disk.files["log-2"] = bytearray(FILE_HEADER + encode_frame(LogFrame(3, 3, [current], 2)))
    log = MemoryStorage([].append, disk).log
    assert (log.last_index, log.commit_index) == (2, 0)


def test_later_format_of_the_database_is_refused_and_left_unchanged(group):
    group.crash("a")
    state = encode_frame(("qlease", 4)).hex()
    execute_script(group.root / "a", f"PRAGMA user_version = 3; UPDATE coverage SET state = x'{state}'")
    content = (group.root / "a" / RECORDS_FILE).read_bytes()
    with pytest.raises(NewerFormatError, match="format version 4"):
        DiskStorage(group.root / "a", [].append)
    assert (group.root / "a" / RECORDS_FILE).read_bytes() == content


@pytest.mark.parametrize(
    "script",
    ["UPDATE records SET value = x'00' WHERE value IS NOT NULL", "PRAGMA user_version = 5", "DELETE FROM coverage"],
)
def test_verification_reads_format_1_without_changing_it(tmp_path, script):
    copy_replica(shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "replica"), copy := tmp_path / "copy")
    content = (copy / RECORDS_FILE).read_bytes()
    verify_replica(copy)
    assert (copy / RECORDS_FILE).read_bytes() == content
    execute_script(copy, script)
    with pytest.raises(CorruptionError):
        verify_replica(copy)
