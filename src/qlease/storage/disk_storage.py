"""Storage in a real directory, written by two threads and scrubbed by a third."""

import contextlib
import fcntl
import logging
import os
import secrets
import shutil
import sqlite3
import threading
from collections.abc import Callable
from pathlib import Path
from queue import SimpleQueue
from typing import Final

from qlease.model.time_units import SECOND
from qlease.storage.damage import DAMAGED_PREFIX, replace_peer_commit_index, set_aside
from qlease.storage.encoding import CorruptionError, StorageError, decode_snapshot
from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.job_queue import NEVER, JobQueue
from qlease.storage.records.scrubber import Scrubber
from qlease.storage.records.table import RecordTable
from qlease.storage.records.table_format import (
    CHECKPOINT_PAGE_COUNT,
    compute_checkpoint_growth,
    connect_database,
    connect_reader,
)
from qlease.storage.recovery import SNAPSHOT_FILE, read_replaceable_content
from qlease.storage.replica_storage import DEFAULT_LIMITS, Limits, Storage, StorageChannel
from qlease.storage.salvage import salvage_replica
from qlease.storage.unwritable_disk import START_BYTES, RepairOverlay, UnwritableTable, is_write_failure, try_write
from qlease.storage.voter_record import VoterRecord

RECORDS_FILE: Final = "records.sqlite"
CORRUPTION_MARKER_FILE: Final = "records.corrupt"
_FORCE_RECOVERY_FILE: Final = "force-recovery"
_READER_CACHED_STATEMENTS: Final = 32
_SALT_BYTES: Final = 16
_WRITE_PROBE_INTERVAL_NS: Final = SECOND
# `secure_delete` would write each deleted page to the write-ahead log.
_WRITER_PRAGMAS: Final = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = FAST;
PRAGMA journal_size_limit = 67108864;
"""

_logger = logging.getLogger(__name__)

Callback = Callable[[], None]


class _WriterThread:
    def __init__(self, name: str, call_soon_threadsafe: Callable[[Callback], object]) -> None:
        self._call_soon_threadsafe = call_soon_threadsafe
        self._jobs: SimpleQueue[tuple[Callback, Callback] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run_jobs, name=name, daemon=True)
        self._thread.start()

    def submit(self, job: Callback, on_done: Callback) -> None:
        self._jobs.put((job, on_done))

    def stop(self) -> None:
        self._jobs.put(None)
        self._thread.join()

    def _run_jobs(self) -> None:
        for job, on_done in iter(self._jobs.get, None):
            job()
            try:
                self._call_soon_threadsafe(on_done)
            except RuntimeError:  # The event loop has closed.
                return


class DiskStorage(Storage):
    """`call_soon_threadsafe(callback)` must run `callback` on the event loop and then call the node's `advance`."""

    def __init__(
        self,
        directory: str | Path,
        call_soon_threadsafe: Callable[[Callback], object],
        *,
        force_recovery: bool = False,
        voter_record: VoterRecord | None = None,
        limits: Limits = DEFAULT_LIMITS,
    ) -> None:
        self._directory = Path(directory)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock_descriptor: int | None = _lock_directory(self._directory)
        self._corruption: CorruptionError | None = None
        self._is_read_only = _is_read_only(self._directory)
        self._is_writable_again = False
        self._write_probe_ns = NEVER
        self._is_scrubbing = True
        self._tables: list[RecordTable] = []
        self._file_systems = [DiskFileSystem(self._directory), DiskFileSystem(self._directory)]
        self._threads = [
            _WriterThread(name, call_soon_threadsafe) for name in ("log-writer", "bulk-writer", "scrubber")
        ]
        try:
            sync_path(self._directory.parent)
            force_recovery = force_recovery or (self._directory / _FORCE_RECOVERY_FILE).exists()
            if not self._is_read_only:
                try:
                    self._open_tables()
                    self._recover_state(limits, force_recovery, voter_record)
                    return
                except Exception as error:
                    if not is_write_failure(error, self._directory):
                        raise
                    _logger.error("%s rejects writes (%s), so it is opened read-only", self._directory, error)
                    self._write_probe_ns = 0
            if force_recovery:
                raise StorageError(f"{self._directory} rejects writes, which a forced recovery needs")
            self._recover_without_writes(limits, voter_record)
        except BaseException:
            self.close()
            raise

    def advance(self, now_ns: int) -> int:
        self.check_health()
        if now_ns >= self._write_probe_ns:
            self._write_probe_ns = now_ns + _WRITE_PROBE_INTERVAL_NS
            self._threads[1].submit(self._probe_disk, lambda: None)
        return min(super().advance(now_ns), self.scrubber.advance(now_ns) if self._is_scrubbing else NEVER)

    def check_health(self) -> None:
        if self._corruption is not None:
            raise CorruptionError(f"{self._directory}: {self._corruption}; a restart rebuilds it from the peers")
        if self._is_writable_again or (self._is_read_only and not _is_read_only(self._directory)):
            raise StorageError(f"{self._directory} is writable again; a restart opens it for writing")

    def close(self) -> None:
        """Wait for the running jobs and release the directory. Queued writes were never acknowledged."""
        if self._lock_descriptor is None:
            return
        for thread in self._threads:
            thread.stop()
        for files in self._file_systems:
            files.close()
        self._close_tables()
        os.close(self._lock_descriptor)
        self._lock_descriptor = None

    def _recover_state(self, limits: Limits, force_recovery: bool, voter_record: VoterRecord | None) -> None:
        (scrubbed_table, reader, writer), files = self._tables, self._file_systems[0]
        if force_recovery:
            content, _, commit_index = read_replaceable_content(files, _FORCE_RECOVERY_FILE).partition(b" ")
            replace_peer_commit_index(files, int(commit_index) if commit_index.isdigit() else 0)
            damaged_database = self._directory / (DAMAGED_PREFIX + RECORDS_FILE)
            salvage_replica(files, damaged_database, writer, int(content) if content.isdigit() else 0)
            if writer.get_covered_index() and decode_snapshot(read_replaceable_content(files, SNAPSHOT_FILE)) is None:
                # The log cannot reach these rows, so they would be deleted. They may be the last copy.
                _logger.warning("%s has no usable snapshot, so its records are set aside", self._directory)
                self._replace_database()
                scrubbed_table, reader, writer = self._tables
            files.remove_file(_FORCE_RECOVERY_FILE)
        log_channel, bulk_channel = map(StorageChannel, self._file_systems, (thread.submit for thread in self._threads))
        super().__init__(log_channel, bulk_channel, reader, writer, limits, force_recovery, voter_record)
        scrubber_jobs = JobQueue(self._threads[-1].submit)
        self.scrubber = Scrubber(self.records, scrubbed_table, scrubber_jobs, self._get_wal_bytes)

    def _recover_without_writes(self, limits: Limits, voter_record: VoterRecord | None) -> None:
        for files in self._file_systems:
            files.close()
        overlay = RepairOverlay(self._directory)
        self._file_systems = [overlay, overlay]
        self._open_unwritable_tables()
        self._recover_state(limits, False, voter_record)
        overlay.is_frozen = True
        # Damage that the scrubber finds would end every process, and no start could repair it.
        self._is_scrubbing = False

    def _probe_disk(self) -> None:
        self._is_writable_again = try_write(self._directory, START_BYTES)

    def _open_unwritable_tables(self) -> None:
        """An empty database in memory replaces a missing or corrupt one, as a new file does on a writable disk."""
        self._close_tables()
        path = self._directory / RECORDS_FILE
        if path.exists() and not (self._directory / CORRUPTION_MARKER_FILE).exists():
            try:
                for _ in range(3):
                    connection = connect_reader(path, has_writer=False, check_same_thread=False)
                    self._tables.append(table := UnwritableTable(connection, self._mark_table_corrupt))
                    # An error of a read-only connection must not mark the database as corrupt.
                    RecordTable(table.connection).create_schema(is_read_only=True)
                return
            except CorruptionError as error:
                _logger.error("%s; it is ignored until the disk is writable", error.message)
                self._close_tables()
        self._corruption = None
        for _ in range(3):
            self._tables.append(table := UnwritableTable(connect_database(":memory:", check_same_thread=False)))
            table.create_schema()

    def _open_tables(self) -> None:
        marker = self._directory / CORRUPTION_MARKER_FILE
        for path in self._directory.glob(f"{RECORDS_FILE}*"):
            # SQLite's error for such a file is also that for a corrupt header.
            if not os.access(path, os.R_OK | os.W_OK):
                raise StorageError(f"user {os.geteuid()} cannot read and write {path}")
        if not marker.exists():
            with contextlib.suppress(CorruptionError):
                self._connect_tables()
                return
        _logger.error("%s; it is set aside and will be rebuilt", self._corruption or f"{RECORDS_FILE} is corrupt")
        self._replace_database()

    def _replace_database(self) -> None:
        """Set the record database aside, and open an empty one."""
        self._close_tables()
        files = self._file_systems[0]
        if names := [name for name in reversed(files.list_files()) if name.startswith(RECORDS_FILE)]:
            set_aside(files, names)
        files.remove_file(CORRUPTION_MARKER_FILE)
        self._corruption = None
        self._connect_tables()

    def _connect_tables(self) -> None:
        def connect(cache_size: int, writer: RecordTable | None) -> RecordTable:
            path = self._directory / RECORDS_FILE
            connection = connect_database(path, check_same_thread=False, cached_statements=cache_size)
            self._tables.insert(0, RecordTable(connection, self._mark_table_corrupt, writer))
            return self._tables[0]

        # The writer caches no statement, because a cached one keeps a copy of its parameters.
        writer = connect(0, None)
        with writer.detect_corruption():
            # A migration would otherwise end with a checkpoint, for which the disk may have no room.
            writer.connection.execute(f"PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGE_COUNT}")
        writer.create_schema(secrets.token_bytes(_SALT_BYTES))
        with writer.detect_corruption():
            writer.connection.executescript(_WRITER_PRAGMAS)
        for _ in range(2):
            connect(_READER_CACHED_STATEMENTS, writer).get_covered_index()
        sync_path(self._directory)

    def _get_wal_bytes(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            return (self._directory / f"{RECORDS_FILE}-wal").stat().st_size
        return 0

    def _close_tables(self) -> None:
        while self._tables:
            self._tables.pop().connection.close()

    def _mark_table_corrupt(self, error: CorruptionError) -> None:
        self._corruption = error
        # Without the marker, the next process finds the damage again.
        with contextlib.suppress(OSError):
            (self._directory / CORRUPTION_MARKER_FILE).touch()


def request_force_recovery(directory: str | Path, intact_peer_index: int = 0, peer_commit_index: int = 0) -> None:
    """Set `force_recovery` for the next start, only, of the stopped replica in `directory`. This may lose data."""
    descriptor = _lock_directory(Path(directory))
    try:
        (Path(directory) / _FORCE_RECOVERY_FILE).write_text(f"{intact_peer_index} {peer_commit_index}")
        os.fsync(descriptor)
    except OSError:
        # An empty file would force the replica without `intact_peer_index`.
        (Path(directory) / _FORCE_RECOVERY_FILE).unlink(missing_ok=True)
        raise
    finally:
        os.close(descriptor)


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


def _is_read_only(directory: Path) -> bool:
    return bool(os.statvfs(directory).f_flag & os.ST_RDONLY)


def _lock_directory(directory: Path) -> int:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise StorageError(f"{directory} is in use by another replica process") from None
    return descriptor
