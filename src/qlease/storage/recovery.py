"""Reads a replica's files into the longest consistent state that they hold. It changes nothing."""

import contextlib
import errno
from dataclasses import dataclass, field
from typing import Final

import msgspec

from qlease.storage.encoding import (
    CorruptionError,
    Entry,
    LogFrame,
    Position,
    Snapshot,
    Vote,
    decode_snapshot,
    decode_vote,
    iterate_frames,
)
from qlease.storage.file_system import FileSystem

VOTE_FILE: Final = "vote"
SNAPSHOT_FILE: Final = "snapshot"
SEGMENT_PREFIX: Final = "log-"
# Linux file systems report a bad sector or a failed checksum of their own with these.
_MEDIA_ERROR_NUMBERS: Final = frozenset({errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO)})

_frame_decoder = msgspec.msgpack.Decoder(LogFrame)


class UnreadableFileError(CorruptionError):
    """The disk cannot read the file `name` now. Its content may be intact."""

    def __init__(self, name: str, reason: str | None) -> None:
        super().__init__(f"cannot read {name}: {reason}")
        self.name = name


@dataclass
class Segment:
    """A log file, the length of its valid prefix and the highest index in that prefix."""

    name: str
    size: int = 0
    max_index: int = 0


@dataclass
class StoredLog:
    """The `entries` after `base`, which is the position of the snapshot, and the `segments` that hold them."""

    base: Position
    entries: list[Entry] = field(default_factory=list)
    commit_index: int = 0
    segments: list[Segment] = field(default_factory=list)
    has_gap: bool = False


def list_segments(files: FileSystem) -> list[str]:
    names = files.list_files()
    return [name for name in names if name.startswith(SEGMENT_PREFIX) and name.removeprefix(SEGMENT_PREFIX).isdigit()]


def read_content(files: FileSystem, name: str) -> bytes:
    """Return the content of a file, which is empty if it is missing, or raise `UnreadableFileError`."""
    try:
        return files.read_file(name)
    except FileNotFoundError:
        return b""
    except OSError as error:
        if error.errno in _MEDIA_ERROR_NUMBERS:
            raise UnreadableFileError(name, error.strerror) from error
        raise


def read_replaceable_content(files: FileSystem, name: str) -> bytes:
    """Return the content of a file that can be written again, so that an unreadable one counts as missing."""
    with contextlib.suppress(UnreadableFileError):
        return read_content(files, name)
    return b""


def read_vote(files: FileSystem) -> Vote:
    """Return the stored vote. A missing or corrupt file is equivalent to an old disk."""
    return decode_vote(read_replaceable_content(files, VOTE_FILE)) or Vote()


def read_snapshot(files: FileSystem) -> Snapshot | None:
    """Return the stored snapshot, or None if it is missing or corrupt."""
    return decode_snapshot(read_content(files, SNAPSHOT_FILE))


def read_log(files: FileSystem, base: Position) -> StoredLog:
    """Replay the segments up to the first torn or corrupt frame. A log that does not continue `base` is ignored."""
    log = StoredLog(base, commit_index=base.index)
    first_index = base.index + 1
    for name in list_segments(files):
        content, segment = read_content(files, name), Segment(name)
        for payload, end_offset in iterate_frames(content, name):
            frame = _frame_decoder.decode(payload)
            kept_count = frame.first_index - first_index
            if not 0 <= kept_count <= len(log.entries):
                first_index, kept_count = frame.first_index, 0
            elif kept_count and frame.previous_term not in (None, log.entries[kept_count - 1].term):
                # The frame that replaced the previous entry is lost.
                break
            log.entries[kept_count:] = frame.entries
            log.commit_index = max(log.commit_index, frame.commit_index)
            segment.size, segment.max_index = end_offset, max(segment.max_index, first_index + len(log.entries) - 1)
        if segment.size:
            log.segments.append(segment)
        if segment.size < len(content):
            break
    covered_count = base.index + 1 - first_index
    if covered_count < 0:
        return StoredLog(base, commit_index=base.index, has_gap=True)
    if covered_count > len(log.entries) or (covered_count and log.entries[covered_count - 1].term != base.term):
        return StoredLog(base, commit_index=base.index)
    del log.entries[:covered_count]
    log.commit_index = min(log.commit_index, base.index + len(log.entries))
    return log


def read_log_end(files: FileSystem) -> tuple[int, tuple[int, int]]:
    """Return the commit index and the last term and index that any frames show, even behind a gap."""
    commit_index, end = 0, (0, 0)
    for name in list_segments(files):
        for payload, _ in iterate_frames(read_content(files, name), name):
            frame = _frame_decoder.decode(payload)
            commit_index = max(commit_index, frame.commit_index)
            end = frame.entries[-1].term, frame.first_index + len(frame.entries) - 1
    return commit_index, end
