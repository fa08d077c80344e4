"""Writes a user's output files. An existing file is replaced only if the user has named that file itself."""

import ctypes
import filecmp
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from qlease.model.errors import InvalidInputError

FileWriter = Callable[[Path], object]
# The function that writes each file, by its POSIX path relative to the directory.
FileWriters = Mapping[str, FileWriter]

# The values of Linux.
_AT_FDCWD, _RENAME_NOREPLACE = -100, 1


def add_files(directory: Path, writers: FileWriters) -> list[Path]:
    """Create the files that `directory` lacks, in the order of `writers`, and return the paths of all.

    If one exists with other content, raise `InvalidInputError` and create none. Nothing is replaced or removed, so
    an interrupted call loses nothing, and repeating it adds the rest.
    """
    directory.mkdir(parents=True, exist_ok=True)
    with _stage_files(directory, writers) as staged_paths:
        new_names = [name for name, path in staged_paths.items() if not _has_same_content(directory / name, path)]
        check_names_unused(directory, new_names)
        for name in new_names:
            (path := directory / name).parent.mkdir(exist_ok=True)
            _create_file(path, staged_paths[name])
    return [directory / name for name in writers]


def replace_file(path: Path, write_file: FileWriter) -> None:
    """Write the file that the user has named. It keeps its content until the new one is complete."""
    path, name = path.resolve(), path.name
    with _stage_files(path.parent, {name: write_file}) as staged_paths:
        staged_paths[name].replace(path)


def check_names_unused(directory: Path, names: Iterable[str]) -> None:
    """Raise `InvalidInputError` if one of `names` exists in `directory`, or a file has the name of its parent."""
    for name in names:
        path = directory / name
        conflict = path.parent if path.parent.is_file() else path
        if os.path.lexists(conflict):
            raise InvalidInputError(
                f"the output would replace {conflict}; choose another output directory, or remove the earlier files"
            )


@contextmanager
def _stage_files(directory: Path, writers: FileWriters) -> Iterator[dict[str, Path]]:
    """Yield the path of each file, written and synced in a temporary subdirectory of `directory`."""
    with tempfile.TemporaryDirectory(prefix=".qlease-", dir=directory) as staging_directory:
        staged_paths = {name: Path(staging_directory, name) for name in writers}
        for name, path in staged_paths.items():
            path.parent.mkdir(exist_ok=True)
            writers[name](path)
            with path.open("r+b") as file:
                os.fsync(file.fileno())
        yield staged_paths


def _create_file(path: Path, staged_path: Path) -> None:
    """Raise `FileExistsError` if `path` exists. A rename alone would replace the file of a concurrent writer."""
    try:
        os.link(staged_path, path)
    except FileExistsError:
        raise
    except OSError:
        if _rename_exclusively(staged_path, path):
            return
        # The file system has neither, so an empty file reserves the name.
        try:
            path.touch(exist_ok=False)
            staged_path.replace(path)
        except BaseException as error:
            if not isinstance(error, FileExistsError) and path.exists() and not path.stat().st_size:
                path.unlink()
            raise


def _rename_exclusively(source: Path, target: Path) -> bool:
    """Return whether a rename that replaces no file has succeeded. Some platforms and file systems have none."""
    if sys.platform == "win32":
        source.rename(target)
        return True
    renameat2 = getattr(ctypes.CDLL(None), "renameat2", None)
    arguments = _AT_FDCWD, os.fsencode(source), _AT_FDCWD, os.fsencode(target), _RENAME_NOREPLACE
    return renameat2 is not None and renameat2(*arguments) == 0


def _has_same_content(path: Path, staged_path: Path) -> bool:
    return path.is_file() and filecmp.cmp(path, staged_path, shallow=False)
