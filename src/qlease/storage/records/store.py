"""Large, cold replicated data, kept outside memory and outside the snapshot."""

import contextlib
import logging
import sqlite3
from collections.abc import Iterable

from qlease.model.errors import UnavailableError
from qlease.storage.job_queue import JobQueue
from qlease.storage.records.rows import Row, build_row, find_horizon, is_category
from qlease.storage.records.table import RecordTable

# Unwritten records of this size wait no longer.
BATCH_BYTES = 2 << 20

_logger = logging.getLogger(__name__)


class RecordStore:
    """A key-value table that the state machine writes and request handlers read.

    Call `put` and `delete` only from `apply` or `finish_entry`. Call `get` and `scan` only outside them, because the
    table may be ahead of the log while a replica replays it. Both raise `UnavailableError` for a corrupt value, which
    the replica then fetches from a peer, and `CorruptionError` for any other damage.
    """

    def __init__(self, reader: RecordTable, writer: RecordTable, jobs: JobQueue) -> None:
        self.reader = reader
        self.writer = writer
        self.version = 0
        self.unwritten_bytes = 0
        # The log can rewrite every unwritten record, so records may wait this long to share a transaction.
        self.write_interval_ns = 0
        self.corrupt_versions: dict[str, int] = {}
        # While this is a list, `put` and `delete` also append their rows to it.
        self.captured_rows: list[Row] | None = None
        self._jobs = jobs
        self._unwritten: dict[str, Row] = {}
        self._write_count = self._write_ns = 0
        # The table may still hold rows behind this horizon, whose tombstones it never received.
        self._horizon = reader.get_horizon()

    def put(self, key: str, value: bytes, owner: str = "", order: int = 0) -> int:
        """Return the approximate size of the row on disk, in bytes."""
        # If the writer thread compressed, it would wait for the interpreter lock after each row and fall behind.
        self.put_rows([row := build_row(key, owner, order, self.version, value)])
        return row.estimate_size()

    def delete(self, key: str) -> None:
        self.put_rows([build_row(key, "", 0, self.version, None)])

    def put_rows(self, rows: list[Row]) -> None:
        """Store rows that the state machine wrote, here or on the leader."""
        for row in rows:
            self._replace_unwritten(row.key, row)
        self._horizon = find_horizon(rows, self._horizon)
        if self.captured_rows is not None:
            self.captured_rows += rows

    def get(self, key: str) -> bytes | None:
        row = self._unwritten.get(key) or self.reader.get_row(key)
        return None if row is None or self._is_purged(row) else self._read_value(row)

    def get_horizon(self) -> int:
        """A transfer may have moved the table's."""
        return max(self._horizon, self.reader.get_horizon())

    def find_written_version(self) -> int:
        """Return the version up to which the table has every row that is still current."""
        return min((row.version - 1 for row in self._unwritten.values()), default=self.version)

    def scan(
        self, prefix: str, owner: str | None, before_order: int | None, limit: int, oldest_first: bool = False
    ) -> list[tuple[str, int, bytes]]:
        """Return up to `limit` (key, order, value) with order below `before_order`, by order and then key.

        If `prefix` ends at the key's first `/` or `:`, the scan uses an index, which omits the records of order 0.
        Otherwise it reads the whole table, which is too slow for a running replica.
        """
        unwritten = {key: row for key, row in self._unwritten.items() if key.startswith(prefix)}
        stored: Iterable[Row]
        if is_indexed := is_category(prefix):
            stored = self.reader.list_category(prefix, owner, before_order, limit + len(unwritten), oldest_first)
        else:
            horizon = self.get_horizon()
            stored = (row for row in self.reader.iterate_rows() if not row.is_behind(horizon))
        matches = [
            row
            for row in [*(row for row in stored if row.key not in unwritten), *unwritten.values()]
            if row.compressed_value is not None
            and row.key.startswith(prefix)
            and (row.order or not is_indexed)
            and owner in (None, row.owner)
            and (before_order is None or row.order < before_order)
        ]
        matches.sort(key=lambda row: (row.order, row.key), reverse=not oldest_first)
        return [(row.key, row.order, value) for row in matches[:limit] if (value := self._read_value(row)) is not None]

    def verify_row(self, row: Row) -> bool:
        """Return whether the value of `row`, which the table returned, is intact, and schedule its repair if not."""
        if row.is_intact():
            return True
        if row.key not in self.corrupt_versions:
            _logger.error("record %r fails its checksum, and is requested from the peers", row.key)
        self.corrupt_versions[row.key] = row.version
        return False

    def write(self, now_ns: int) -> None:
        """Start writing the unwritten records if that is due, unless a write is in progress."""
        is_due = now_ns >= self._write_ns or self.unwritten_bytes >= BATCH_BYTES
        if self._unwritten and is_due and not self._write_count:
            self._write_ns = now_ns + self.write_interval_ns
            self.write_through(0)

    def write_through(self, covered_index: int) -> None:
        """Queue a write of all unwritten records, which marks the table complete up to `covered_index`."""
        rows = list(self._unwritten.values())

        def release_rows(_: None) -> None:
            self._write_count -= 1
            for row in rows:
                if self._unwritten.get(row.key) is row:
                    self._replace_unwritten(row.key, None)

        self._write_count += 1
        self._jobs.submit(lambda: self.writer.write_rows(rows, covered_index), release_rows)

    def import_rows(self, rows: list[Row]) -> None:
        """Store committed rows from a peer."""
        self._jobs.submit(lambda: self.writer.write_rows(rows))

    def pack_tombstones(self, rows: list[Row]) -> None:
        """Shrink tombstones of an earlier format. If the disk is full, they wait for the scrubber's next pass."""

        def try_packing() -> None:
            with contextlib.suppress(sqlite3.OperationalError):
                self.writer.pack_tombstones(rows)

        self._jobs.submit(try_packing)

    def _is_purged(self, row: Row) -> bool:
        return row.is_behind(self._horizon) and row.key not in self._unwritten

    def _read_value(self, row: Row) -> bytes | None:
        if self._is_purged(row):
            raise UnavailableError(f"record {row.key!r} was deleted and is being purged", retry_after_s=1.0)
        if row.key not in self._unwritten and not self.verify_row(row):
            raise UnavailableError(f"record {row.key!r} failed its checksum and is being repaired", retry_after_s=1.0)
        return row.decompress_value()

    def _replace_unwritten(self, key: str, row: Row | None) -> None:
        if (previous := self._unwritten.pop(key, None)) is not None:
            self.unwritten_bytes -= previous.estimate_size()
        if row is not None:
            self._unwritten[key] = row
            self.unwritten_bytes += row.estimate_size()
