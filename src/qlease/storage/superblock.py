"""What a replica's other files cannot show: whose they are, which history they hold, and what they have lost."""

import secrets
import threading
from enum import StrEnum
from typing import Any, Final

import msgspec

from qlease.protocol.copies import NO_ENTRY, EntryId
from qlease.storage.encoding import encode_frame, iterate_frames
from qlease.storage.file_system import FileSystem, read_replaceable_content, replace_file

# Two copies, so that the loss of one file does not separate a log from its history.
SUPERBLOCK_FILES: Final = ("superblock", "superblock-copy")
SUPERBLOCK_VERSION: Final = 1
NO_HISTORY: Final = 0
# The history of everything that releases up to 0.6.0 stored.
LEGACY_HISTORY: Final = 1


class Status(StrEnum):
    # The replica may have forgotten any acknowledgement, and has not yet learned from a leader what is committed.
    EMPTY = "empty"
    MEMBER = "member"
    # A copy from a backup, which takes part in nothing until it has seen that the whole deployment was restored.
    RESTORED = "restored"
    # Reassembled from damaged files. It takes part in nothing until a forced recovery gives it a new history.
    SALVAGED = "salvaged"
    # Salvaged again, with the rows of its peers. Only this salvage rebuilds a state from the records.
    MERGED = "merged"

    @property
    def is_salvaged(self) -> bool:
        return self in (Status.SALVAGED, Status.MERGED)


class StartAction(StrEnum):
    """What a forced recovery has asked of the next start."""

    SALVAGE = "salvage"
    RESET = "reset"


class Owner(msgspec.Struct, frozen=True):
    """`start_id` names the `cluster up` under which the replica last ran. A deployment has none."""

    cluster_id: str
    layout_digest: str
    group: str
    start_id: str | None


class Superblock(msgspec.Struct, frozen=True, omit_defaults=True):
    sequence: int = 0
    owner: Owner | None = None
    # Random, and drawn anew for an empty or a restored directory. Users never see it.
    member_id: int = 0
    # Terms and indices identify entries only within one history. A bootstrap, a restore and a forced recovery each
    # draw a new ID. `parent_history_id` is that of the data with which it began, until its first commit.
    history_id: int = NO_HISTORY
    parent_history_id: int = NO_HISTORY
    # The index of the last entry with which a restore or a forced recovery began the history, if this disk lacked it.
    first_log_index: int = 0
    # The voters with which the history began. Each leader passes them on, and the log has every later change.
    founding_members: tuple[str, ...] = ()
    status: Status = Status.EMPTY
    # As in `DiskCopy`.
    committed: EntryId = NO_ENTRY
    lost_end: EntryId = NO_ENTRY
    # False if a salvage has produced a state that differs from the result of the log.
    is_exact: bool = True
    # While a leader fills the replica, its records and `committed` may be ahead of its log without any damage.
    is_catching_up: bool = False
    has_corrupt_records: bool = False
    start_action: StartAction | None = None
    # The member IDs of the replicas, of any group, that were restored together with this one.
    restored_member_ids: tuple[int, ...] = ()

    def is_member_of(self, history_id: int) -> bool:
        """A restored copy and a salvaged disk keep the ID of a history that they have left."""
        return self.status == Status.MEMBER and self.history_id == history_id


def draw_id() -> int:
    """Return a new history ID or member ID."""
    return LEGACY_HISTORY + 1 + secrets.randbits(62)


def read_superblock(files: FileSystem) -> Superblock | None:
    """Return the most recent intact copy."""
    return max(filter(None, _read_copies(files)), key=lambda superblock: superblock.sequence, default=None)


def encode_superblock(superblock: Superblock) -> bytes:
    return encode_frame(("qlease", SUPERBLOCK_VERSION)) + encode_frame(superblock)


def write_superblock(files: FileSystem, superblock: Superblock) -> None:
    content = encode_superblock(superblock)
    for name in SUPERBLOCK_FILES:
        replace_file(files, name, [content])


def _read_copies(files: FileSystem) -> list[Superblock | None]:
    def read_copy(name: str) -> Superblock | None:
        for payload, _ in iterate_frames(read_replaceable_content(files, name), name, SUPERBLOCK_VERSION):
            return msgspec.msgpack.decode(payload, type=Superblock)
        return None

    return list(map(read_copy, SUPERBLOCK_FILES))


class SuperblockFile:
    """Holds the present `value`. Any thread may `update` it, and must `flush` before a write that depends on it.

    A flush stores the latest value, so each value must be safe to store as soon as it is set.
    """

    def __init__(self, files: FileSystem, value: Superblock) -> None:
        self.value = value
        is_stored = value == Superblock() or all(copy == value for copy in _read_copies(files))
        self._stored_value = value if is_stored else None
        self._update_lock, self._write_lock = threading.Lock(), threading.Lock()

    @property
    def is_durable(self) -> bool:
        return self._stored_value is self.value

    def update(self, **fields: Any) -> None:
        with self._update_lock:
            if any(getattr(self.value, name) != value for name, value in fields.items()):
                self.value = msgspec.structs.replace(self.value, sequence=self.value.sequence + 1, **fields)

    def flush(self, files: FileSystem) -> None:
        with self._write_lock:
            if (value := self.value) is not self._stored_value:
                write_superblock(files, value)
                self._stored_value = value

    def store(self, files: FileSystem, **fields: Any) -> None:
        self.update(**fields)
        self.flush(files)
