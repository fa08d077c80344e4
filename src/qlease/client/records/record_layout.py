"""The names of a record's files, and which files of a directory belong to the record in it."""

import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from qlease.client.records.output_directory import OutputDirectory
from qlease.model.batch import MAX_PROGRAMS
from qlease.model.errors import InvalidInputError
from qlease.model.program import PARITIES_OUTPUT, STIM_OUTPUT, Submission

MANIFEST_NAME = "program.json"
BATCH_MANIFEST_NAME = "batch.json"
STIM_OUTPUT_NAMES = (PARITIES_OUTPUT, STIM_OUTPUT)

_PROGRAM_FILE_NAMES = (MANIFEST_NAME, "results.parquet", "pairs.parquet", "counts.parquet")
_BATCH_FILE_NAMES = (BATCH_MANIFEST_NAME, "counts.parquet")
_PARITY_INSTRUCTION = re.compile(r"^[ \t{}]*(DETECTOR|OBSERVABLE_INCLUDE)\b", re.IGNORECASE | re.MULTILINE)


class _ProgramHeader(msgspec.Struct):
    id: str
    outputs: dict[str, int] | None = None


class _ManifestHeader(msgspec.Struct):
    """The fields that tell a manifest of any version from a user's file of the same name."""

    version: int
    program: _ProgramHeader | None = None
    program_count: int | None = None


def get_member_name(index: int) -> str:
    """Return the subdirectory of a batch's program."""
    return f"program-{index}"


def list_record_files(directory: Path) -> list[str]:
    """Return the relative paths of the record in `directory`, the manifest first, or nothing if it has none."""
    header = _read_header(directory / BATCH_MANIFEST_NAME)
    if header is not None and header.program_count is not None:
        members = map(get_member_name, range(min(header.program_count, MAX_PROGRAMS)))
        return [*_BATCH_FILE_NAMES, *(f"{item}/{name}" for item in members for name in _list_program(directory / item))]
    return _list_program(directory)


def is_member_directory(directory: Path) -> bool:
    """Return whether `directory` holds a program of the batch record in its parent directory."""
    path = directory.resolve()
    return f"{path.name}/{MANIFEST_NAME}" in list_record_files(path.parent)


def check_outside_batch(directory: Path) -> None:
    """Raise `InvalidInputError` if a new record in `directory` would replace a program of a batch record."""
    if is_member_directory(directory):
        raise InvalidInputError(f"{directory} is part of the record of a batch; choose another output directory")


def list_saved_outputs(directory: Path, output_sizes: Mapping[str, int] | None) -> list[str]:
    """Return a program's Stim outputs if `directory` has all. Up to 0.5.0 it could have none, or another run's."""
    sizes = {name: size for name, size in (output_sizes or {}).items() if name in STIM_OUTPUT_NAMES}
    is_complete = all(
        (directory / name).is_file() and (directory / name).stat().st_size == sizes[name] for name in sizes
    )
    return list(sizes) if is_complete else []


def is_record_file(name: str) -> bool:
    return Path(name).name in (*_PROGRAM_FILE_NAMES, BATCH_MANIFEST_NAME, *STIM_OUTPUT_NAMES)


def open_record_directory(directory: str | os.PathLike[str]) -> OutputDirectory:
    """Return `directory` for a new record. Raise if an earlier manifest in it has changed, since it would remain."""
    record_names = list_record_files(Path(directory))
    output_directory = OutputDirectory(directory, record_names)
    output_directory.check_names(record_names[:1])
    return output_directory


def check_record_directory(
    directory: Path, submission: Submission, input_paths: Iterable[Path | None] = (), *, is_batch: bool
) -> None:
    """Create `directory`, and refuse before a run if its record could replace a user's file or one of `input_paths`."""
    directory.mkdir(parents=True, exist_ok=True)
    names = [*_PROGRAM_FILE_NAMES, *(STIM_OUTPUT_NAMES if _PARITY_INSTRUCTION.search(submission.source) else ())]
    if is_batch and submission.bindings:
        members = map(get_member_name, range(min(MAX_PROGRAMS, max(map(len, submission.bindings.values())))))
        names = [*_BATCH_FILE_NAMES, *(f"{member}/{name}" for member in members for name in names)]
    open_record_directory(directory).check_names(names)
    record_paths = {(directory / name).resolve() for name in list_record_files(directory)}
    for path in input_paths:
        if path is not None and path.resolve() in record_paths:
            raise InvalidInputError(f"the new record would replace the input {path}; choose another output directory")


def _list_program(directory: Path) -> list[str]:
    header = _read_header(directory / MANIFEST_NAME)
    if header is None or header.program is None:
        return []
    return [*_PROGRAM_FILE_NAMES, *list_saved_outputs(directory, header.program.outputs)]


def _read_header(path: Path) -> _ManifestHeader | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_ManifestHeader)
    except (OSError, msgspec.DecodeError):
        return None
