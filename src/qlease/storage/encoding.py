"""The stored format: each file is a versioned header followed by checksummed frames of MessagePack."""

import re
import struct
import zlib
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from typing import Final

import msgspec

from qlease.model.errors import DOWNGRADE_HINT, QleaseError
from qlease.protocol.copies import EntryId
from qlease.protocol.quorum import Configuration

FORMAT_VERSION: Final = 1

_FRAME_PREFIX: Final = struct.Struct("<QI")
# The start of a frame of a log: a length below 4 GiB, a checksum, and an array of three to five fields.
_LOG_FRAME_PATTERN: Final = re.compile(rb"(?s)\0{4}(?=.{4}[\x93-\x95])")
_ENTRY_OVERHEAD_BYTES: Final = 256
_COMMAND_OVERHEAD_BYTES: Final = 40
_GROUP_BYTES: Final = 2 << 20


class StorageError(QleaseError):
    """A replica's directory cannot be used as it is."""


class NewerFormatError(StorageError):
    """Data whose checksum is right, and which this release cannot read."""


class RestartRequiredError(StorageError):
    """The replica has stored an action that only its next start can take."""


class CorruptionError(StorageError):
    """Stored data is not what was written."""


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A batch of commands. If `is_partial`, the last one continues in the next entry of the same term."""

    term: int
    time_ns: int
    commands: list[bytes]
    is_partial: bool = False
    configuration: Configuration | None = None

    def estimate_size(self) -> int:
        """Return the approximate bytes that the entry occupies in memory."""
        return _ENTRY_OVERHEAD_BYTES + _COMMAND_OVERHEAD_BYTES * len(self.commands) + sum(map(len, self.commands))


class LogFrame(msgspec.Struct, frozen=True, array_like=True):
    """Entries that replace everything from `first_index` on, and the commit index when they were written.

    `previous_term` is that of the entry before them. Releases up to 0.5.0 did not store it. `member_id` is the
    superblock's, or 0 up to release 0.6.0.
    """

    first_index: int
    commit_index: int
    entries: list[Entry]
    previous_term: int | None = None
    member_id: int = 0


class EntryRun(msgspec.Struct, frozen=True, array_like=True):
    """The `entries` that follow the entry `previous` in a leader's log, and that leader's commit index."""

    previous: EntryId
    entries: list[Entry]
    commit_index: int

    @property
    def end(self) -> EntryId:
        return (self.entries[-1].term, self.previous[1] + len(self.entries)) if self.entries else self.previous

    def skip_through(self, index: int) -> "EntryRun":
        """Return the run without the entries up to `index`."""
        count = max(index - self.previous[1], 0)
        skipped = EntryRun(self.previous, self.entries[:count], self.commit_index)
        return EntryRun(skipped.end, self.entries[count:], self.commit_index)

    def limit_size(self, max_bytes: int) -> "EntryRun":
        """Return the first entries of the run: at most `max_bytes` of them, but at least one."""
        count = bisect_right(list(accumulate(entry.estimate_size() for entry in self.entries)), max_bytes)
        return EntryRun(self.previous, self.entries[: max(count, 1)], self.commit_index)


class Vote(msgspec.Struct, frozen=True, array_like=True):
    term: int = 0
    candidate: str | None = None


class TimeGap(msgspec.Struct, frozen=True, array_like=True):
    """The log time between two terms. A wall clock may have caused it, so it proves no passage of time.

    `end_index` and `end_term` are those of the later term's first entry, or 0 if the snapshot does not store them.
    """

    end_ns: int
    duration_ns: int
    end_index: int = 0
    end_term: int = 0


class Position(msgspec.Struct, frozen=True, array_like=True):
    """The index, term and log time of an entry.

    In a snapshot, the first `partial_bytes` of the state are the start of a command that later entries complete.
    Only a snapshot has `time_gaps`, and none of releases up to 0.5.0. `configuration` is the last one up to the entry.
    """

    index: int = 0
    term: int = 0
    time_ns: int = 0
    partial_bytes: int = 0
    time_gaps: tuple[TimeGap, ...] = ()
    configuration: Configuration | None = None


# An encoded state, whole or in consecutive parts. Parts spare the event loop the copy of a large state.
State = bytes | memoryview | Sequence[bytes | memoryview]


class Snapshot(msgspec.Struct, frozen=True):
    position: Position
    state: State

    @property
    def parts(self) -> Sequence[bytes | memoryview]:
        return [self.state] if isinstance(self.state, bytes | memoryview) else self.state

    @property
    def size(self) -> int:
        return sum(map(len, self.parts))

    def join_state(self) -> memoryview:
        """Return the whole state. Joining more than 1 MiB of parts releases the interpreter lock."""
        return memoryview(_join_parts(self.parts))


def _compute_checksum(size: int, parts: Iterable[bytes | memoryview]) -> int:
    # The seed is odd so that a region of zeros is not a valid empty frame.
    checksum = (2 * size + 1) & 0xFFFFFFFF
    for part in parts:
        checksum = zlib.crc32(part, checksum)
    return checksum


def _join_parts(parts: Sequence[bytes | memoryview]) -> bytes | memoryview:
    return parts[0] if len(parts) == 1 else b"".join(parts)


def _join_groups(parts: Sequence[bytes | memoryview]) -> Iterator[bytes | memoryview]:
    """Yield `parts` with short neighbors joined, because each costs a write and a wait for the interpreter lock."""
    group: list[bytes | memoryview] = []
    size = 0
    for part in parts:
        if group and size + len(part) > _GROUP_BYTES:
            yield _join_parts(group)
            group, size = [], 0
        group.append(part)
        size += len(part)
    yield _join_parts(group)


def encode_frame(value: object) -> bytes:
    payload = msgspec.msgpack.encode(value)
    return _FRAME_PREFIX.pack(len(payload), _compute_checksum(len(payload), [payload])) + payload


FILE_HEADER: Final = encode_frame(("qlease", FORMAT_VERSION))


def build_newer_format_error(problem: str) -> NewerFormatError:
    return NewerFormatError(f"{problem}. {DOWNGRADE_HINT}")


def _read_frame(view: memoryview, offset: int) -> memoryview | None:
    """Return the payload of the frame at `offset`, if that is intact."""
    if (start := offset + _FRAME_PREFIX.size) > len(view):
        return None
    length, checksum = _FRAME_PREFIX.unpack_from(view, offset)
    payload = view[start : start + length]
    return payload if len(payload) == length and _compute_checksum(length, [payload]) == checksum else None


def iterate_frames(
    content: bytes, file_name: str, expected_version: int = FORMAT_VERSION
) -> Iterator[tuple[memoryview, int]]:
    """Yield the payload and end offset of each frame after the header, up to the first torn or corrupt one."""
    view, offset = memoryview(content), 0
    while (payload := _read_frame(view, offset)) is not None:
        end_offset = offset + _FRAME_PREFIX.size + len(payload)
        if offset:
            yield payload, end_offset
        elif (version := msgspec.msgpack.decode(payload, type=tuple[str, int])[1]) != expected_version:
            raise build_newer_format_error(f"{file_name} has format version {version}, expected {expected_version}")
        offset = end_offset


def scan_frames(content: bytes, file_name: str) -> Iterator[tuple[memoryview, int, bool]]:
    """Yield each intact frame of a log file, its end offset, and whether damaged bytes lie directly before it."""
    view, start = memoryview(content), 1
    for payload, end_offset in iterate_frames(content, file_name):
        yield payload, end_offset, False
        start = end_offset + 1
    while match := _LOG_FRAME_PATTERN.search(content, start + 4):
        start, follows_gap = match.start() - 4, True
        while (found := _read_frame(view, start)) is not None:
            start += _FRAME_PREFIX.size + len(found)
            yield found, start, follows_gap
            follows_gap = False
        start += 1


def decode_vote(content: bytes) -> Vote | None:
    """Return the content of a vote file, or None if it is corrupt."""
    for payload, _ in iterate_frames(content, "vote"):
        return msgspec.msgpack.decode(payload, type=Vote)
    return None


def encode_snapshot(snapshot: Snapshot) -> Iterator[bytes | memoryview]:
    """Yield the consecutive parts of a snapshot file, without holding a copy of the state."""
    size = snapshot.size
    checksum = _compute_checksum(size, _join_groups(snapshot.parts))
    yield FILE_HEADER + encode_frame(snapshot.position) + _FRAME_PREFIX.pack(size, checksum)
    yield from _join_groups(snapshot.parts)


def decode_snapshot(content: bytes) -> Snapshot | None:
    """Return the content of a snapshot file, or None if it is partial or corrupt."""
    payloads = [payload for payload, _ in iterate_frames(content, "snapshot")]
    if len(payloads) != 2:
        return None
    return Snapshot(msgspec.msgpack.decode(payloads[0], type=Position), payloads[1])
