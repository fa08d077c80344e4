"""Opens a replica's files on a disk that rejects writes, so that its log takes part in a unanimous election.

The repairs of a start are made in memory. The first start on a writable disk makes the same ones durably.
"""

import errno
import os
import sqlite3
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Final

from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.records.rows import Row
from qlease.storage.records.table import RecordTable

# More than a start writes for a new database and the index of its write-ahead log.
START_BYTES: Final = 256 << 10


def try_write(directory: Path, size_bytes: int = 1) -> bool:
    """Return whether `directory` can store a new file of `size_bytes`."""
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(os.urandom(size_bytes))
            file.flush()
            os.fsync(file)
    except OSError:
        return False
    return True


def is_write_failure(error: Exception, directory: Path) -> bool:
    """Return whether a start in `directory` raised `error` because of its disk, and not because of permissions."""
    if isinstance(error, PermissionError) or not isinstance(error, OSError | sqlite3.OperationalError):
        return False
    return not try_write(directory, START_BYTES)


class UnwritableTable(RecordTable):
    """Fails as a full disk does. SQLite's own error for a read-only database is also that for a corrupt header."""

    def write_rows(self, rows: Sequence[Row], covered_index: int = 0) -> None:
        raise _build_write_error()


class RepairOverlay(DiskFileSystem):
    """Shows `directory` as recovery would leave it, without changing it. Once `is_frozen`, every change fails."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.is_frozen = False
        # By visible name: the content, or the name on disk and the size of the visible prefix unless that is all.
        self._sources: dict[str, bytes | tuple[str, int | None]] = {name: (name, None) for name in super().list_files()}

    def list_files(self) -> list[str]:
        return sorted(self._sources)

    def read_file(self, name: str) -> bytes:
        if name not in self._sources:
            raise FileNotFoundError(name)
        source = self._sources[name]
        return source if isinstance(source, bytes) else super().read_file(source[0])[: source[1]]

    def write_file(self, name: str, offset: int, content: bytes | memoryview) -> None:
        self._check_not_frozen()
        self._sources[name] = (self.read_file(name)[:offset] if offset else b"") + content

    def truncate_file(self, name: str, size: int) -> None:
        self._check_not_frozen()
        if isinstance(source := self._sources[name], bytes):
            self._sources[name] = source[:size]
        else:
            # The replica acknowledges the entries that it has recovered, so they must be durable.
            sync_path(self._directory / source[0])
            self._sources[name] = source[0], size

    def rename_file(self, source: str, destination: str) -> None:
        self._check_not_frozen()
        self._sources[destination] = self._sources.pop(source)

    def remove_file(self, name: str) -> None:
        self._check_not_frozen()
        self._sources.pop(name, None)

    def _check_not_frozen(self) -> None:
        if self.is_frozen:
            raise _build_write_error()


def _build_write_error() -> OSError:
    return OSError(errno.EROFS, "Read-only replica: its disk was full or read-only at its start")
