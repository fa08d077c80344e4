"""Simulated storage: the production encoding and recovery code over an in-memory disk with fault hooks."""

import contextlib
import errno
import io
import sqlite3
from collections.abc import Callable, Sequence
from random import Random
from typing import BinaryIO

from qlease.storage.quarantine import find_free_prefix
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.rows import Row
from qlease.storage.records.table import RecordTable
from qlease.storage.replica_storage import DEFAULT_LIMITS, Limits, Storage, StorageChannel, load_superblock
from qlease.storage.salvage import StateRebuilder
from qlease.storage.superblock import SuperblockFile
from qlease.storage.voter_record import VoterRecord

Callback = Callable[[], None]


class _PowerLoss(BaseException):
    """Ends a job in the middle."""


class MemoryDisk:
    """A `FileSystem` and a record database that outlive a `MemoryStorage`. A new instance is an empty disk.

    While `is_full` is set, every write fails.
    """

    def __init__(self) -> None:
        self.files: dict[str, bytearray] = {}
        self.database = sqlite3.connect(":memory:")
        self.is_full = False
        self.write_count = 0
        self._power_loss_random: Random | None = None

    def clone(self) -> "MemoryDisk":
        """Return a copy. Restarting a replica on it later simulates a rolled-back disk."""
        disk = MemoryDisk()
        disk.files = {name: bytearray(content) for name, content in self.files.items()}
        self.database.backup(disk.database)
        return disk

    def corrupt_file(self, random: Random, prefix: str = "") -> str | None:
        """Flip one bit in a file whose name starts with `prefix` (`log`, `snapshot`, `vote`), and return the name."""
        names = [name for name in self.list_files() if name.startswith(prefix) and self.files[name]]
        if not names:
            return None
        name = random.choice(names)
        self.files[name][random.randrange(len(self.files[name]))] ^= 1 << random.randrange(8)
        return name

    def corrupt_record(self, random: Random) -> str | None:
        """Flip one bit in the value of a record, and return its key."""
        rows = self.database.execute("SELECT key, value FROM records WHERE value IS NOT NULL ORDER BY key").fetchall()
        if not rows:
            return None
        key, value = random.choice(rows)
        corrupt_value = bytearray(value)
        corrupt_value[random.randrange(len(value))] ^= 1 << random.randrange(8)
        with self.database:
            self.database.execute("UPDATE records SET value = ? WHERE key = ?", (corrupt_value, key))
        return str(key)

    def interrupt_job(self, job: Callback, random: Random) -> None:
        """Run `job` until power fails at a random operation, tearing it if it is a write."""
        self._power_loss_random = random
        with contextlib.suppress(_PowerLoss):
            job()
        self._power_loss_random = None

    def check_writable(self) -> None:
        """Raise the fault, if any, that the next write meets."""
        self._check_power()
        if self.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.write_count += 1

    def list_files(self) -> list[str]:
        return sorted(self.files)

    def read_file(self, name: str) -> bytes:
        if name not in self.files:
            raise FileNotFoundError(name)
        return bytes(self.files[name])

    def write_file(self, name: str, offset: int, content: bytes | memoryview) -> None:
        if offset == 0:
            self.files[name] = bytearray()
        if not content:
            return
        try:
            self.check_writable()
        except OSError:
            self.files[name][offset:] = content[: len(content) // 2]
            raise
        except _PowerLoss:
            self.files[name][offset:] = self._tear_content(bytes(content))
            raise
        self.files[name][offset:] = content

    def truncate_file(self, name: str, size: int) -> None:
        del self.files[name][size:]

    def rename_file(self, source: str, destination: str) -> None:
        self._check_power()
        self.files[destination] = self.files.pop(source)

    def remove_file(self, name: str) -> None:
        self._check_power()
        self.files.pop(name, None)

    def get_free_bytes(self) -> int:
        return 0 if self.is_full else 1 << 40

    def get_disk_id(self) -> int | None:
        return None

    def _check_power(self) -> None:
        if self._power_loss_random is not None and self._power_loss_random.random() < 0.5:
            raise _PowerLoss

    def _tear_content(self, content: bytes) -> bytes:
        """Return a prefix of `content`, or all of it with a range that never reached the disk."""
        random = self._power_loss_random
        assert random is not None
        start, end = sorted(random.randrange(len(content) + 1) for _ in range(2))
        return content[:start] if random.random() < 0.5 else content[:start] + bytes(end - start) + content[end:]


class _MemoryTable(RecordTable):
    def __init__(self, disk: MemoryDisk) -> None:
        super().__init__(disk.database)
        self._disk = disk

    def write_rows(self, rows: Sequence[Row], covered_index: int = 0) -> None:
        self._disk.check_writable()
        super().write_rows(rows, covered_index)


class _MemoryDatabase:
    """The `RecordDatabase` of a `MemoryDisk`. A quarantined database becomes one of its files."""

    def __init__(self, disk: MemoryDisk, superblock: SuperblockFile) -> None:
        self._disk = disk
        self._superblock = superblock
        self._open_table()
        if superblock.value.has_corrupt_records:
            self.quarantine()

    def quarantine(self) -> None:
        disk = self._disk
        disk.files[find_free_prefix(disk, [RECORDS_FILE]) + RECORDS_FILE] = bytearray(disk.database.serialize())
        disk.database = sqlite3.connect(":memory:")
        self._open_table()
        self._superblock.store(disk, has_corrupt_records=False)

    def connect_quarantined(self, name: str) -> sqlite3.Connection:
        connection = sqlite3.connect(":memory:")
        connection.deserialize(self._disk.read_file(name))
        return connection

    def open_quarantined(self, name: str) -> BinaryIO:
        return io.BytesIO(self._disk.read_file(name))

    def _open_table(self) -> None:
        self.reader = self.writer = _MemoryTable(self._disk)
        self.writer.create_schema()


class MemoryStorage(Storage):
    """The storage of one process lifetime.

    `schedule(callback)` must run `callback` after the simulated disk latency and then call the node's `advance`.
    A write reaches `disk` only when its callback runs. To restart, call `crash` and pass `disk` to a new instance.
    """

    def __init__(
        self,
        schedule: Callable[[Callback], object],
        disk: MemoryDisk | None = None,
        *,
        voter_record: VoterRecord | None = None,
        limits: Limits = DEFAULT_LIMITS,
        rebuild_state: StateRebuilder | None = None,
    ) -> None:
        disk = self.disk = disk or MemoryDisk()
        self._schedule = schedule
        self._running_jobs: list[Callback] = []
        self._has_crashed = False
        # A real replica makes the repairs of its start in memory if its disk is full.
        was_full, disk.is_full = disk.is_full, False
        superblock, channel = SuperblockFile(disk, load_superblock(disk)), StorageChannel(disk, self._submit_job)
        super().__init__(
            channel, channel, superblock, _MemoryDatabase(disk, superblock), limits, voter_record, rebuild_state
        )
        disk.is_full = was_full

    def crash(self, random: Random | None = None, unstarted_job_count: int = 0) -> MemoryDisk:
        """Drop every unsynced write and return the disk. With `random`, writes in progress are torn instead.

        The last `unstarted_job_count` jobs are not in progress.
        """
        self._has_crashed = True
        if random is not None:
            for job in self._running_jobs[: len(self._running_jobs) - unstarted_job_count]:
                self.disk.interrupt_job(job, random)
        self._running_jobs.clear()
        return self.disk

    def _submit_job(self, job: Callback, on_done: Callback) -> None:
        def complete_job() -> None:
            if not self._has_crashed:
                self._running_jobs.remove(job)
                job()
                on_done()

        self._running_jobs.append(job)
        self._schedule(complete_job)
