"""Rebuilds a shard's state from its record table, for a forced recovery in which no replica has an intact snapshot.

The table holds every closed program, and each finished one that waits for late heralds. The other programs in memory
are lost; `state.losses` describes how the shard and the catalog then fail them. The shard adopts its layout like a new
one, and gets the later testbed versions from the catalog. See journal/shard-salvage.md.
"""

import contextlib
import sqlite3
from collections import Counter
from collections.abc import Iterable
from itertools import chain, groupby
from operator import itemgetter

import msgspec
import numpy as np
from msgspec.structs import replace

from qlease.ledger.archive.salvage import ROW_PREFIXES, ArchiveSalvage
from qlease.ledger.state.commands import Create, decode_command
from qlease.ledger.state.losses import build_lost_program
from qlease.ledger.state.records import RowWrite, ShardRecord
from qlease.ledger.state.snapshot_codec import join_snapshot, split_snapshot
from qlease.ledger.stored.blob_store import Garbage
from qlease.ledger.stored.pages import PairPage
from qlease.ledger.stored.programs import DELETED_TOMBSTONE, LOST_TOMBSTONE, ClosedProgram, FinishedProgram
from qlease.ledger.tables import unpack_columns
from qlease.model.program import ProgramStatus
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import LayoutHistory
from qlease.protocol.ledger_api import LostProgram
from qlease.protocol.node import Kind
from qlease.protocol.reports import Outcome
from qlease.storage.encoding import StorageError
from qlease.storage.records.digest_tree import MAX_POSITION
from qlease.storage.records.rows import Row, build_row
from qlease.storage.records.table import RecordTable

LOST_COUNTS_ERROR = "the program had finished, but its counts were lost in a forced recovery; submit it again"

_SCHEMA = """
CREATE TABLE pieces (prefix TEXT, suffix INTEGER, is_intact INTEGER, expired_count INTEGER);
CREATE TABLE owners (prefix TEXT PRIMARY KEY) WITHOUT ROWID;
"""


def rebuild_snapshot_state(layout: Layout, shard: int, records: RecordTable, commands: Iterable[bytes] = ()) -> bytes:
    """Return a state for `LedgerState.restore_snapshot` that serves the closed programs of `records`.

    `commands` are from the old log, in any order. They name the programs that are more recent than every row.

    Equal rows give equal bytes, and `records` is only read. The caller must respect the following:

    - The snapshot's index is at least `records.get_max_version()`, because a row never replaces a later version, and
      the table is then marked as covered up to that index. Its time is at least `get_last_time_ns(state)`.
    - No entry of the old log is applied to the state, and every replica that gets it has the same rows.
    - The workers start again, because run numbers are reused.
    - The shard's first entries replace the rows whose values are corrupt, and delete the pages and blobs that no
      closed program owns. To preserve those, keep a copy of the table.

    Rows may be missing, and values corrupt. A damaged index or digest tree raises `CorruptionError`; copy the intact
    rows to a new table first. Memory grows with the damaged and the unfinished programs only.
    """
    # An empty path gives a temporary database on disk.
    with contextlib.closing(sqlite3.connect("")) as index:
        index.executescript(_SCHEMA)
        builder = _StateBuilder(layout, shard, records, index)
        for row in chain(builder.close_finished_programs(), records.iterate_rows()):
            builder.add_row(row)
        for command in commands:
            builder.add_command(command)
        return b"".join(join_snapshot(builder.build_record(), [], LayoutHistory()))


def get_last_time_ns(state: bytes) -> int:
    """Return the latest log time that a program in the result of `rebuild_snapshot_state` shows."""
    return 1000 * msgspec.msgpack.decode(split_snapshot(memoryview(state)).record, type=ShardRecord).time_us


class _StateBuilder:
    """`index` lists the pages and blob pieces, and the key prefixes that a closed program owns."""

    def __init__(self, layout: Layout, shard: int, records: RecordTable, index: sqlite3.Connection) -> None:
        self._layout = layout
        self._shard = shard
        self._records = records
        self._index = index
        self._record = ShardRecord(is_awaiting_losses=True)
        self._counters: Counter[str] = Counter()
        self._writes: dict[str, RowWrite] = {}
        self._lost_users: dict[str, str] = {}
        self._archive = ArchiveSalvage(records)
        self._user_bytes: Counter[str] = Counter()
        # By key, the rows that replace the `finished/` ones. By prefix, the first page that those do not include.
        self._closed_rows: dict[str, Row] = {}
        self._page_limits: dict[str, int] = {}

    def close_finished_programs(self) -> list[Row]:
        """Return the new rows of the programs that have only a `finished/` row. Call this before `add_row`."""
        for row in self._records.list_category("finished/", None, None, MAX_POSITION, True):
            program_id = row.key.removeprefix("finished/")
            self._write_row(row.key, None)
            if not row.is_intact() or self._get_row(f"program/{program_id}") or self._is_known(program_id):
                continue
            finished = msgspec.msgpack.decode(row.decompress_value() or b"", type=FinishedProgram)
            self._page_limits[f"pairs/{program_id}"] = finished.program.pair_starts[-1]
            for write in (
                RowWrite(f"program/{program_id}", msgspec.msgpack.encode(finished.program), row.owner, row.order),
                RowWrite(f"counts/{program_id}", msgspec.msgpack.encode(finished.counts)),
            ):
                self._writes[write.key] = write
                self._closed_rows[write.key] = build_row(write.key, write.owner, write.order, row.version, write.value)
        return [row for key, row in self._closed_rows.items() if key.startswith("program/")]

    def add_command(self, data: bytes) -> None:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            if data and data[0] == Kind.REQUEST and isinstance(command := decode_command(data), Create):
                self._add_created_program(command.request.program_id, command.request.user)

    def add_row(self, row: Row) -> None:
        kind, _, name = row.key.partition("/")
        if row.key.startswith(ROW_PREFIXES):
            self._archive.add_row(row)
        elif kind in ("results", "pairs", "blob"):
            self._add_piece(kind, row)
        elif kind == "program":
            self._add_program(name, row)
        elif row.compressed_value is None:
            return
        elif kind == "deleted" and not row.is_intact():
            self._write_row(row.key, DELETED_TOMBSTONE)
        elif kind in ("counts", "circuit"):
            has_program = self._has_value(f"program/{name}") and not self._has_value(f"deleted/{name}")
            if not has_program:
                self._add_tombstone(name, LOST_TOMBSTONE)
            if not (has_program and row.is_intact()):
                # `_add_program` replaces the counts of a program that remains.
                self._writes.setdefault(row.key, RowWrite(row.key, None))

    def build_record(self) -> ShardRecord:
        record, counters = self._record, self._counters
        unowned = "SELECT prefix, suffix FROM pieces WHERE NOT is_intact OR prefix NOT IN owners ORDER BY 1, 2"
        for prefix, pieces in groupby(self._index.execute(unowned), itemgetter(0)):
            record.blobs.garbage.append(Garbage(prefix, [suffix for _, suffix in pieces]))
            kind, _, name = prefix.partition("/")
            if kind != "blob" and not self._has_value(f"program/{name}"):
                self._add_tombstone(name, LOST_TOMBSTONE)
        (expired_count,) = self._index.execute(
            "SELECT sum(expired_count) FROM pieces WHERE prefix IN owners"
        ).fetchone()
        counters["pairs_expired"] = expired_count or 0
        counters["pairs_discarded"] = (
            counters["pairs_heralded"] - counters["pairs_consumed"] - counters["pairs_expired"]
        )
        record.counters = dict(sorted(counters.items()))
        record.lost_programs = [LostProgram(*item, record.time_us) for item in sorted(self._lost_users.items())]
        self._user_bytes.update(self._archive.stored_bytes)
        record.user_bytes = dict(sorted((+self._user_bytes).items()))
        record.archive_revision = self._archive.summary.period_count
        record.last_submitted_us = max(record.last_submitted_us, self._archive.summary.end_us)
        record.time_us = max(record.time_us, record.last_submitted_us)
        self._writes |= {write.key: write for write in self._archive.list_writes()}
        record.pending_writes = [self._writes[key] for key in sorted(self._writes)]
        return record

    def _add_piece(self, kind: str, row: Row) -> None:
        prefix, _, suffix = row.key.rpartition("/")
        if kind == "blob":
            self._reserve_blob_number(int(prefix.removeprefix("blob/")))
        if row.compressed_value is not None:
            is_intact = row.is_intact() and int(suffix) < self._page_limits.get(prefix, MAX_POSITION)
            if is_intact and kind == "blob" and row.owner:
                self._add_created_program(*row.owner.split("/", 1))
            expired_count = _count_expired_pairs(row) if kind == "pairs" and is_intact else 0
            self._index.execute(
                "INSERT INTO pieces VALUES (?, ?, ?, ?)", (prefix, int(suffix), is_intact, expired_count)
            )

    def _add_created_program(self, program_id: str, user: str) -> None:
        if self._get_row(f"program/{program_id}") is None and not self._is_known(program_id):
            self._lost_users[program_id] = user

    def _add_program(self, program_id: str, row: Row) -> None:
        if self._shard not in (owners := self._layout.list_owners(program_id)):
            raise StorageError(
                f"the records hold program {program_id} of shard {owners[-1]}, expected shard {self._shard}"
            )
        if row.compressed_value is None:
            self._add_tombstone(program_id, DELETED_TOMBSTONE)
            return
        if self._has_value(f"deleted/{program_id}"):
            self._write_row(row.key, None)
            return
        counts_row = self._get_row(f"counts/{program_id}")
        has_counts = counts_row is not None and counts_row.compressed_value is not None and counts_row.is_intact()
        if row.is_intact():
            program = msgspec.msgpack.decode(row.decompress_value() or b"", type=ClosedProgram)
            self._add_owner(program)
            if not has_counts and program.status.state == "completed" and program.status.shots:
                program.status = replace(program.status, state="failed", error=LOST_COUNTS_ERROR)
        else:
            program = build_lost_program(LostProgram(program_id, row.owner), row.order, row.order)
        if not (row.is_intact() and has_counts):
            self._writes[row.key] = RowWrite(row.key, msgspec.msgpack.encode(program), row.owner, row.order)
            self._write_row(f"counts/{program_id}", msgspec.msgpack.encode(None))
        record = self._record
        record.closed_count += 1
        self._user_bytes[program.status.user] += program.stored_bytes
        self._counters.update(program.count_storage())
        record.run_count += len(program.runs)
        record.last_submitted_us = max(record.last_submitted_us, row.order)
        record.time_us = max(record.time_us, row.order, round(1e6 * (program.status.finished_at or 0.0)))
        self._counters.update(_count_events(program.status))

    def _add_owner(self, program: ClosedProgram) -> None:
        prefixes = [f"results/{program.status.id}", f"pairs/{program.status.id}"]
        for stored in program.blobs.values():
            self._reserve_blob_number(stored.number)
            prefixes.append(f"blob/{stored.number}")
        self._index.executemany("INSERT OR IGNORE INTO owners VALUES (?)", zip(prefixes))

    def _reserve_blob_number(self, number: int) -> None:
        self._record.blobs.upload_count = max(self._record.blobs.upload_count, number + 1)

    def _add_tombstone(self, program_id: str, tombstone: bytes) -> None:
        """Keep the ID from being used again. A deletion takes precedence over a loss."""
        key = f"deleted/{program_id}"
        if not self._is_known(program_id) and (key not in self._writes or tombstone == DELETED_TOMBSTONE):
            self._write_row(key, tombstone)

    def _is_known(self, program_id: str) -> bool:
        """Return whether the ID has a tombstone, or has moved to the archive."""
        return self._has_value(f"deleted/{program_id}") or bool(self._archive.index.list_periods(program_id))

    def _write_row(self, key: str, value: bytes | None) -> None:
        self._writes[key] = RowWrite(key, value)

    def _get_row(self, key: str) -> Row | None:
        return self._closed_rows.get(key) or self._records.get_row(key)

    def _has_value(self, key: str) -> bool:
        row = self._get_row(key)
        return row is not None and row.compressed_value is not None


def _count_expired_pairs(row: Row) -> int:
    page = msgspec.msgpack.decode(row.decompress_value() or b"", type=PairPage)
    return int(np.isin(unpack_columns(page.pairs)[7], (Outcome.TIMEOUT, Outcome.TOO_OLD)).sum())


def _count_events(status: ProgramStatus) -> dict[str, int]:
    """Like `add_events`. The record store lacks the reservations that committed nothing."""
    counters = {
        "operations": status.acknowledged_operation_count,
        "remote_operations": status.acknowledged_remote_operation_count,
        "reservations": status.acknowledged_remote_operation_count,
        "rollbacks": status.rollback_count,
        "pairs_heralded": status.heralded_pair_count,
        "pairs_consumed": status.consumed_pair_count,
        f"programs_{status.state}": 1,
    }
    if status.deadline_s is not None and status.state != "cancelled":
        finished_at = status.operations_finished_at
        is_met = finished_at is not None and finished_at - status.submitted_at <= status.deadline_s
        counters["deadlines_met" if is_met else "deadlines_missed"] = 1
    return counters
