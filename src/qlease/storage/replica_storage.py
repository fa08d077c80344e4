"""A replica's durable state. Disk and simulated storage differ only in what they pass to `Storage`."""

import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Final

from qlease.migrations.replica_markers import read_markers, remove_markers
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.copies import NO_ENTRY, UNKNOWN_END, DiskCopy, EntryId, merge_commits
from qlease.storage.encoding import Entry, Position, Snapshot, Vote, decode_snapshot, encode_snapshot
from qlease.storage.file_system import FileSystem, read_replaceable_content, replace_file
from qlease.storage.job_queue import NEVER, Executor, JobQueue
from qlease.storage.log import Log
from qlease.storage.log_reader import SNAPSHOT_FILE, read_log, read_vote
from qlease.storage.quarantine import list_quarantined_files, preserve_quarantined_files, remove_quarantined_files
from qlease.storage.records.database import RecordDatabase
from qlease.storage.records.store import RecordStore
from qlease.storage.salvage import StateRebuilder, reset_replica, salvage_replica
from qlease.storage.startup import repair_files, survey_replica
from qlease.storage.superblock import StartAction, Status, Superblock, SuperblockFile, read_superblock
from qlease.storage.voter_record import VoterRecord

# Each frame shows that the earlier ones were complete. The superblock shows that for the last, once idle for this long.
_COMMIT_RECORD_DELAY_NS: Final = 100 * MILLISECOND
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


def load_superblock(files: FileSystem) -> Superblock:
    """Return the superblock of a directory of any release. Nothing is changed."""
    return read_superblock(files) or read_markers(files)


class Storage:
    """Recovers the stored state on construction. The log and the bulk data (records, snapshots) are written apart.

    `is_current` is whether `voter_record` proves that the disk holds all that an earlier process promised.
    `fragments` are the intact entries of damaged files that the log does not reach, until the replica is rebuilt.
    """

    def __init__(
        self,
        log_channel: StorageChannel,
        bulk_channel: StorageChannel,
        superblock: SuperblockFile,
        database: RecordDatabase,
        limits: Limits,
        voter_record: VoterRecord | None,
        rebuild_state: StateRebuilder | None,
    ) -> None:
        files = self._log_files = log_channel.files
        if superblock.value.start_action == StartAction.SALVAGE:
            salvage_replica(files, superblock, database, rebuild_state)
        elif superblock.value.start_action == StartAction.RESET:
            reset_replica(files, superblock, database)
        survey = survey_replica(files, superblock.value, database.reader)
        if voter_record is not None:
            survey.record_stored_entry(voter_record.get_stored_end(superblock.value))
        repair_files(files, superblock, survey)
        remove_markers(files)
        self.limits = limits
        self.bulk_jobs = JobQueue(bulk_channel.executor)
        self.records = RecordStore(database.reader, database.writer, self.bulk_jobs)
        self.disk_id = bulk_channel.files.get_disk_id()
        self.snapshot_position = survey.log.base
        log_jobs = JobQueue(log_channel.executor)
        vote = read_vote(files)
        # A term with entries must not be used again, even if the vote is lost and the entries are quarantined.
        vote = vote if vote.term >= survey.lost_end[0] else Vote(survey.lost_end[0])
        history_id = superblock.value.history_id
        self.log = Log(files, log_jobs, survey.log, survey.detached, vote, limits.segment_bytes, history_id)
        self.log.member_id = superblock.value.member_id
        self.fragments = survey.fragments
        self.has_unread_log = bool(survey.unreadable_names)
        self.is_current = (
            voter_record is not None
            and superblock.value.status == Status.MEMBER
            and voter_record.is_contained_in(history_id, self.log)
        )
        self._superblock_file = superblock
        self._bulk_files = bulk_channel.files
        self._recovered_snapshot = survey.snapshot
        self._committed_at_start = survey.committed
        self._has_quarantined_files = bool(list_quarantined_files(files))
        self._voter_record = voter_record
        # The last applicable index, and when the superblock gets it unless it has advanced.
        self._applicable_index, self._commit_record_ns = self.log.applicable_index, NEVER
        if voter_record is not None and not self.is_current:
            voter_record.clear()
        if survey.unreadable_names:
            _logger.error("cannot read %s; each start tries again", ", ".join(survey.unreadable_names))
        if survey.has_lost_commits and not superblock.value.is_catching_up:
            _logger.error(
                "this replica has %d of at least %d committed entries, and will be rebuilt from its peers. If none has "
                "them, the group elects no leader: restore a backup, or use `qlease cluster force-recovery`",
                self.log.last_index,
                self.known_commit_index,
            )

    @property
    def superblock(self) -> Superblock:
        return self._superblock_file.value

    @property
    def is_superblock_durable(self) -> bool:
        return self._superblock_file.is_durable

    @property
    def known_commit_index(self) -> int:
        """The files show that this index was committed, even if the log does not reach it."""
        return max(self._committed_at_start[1], self.superblock.committed[1])

    def describe_copy(self) -> DiskCopy:
        log, superblock = self.log, self.superblock
        return DiskCopy(
            max(log.end, log.detached.end),
            merge_commits(self._committed_at_start, superblock.committed, log.get_entry_id(log.commit_index)),
            UNKNOWN_END if self.has_unread_log else superblock.lost_end,
            superblock.status == Status.EMPTY,
        )

    def update_superblock(self, **fields: Any) -> None:
        """Change the superblock, and store it ahead of every later vote and entry."""
        previous = self.superblock
        self._superblock_file.update(**fields)
        if self.superblock is not previous:
            self.log.member_id, self.log.end_marker.history_id = self.superblock.member_id, self.superblock.history_id
            self.log.jobs.submit(partial(self._superblock_file.flush, self._log_files))

    def abandon_losses(self, on_done: Callable[[], None]) -> None:
        """Rename the quarantined files to `salvaged-*`, and forget what they show. `on_done` updates the superblock."""

        def forget_losses(_: None) -> None:
            self.fragments, self.has_unread_log, self._committed_at_start = [], False, NO_ENTRY
            on_done()

        self._has_quarantined_files = False
        self.log.jobs.submit(partial(preserve_quarantined_files, self._log_files), forget_losses)

    def start_voting(self) -> None:
        """Keep the voter record equal to the durable state from now on, and remove the quarantined files."""
        if (record := self._voter_record) is not None:
            self.log.on_durable_change = lambda log: record.store_state(self.superblock.history_id, log)
            self.log.on_durable_change(self.log)
        self.fragments, self.has_unread_log = [], False
        self.update_superblock(lost_end=NO_ENTRY)
        if self._has_quarantined_files:
            self._has_quarantined_files = False
            _logger.info("the rebuild has ended, and the damaged files are removed")
            self.bulk_jobs.submit(partial(remove_quarantined_files, self._bulk_files))

    def prepare_transfer(self) -> None:
        """Call this before each job that stores a part of a leader's transfer."""
        self._superblock_file.update(is_catching_up=True)
        if not self.is_superblock_durable:
            self.bulk_jobs.submit(partial(self._superblock_file.flush, self._bulk_files))
        if self._has_quarantined_files and self.get_free_bytes() < _MIN_REBUILD_FREE_BYTES:
            self.bulk_jobs.submit(partial(remove_quarantined_files, self._bulk_files))

    def finish_catching_up(self, transferred_index: int) -> None:
        """Note that the log has reached the records, if it has. Transfers have stored those to `transferred_index`."""
        if self.bulk_jobs.is_idle and self.log.durable_index >= max(transferred_index, self.known_commit_index):
            self._update_superblock_later(is_catching_up=False)

    def get_intact_log_time(self) -> float | None:
        """Return the log time of the last entry in Unix seconds, or None if later entries may have been lost."""
        is_intact = not self._has_quarantined_files and self.log.last_index >= max(self.known_commit_index, 1)
        return self.log.get_position(self.log.last_index).time_ns / SECOND if is_intact else None

    def get_free_bytes(self) -> int:
        return self._bulk_files.get_free_bytes()

    def can_write(self) -> bool:
        """Return whether the disk accepts writes. An idle replica may have to try one, which blocks."""
        return not self.log.jobs.is_blocked and self.get_free_bytes() > 0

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
        due_ns = min(self.log.jobs.advance(now_ns), self.bulk_jobs.advance(now_ns))
        if (index := self.log.applicable_index) != self._applicable_index:
            self._applicable_index, self._commit_record_ns = index, now_ns + _COMMIT_RECORD_DELAY_NS
        elif index < self.log.last_index or not self.bulk_jobs.is_idle:
            return due_ns
        elif now_ns >= self._commit_record_ns:
            self._commit_record_ns = NEVER
            self._update_superblock_later(committed=self._merge_applicable_entry())
        return min(due_ns, self._commit_record_ns)

    def record_commit(self, files: FileSystem) -> None:
        """Store the last commit in the superblock now. No other thread may use `files`."""
        self._superblock_file.update(committed=self._merge_applicable_entry())
        self._try_flush_superblock(files)

    def _merge_applicable_entry(self) -> EntryId:
        return merge_commits(self.superblock.committed, self.log.get_entry_id(self.log.applicable_index))

    def _update_superblock_later(self, **fields: Any) -> None:
        """Make a change on which nothing depends. It delays no entry, and a full disk may lose it."""
        previous = self.superblock
        self._superblock_file.update(**fields)
        if self.superblock is not previous:
            self.bulk_jobs.submit(partial(self._try_flush_superblock, self._bulk_files))

    def _try_flush_superblock(self, files: FileSystem) -> None:
        with contextlib.suppress(OSError):
            self._superblock_file.flush(files)
