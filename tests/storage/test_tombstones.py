"""Packed tombstones behave like one row per key, in a small part of the space."""

import contextlib
import sqlite3
from operator import attrgetter
from random import Random
from unittest import mock

import pytest
from msgspec.structs import astuple, replace

from qlease.model.errors import UnavailableError
from qlease.storage.encoding import CorruptionError, StorageError, encode_frame, iterate_frames
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.storage.records import table_format, tombstones
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.rows import HORIZON_KEY, Row, build_row
from qlease.storage.records.table import RecordTable
from qlease.storage.replica_storage import load_superblock
from qlease.storage.superblock import StartAction, SuperblockFile
from tests.raft.harness import ListMachine
from tests.storage.disk_replica import DiskReplica

KEYS = [
    *(f"{kind}/{index * 7**25:024x}" for kind in ("deleted", "program") for index in range(30)),
    *(f"blob/{number}/{piece}" for number in range(25) for piece in range(2)),
    *("", "plain", "a//", "source:1", "é/ABCDEF0123456789/\n", "odd/0123456789abcdef0"),
]


@pytest.fixture
def small_pages(monkeypatch):
    monkeypatch.setattr(tombstones, "MAX_SEGMENT_ROWS", 5)
    monkeypatch.setattr(tombstones, "MAX_BUCKET_ENTRIES", 4)


def create_table(connection=None):
    (table := RecordTable(connection or sqlite3.connect(":memory:"))).create_schema(b"salt")
    return table


def build_deletion(number):
    """Return the rows that a shard writes when it deletes a small program."""
    program_id, version = Random(number).randbytes(12).hex(), 1000 + 37 * number
    keys = [f"{kind}/{program_id}" for kind in ("program", "counts", "circuit")]
    keys += [f"results/{program_id}/0", f"pairs/{program_id}/0", f"blob/{number}/0"]
    rows = [build_row(key, "", 0, version, None) for key in keys]
    return sorted([*rows, build_row(f"deleted/{program_id}", "", 0, version, b"\x01")], key=attrgetter("key"))


def write_deletions(table, count, batch_size=20):
    written = []
    for start in range(0, count, batch_size):
        table.write_rows(rows := [row for number in range(start, start + batch_size) for row in build_deletion(number)])
        written += rows
    return written


def generate_log(random):
    """Return the rows that each of 150 entries writes."""
    values = [None, None, None, b"\x01", b"\x02", random.randbytes(40)]
    return [
        [build_row(key, "", 0, version, random.choice(values)) for key in random.sample(KEYS, random.randrange(5))]
        for version in range(1, 151)
    ]


def copy_changes(source, destination, version, max_version, max_bytes):
    while rows := source.list_changes(version, max_version, max_bytes):
        assert version < rows[0].version <= rows[-1].version <= max_version
        destination.write_rows(rows)
        version = rows[-1].version


def get_file_bytes(connection):
    return connection.execute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").fetchone()[0]


@pytest.mark.parametrize("seed", range(12))
def test_writes_in_any_order_leave_the_latest_row_of_each_key(small_pages, seed):
    random, table, expected = Random(seed), create_table(), {}
    log = generate_log(random)
    for _ in range(80):
        start = random.randrange(len(log))
        batch = {row.key: row for rows in log[start : start + random.randint(1, 12)] for row in rows}
        table.write_rows(list(batch.values()))
        expected |= {key: row for key, row in batch.items() if row.version >= expected.get(key, row).version}
        assert [table.get_row(key) for key in batch] == [expected[key] for key in batch]
    assert [table.get_row(key) for key in KEYS] == [expected.get(key) for key in KEYS]
    assert list(table.iterate_rows()) == sorted(expected.values(), key=attrgetter("version", "key"))
    table.check_database()


@pytest.mark.parametrize("seed", range(12))
def test_follower_that_was_away_gets_every_deletion(small_pages, seed):
    random, leader, follower = Random(seed), create_table(), create_table()
    log, applied_count, snapshot_index = generate_log(random), random.randrange(75), random.randrange(75, 151)
    for rows in log:
        leader.write_rows(rows)
    for rows in log[:applied_count]:
        follower.write_rows(rows)
    copy_changes(leader, follower, applied_count, snapshot_index, random.choice([1, 500, 1 << 20]))
    for rows in log[snapshot_index:]:
        follower.write_rows(rows)
    expected = {row.key: row for rows in log for row in rows}
    assert {row.key: row for row in follower.iterate_rows()} == expected


def test_deleted_program_takes_at_most_64_bytes():
    table = create_table()
    empty_bytes = get_file_bytes(table.connection)
    rows = write_deletions(table, 3000)
    assert get_file_bytes(table.connection) - empty_bytes <= 64 * 3000
    assert list(table.iterate_rows()) == rows


def test_replay_of_deletions_changes_no_row(small_pages):
    table = create_table()
    write_deletions(table, 60)
    expected = table.connection.execute("SELECT rowid, * FROM records").fetchall()
    write_deletions(table, 60, batch_size=3)
    assert table.connection.execute("SELECT rowid, * FROM records").fetchall() == expected


def test_corrupt_copy_of_a_marker_replaces_only_an_earlier_version():
    table, marker = create_table(), build_row("deleted/0a", "", 0, 5, b"\x01")
    table.write_rows([marker])
    table.write_rows([replace(marker, compressed_value=b"corrupt")])
    assert table.get_row(marker.key) == marker
    later = build_row(marker.key, "", 0, 6, b"\x01")
    table.write_rows([replace(later, compressed_value=b"corrupt")])
    assert not table.get_row(marker.key).is_intact()
    table.write_rows([later])
    assert list(table.iterate_rows()) == [later]


@pytest.mark.parametrize("prefix", ["#s", "#b"])
@pytest.mark.parametrize("damage", ["missing", "stale", "content"])
def test_damaged_page_never_hides_a_deletion_even_after_further_writes(small_pages, prefix, damage):
    (table := create_table()).write_rows(rows := build_deletion(0)[:2])
    connection = table.connection
    first_page = connection.execute("SELECT * FROM records WHERE key GLOB ?", [f"{prefix}*"]).fetchone()
    table.write_rows(later_rows := [build_row(f"deleted/{name}0", "", 0, 2000, b"\x01") for name in "ab"])
    with connection:
        connection.execute("DELETE FROM records WHERE key = ?", first_page[:1])
        if damage != "missing":
            content = first_page[1] if damage == "stale" else bytes(len(first_page[1]))
            connection.execute("INSERT INTO records VALUES (?,?,?,?,?,?,?)", (first_page[0], content, *first_page[2:]))
    for number in range(30, 60):
        with contextlib.suppress(CorruptionError):
            table.write_rows(build_deletion(number))
    for row in [*rows, *later_rows]:
        with contextlib.suppress(CorruptionError):
            assert table.get_row(row.key) == row
    with pytest.raises(CorruptionError):
        table.check_database()


def test_forced_recovery_keeps_the_tombstones_of_the_intact_segments(small_pages):
    disk = MemoryDisk()
    rows = write_deletions(table := create_table(disk.database), 20)
    table.write_rows([recreated := build_row(rows[-1].key, "", 0, 5000, b"value")])
    with disk.database:
        disk.database.execute("UPDATE records SET owner = x'00' WHERE key GLOB '#b*' OR key = ?", [f"#s{1000:016x}"])
    SuperblockFile(disk, load_superblock(disk)).store(disk, has_corrupt_records=True, start_action=StartAction.SALVAGE)
    storage = MemoryStorage([].append, disk, rebuild_state=ListMachine.rebuild_state)
    assert list(storage.records.reader.iterate_rows()) == [*rows[len(build_deletion(0)) : -1], recreated]


def test_tombstones_of_format_2_are_read_and_then_packed(tmp_path):
    with DiskReplica(tmp_path) as node:
        node.commit([b"%d" % index for index in range(5)])
        node.wait_for_writes()
    with contextlib.closing(sqlite3.connect(tmp_path / RECORDS_FILE)) as connection:
        table = create_table(connection)
        rows = [build_row(row.key, "", 0, 1, row.decompress_value()) for n in range(200) for row in build_deletion(n)]
        with mock.patch.object(Row, "is_packable", return_value=False):
            table.write_rows(rows)
        state = encode_frame(("qlease", 2)) + encode_frame(astuple(table_format.read_state(connection))[:5])
        with connection:
            connection.execute("UPDATE coverage SET state = ?", [state])
        assert [table.get_row(row.key) for row in rows] == rows
        unpacked_bytes = get_file_bytes(connection)
    with mock.patch("qlease.storage.records.scrubber._PAUSE_FACTOR", 0), DiskReplica(tmp_path) as node:
        node.wait_until(lambda: node.storage.scrubber.pass_count)
        node.wait_for_writes()
        table = node.storage.records.reader
        assert [table.get_row(row.key) for row in rows] == rows
        assert get_file_bytes(table.connection) < unpacked_bytes / 4


def test_release_that_expects_format_2_refuses_packed_tombstones():
    write_deletions(table := create_table(), 20)
    (state,) = table.connection.execute("SELECT state FROM coverage").fetchone()
    with pytest.raises(StorageError, match="format version 3"):
        next(iterate_frames(state, "the record database", 2))


def build_horizon_row(horizon, version):
    return build_row(HORIZON_KEY, "", horizon, version, b"")


@pytest.mark.parametrize("seed", range(8))
def test_horizon_brings_a_replica_that_missed_the_tombstones_up_to_date(small_pages, seed):
    random, source, stale = Random(seed), create_table(), create_table()
    log, stale_version, horizon = generate_log(random), random.randint(1, 100), random.randint(60, 140)
    log[0].append(permanent := build_row("archive-index/", "", 0, 1, b"kept"))
    for version, rows in enumerate(log, start=1):
        for table in (source, stale) if version <= stale_version else (source,):
            table.write_rows(rows)
    latest = {row.key: row for rows in log for row in rows}
    source.write_rows([horizon_row := build_horizon_row(horizon, 151)])
    copy_changes(source, stale, stale_version, 151, 500)
    expected = [permanent, horizon_row, *(row for row in latest.values() if row.version > horizon)]
    for table in (source, stale):
        # A replay writes old rows again.
        table.write_rows(log[horizon - 1])
        rows = [row for row in table.iterate_rows() if not (row.is_packable() and row.version <= horizon)]
        assert sorted(rows, key=attrgetter("key")) == sorted(expected, key=attrgetter("key"))
        table.check_database()


def test_horizon_returns_the_space_of_tombstones():
    table = create_table()
    empty_bytes, rows = get_file_bytes(table.connection), write_deletions(table, 4000)
    assert get_file_bytes(table.connection) > empty_bytes + 150_000
    table.write_rows([build_horizon_row(rows[-1].version, rows[-1].version + 1)])
    assert get_file_bytes(table.connection) <= empty_bytes + 8192
    table.check_lookups(rows[0])
    table.check_database()


def test_row_behind_an_unwritten_horizon_is_not_served():
    records = MemoryStorage(lambda callback: None).records
    records.writer.write_rows([build_row("program/1", "user", 5, 1, b"deleted on the other replicas")])
    records.put_rows([build_horizon_row(2, 3)])
    assert records.get("program/1") is None
    with pytest.raises(UnavailableError, match="being purged"):
        records.scan("program/", None, None, 10)
