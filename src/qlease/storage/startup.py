"""Brings a replica's files to a state from which it can run. It destroys nothing readable; see journal/recovery.md."""

import logging
from dataclasses import dataclass, field
from typing import Final

from qlease.protocol.copies import NO_ENTRY, UNKNOWN_END, DiskCopy, EntryId, merge_commits
from qlease.protocol.quorum import Configuration
from qlease.storage.detached_log import (
    DETACHED_PREFIX,
    DetachedSegment,
    has_frames_beyond,
    read_detached_segments,
    scan_detached_file,
)
from qlease.storage.encoding import FILE_HEADER, EntryRun, LogFrame, Position, Snapshot, encode_frame
from qlease.storage.end_marker import read_marked_end
from qlease.storage.file_system import FileSystem, UnreadableFileError, replace_file
from qlease.storage.log_reader import (
    SEGMENT_PREFIX,
    SNAPSHOT_FILE,
    SegmentScanner,
    StoredLog,
    format_segment_name,
    get_segment_number,
    list_segments,
    read_log,
    read_snapshot,
)
from qlease.storage.quarantine import list_quarantined_files, quarantine_files
from qlease.storage.records.table import RecordTable
from qlease.storage.superblock import Status, Superblock, SuperblockFile

# A damaged frame loses all of its entries.
_ENTRIES_PER_REWRITTEN_FRAME: Final = 8

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class DiskSurvey:
    """What a replica would find at its start. Its `configuration` is None if it has never had a leader of 0.7.0."""

    history_id: int
    log_end: EntryId
    copy: DiskCopy
    configuration: Configuration | None


@dataclass
class FileSurvey:
    """What the files of a replica hold, including those in quarantine.

    `fragments` are the intact runs that are more recent than `log` and not part of it or of `detached`.
    """

    snapshot_name: str | None = None
    snapshot: Snapshot | None = None
    log: StoredLog = field(default_factory=lambda: StoredLog(Position()))
    detached: list[DetachedSegment] = field(default_factory=list)
    fragments: list[EntryRun] = field(default_factory=list)
    committed: EntryId = NO_ENTRY
    lost_end: EntryId = NO_ENTRY
    has_damaged_detached_files: bool = False
    unreadable_names: list[str] = field(default_factory=list)

    @property
    def has_lost_commits(self) -> bool:
        return DiskCopy(committed=self.committed).contradicts(self.log.end)

    @property
    def stored_end(self) -> EntryId:
        return max([self.log.end, *(segment.end for segment in self.detached)])

    def record_stored_entry(self, entry: EntryId) -> None:
        """Note that the replica has once stored `entry`. If the files end before it, it is lost."""
        if entry > self.stored_end:
            self.lost_end = max(self.lost_end, entry)

    def summarize(self, superblock: Superblock) -> DiskSurvey:
        lost_end = UNKNOWN_END if self.unreadable_names else self.lost_end
        copy = DiskCopy(self.stored_end, self.committed, lost_end, superblock.status != Status.MEMBER)
        configurations = (entry.configuration for entry in reversed(self.log.entries))
        configuration = next(filter(None, configurations), self.log.base.configuration)
        if configuration is None or configuration.history_id != superblock.history_id:
            configuration = Configuration(superblock.founding_members) if superblock.founding_members else None
        return DiskSurvey(superblock.history_id, self.log.end, copy, configuration)


def survey_files(files: FileSystem, superblock: Superblock, covered_index: int, max_version: int) -> FileSurvey:
    """Read every file. A snapshot is usable only if the records are complete up to it, at `covered_index`."""
    survey = FileSurvey(committed=merge_commits(superblock.committed, (0, max(covered_index, max_version))))
    marked_end = read_marked_end(files, superblock)
    _select_snapshot(files, covered_index, survey)
    log = survey.log = read_log(files, survey.snapshot.position if survey.snapshot else Position())
    quarantined = SegmentScanner(files, list_quarantined_files(files, SEGMENT_PREFIX))
    survey.unreadable_names += log.unreadable_names + quarantined.unreadable_names
    runs = quarantined.runs + log.fragments + _read_detached_files(files, survey)
    survey.fragments = [run for run in runs if run.end > log.end]
    commit_index = max([log.known_commit_index, *(run.commit_index for run in quarantined.runs)])
    commit_index = max(commit_index, survey.committed[1])
    # An entry at a committed index is committed itself, or a commit of a later term has replaced it.
    terms = [entry.term for run in runs for entry in run.entries[: max(commit_index - run.previous[1], 0)]]
    terms += [run.previous[0] for run in runs if run.previous[1] <= commit_index]
    survey.committed = merge_commits(survey.committed, (max(terms, default=0), commit_index))
    survey.lost_end = max([superblock.lost_end, *(run.end for run in survey.fragments)])
    survey.record_stored_entry(marked_end)
    return survey


def repair_files(files: FileSystem, superblock: SuperblockFile, survey: FileSurvey) -> None:
    """Leave only what `survey` can use under the usual names, and quarantine the rest. A crash may interrupt this."""
    log, names = survey.log, files.list_files()
    # A bad last frame is a torn write, unless the disk shows that the write had ended.
    is_log_damaged = bool(log.corrupt_names or log.unreadable_names or log.fragments)
    is_log_damaged |= bool(log.torn_names) and survey.has_lost_commits
    if survey.has_lost_commits or survey.fragments:
        superblock.update(committed=survey.committed)
    # The superblock must show a loss before the end marker is lowered or the voter record is cleared.
    superblock.update(lost_end=survey.lost_end)
    superblock.flush(files)
    if survey.snapshot_name != SNAPSHOT_FILE:
        if SNAPSHOT_FILE in names:
            _logger.warning("the snapshot is corrupt, unreadable or ahead of the records, and is quarantined")
            quarantine_files(files, [SNAPSHOT_FILE])
        if survey.snapshot_name is not None:
            files.rename_file(survey.snapshot_name, SNAPSHOT_FILE)
    if survey.has_damaged_detached_files:
        quarantine_files(files, [name for name in names if name.startswith(DETACHED_PREFIX)])
    if is_log_damaged:
        _logger.warning("the log is corrupt, unreadable or lacks its snapshot, and its segments are quarantined")
        segment_names = list_segments(files)
        # While both exist, the new segment is read last and overrides the old ones.
        write_segment(files, log, number := get_segment_number(segment_names[-1]) + 1, superblock.value.member_id)
        quarantine_files(files, segment_names)
        if log.entries:
            files.rename_file(format_segment_name(number), format_segment_name(1))
        survey.log = read_log(files, log.base)
        return
    for name in set(log.torn_names).difference(segment.name for segment in log.segments):
        files.remove_file(name)
    if log.segments:
        files.truncate_file(log.segments[-1].name, log.segments[-1].size)


def write_segment(files: FileSystem, log: StoredLog, number: int, member_id: int) -> None:
    """Store the entries of `log`, if it has any, atomically in a new segment."""
    frames = []
    for start in range(0, len(log.entries), _ENTRIES_PER_REWRITTEN_FRAME):
        entries, previous_index = log.entries[start : start + _ENTRIES_PER_REWRITTEN_FRAME], log.base.index + start
        previous_term = log.entries[start - 1].term if start else log.base.term
        commit_index = min(log.commit_index, previous_index + len(entries))
        frames.append(encode_frame(LogFrame(previous_index + 1, commit_index, entries, previous_term, member_id)))
    if frames:
        replace_file(files, format_segment_name(number), [b"".join([FILE_HEADER, *frames])])


def _select_snapshot(files: FileSystem, covered_index: int, survey: FileSurvey) -> None:
    for name in [*list_quarantined_files(files, SNAPSHOT_FILE), SNAPSHOT_FILE]:
        try:
            snapshot = read_snapshot(files, name)
        except UnreadableFileError:
            survey.unreadable_names.append(name)
            continue
        if snapshot is not None:
            position = snapshot.position
            survey.committed = merge_commits(survey.committed, (position.term, position.index))
            if (survey.snapshot.position.index if survey.snapshot else 0) <= position.index <= covered_index:
                survey.snapshot_name, survey.snapshot = name, snapshot


def _read_detached_files(files: FileSystem, survey: FileSurvey) -> list[EntryRun]:
    """Set `survey.detached` if those files are intact, and return the runs of all others."""
    names = list(list_quarantined_files(files, DETACHED_PREFIX))
    try:
        survey.detached = read_detached_segments(files)
        survey.has_damaged_detached_files = has_frames_beyond(files, survey.detached)
    except UnreadableFileError:
        survey.has_damaged_detached_files = True
    if survey.has_damaged_detached_files:
        survey.detached = []
        names += [name for name in files.list_files() if name.startswith(DETACHED_PREFIX)]
    runs: list[EntryRun] = []
    for name in names:
        try:
            runs += scan_detached_file(files, name)
        except UnreadableFileError:
            survey.unreadable_names.append(name)
    return runs


def survey_replica(files: FileSystem, superblock: Superblock, table: RecordTable) -> FileSurvey:
    return survey_files(files, superblock, table.get_covered_index(), table.get_max_version())
