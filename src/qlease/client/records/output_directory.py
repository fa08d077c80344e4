"""Writes a set of files into a user's directory, and replaces or removes only files that qlease wrote.

An index in the directory has the SHA-256 digest of each such file, so a file that the user has changed is theirs.
"""

import hashlib
import os
import tempfile
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from qlease.model.errors import InvalidInputError

INDEX_NAME = ".qlease-files.json"

# The function that writes each file, by its POSIX path relative to the directory.
FileWriters = Mapping[str, Callable[[Path], object]]


class _Index(msgspec.Struct):
    version: int
    digests: dict[str, str]


class OutputDirectory:
    """`record_names` are the files of a record in `path`. They count as written by qlease unless the index differs."""

    def __init__(self, path: str | os.PathLike[str], record_names: Collection[str]) -> None:
        self._path = Path(path)
        self._record_names = record_names
        try:
            self._digests = msgspec.json.decode((self._path / INDEX_NAME).read_bytes(), type=_Index).digests
        except (FileNotFoundError, msgspec.DecodeError):
            self._digests = {}

    def check_names(self, names: Iterable[str]) -> None:
        """Raise `InvalidInputError` if writing one of `names` would replace a file of the user."""
        for name in names:
            path = self._path / name
            conflict = path.parent if path.parent.is_file() else path
            if os.path.lexists(conflict) and not self._is_owned(name):
                raise InvalidInputError(
                    f"the output would replace {conflict}, which qlease did not write or which has changed since; "
                    "move it, or choose another output directory"
                )

    def write_files(self, writers: FileWriters, is_obsolete: Callable[[str], bool]) -> list[Path]:
        """Write every file, and remove qlease's earlier files whose names `is_obsolete` selects.

        Nothing is replaced until all are written. They then appear in the order of `writers`, after the removal.
        """
        self.check_names(writers)
        self._path.mkdir(parents=True, exist_ok=True)
        earlier_names = dict.fromkeys([*self._record_names, *self._digests])
        obsolete_names = [name for name in earlier_names if is_obsolete(name) and self._is_owned(name)]
        digests = {name: digest for name, digest in self._digests.items() if name not in obsolete_names}
        with tempfile.TemporaryDirectory(prefix=".qlease-", dir=self._path) as staging_directory:
            for name, write_file in writers.items():
                (staged_path := Path(staging_directory, name)).parent.mkdir(exist_ok=True)
                write_file(staged_path)
                digests[name] = _compute_digest(staged_path)
            Path(staging_directory, INDEX_NAME).write_bytes(msgspec.json.encode(_Index(1, digests)))
            for name in obsolete_names:
                (self._path / name).unlink()
            for subdirectory in {Path(name).parent for name in obsolete_names} - {Path()}:
                with suppress(OSError):
                    (self._path / subdirectory).rmdir()
            for name in (INDEX_NAME, *writers):
                (self._path / name).parent.mkdir(exist_ok=True)
                Path(staging_directory, name).replace(self._path / name)
        return [self._path / name for name in writers]

    def _is_owned(self, name: str) -> bool:
        path = self._path / name
        if path.is_symlink() or not path.is_file() or not path.resolve().is_relative_to(self._path.resolve()):
            return False
        return _compute_digest(path) == self._digests[name] if name in self._digests else name in self._record_names


def _compute_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
