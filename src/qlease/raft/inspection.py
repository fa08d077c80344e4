"""Consistent read-only access to a replica's directory, even while the replica runs: for audits and backups."""

import contextlib
import os
import sqlite3
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final, Generic, TypeVar

from qlease.raft.state_machine import Applier, StateMachine
from qlease.storage.encoding import CorruptionError, Position, Snapshot, StorageError
from qlease.storage.file_system import DiskFileSystem, read_content, sync_path
from qlease.storage.job_queue import JobQueue
from qlease.storage.log_reader import SNAPSHOT_FILE, VOTE_FILE, StoredLog, list_segments, read_log, read_snapshot
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.store import RecordStore
from qlease.storage.records.table import RecordTable
from qlease.storage.records.table_format import TABLE_VERSION, connect_reader, estimate_format_1_migration_bytes
from qlease.storage.replica_storage import load_superblock
from qlease.storage.startup import DiskSurvey, survey_files, survey_replica
from qlease.storage.superblock import write_superblock

_MAX_ATTEMPT_COUNT: Final = 5
_USER_VERSION_OFFSET: Final = 60

Machine = TypeVar("Machine", bound=StateMachine)


class InconsistentReplicaError(CorruptionError):
    """The files are not of one state: some were lost, or a transfer has not ended."""


@dataclass(frozen=True)
class LoadedReplica(Generic[Machine]):
    """A replayed replica. `commit_index` is a lower bound, since a commit is stored only with the next write.

    Of the logs of all members, the one with the highest (`last_term`, `last_index`) holds every committed entry.
    """

    state_machine: Machine
    records: RecordStore
    applied_index: int
    commit_index: int
    last_term: int
    last_index: int

    def close(self) -> None:
        """Release `records`. Until then, a running replica cannot shrink SQLite's write-ahead log."""
        self.records.reader.connection.close()


@dataclass(frozen=True)
class _Image:
    files: MemoryDisk
    table: RecordTable
    snapshot: Snapshot | None
    log: StoredLog


def load_replica(
    directory: str | Path, create_state_machine: Callable[[RecordStore], Machine], *, committed_only: bool = False
) -> LoadedReplica[Machine]:
    """Restore the snapshot in `directory` and replay the log into `create_state_machine(records)`.

    The whole log is replayed, including a tail that may never commit, unless `committed_only` is set. In that case
    `records` may be ahead of the state machine.
    """
    image = _read_image(Path(directory))
    return _replay_log(image.table, image.snapshot, image.log, create_state_machine, committed_only)


def load_memory_disk(
    disk: MemoryDisk, create_state_machine: Callable[[RecordStore], Machine]
) -> LoadedReplica[Machine]:
    """Do what `load_replica` does, for a simulated disk."""
    disk = disk.clone()
    snapshot = read_snapshot(disk)
    log = read_log(disk, snapshot.position if snapshot else Position())
    (table := RecordTable(disk.database)).create_schema()
    return _replay_log(table, snapshot, log, create_state_machine, committed_only=False)


def copy_replica(directory: str | Path, output_directory: str | Path) -> None:
    """Write a durable copy of `directory`, on which a replica can start, to the new or empty `output_directory`."""
    output_directory = Path(output_directory)
    if output_directory.exists() and any(output_directory.iterdir()):
        raise StorageError(f"output_directory {output_directory} is not empty")
    image = _read_image(Path(directory))
    with contextlib.closing(image.table.connection) as source:
        output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        destination = sqlite3.connect(output_directory / RECORDS_FILE)
        with contextlib.closing(destination), image.table.detect_corruption():
            source.backup(destination)
    with contextlib.closing(DiskFileSystem(output_directory)) as output_files:
        for name, content in image.files.files.items():
            output_files.write_file(name, 0, memoryview(content))
    for path in (output_directory / RECORDS_FILE, output_directory, output_directory.parent):
        sync_path(path)


def survey_directory(directory: Path) -> DiskSurvey:
    """Read the files of a stopped replica. Its records are not verified."""
    if not directory.is_dir():
        raise StorageError(f"{directory} does not exist")
    superblock = load_superblock(files := DiskFileSystem(directory))
    covered_index = max_version = 0
    if (directory / RECORDS_FILE).is_file() and not superblock.has_corrupt_records:
        with contextlib.suppress(CorruptionError), contextlib.closing(connect_read_only(directory)) as connection:
            (table := RecordTable(connection)).create_schema(is_read_only=True)
            covered_index, max_version = table.get_covered_index(), table.get_max_version()
    return survey_files(files, superblock, covered_index, max_version).summarize(superblock)


def needs_migration(directory: str | Path) -> bool:
    """Return whether the record database has an earlier format. Migrating it takes time in proportion to its size."""
    # SQLite creates files even as a reader. A header with an earlier version may be outdated by the write-ahead log.
    with contextlib.suppress(OSError), (Path(directory) / RECORDS_FILE).open("rb") as file:
        if int.from_bytes(os.pread(file.fileno(), 4, _USER_VERSION_OFFSET)) == TABLE_VERSION:
            return False
    with (
        contextlib.suppress(sqlite3.DatabaseError, CorruptionError),
        contextlib.closing(connect_read_only(Path(directory))) as reader,
    ):
        return bool(0 < reader.execute("PRAGMA user_version").fetchone()[0] < TABLE_VERSION)
    return False


def estimate_migration_bytes(directory: str | Path) -> int:
    """Return the free space that migrating the record database takes, or 0 if it needs none or is corrupt."""
    if needs_migration(directory):
        with (
            contextlib.suppress(sqlite3.DatabaseError, CorruptionError),
            contextlib.closing(connect_read_only(Path(directory))) as reader,
        ):
            return estimate_format_1_migration_bytes(reader, Path(directory) / RECORDS_FILE)
    return 0


def verify_replica(directory: str | Path) -> None:
    """Read every file of a stopped replica or of a copy, and raise `CorruptionError` if one is corrupt or missing.

    Only a peer can show that the end of the log is missing, so the caller must compare the log's position.
    """
    image = _read_image(Path(directory))
    with contextlib.closing(image.table.connection):
        if image.snapshot is None and SNAPSHOT_FILE in image.files.files:
            raise CorruptionError(f"{Path(directory) / SNAPSHOT_FILE} fails its checksum")
        if image.log.corrupt_names:
            raise CorruptionError(f"{Path(directory) / image.log.corrupt_names[0]} fails its checksum")
        image.table.check_database()


def connect_read_only(directory: Path) -> sqlite3.Connection:
    return connect_reader(directory / RECORDS_FILE)


def _replay_log(
    table: RecordTable,
    snapshot: Snapshot | None,
    log: StoredLog,
    create_state_machine: Callable[[RecordStore], Machine],
    committed_only: bool,
) -> LoadedReplica[Machine]:
    # Nothing calls `records.write`, so replayed writes stay in memory.
    records = RecordStore(table, table, JobQueue(lambda job, on_done: None))
    state_machine = create_state_machine(records)
    applier = Applier(state_machine, records)
    if snapshot is not None:
        applier.restore_snapshot(snapshot)
    for entry in log.entries[: log.commit_index - log.base.index] if committed_only else log.entries:
        applier.apply_entry(entry)
    last_term = log.entries[-1].term if log.entries else log.base.term
    last_index = log.base.index + len(log.entries)
    return LoadedReplica(state_machine, records, applier.applied_index, log.commit_index, last_term, last_index)


def _read_image(directory: Path) -> _Image:
    if not (directory / RECORDS_FILE).is_file():
        raise CorruptionError(f"{directory} is not a replica's directory: it has no {RECORDS_FILE}")
    if load_superblock(DiskFileSystem(directory)).has_corrupt_records:
        raise CorruptionError(f"{directory} has a corrupt {RECORDS_FILE}, which its replica will rebuild")
    for _ in range(_MAX_ATTEMPT_COUNT):
        if (image := _try_read_image(directory)) is not None:
            return image
    raise InconsistentReplicaError(
        f"{directory} is corrupt or catching up: its snapshot, log and records are inconsistent"
    )


def _try_read_image(directory: Path) -> _Image | None:
    """Read the superblock, the snapshot, the records and the log in this order, so that each is as new as those before.

    Return None if a compaction or a snapshot transfer came between them.
    """
    source, files = DiskFileSystem(directory), MemoryDisk()

    def copy_file(name: str) -> None:
        if content := read_content(source, name):
            files.files[name] = bytearray(content)

    write_superblock(files, superblock := load_superblock(source))
    copy_file(SNAPSHOT_FILE)
    with contextlib.ExitStack() as cleanup:
        connection = connect_read_only(directory)
        cleanup.callback(connection.close)
        connection.execute("BEGIN")
        (table := RecordTable(connection)).create_schema(is_read_only=True)
        for name in [*list_segments(source), VOTE_FILE]:
            copy_file(name)
        survey = survey_replica(files, superblock, table)
        if survey.log.corrupt_names and survey.log.fragments:
            raise CorruptionError(f"{directory / survey.log.corrupt_names[0]} fails its checksum")
        if survey.has_lost_commits or survey.log.fragments:
            return None
        cleanup.pop_all()
    return _Image(files, table, survey.snapshot, survey.log)
