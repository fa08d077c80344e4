"""A replica's durable state. Disk and simulated storage differ only in what they pass to `Storage`."""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from qlease.model.time_units import SECOND
from qlease.storage import damage
from qlease.storage.detached_log import DetachedSegment, read_detached_segments
from qlease.storage.encoding import Entry, Position, Snapshot, decode_snapshot, encode_snapshot
from qlease.storage.file_system import FileSystem, replace_file
from qlease.storage.job_queue import Executor, JobQueue
from qlease.storage.log import Log
from qlease.storage.records.store import RecordStore
from qlease.storage.records.table import RecordTable
from qlease.storage.recovery import (
    SNAPSHOT_FILE,
    StoredLog,
    UnreadableFileError,
    list_segments,
    read_log,
    read_log_end,
    read_replaceable_content,
    read_snapshot,
    read_vote,
)
from qlease.storage.transfer_marker import TransferMarker
from qlease.storage.voter_record import VoterRecord

# Below this much free space, a rebuild removes the files that it replaces before it has ended.
_MIN_REBUILD_FREE_BYTES: Final = 1 << 30

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Limits:
    """Sizes that bound memory, messages and replay time. Tests shrink them to reach every path with little data."""

    # A longer command is split over several entries. This also bounds an append and a transfer chunk.
    message_bytes: int = 1 << 20
    # Unacknowledged entries per follower, and uncommitted entries on the leader.
    window_bytes: int = 8 << 20
    segment_bytes: int = 16 << 20
    # Log growth between snapshots. As much again stays in memory for slow followers.
    snapshot_interval_bytes: int = 32 << 20
    # Time spent applying entries between snapshots. A restart takes about as long to replay them.
    snapshot_interval_ns: int = 4 * SECOND
    # A follower that needs longer than this to apply the committed entries receives a snapshot instead.
    max_replay_ns: int = SECOND
    transfer_bytes_per_second: int = 128 << 20
    # Applying pauses while more compressed record data than this awaits the disk.
    unwritten_record_bytes: int = 64 << 20


DEFAULT_LIMITS: Final = Limits()


@dataclass(frozen=True)
class StorageChannel:
    """A file system and the executor that runs its jobs."""

    files: FileSystem
    executor: Executor


class Storage:
    """Recovers the stored state on construction. The log and the bulk data (records, snapshots) are written apart.

    `is_current` is whether `voter_record` proves that the disk holds all that an earlier process promised. The files
    show that `known_commit_index` was committed, even if the log no longer reaches it. Those up to `lost_end`, where
    a log that was set aside ended, may have been too, and with `has_unread_log` any number.

    `force_recovery` makes the replica vote at once, trusting a disk that may be old. It gains availability when a
    majority has restarted and another replica cannot return. It is off by default because it MAY LOSE ACKNOWLEDGED
    DATA; see journal/restart-rule.md.
    """

    def __init__(
        self,
        log_channel: StorageChannel,
        bulk_channel: StorageChannel,
        record_reader: RecordTable,
        record_writer: RecordTable,
        limits: Limits,
        force_recovery: bool,
        voter_record: VoterRecord | None = None,
    ) -> None:
        self.limits = limits
        self.force_recovery = force_recovery
        self.bulk_jobs = JobQueue(bulk_channel.executor)
        self.records = RecordStore(record_reader, record_writer, self.bulk_jobs)
        self._bulk_files = bulk_channel.files
        self.transfer_marker = TransferMarker(self._bulk_files, self.bulk_jobs)
        self.disk_id = self._bulk_files.get_disk_id()
        files = log_channel.files
        self._recovered_snapshot, stored, detached = self._recover_readable_files(files)
        self.snapshot_position = self._recovered_snapshot.position if self._recovered_snapshot else Position()
        self.log = Log(files, JobQueue(log_channel.executor), stored, detached, read_vote(files), limits.segment_bytes)
        self._voter_record = voter_record
        self.is_current = voter_record is not None and voter_record.is_contained_in(self.log)
        if voter_record is not None and not self.is_current:
            voter_record.clear()
        if force_recovery:
            _logger.warning("force_recovery is set: this replica votes without catching up, which may lose data")
            record_writer.discard_after(self.log.last_index)
            damage.abandon_rebuild(files)
        self._is_rebuilding, self.has_unread_log = damage.is_rebuilding(files), damage.has_unread_log(files)
        self.lost_end = damage.read_lost_end(files)
        # No leader may lack this index, which a running peer had committed at the last forced recovery.
        self.peer_commit_index = damage.read_peer_commit_index(files)

    def start_voter_record(self) -> None:
        """Keep the voter record equal to the durable state from now on. Only a voter may call this."""
        if self._voter_record is not None:
            self.log.on_durable_change = self._voter_record.store_state
            self._voter_record.store_state(self.log)

    def finish_rebuild(self) -> None:
        """Remove the files that were set aside. Call this once the replica has everything that is committed."""
        if self._is_rebuilding:
            self._is_rebuilding = self.has_unread_log = False
            self.lost_end = (0, 0)
            _logger.info("the rebuild has ended, and the damaged files are removed")
            self.bulk_jobs.submit(lambda: damage.finish_rebuild(self._bulk_files))

    def clear_peer_commit_index(self) -> None:
        """Call this once the log holds a commit of the leader's term. A later recovery may shorten the history."""
        self.peer_commit_index = 0
        self.bulk_jobs.submit(lambda: damage.replace_peer_commit_index(self._bulk_files, 0))

    def release_damaged_files(self) -> None:
        """Make room for a transfer from a leader, if the files that it replaces would fill the disk."""
        if self._is_rebuilding and self.get_free_bytes() < _MIN_REBUILD_FREE_BYTES:
            self.bulk_jobs.submit(lambda: damage.remove_damaged_files(self._bulk_files))

    def get_intact_log_time(self) -> float | None:
        """Return the log time of the last entry in Unix seconds, or None if later entries may have been lost."""
        is_intact = not self._is_rebuilding and self.log.last_index >= max(self.known_commit_index, 1)
        return self.log.get_position(self.log.last_index).time_ns / SECOND if is_intact else None

    def get_free_bytes(self) -> int:
        return self._bulk_files.get_free_bytes()

    def take_recovered_snapshot(self) -> Snapshot | None:
        """Return the snapshot found at startup, once."""
        snapshot, self._recovered_snapshot = self._recovered_snapshot, None
        return snapshot

    def read_covered_entries(self) -> list[Entry]:
        """Return all entries up to the snapshot, or none if the segments lack one. Call this only at startup."""
        position, entries = self.snapshot_position, read_log(self._bulk_files, Position()).entries
        is_complete = 0 < position.index <= len(entries) and entries[position.index - 1].term == position.term
        return entries[: position.index] if is_complete else []

    def save_snapshot(self, snapshot: Snapshot, on_saved: Callable[[], None]) -> None:
        """Write the records, then the snapshot that covers them, and then compact the log."""

        def compact_log(_: None) -> None:
            self.snapshot_position = snapshot.position
            self.log.adopt_snapshot(snapshot.position)
            on_saved()

        self.records.write_through(snapshot.position.index)
        self.bulk_jobs.submit(
            lambda: replace_file(self._bulk_files, SNAPSHOT_FILE, encode_snapshot(snapshot)), compact_log
        )

    def load_snapshot(self, on_loaded: Callable[[Snapshot | None], None]) -> None:
        """Read the latest snapshot. `on_loaded` gets None if the file is corrupt."""
        self.bulk_jobs.submit(
            lambda: decode_snapshot(read_replaceable_content(self._bulk_files, SNAPSHOT_FILE)), on_loaded
        )

    def check_health(self) -> None:
        """Raise if the record database was found corrupt. The process then ends without sending what it has queued."""

    def advance(self, now_ns: int) -> int:
        """Run completion callbacks and return the time of the next retry."""
        return min(self.log.jobs.advance(now_ns), self.bulk_jobs.advance(now_ns))

    def _recover_readable_files(self, files: FileSystem) -> tuple[Snapshot | None, StoredLog, list[DetachedSegment]]:
        """A read error may pass, so it changes no file's content, and each start tries the files again."""
        damage.restore_unread_log(files)
        while True:
            try:
                detached = read_detached_segments(files)
                return *self._recover_files(files), detached
            except UnreadableFileError as error:
                _logger.error("%s; the files are set aside, and a restart reads them again", error.message)
                if self.force_recovery:
                    damage.set_aside(files, [error.name])
                else:
                    damage.set_aside_unread_log(files)

    def _recover_files(self, files: FileSystem) -> tuple[Snapshot | None, StoredLog]:
        """Return the consistent part of the stored state, and remove the rest or set it aside."""
        table, snapshot = self.records.reader, read_snapshot(files)
        covered_index, snapshot_index = table.get_covered_index(), snapshot.position.index if snapshot else 0
        lost_index = damage.read_lost_index(files)
        self.known_commit_index = max(lost_index, snapshot_index, covered_index, table.get_max_version())
        snapshot = snapshot if snapshot_index <= covered_index else None
        stored = read_log(files, snapshot.position if snapshot else Position())
        valid_names = {segment.name for segment in stored.segments} | ({SNAPSHOT_FILE} if snapshot else set())
        # The newest segment goes first, so that a crash leaves a prefix.
        names = [*reversed(list_segments(files)), *({SNAPSHOT_FILE} & {*files.list_files()})]
        invalid_names = [name for name in names if name not in valid_names]
        last_index = stored.base.index + len(stored.entries)
        commit_index, log_end = read_log_end(files) if invalid_names else (0, (0, 0))
        self.known_commit_index = max(self.known_commit_index, commit_index)
        has_lost_entries = last_index < self.known_commit_index
        if invalid_names:
            _logger.warning("%s are corrupt, or depend on files that are corrupt or missing", sorted(invalid_names))
        if (has_lost_entries or self.force_recovery) and invalid_names:
            damage.write_lost_index(files, self.known_commit_index)
            damage.write_lost_end(files, log_end)
            damage.set_aside(files, invalid_names)
        else:
            for name in invalid_names:
                files.remove_file(name)
        if stored.segments:
            files.truncate_file(stored.segments[-1].name, stored.segments[-1].size)
        if has_lost_entries and not self.force_recovery:
            _logger.error(
                "this replica has %d of at least %d committed entries, and will be rebuilt from a peer. If no peer has "
                "them, the group elects no leader: restore a backup, or use `qlease cluster force-recovery`",
                last_index,
                self.known_commit_index,
            )
        return snapshot, stored
