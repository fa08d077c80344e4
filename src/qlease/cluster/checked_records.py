"""Reads and writes checked records and superblocks by path, with the owner that their directory has."""

from pathlib import Path
from typing import Any

import msgspec

from qlease.cluster.directory import write_file_atomically
from qlease.storage.checked_records import Record, encode_checked_record, read_checked_record
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.replica_storage import load_superblock
from qlease.storage.superblock import SUPERBLOCK_FILES, Superblock, encode_superblock, read_superblock


def write_record(path: Path, record: object) -> None:
    write_file_atomically(path, encode_checked_record(record), 0o600)


def read_record(path: Path, record_type: type[Record]) -> Record | None:
    """Return None if the file is missing or corrupt."""
    return read_checked_record(DiskFileSystem(path.parent), path.name, record_type)


def load_replica_superblock(directory: Path) -> Superblock:
    """Return the superblock of a replica of any release. A missing directory is an empty one."""
    return load_superblock(DiskFileSystem(directory)) if directory.is_dir() else Superblock()


def update_replica_superblock(directory: Path, **fields: Any) -> None:
    """Change the superblock of the stopped replica in `directory`."""
    superblock = msgspec.structs.replace(load_replica_superblock(directory), **fields)
    if superblock != read_superblock(DiskFileSystem(directory)):
        content = encode_superblock(msgspec.structs.replace(superblock, sequence=superblock.sequence + 1))
        for name in SUPERBLOCK_FILES:
            write_file_atomically(directory / name, content, 0o600)
