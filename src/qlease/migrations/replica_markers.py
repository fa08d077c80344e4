"""Converts the marker files of a replica's directory, up to release 0.6.0, to a superblock."""

import re
import zlib
from typing import Final

from qlease.protocol.copies import NO_ENTRY
from qlease.storage.checked_records import read_checked_record
from qlease.storage.file_system import FileSystem, read_replaceable_content
from qlease.storage.superblock import LEGACY_HISTORY, NO_HISTORY, Owner, Status, Superblock

IDENTITY_FILE: Final = "identity"
_RESTORE_PENDING_FILE: Final = "restore-pending"
_MARKER_PATTERN: Final = re.compile(
    r"identity|restore-pending|restored|receiving|records\.corrupt|force-recovery|forced-at-\d+|rebuilding-.*"
)
_DATA_PATTERN: Final = re.compile(r"(damaged-.*|log-\d+|snapshot(\.damaged)?|rebuilding-.*)")


def read_markers(files: FileSystem) -> Superblock:
    """Return the superblock of a directory that has none. An unfinished forced recovery must be repeated."""
    names = files.list_files()

    def list_numbers(pattern: str) -> list[tuple[int, ...]]:
        return [tuple(map(int, match.groups())) for name in names if (match := re.fullmatch(pattern, name))]

    has_data = any(map(_DATA_PATTERN.fullmatch, names))
    status, member_id = Status.MEMBER if has_data else Status.EMPTY, 0
    if _RESTORE_PENDING_FILE in names:
        status, member_id = Status.RESTORED, zlib.crc32(read_replaceable_content(files, _RESTORE_PENDING_FILE)) + 1
    lost_term, lost_index = max(list_numbers(r"rebuilding-end-(\d+)-(\d+)"), default=NO_ENTRY)
    return Superblock(
        owner=read_checked_record(files, IDENTITY_FILE, Owner),
        member_id=member_id,
        history_id=LEGACY_HISTORY if has_data else NO_HISTORY,
        status=status,
        committed=(0, max(list_numbers(r"rebuilding-(\d+)"), default=(0,))[0]),
        lost_end=(lost_term, lost_index),
        is_catching_up="receiving" in names,
        has_corrupt_records="records.corrupt" in names,
    )


def remove_markers(files: FileSystem) -> None:
    """Call this once a superblock is durable."""
    for name in filter(_MARKER_PATTERN.fullmatch, files.list_files()):
        files.remove_file(name)
    if "snapshot.damaged" in files.list_files():
        files.rename_file("snapshot.damaged", "damaged-snapshot.damaged")
