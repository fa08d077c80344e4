"""The file operations that storage needs, and their implementation on a real directory."""

import contextlib
import errno
import os
import shutil
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final, Protocol

from qlease.storage.encoding import CorruptionError

# A large file is written in pieces, so that the log's writes never wait behind all of it.
_WRITE_PIECE_BYTES: Final = 2 << 20
_BOOT_ID_FILE: Final = Path("/proc/sys/kernel/random/boot_id")
# Linux file systems report a bad sector or a failed checksum of their own with these.
_MEDIA_ERROR_NUMBERS: Final = frozenset({errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO)})


class UnreadableFileError(CorruptionError):
    """The disk cannot read a file now. Its content may be intact."""


class FileSystem(Protocol):
    """One flat directory. A change is durable when its call returns; a crash may tear the call in progress."""

    def list_files(self) -> list[str]: ...

    def read_file(self, name: str) -> bytes:
        """Return the content, or raise `FileNotFoundError`."""

    def write_file(self, name: str, offset: int, content: bytes | memoryview) -> None:
        """Write `content` at `offset`. Offset 0 creates or empties the file first."""

    def truncate_file(self, name: str, size: int) -> None:
        """Cut the file to `size` bytes and make what remains durable."""

    def rename_file(self, source: str, destination: str) -> None: ...

    def remove_file(self, name: str) -> None:
        """Remove the file if it exists."""

    def get_free_bytes(self) -> int: ...

    def get_disk_id(self) -> int | None:
        """Return a number that is equal for all directories that share their free space, or None if none does."""


def read_content(files: FileSystem, name: str) -> bytes:
    """Return the content of a file, which is empty if it is missing, or raise `UnreadableFileError`."""
    try:
        return files.read_file(name)
    except FileNotFoundError:
        return b""
    except OSError as error:
        if error.errno in _MEDIA_ERROR_NUMBERS:
            raise UnreadableFileError(f"cannot read {name}: {error.strerror}") from error
        raise


def read_replaceable_content(files: FileSystem, name: str) -> bytes:
    """Return the content of a file that can be written again, so that an unreadable one counts as missing."""
    with contextlib.suppress(UnreadableFileError):
        return read_content(files, name)
    return b""


def replace_file(files: FileSystem, name: str, parts: Iterable[bytes | memoryview]) -> None:
    """Atomically replace the content of `name` with the concatenation of `parts`."""
    temporary_name, offset = f"{name}.tmp", 0
    try:
        for part in parts:
            for start in range(0, len(part), _WRITE_PIECE_BYTES):
                files.write_file(temporary_name, offset + start, memoryview(part)[start : start + _WRITE_PIECE_BYTES])
            offset += len(part)
        if not offset:
            files.write_file(temporary_name, 0, b"")
    except OSError:
        files.remove_file(temporary_name)
        raise
    files.rename_file(temporary_name, name)


@contextlib.contextmanager
def _open_descriptor(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    with _open_descriptor(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)


class DiskFileSystem:
    """A `FileSystem` on a real directory. An instance serves one thread."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # Written files stay open with O_DSYNC until the directory changes. A write is then one system call, which
        # matters because the thread waits for the interpreter lock after each call.
        self._descriptors: dict[str, int] = {}

    def list_files(self) -> list[str]:
        return sorted(os.listdir(self._directory))

    def read_file(self, name: str) -> bytes:
        return (self._directory / name).read_bytes()

    def write_file(self, name: str, offset: int, content: bytes | memoryview) -> None:
        if offset == 0:
            self.close()
        if name not in self._descriptors:
            path = self._directory / name
            if offset and (not path.exists() or path.stat().st_size < offset):
                raise CorruptionError(f"{path} has lost some of its {offset} bytes; a restart repairs it")
            flags = os.O_WRONLY | os.O_DSYNC | (os.O_CREAT | os.O_TRUNC if offset == 0 else 0)
            self._descriptors[name] = os.open(path, flags, 0o600)
        view, written = memoryview(content), 0
        while written < len(view):
            written += os.pwrite(self._descriptors[name], view[written:], offset + written)
        if offset == 0 and not name.endswith(".tmp"):
            sync_path(self._directory)

    def truncate_file(self, name: str, size: int) -> None:
        # A replica can start on a read-only file system if its log needs no repair.
        if (path := self._directory / name).stat().st_size != size:
            os.truncate(path, size)
        sync_path(path)

    def rename_file(self, source: str, destination: str) -> None:
        self.close()
        os.replace(self._directory / source, self._directory / destination)
        sync_path(self._directory)

    def remove_file(self, name: str) -> None:
        self.close()
        (self._directory / name).unlink(missing_ok=True)
        sync_path(self._directory)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self._directory).free

    def get_disk_id(self) -> int | None:
        return zlib.crc32(_BOOT_ID_FILE.read_bytes() + b"%d" % self._directory.stat().st_dev)

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])
