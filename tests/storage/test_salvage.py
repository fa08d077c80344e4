"""A forced recovery serves every row that is intact in any file of any running replica."""

import contextlib
import io
import sqlite3
from random import Random

import pytest

from qlease.cluster.checked_records import update_replica_superblock
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.page_scan import scan_rows
from qlease.storage.records.rows import build_row
from qlease.storage.records.table import RecordTable
from tests.storage.damage_sweep import DiskGroup

PAGE_BYTES = 4096
# `Group.force_recovery` orders the first salvage after this many rounds.
SETTLING_ROUND_COUNT = 75


def read_rows(process):
    return list(process.storage.records.reader.iterate_rows())


@pytest.fixture
def group(tmp_path):
    with DiskGroup(tmp_path / "group") as group:
        group.start().commit(90)
        group.check_final_state()
        group.run_for(200)
        group.expected_rows = read_rows(group["a"])
        group.reboot()
        yield group


def checkpoint_database(directory):
    """Return the numbers of the leaf pages of the table."""
    with contextlib.closing(sqlite3.connect(directory / RECORDS_FILE)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        query = "SELECT pageno FROM dbstat WHERE name = 'records' AND pagetype = 'leaf'"
        return [number for (number,) in connection.execute(query)]


def zero_range(path, offset, size):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(size))


def check_forced_recovery(group):
    group.start().run_for(3000)
    group.digests.clear()
    assert not group.find_leader() and group.force_recovery()
    group.wait_for_convergence()
    group.run_for(200)
    for name in group.names:
        assert read_rows(group[name]) == group.expected_rows


@pytest.mark.parametrize("byte_count", [512, 3 * PAGE_BYTES])
@pytest.mark.parametrize("is_checkpointed", [False, True])
def test_rows_are_served_from_databases_that_sqlite_cannot_open(group, is_checkpointed, byte_count):
    for name in group.names:
        path = group.root / name / RECORDS_FILE
        if is_checkpointed:
            checkpoint_database(path.parent)
        else:
            zero_range(path.with_name(f"{RECORDS_FILE}-wal"), 0, 32)
        zero_range(path, 0, byte_count)
    check_forced_recovery(group)


@pytest.mark.parametrize("has_snapshots", [False, True])
@pytest.mark.parametrize("interrupted_round_count", [0, 2, 4, 8])
def test_rows_that_are_each_intact_on_some_replica_are_all_served(group, has_snapshots, interrupted_round_count):
    for index, name in enumerate(group.names):
        directory = group.root / name
        for position, number in enumerate(checkpoint_database(directory)):
            if position % len(group.names) != index:
                zero_range(directory / RECORDS_FILE, (number - 1) * PAGE_BYTES, PAGE_BYTES)
        update_replica_superblock(directory, has_corrupt_records=True)
        if not has_snapshots:
            zero_range(directory / "snapshot", 40, 40)
    if interrupted_round_count:
        assert not group.start().force_recovery(SETTLING_ROUND_COUNT + interrupted_round_count)
        group.reboot()
    check_forced_recovery(group)


def test_snapshot_of_one_replica_is_served_with_the_rows_of_another(group):
    for name in "ab":
        zero_range(group.root / name / "snapshot", 40, 40)
    for path in (group.root / "c").glob(f"{RECORDS_FILE}*"):
        path.unlink()
    check_forced_recovery(group)
    assert group["a"].machine.commands == list(group.acknowledged)


def test_scan_finds_rows_of_every_size_and_survives_random_damage():
    random = Random(0)
    sizes = [0, 1, 300, *range(4000, 4100, 3), *range(8100, 8200, 7), 100_000]
    rows = [build_row(f"é/{size}", "u", size**3, size**2, random.randbytes(size)) for size in sizes]
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        (table := RecordTable(connection)).create_schema()
        table.write_rows(rows)
        content = connection.serialize()
    assert set(scan_rows(io.BytesIO(content), io.BytesIO())) == set(rows)
    for _ in range(100):
        damaged, offset = bytearray(content), PAGE_BYTES * random.randrange(len(content) // PAGE_BYTES)
        damaged[offset + 1 : offset + 512] = random.randbytes(511)
        found_rows = set(scan_rows(io.BytesIO(damaged), io.BytesIO(random.randbytes(9000))))
        assert found_rows <= set(rows) and len(found_rows) >= len(rows) - 10
