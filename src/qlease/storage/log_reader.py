"""Reads a replica's files into the most recent log that they hold, and the intact entries apart from it.

It changes nothing. A damaged frame ends no read: the frames behind it tell corruption from a torn write.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final

import msgspec

from qlease.protocol.copies import NO_ENTRY, EntryId
from qlease.storage.encoding import (
    Entry,
    EntryRun,
    LogFrame,
    Position,
    Snapshot,
    Vote,
    build_newer_format_error,
    decode_snapshot,
    decode_vote,
    scan_frames,
)
from qlease.storage.file_system import FileSystem, UnreadableFileError, read_content, read_replaceable_content
from qlease.storage.superblock import read_superblock

VOTE_FILE: Final = "vote"
SNAPSHOT_FILE: Final = "snapshot"
SEGMENT_PREFIX: Final = "log-"
# Frames of releases up to 0.5.0 lack the term of the entry before them.
_UNKNOWN_TERM: Final = -1

_frame_decoder = msgspec.msgpack.Decoder(LogFrame)


@dataclass
class Segment:
    """A log file, the end of its last intact frame and the highest index in its frames."""

    name: str
    size: int = 0
    max_index: int = 0


@dataclass
class StoredLog:
    """The `entries` after `base`, which is the position of the snapshot, and the `segments` with intact frames.

    `fragments` are more recent runs that do not continue the entries. `known_commit_index` is the highest commit index
    in any frame. `corrupt_names` are the segments with damage that an intact frame follows, which no crash leaves.
    `torn_names` end in a bad frame that nothing follows.
    """

    base: Position
    entries: list[Entry] = field(default_factory=list)
    commit_index: int = 0
    segments: list[Segment] = field(default_factory=list)
    fragments: list[EntryRun] = field(default_factory=list)
    known_commit_index: int = 0
    corrupt_names: list[str] = field(default_factory=list)
    torn_names: list[str] = field(default_factory=list)
    unreadable_names: list[str] = field(default_factory=list)

    @property
    def last_index(self) -> int:
        return self.base.index + len(self.entries)

    @property
    def end(self) -> EntryId:
        return self.entries[-1].term if self.entries else self.base.term, self.last_index

    @property
    def lost_end(self) -> EntryId:
        return max((run.end for run in self.fragments), default=NO_ENTRY)

    def splice_run(self, run: EntryRun) -> bool:
        """Replace everything after the entry that precedes `run` with it. Return False if the log lacks that entry."""
        if run.end[1] < self.base.index:
            return False
        run = run.skip_through(self.base.index)
        term, kept_count = run.previous[0], run.previous[1] - self.base.index
        if kept_count > len(self.entries):
            return False
        own_term = self.entries[kept_count - 1].term if kept_count else self.base.term
        if term != own_term and (kept_count or term != _UNKNOWN_TERM):
            return False
        self.entries[kept_count:] = run.entries
        self.commit_index = min(max(self.commit_index, run.commit_index), self.last_index)
        return True

    def extend_with_runs(self, runs: list[EntryRun]) -> None:
        """Adopt each of `runs` that continues the log and makes it more recent."""
        while any(run.end > self.end and self.splice_run(run.skip_through(self.commit_index)) for run in runs):
            pass


def format_segment_name(number: int) -> str:
    return f"{SEGMENT_PREFIX}{number:012d}"


def get_segment_number(name: str) -> int:
    return int(name.removeprefix(SEGMENT_PREFIX))


def list_segments(files: FileSystem) -> list[str]:
    names = files.list_files()
    return [name for name in names if name.startswith(SEGMENT_PREFIX) and name.removeprefix(SEGMENT_PREFIX).isdigit()]


def read_vote(files: FileSystem) -> Vote:
    """Return the stored vote. A missing or corrupt file is equivalent to an old disk."""
    return decode_vote(read_replaceable_content(files, VOTE_FILE)) or Vote()


def read_snapshot(files: FileSystem, name: str = SNAPSHOT_FILE) -> Snapshot | None:
    """Return the stored snapshot, or None if it is missing or corrupt."""
    return decode_snapshot(read_content(files, name))


def read_log(files: FileSystem, base: Position) -> StoredLog:
    """Replay the segments onto the snapshot at `base`."""
    scanner = SegmentScanner(files, list_segments(files))
    log = StoredLog(base, [], base.index, scanner.segments)
    fragments = [run for run in scanner.runs if not log.splice_run(run)]
    log.fragments = [run for run in fragments if run.end > log.end]
    log.known_commit_index = max((run.commit_index for run in scanner.runs), default=0)
    log.corrupt_names, log.torn_names = scanner.corrupt_names, scanner.torn_names
    log.unreadable_names = scanner.unreadable_names
    return log


class SegmentScanner:
    """Joins the intact frames of the segments `names` into `runs`, in the order in which they were written."""

    def __init__(self, files: FileSystem, names: Iterable[str]) -> None:
        self.runs: list[EntryRun] = []
        self.segments: list[Segment] = []
        self.corrupt_names: list[str] = []
        self.torn_names: list[str] = []
        self.unreadable_names: list[str] = []
        self._member_id = 0
        self._follows_damage = False
        for name in names:
            try:
                self._scan_segment(files, name)
            except UnreadableFileError:
                self.unreadable_names.append(name)
                self._follows_damage = True

    def _scan_segment(self, files: FileSystem, name: str) -> None:
        segment, content = Segment(name), read_content(files, name)
        for payload, end_offset, follows_gap in scan_frames(content, name):
            if follows_gap:
                self._record_damage(name)
            try:
                frame = _frame_decoder.decode(payload)
            except msgspec.DecodeError as error:
                if not self._follows_damage:
                    raise build_newer_format_error(f"{name} cannot be decoded: {error}") from error
                continue
            if self._follows_damage and not self._is_own_frame(files, frame):
                continue
            self._add_frame(frame)
            segment.size, segment.max_index = end_offset, max(segment.max_index, self.runs[-1].end[1])
        if segment.size:
            self.segments.append(segment)
        if segment.size < max(len(content), 1):
            self._record_damage(name)

    def _is_own_frame(self, files: FileSystem, frame: LogFrame) -> bool:
        """The search behind damage can end inside a command, whose bytes a user has chosen."""
        if self._member_id in (0, frame.member_id):
            return True
        return (superblock := read_superblock(files)) is not None and superblock.member_id == frame.member_id

    def _record_damage(self, name: str) -> None:
        self._follows_damage = True
        if name not in self.torn_names:
            self.torn_names.append(name)

    def _add_frame(self, frame: LogFrame) -> None:
        term, run = frame.previous_term, self.runs[-1] if self.runs else None
        kept_count = frame.first_index - 1 - run.previous[1] if run else -1
        own_term = None
        if run is not None and 0 <= kept_count <= len(run.entries):
            own_term = run.entries[kept_count - 1].term if kept_count else run.previous[0]
        is_continuation = own_term is not None and (not self._follows_damage if term is None else term == own_term)
        if run is not None and is_continuation:
            run.entries[kept_count:] = frame.entries
            self.runs[-1] = EntryRun(run.previous, run.entries, max(run.commit_index, frame.commit_index))
        else:
            previous = _UNKNOWN_TERM if term is None else term, frame.first_index - 1
            self.runs.append(EntryRun(previous, frame.entries, frame.commit_index))
        self.corrupt_names += self.torn_names
        self.torn_names, self._follows_damage, self._member_id = [], False, frame.member_id
