"""What the snapshot and log of a replica show about its owner. Releases up to 0.5.0 stored no identity."""

import contextlib
from pathlib import Path
from typing import Final

import msgspec

from qlease.raft.inspection import load_memory_disk
from qlease.storage.file_system import DiskFileSystem, read_content
from qlease.storage.log_reader import SNAPSHOT_FILE, list_segments
from qlease.storage.memory_storage import MemoryDisk

# A catalog's command is a MessagePack map. A shard's begins with a `Kind`, which is below this byte.
_MIN_MAP_BYTE: Final = 0x80


class _Request(msgspec.Struct):
    program_id: str | None = None


class _Command(msgspec.Struct):
    """The fields of `Create` and `BootstrapAdmin` that every format has."""

    type: str
    request: _Request | None = None
    token_hash: bytes | None = None


class _Snapshot(msgspec.Struct):
    """A shard's `programs` are a map by program ID, and the catalog's are a list."""

    programs: dict[str, msgspec.Raw] | list[msgspec.Raw]
    recently_closed: list[str] = msgspec.field(default_factory=list, name="recently_archived")


class ReplicaContent:
    """A `StateMachine` that only collects evidence. A field is None or empty if the data does not show it."""

    def __init__(self) -> None:
        self.role: str | None = None
        self.program_ids: set[str] = set()
        self.first_admin_token_hash: bytes | None = None

    def apply(self, command: bytes, time_ns: int) -> None:
        self.role = "ledger" if command[0] < _MIN_MAP_BYTE else "catalog"
        # A worker's report is not a `_Command`.
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            match msgspec.msgpack.decode(memoryview(command)[self.role == "ledger" :], type=_Command):
                case _Command("Create", _Request(str(program_id))):
                    self.program_ids.add(program_id)
                case _Command("BootstrapAdmin", token_hash=token_hash):
                    self.first_admin_token_hash = token_hash

    def finish_entry(self, index: int, time_ns: int) -> None:
        """An entry without commands has no evidence."""

    def create_snapshot(self) -> bytes:
        raise TypeError("ReplicaContent is read-only")

    def restore_snapshot(self, data: memoryview) -> None:
        from qlease.ledger.state.snapshot_codec import split_snapshot

        snapshot = msgspec.msgpack.decode(split_snapshot(data).record, type=_Snapshot)
        self.role = "catalog"
        if isinstance(snapshot.programs, dict):
            self.role = "ledger"
            self.program_ids.update(snapshot.programs, snapshot.recently_closed)


def read_replica_content(directory: Path) -> ReplicaContent:
    """Replay the snapshot and log in `directory`. The record database stays closed, since SQLite would change files."""
    files, disk = DiskFileSystem(directory), MemoryDisk()
    for name in [SNAPSHOT_FILE, *list_segments(files)] if directory.is_dir() else []:
        disk.files[name] = bytearray(read_content(files, name))
    with (
        contextlib.closing(disk.database),
        contextlib.closing(load_memory_disk(disk, lambda _: ReplicaContent())) as replica,
    ):
        return replica.state_machine
