"""The SQLite database of a replica's records, and the connections to it."""

import contextlib
import logging
import os
import secrets
import shutil
import sqlite3
from pathlib import Path
from typing import BinaryIO, Final, Protocol

from qlease.storage.encoding import CorruptionError, StorageError
from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.quarantine import quarantine_files
from qlease.storage.records.page_scan import WAL_HEADER_BYTES
from qlease.storage.records.table import RecordTable
from qlease.storage.records.table_format import (
    CHECKPOINT_PAGE_COUNT,
    compute_checkpoint_growth,
    connect_database,
    connect_reader,
)
from qlease.storage.superblock import SuperblockFile
from qlease.storage.unwritable_disk import UnwritableTable

RECORDS_FILE: Final = "records.sqlite"
WAL_SUFFIX: Final = "-wal"
_READER_CACHED_STATEMENTS: Final = 32
_SALT_BYTES: Final = 16
_WAL_MAGIC: Final = b"\x37\x7f\x06"
# `secure_delete` would write each deleted page to the write-ahead log.
_WRITER_PRAGMAS: Final = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = FAST;
PRAGMA journal_size_limit = 67108864;
"""

_logger = logging.getLogger(__name__)


class RecordDatabase(Protocol):
    @property
    def reader(self) -> RecordTable: ...

    @property
    def writer(self) -> RecordTable: ...

    def quarantine(self) -> None:
        """Rename the database to `damaged-*`, and continue with an empty one."""

    def connect_quarantined(self, name: str) -> sqlite3.Connection: ...

    def open_quarantined(self, name: str) -> BinaryIO: ...


class DiskDatabase:
    """A `RecordDatabase` with one connection each for the event loop, the writer thread and the scrubber."""

    def __init__(self, directory: Path, superblock: SuperblockFile) -> None:
        self.corruption: CorruptionError | None = None
        self._directory = directory
        self._path = directory / RECORDS_FILE
        self._superblock = superblock
        self._tables: list[RecordTable] = []

    @property
    def scrubbed_table(self) -> RecordTable:
        return self._tables[0]

    @property
    def reader(self) -> RecordTable:
        return self._tables[1]

    @property
    def writer(self) -> RecordTable:
        return self._tables[2]

    def open(self) -> None:
        """Create or migrate the database. A corrupt one is quarantined."""
        for path in self._directory.glob(f"{RECORDS_FILE}*"):
            # SQLite's error for such a file is also that for a corrupt header.
            if not os.access(path, os.R_OK | os.W_OK):
                raise StorageError(f"user {os.geteuid()} cannot read and write {path}")
        if not self._superblock.value.has_corrupt_records:
            with contextlib.suppress(CorruptionError):
                self._check_wal_header()
                self._connect_tables()
                return
        _logger.error("%s; it is quarantined and will be rebuilt", self.corruption or f"{RECORDS_FILE} is corrupt")
        self.quarantine()

    def open_read_only(self) -> None:
        """An empty database in memory replaces a missing or corrupt one, as a new file does on a writable disk."""
        if self._path.exists() and not self._superblock.value.has_corrupt_records:
            try:
                for _ in range(3):
                    connection = connect_reader(self._path, has_writer=False, check_same_thread=False)
                    self._tables.append(table := UnwritableTable(connection, self._record_corruption))
                    # An error of a read-only connection must not mark the database as corrupt.
                    RecordTable(table.connection).create_schema(is_read_only=True)
                return
            except CorruptionError as error:
                _logger.error("%s; it is ignored until the disk is writable", error.message)
                self.close()
        for _ in range(3):
            self._tables.append(table := UnwritableTable(connect_database(":memory:", check_same_thread=False)))
            table.create_schema()

    def quarantine(self) -> None:
        self.close()
        with contextlib.closing(DiskFileSystem(self._directory)) as files:
            # After a crash between the renames, the database must not be opened without its write-ahead log.
            self._superblock.store(files, has_corrupt_records=True)
            for name in (f"{RECORDS_FILE}-shm", f"{RECORDS_FILE}-journal"):
                files.remove_file(name)
            names = files.list_files()
            quarantine_files(files, [name for name in (RECORDS_FILE + WAL_SUFFIX, RECORDS_FILE) if name in names])
            self._superblock.store(files, has_corrupt_records=False)
        self.corruption = None
        self._connect_tables()

    def connect_quarantined(self, name: str) -> sqlite3.Connection:
        return connect_reader(self._directory / name)

    def open_quarantined(self, name: str) -> BinaryIO:
        return (self._directory / name).open("rb", buffering=0)

    def get_wal_bytes(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            return (self._directory / (RECORDS_FILE + WAL_SUFFIX)).stat().st_size
        return 0

    def close(self) -> None:
        while self._tables:
            self._tables.pop().connection.close()

    def _check_wal_header(self) -> None:
        """SQLite would discard the frames behind a bad header. It syncs the header first, so no crash leaves that."""
        with contextlib.suppress(OSError), open(f"{self._path}{WAL_SUFFIX}", "rb") as file:
            if len(start := file.read(WAL_HEADER_BYTES + 1)) > WAL_HEADER_BYTES and not start.startswith(_WAL_MAGIC):
                raise CorruptionError("the header of the write-ahead log is corrupt")

    def _connect_tables(self) -> None:
        def connect(cache_size: int, writer: RecordTable | None) -> RecordTable:
            connection = connect_database(self._path, check_same_thread=False, cached_statements=cache_size)
            self._tables.insert(0, RecordTable(connection, self._record_corruption, writer))
            return self._tables[0]

        # The writer caches no statement, because a cached one keeps a copy of its parameters.
        writer = connect(0, None)
        with writer.detect_corruption():
            # A migration would otherwise end with a checkpoint, for which the disk may have no space.
            writer.connection.execute(f"PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGE_COUNT}")
        writer.create_schema(secrets.token_bytes(_SALT_BYTES))
        with writer.detect_corruption():
            writer.connection.executescript(_WRITER_PRAGMAS)
        for _ in range(2):
            connect(_READER_CACHED_STATEMENTS, writer).get_covered_index()
        sync_path(self._directory)

    def _record_corruption(self, error: CorruptionError) -> None:
        # If the write fails, the next process finds the damage again.
        with contextlib.suppress(OSError), contextlib.closing(DiskFileSystem(self._directory)) as files:
            self._superblock.store(files, has_corrupt_records=True)
        self.corruption = error


def release_disk_space(directory: str | Path) -> None:
    """Shrink the write-ahead log of the stopped replica in `directory`, so that it can start on a full disk."""
    if not (path := Path(directory) / RECORDS_FILE).exists():
        return
    with contextlib.suppress(CorruptionError, sqlite3.DatabaseError):
        with contextlib.closing(connect_reader(path)) as reader:
            growth_bytes = compute_checkpoint_growth(reader, path)
        # A checkpoint that fails keeps both the log and the space that it has taken.
        if growth_bytes <= shutil.disk_usage(path).free:
            with contextlib.closing(connect_database(path)) as connection:
                RecordTable(connection).truncate_wal()
