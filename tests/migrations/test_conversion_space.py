"""An upgrade starts only if the disk has space to convert every replica."""

import contextlib
import shutil
import sqlite3
from random import Random
from types import SimpleNamespace

import pytest

from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.errors import QleaseError
from qlease.raft.inspection import estimate_migration_bytes, needs_migration
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.table_format import prepare_schema
from tests.migrations.test_histories import ARCHIVES, History


@pytest.fixture
def history(tmp_path):
    return History(ARCHIVES[0].with_name("0.5.0.tar.xz"), tmp_path)


def test_start_without_disk_space_for_all_replicas_converts_none(history, monkeypatch):
    replicas = [path.parent for path in history.directory.glob(f"nodes/*/{RECORDS_FILE}")]
    cluster_file = (history.directory / "cluster.json").read_bytes()
    free_bytes = sum(map(estimate_migration_bytes, replicas)) - 1
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=free_bytes))
    with (
        pytest.raises(QleaseError, match=r"needs \d+ MiB"),
        start_cluster(history.directory, ClusterOptions(is_owned=True)),
    ):
        pass
    assert all(map(needs_migration, replicas)) and (history.directory / "cluster.json").read_bytes() == cluster_file
    DiskStorage(replicas[0], [].append).close()
    assert estimate_migration_bytes(replicas[0]) == 0


def test_upgrade_that_converts_no_database_is_refused_on_a_full_disk(tmp_path, monkeypatch):
    directory = History(ARCHIVES[0].with_name("0.6.0.tar.xz"), tmp_path).directory
    # A start on a full disk first checkpoints the databases to free space, which changes no row and no format.
    paths = [path for path in directory.rglob("*") if path.is_file() and not path.name.startswith(RECORDS_FILE)]
    contents = {path: path.read_bytes() for path in paths}
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=40_000))
    with pytest.raises(QleaseError, match=r"needs \d+ MiB"), start_cluster(directory, ClusterOptions(is_owned=True)):
        pass
    assert [path for path, content in contents.items() if not path.exists() or path.read_bytes() != content] == []


@pytest.mark.parametrize("wal_mib", [8, 33])
def test_conversion_extends_the_database_by_no_more_than_the_estimate(history, tmp_path, wal_mib):
    source = history.directory / "nodes/ledger-0-c0"
    with contextlib.closing(sqlite3.connect(source / RECORDS_FILE)) as connection:
        connection.execute("PRAGMA wal_autocheckpoint = 0")
        with connection:
            connection.execute("INSERT INTO records VALUES ('blob/a', '', 0, 1, 0, NULL, zeroblob(?))", [wal_mib << 20])
        path = shutil.copytree(source, tmp_path / "stopped") / RECORDS_FILE
    estimate, size = estimate_migration_bytes(path.parent), path.stat().st_size
    with contextlib.closing(DiskStorage(path.parent, [].append)):
        assert not needs_migration(path.parent) and path.stat().st_size - size < estimate


@pytest.mark.parametrize("rows_per_program", [1, 5, 1000])
def test_estimate_covers_the_write_ahead_log_and_the_checkpoint(history, rows_per_program):
    path, random = history.directory / "nodes/ledger-0-c0" / RECORDS_FILE, Random(0)
    rows = [
        (
            f"program/{index}",
            f"user-{random.randrange(300)}",
            order,
            400 * index,
            0,
            "program/" if order else None,
            b"x",
        )
        for index in range(20_000)
        for order in [0 if index % rows_per_program else 10**15 + index * 10**8]
    ]
    with contextlib.closing(sqlite3.connect(path)) as connection:
        with connection:
            connection.executemany("INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?)", rows)
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        estimate, size = estimate_migration_bytes(path.parent), path.stat().st_size
        prepare_schema(connection, b"salt", is_read_only=False)
        connection.execute("PRAGMA wal_checkpoint(FULL)")
        used_bytes = path.stat().st_size - size + path.with_name(f"{RECORDS_FILE}-wal").stat().st_size
    assert used_bytes < estimate < 2 * used_bytes
