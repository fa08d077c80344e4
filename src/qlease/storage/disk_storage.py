"""Storage in a real directory, written by two threads and scrubbed by a third."""

import fcntl
import logging
import os
from collections.abc import Callable
from pathlib import Path
from typing import Final

from qlease.model.time_units import SECOND
from qlease.storage.encoding import CorruptionError, StorageError
from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.job_queue import NEVER, JobQueue, WriterThread
from qlease.storage.records.database import DiskDatabase
from qlease.storage.records.scrubber import Scrubber
from qlease.storage.replica_storage import DEFAULT_LIMITS, Limits, Storage, StorageChannel, load_superblock
from qlease.storage.salvage import StateRebuilder
from qlease.storage.superblock import SuperblockFile
from qlease.storage.unwritable_disk import START_BYTES, RepairOverlay, is_write_failure, try_write
from qlease.storage.voter_record import VoterRecord

_WRITE_PROBE_INTERVAL_NS: Final = SECOND

_logger = logging.getLogger(__name__)

Callback = Callable[[], None]


class DiskStorage(Storage):
    """`call_soon_threadsafe(callback)` must run `callback` on the event loop and then call the node's `advance`."""

    def __init__(
        self,
        directory: str | Path,
        call_soon_threadsafe: Callable[[Callback], object],
        *,
        voter_record: VoterRecord | None = None,
        limits: Limits = DEFAULT_LIMITS,
        rebuild_state: StateRebuilder | None = None,
    ) -> None:
        self._directory = Path(directory)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock_descriptor: int | None = _lock_directory(self._directory)
        self._is_read_only = _is_read_only(self._directory)
        self._is_writable_again = False
        self._write_probe_ns = NEVER
        self._database: DiskDatabase | None = None
        self._file_systems = [DiskFileSystem(self._directory), DiskFileSystem(self._directory)]
        self._threads = [WriterThread(name, call_soon_threadsafe) for name in ("log-writer", "bulk-writer", "scrubber")]
        try:
            sync_path(self._directory.parent)
            if not self._is_read_only:
                try:
                    self._recover_state(limits, voter_record, rebuild_state)
                    return
                except Exception as error:
                    if not is_write_failure(error, self._directory):
                        raise
                    _logger.error("%s rejects writes (%s), so it is opened read-only", self._directory, error)
                    self._write_probe_ns = 0
            self._close_files()
            overlay = RepairOverlay(self._directory)
            self._file_systems = [overlay, overlay]
            self._recover_state(limits, voter_record, rebuild_state)
            overlay.is_frozen = True
        except BaseException:
            self.close()
            raise

    @property
    def is_opened_read_only(self) -> bool:
        return isinstance(self._file_systems[0], RepairOverlay)

    def advance(self, now_ns: int) -> int:
        self.check_health()
        if now_ns >= self._write_probe_ns:
            self._write_probe_ns = now_ns + _WRITE_PROBE_INTERVAL_NS
            self._threads[1].submit(self._probe_disk, lambda: None)
        # On an unwritable disk, damage that the scrubber finds would end every process, and no start could repair it.
        return min(super().advance(now_ns), NEVER if self.is_opened_read_only else self.scrubber.advance(now_ns))

    def check_health(self) -> None:
        if self._database is not None and (corruption := self._database.corruption) is not None:
            raise CorruptionError(f"{self._directory}: {corruption}; a restart rebuilds it from the peers")
        if self._is_writable_again or (self._is_read_only and not _is_read_only(self._directory)):
            raise StorageError(f"{self._directory} is writable again; a restart opens it for writing")

    def can_write(self) -> bool:
        return super().can_write() and not self.is_opened_read_only and try_write(self._directory, START_BYTES)

    def prepare_exit(self) -> None:
        """Record the last commit, so that damage to the last frame cannot pass for a torn write."""
        if self.log.jobs.is_idle and not self.is_opened_read_only:
            self.record_commit(self._file_systems[0])

    def close(self) -> None:
        """Wait for the running jobs and release the directory. Queued writes were never acknowledged."""
        if self._lock_descriptor is None:
            return
        for thread in self._threads:
            thread.stop()
        self._close_files()
        os.close(self._lock_descriptor)
        self._lock_descriptor = None

    def _recover_state(
        self, limits: Limits, voter_record: VoterRecord | None, rebuild_state: StateRebuilder | None
    ) -> None:
        superblock = SuperblockFile(files := self._file_systems[0], load_superblock(files))
        database = self._database = DiskDatabase(self._directory, superblock)
        if not self.is_opened_read_only:
            database.open()
        elif superblock.value.start_action is not None:
            raise StorageError(f"{self._directory} rejects writes, which a forced recovery needs")
        else:
            database.open_read_only()
        log_channel, bulk_channel = map(StorageChannel, self._file_systems, (thread.submit for thread in self._threads))
        super().__init__(log_channel, bulk_channel, superblock, database, limits, voter_record, rebuild_state)
        scrubber_jobs = JobQueue(self._threads[-1].submit)
        self.scrubber = Scrubber(self.records, database.scrubbed_table, scrubber_jobs, database.get_wal_bytes)

    def _probe_disk(self) -> None:
        self._is_writable_again = try_write(self._directory, START_BYTES)

    def _close_files(self) -> None:
        for files in self._file_systems:
            files.close()
        if self._database is not None:
            self._database.close()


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
