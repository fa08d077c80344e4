"""Stores the most recent durable entry outside the log's files, so that a lost tail differs from a torn write.

The marker is never ahead of the disk, and is stored before an entry is acknowledged. See journal/end-marker.md.
"""

import struct
from typing import Final

import msgspec

from qlease.protocol.copies import NO_ENTRY, EntryId
from qlease.storage.encoding import FILE_HEADER, encode_frame, iterate_frames
from qlease.storage.file_system import FileSystem, read_replaceable_content
from qlease.storage.superblock import NO_HISTORY, Superblock

END_MARKER_FILE: Final = "end-marker"
# The history ID, the term and the index. With a fixed size, an update overwrites one sector and allocates nothing.
_RECORD_FORMAT: Final = struct.Struct("<3Q")

_Record = tuple[int, EntryId]


def _read_record(files: FileSystem) -> _Record | None:
    for payload, _ in iterate_frames(read_replaceable_content(files, END_MARKER_FILE), END_MARKER_FILE):
        history_id, term, index = _RECORD_FORMAT.unpack(msgspec.msgpack.decode(payload, type=bytes))
        return history_id, (term, index)
    return None


def read_marked_end(files: FileSystem, superblock: Superblock) -> EntryId:
    """Return an entry that the replica has stored in the history of `superblock`, or `NO_ENTRY`."""
    history_id, end = _read_record(files) or (NO_HISTORY, NO_ENTRY)
    return end if superblock.is_member_of(history_id) else NO_ENTRY


class EndMarker:
    """Changes the log's files together with the marker, in the log's jobs. `history_id` is that of the superblock."""

    def __init__(self, files: FileSystem, history_id: int) -> None:
        self.history_id = history_id
        self._files = files
        self._log_end = self._detached_end = NO_ENTRY
        self._record = _read_record(files)

    def mark_recovered_entries(self, log_end: EntryId, detached_end: EntryId) -> None:
        """Call this at a start, once those entries are durable and the superblock shows any loss."""
        self._detached_end = detached_end
        self._mark_log_end(log_end)

    def write_log_frame(self, name: str, offset: int, content: bytes, end: EntryId) -> None:
        """Write a frame whose last entry is `end`. It may replace more recent entries, so those are unmarked first."""
        if end < self._log_end:
            self._mark_log_end(end)
        self._files.write_file(name, offset, content)
        self._mark_log_end(end)

    def remove_log_segment(self, name: str) -> None:
        """Remove a segment of a log that a snapshot replaces completely."""
        self._mark_log_end(NO_ENTRY)
        self._files.remove_file(name)

    def write_detached_frame(self, name: str, offset: int, content: bytes, end: EntryId) -> None:
        self._files.write_file(name, offset, content)
        self._detached_end = max(self._detached_end, end)
        self._store_record()

    def remove_detached_segment(self, name: str) -> None:
        """Remove a segment once the log has reached all detached entries."""
        self._detached_end = NO_ENTRY
        self._store_record()
        self._files.remove_file(name)

    def _mark_log_end(self, end: EntryId) -> None:
        self._log_end = end
        self._store_record()

    def _store_record(self) -> None:
        history_id, end = record = self.history_id, max(self._log_end, self._detached_end)
        if record == self._record or (self._record is None and end == NO_ENTRY):
            return
        frame = encode_frame(_RECORD_FORMAT.pack(history_id, *end))
        if self._record is None:
            self._files.write_file(END_MARKER_FILE, 0, FILE_HEADER + frame)
        else:
            self._files.write_file(END_MARKER_FILE, len(FILE_HEADER), frame)
        self._record = record
