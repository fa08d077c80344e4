"""Sets a replica's unusable files aside. They may be the last copy, so they stay until a leader replaces them."""

import re
import string
from typing import Final

from qlease.storage.detached_log import DETACHED_PREFIX, EntryId
from qlease.storage.file_system import FileSystem
from qlease.storage.recovery import SEGMENT_PREFIX, SNAPSHOT_FILE

DAMAGED_PREFIX: Final = "damaged-"
_SALVAGED_PREFIX: Final = "salvaged-"
# The name of this file ends in the highest index that was committed in the files that were set aside. It is empty, so
# that a full disk can hold it.
_LOST_INDEX_PREFIX: Final = "rebuilding-"
# The same for the term and index of their last entry, which may have been acknowledged.
_LOST_END_PATTERN: Final = re.compile(r"rebuilding-end-(\d+)-(\d+)")
# This empty file says that the log was set aside after a read error, so that its length is unknown.
_UNREAD_LOG_MARKER: Final = "rebuilding-unread"
# The name of this empty file ends in an index that a peer had committed at the last forced recovery.
_PEER_COMMIT_PREFIX: Final = "forced-at-"
# The name of a damaged snapshot in releases up to 0.5.0.
_OLD_DAMAGED_SNAPSHOT: Final = "snapshot.damaged"


def set_aside(files: FileSystem, names: list[str]) -> None:
    """Rename the files in order. If an unfinished rebuild already keeps the last, these have less, and are removed."""
    has_earlier_copy = DAMAGED_PREFIX + names[-1] in files.list_files()
    for name in names:
        if has_earlier_copy:
            files.remove_file(name)
        else:
            files.rename_file(name, DAMAGED_PREFIX + name)


def set_aside_unread_log(files: FileSystem) -> None:
    """Set the snapshot and the whole log aside, so that they stay consistent with each other."""
    files.write_file(_UNREAD_LOG_MARKER, 0, b"")
    if names := [name for name in reversed(files.list_files()) if _is_log_file(name)]:
        set_aside(files, names)


def has_unread_log(files: FileSystem) -> bool:
    return _UNREAD_LOG_MARKER in files.list_files()


def restore_unread_log(files: FileSystem) -> None:
    """Undo `set_aside_unread_log`, unless a leader has begun to replace the files."""
    names = [name.removeprefix(DAMAGED_PREFIX) for name in list_damaged_files(files)]
    names = [name for name in names if _is_log_file(name)]
    if names and has_unread_log(files) and {SNAPSHOT_FILE, *names}.isdisjoint(files.list_files()):
        for name in names:
            files.rename_file(DAMAGED_PREFIX + name, name)
        files.remove_file(_UNREAD_LOG_MARKER)


def list_damaged_files(files: FileSystem) -> list[str]:
    return [name for name in files.list_files() if name.startswith(DAMAGED_PREFIX) or name == _OLD_DAMAGED_SNAPSHOT]


def remove_damaged_files(files: FileSystem) -> None:
    for name in list_damaged_files(files):
        files.remove_file(name)


def read_lost_index(files: FileSystem) -> int:
    return max(_list_indices(files, _LOST_INDEX_PREFIX), default=0)


def write_lost_index(files: FileSystem, index: int) -> None:
    files.write_file(f"{_LOST_INDEX_PREFIX}{index}", 0, b"")


def read_peer_commit_index(files: FileSystem) -> int:
    return max(_list_indices(files, _PEER_COMMIT_PREFIX), default=0)


def replace_peer_commit_index(files: FileSystem, index: int) -> None:
    for name in files.list_files():
        if name.startswith(_PEER_COMMIT_PREFIX):
            files.remove_file(name)
    if index:
        files.write_file(f"{_PEER_COMMIT_PREFIX}{index}", 0, b"")


def read_lost_end(files: FileSystem) -> EntryId:
    matches = filter(None, map(_LOST_END_PATTERN.fullmatch, files.list_files()))
    return max(((int(match[1]), int(match[2])) for match in matches), default=(0, 0))


def write_lost_end(files: FileSystem, end: EntryId) -> None:
    files.write_file(f"{_LOST_INDEX_PREFIX}end-{end[0]}-{end[1]}", 0, b"")


def is_rebuilding(files: FileSystem) -> bool:
    return bool(read_lost_index(files) or list_damaged_files(files) or has_unread_log(files))


def finish_rebuild(files: FileSystem) -> None:
    remove_damaged_files(files)
    # The lost index goes last, because it shows that the rebuild has not ended.
    for name in reversed(files.list_files()):
        if name.startswith(_LOST_INDEX_PREFIX):
            files.remove_file(name)


def abandon_rebuild(files: FileSystem) -> None:
    """Keep the damaged files for the operator, because they may hold what a forced recovery has lost."""
    for name in list_damaged_files(files):
        files.rename_file(name, _SALVAGED_PREFIX + name.removeprefix(DAMAGED_PREFIX))
    finish_rebuild(files)


def _is_log_file(name: str) -> bool:
    return name == SNAPSHOT_FILE or name.rstrip(string.digits) in (SEGMENT_PREFIX, DETACHED_PREFIX)


def _list_indices(files: FileSystem, prefix: str) -> list[int]:
    suffixes = (name.removeprefix(prefix) for name in files.list_files())
    return [int(suffix) for suffix in suffixes if suffix.isdigit()]
