"""The record store against a dictionary."""

import contextlib
import sqlite3
from random import Random

import pytest

from qlease.storage.memory_storage import MemoryStorage
from qlease.storage.records.rows import build_row
from qlease.storage.records.table import RecordTable


def finish_jobs(storage, callbacks):
    while callbacks:
        callbacks.pop(0)()
        storage.advance(0)


@pytest.mark.parametrize("seed", range(5))
def test_reads_merge_written_and_unwritten_records(seed):
    random, callbacks, expected = Random(seed), [], {}
    storage = MemoryStorage(callbacks.append)
    records = storage.records
    for records.version in range(1, 400):
        key = random.choice(["status/", "status/nested/", "source:", "plain"]) + str(random.randrange(12))
        if random.random() < 0.3:
            records.delete(key)
            expected.pop(key, None)
        else:
            expected[key] = (random.randbytes(random.randrange(3)), random.choice("xy"), random.randrange(20))
            records.put(key, *expected[key])
        if random.random() < 0.2:
            records.write(0)
        if random.random() < 0.2:
            finish_jobs(storage, callbacks)
        assert records.get(key) == expected.get(key, [None])[0]

        prefix = random.choice(["", "s", "status/", "status/nested/", "source:", "plain"])
        owner, before_order = random.choice([None, "x"]), random.choice([None, 10])
        limit, oldest_first = random.randrange(8), random.random() < 0.5
        matches = sorted(
            (
                (order, key, value)
                for key, (value, row_owner, order) in expected.items()
                if key.startswith(prefix) and owner in (None, row_owner) and order < (before_order or 20)
                if order or prefix not in ("status/", "source:")
            ),
            reverse=not oldest_first,
        )
        expected_rows = [(key, order, value) for order, key, value in matches[:limit]]
        assert records.scan(prefix, owner, before_order, limit, oldest_first) == expected_rows


def test_replayed_write_does_not_replace_a_later_version():
    callbacks = []
    storage = MemoryStorage(callbacks.append)
    for storage.records.version, value in [(9, b"later"), (4, b"earlier")]:
        storage.records.put("item/1", value)
        storage.records.write(0)
        finish_jobs(storage, callbacks)
    assert storage.records.get("item/1") == b"later"
    assert storage.records.unwritten_bytes == 0


@pytest.mark.parametrize("owner", [None, "x"])
def test_category_scan_needs_no_sort(owner):
    storage, statements = MemoryStorage([].append), []
    storage.disk.database.set_trace_callback(statements.append)
    storage.records.scan("status/", owner, 100, 10)
    (query,) = [statement for statement in statements if "FROM records" in statement]
    (step,) = storage.disk.database.execute(f"EXPLAIN QUERY PLAN {query}").fetchall()
    assert ("records_by_owner" if owner else "records_by_order") in step[-1]


def test_deleting_small_records_frees_their_pages():
    callbacks, random = [], Random(0)
    storage = MemoryStorage(callbacks.append)
    records, keys = storage.records, [f"item/{index}" for index in range(500)]

    def write_and_count_pages():
        records.write(0)
        finish_jobs(storage, callbacks)
        return records.writer.connection.execute("PRAGMA page_count").fetchone()[0]

    for key in keys:
        records.put(key, random.randbytes(800))
    full_page_count = write_and_count_pages()
    records.version += 1
    for key in keys:
        records.delete(key)
    assert write_and_count_pages() < full_page_count / 4


def test_large_batch_takes_few_statements():
    callbacks, statements = [], set()
    storage = MemoryStorage(callbacks.append)
    records = storage.records
    records.writer.connection.set_trace_callback(statements.add)
    for records.version, deleted_count in [(1, 0), (2, 600)]:
        for index in range(1000):
            records.put(f"item/{index}", b"%d" % records.version, order=index)
        for index in range(deleted_count):
            records.delete(f"item/{index}")
        records.write(0)
        finish_jobs(storage, callbacks)
    assert len(statements) < 40
    assert records.scan("item/", None, None, 2000, True) == [(f"item/{i}", i, b"2") for i in range(600, 1000)]


def test_write_during_a_nested_read_is_no_corruption(tmp_path):
    with contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(contextlib.closing(sqlite3.connect(tmp_path / "rows"))) for _ in range(2)]
        (writer := RecordTable(connections[0])).create_schema()
        writer.connection.execute("PRAGMA journal_mode = WAL")
        writer.write_rows([row := build_row("item/1", "", 1, 1, b"value")])
        get_row = (reader := RecordTable(connections[1], writer=writer)).get_row

        def write_and_get_row(key):
            writer.write_rows([build_row("item/2", "", 2, 2, b"value")])
            return get_row(key)

        reader.get_row = write_and_get_row
        reader.check_lookups(row)
        assert get_row("item/2") is not None
