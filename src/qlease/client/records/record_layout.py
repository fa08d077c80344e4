"""The names of a record's files, and the kind of record that a directory holds."""

import re
from collections.abc import Mapping
from pathlib import Path

import msgspec

from qlease.client.records.output_directory import check_names_unused
from qlease.model.batch import MAX_PROGRAMS
from qlease.model.program import PARITIES_OUTPUT, STIM_OUTPUT, Submission

MANIFEST_NAME = "program.json"
BATCH_MANIFEST_NAME = "batch.json"
STIM_OUTPUT_NAMES = (PARITIES_OUTPUT, STIM_OUTPUT)

_PROGRAM_FILE_NAMES = (MANIFEST_NAME, "results.parquet", "pairs.parquet", "counts.parquet")
_BATCH_FILE_NAMES = (BATCH_MANIFEST_NAME, "counts.parquet")
_PARITY_INSTRUCTION = re.compile(r"^[ \t{}]*(DETECTOR|OBSERVABLE_INCLUDE)\b", re.IGNORECASE | re.MULTILINE)


class _ProgramHeader(msgspec.Struct):
    id: str


class _ManifestHeader(msgspec.Struct):
    """The fields that tell a manifest of any version from a user's file of the same name."""

    version: int
    program: _ProgramHeader | None = None
    program_count: int | None = None


def get_member_name(index: int) -> str:
    """Return the subdirectory of a batch's program."""
    return f"program-{index}"


def find_manifest_name(directory: Path) -> str | None:
    """Return the name of the manifest of the record in `directory`, or None if it holds no record."""
    if _count_members(directory) is not None:
        return BATCH_MANIFEST_NAME
    header = _read_header(directory / MANIFEST_NAME)
    return MANIFEST_NAME if header is not None and header.program is not None else None


def is_member_directory(directory: Path) -> bool:
    """Return whether `directory` holds a program of the batch record in its parent directory."""
    path = directory.resolve()
    return path.name in map(get_member_name, range(min(_count_members(path.parent) or 0, MAX_PROGRAMS)))


def list_saved_outputs(directory: Path, output_sizes: Mapping[str, int] | None) -> list[str]:
    """Return a program's Stim outputs if `directory` has all. Up to 0.5.0 it could have none, or another run's."""
    sizes = {name: size for name, size in (output_sizes or {}).items() if name in STIM_OUTPUT_NAMES}
    is_complete = all(
        (directory / name).is_file() and (directory / name).stat().st_size == sizes[name] for name in sizes
    )
    return list(sizes) if is_complete else []


def check_record_directory(directory: Path, submission: Submission, *, is_batch: bool) -> None:
    """Create `directory`, and refuse before a run if it has a file with a name that the run's record can need."""
    directory.mkdir(parents=True, exist_ok=True)
    names = [*_PROGRAM_FILE_NAMES, *(STIM_OUTPUT_NAMES if _PARITY_INSTRUCTION.search(submission.source) else ())]
    if is_batch and submission.point_count:
        members = map(get_member_name, range(min(MAX_PROGRAMS, submission.point_count)))
        names = [*_BATCH_FILE_NAMES, *(f"{member}/{name}" for member in members for name in names)]
    check_names_unused(directory, names)


def _count_members(directory: Path) -> int | None:
    header = _read_header(directory / BATCH_MANIFEST_NAME)
    return header.program_count if header else None


def _read_header(path: Path) -> _ManifestHeader | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_ManifestHeader)
    except (OSError, msgspec.DecodeError):
        return None
