"""Reads the record database in the background, so that damage is repaired while the other replicas are intact."""

import sqlite3
import time
from collections.abc import Callable
from typing import Final

from qlease.model.time_units import SECOND
from qlease.storage.job_queue import NEVER, JobQueue
from qlease.storage.records.rows import Row
from qlease.storage.records.store import RecordStore
from qlease.storage.records.table import RecordTable

_PASS_INTERVAL_NS: Final = 24 * 3600 * SECOND
_BATCH_BYTES: Final = 16 << 10
# A pause is this many times as long as its batch. A batch is slower on a busy replica, which so scrubs less.
_PAUSE_FACTOR: Final = 50
# The write-ahead log cannot restart during the check of the structure, which therefore ends at this size.
_MAX_WAL_BYTES: Final = 128 << 20


class Scrubber:
    """A pass checks each row that exists at its start, and then the structure. The first begins with the process.

    It also has the tombstones of earlier formats packed. `table` and `jobs` are its own connection and thread.
    """

    def __init__(
        self, records: RecordStore, table: RecordTable, jobs: JobQueue, get_wal_bytes: Callable[[], int]
    ) -> None:
        self.pass_count = 0
        self._records = records
        self._table = table
        self._jobs = jobs
        self._get_wal_bytes = get_wal_bytes
        self._version = -1
        self._max_version = 0
        self._due_ns = 0
        self._pause_ns: int | None = None
        self._is_checking_structure = False

    def advance(self, now_ns: int) -> int:
        retry_ns = self._jobs.advance(now_ns)
        if self._pause_ns is not None:
            self._due_ns, self._pause_ns = now_ns + self._pause_ns, None
        if now_ns >= self._due_ns:
            self._due_ns = NEVER
            self._jobs.submit(self._check_batch, self._finish_batch)
        if self._is_checking_structure and self._get_wal_bytes() > _MAX_WAL_BYTES:
            self._table.connection.interrupt()
        return min(self._due_ns, retry_ns)

    def _check_batch(self) -> tuple[list[Row], list[Row], int]:
        table, start_ns = self._table, time.monotonic_ns()
        if self._version < 0:
            self._max_version = table.get_max_version()
        rows = table.list_changes(self._version, self._max_version, _BATCH_BYTES)
        for row in rows:
            table.check_lookups(row)
        return rows, table.select_unpacked_tombstones(rows), time.monotonic_ns() - start_ns

    def _finish_batch(self, result: tuple[list[Row], list[Row], int]) -> None:
        rows, unpacked_tombstones, duration_ns = result
        if unpacked_tombstones:
            self._records.pack_tombstones(unpacked_tombstones)
        for row in rows:
            self._records.verify_row(row)
        if rows:
            self._version, self._pause_ns = rows[-1].version, _PAUSE_FACTOR * duration_ns
        else:
            self._is_checking_structure = True
            self._jobs.submit(self._check_structure, self._finish_pass)

    def _check_structure(self) -> None:
        try:
            self._table.check_structure()
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_INTERRUPT:
                raise

    def _finish_pass(self, _: None) -> None:
        self._version, self._pause_ns, self._is_checking_structure = -1, _PASS_INTERVAL_NS, False
        self.pass_count += 1
