"""Checks of whole replicas (P3): that their files are intact, and that each holds every program that it should."""

import contextlib
import hashlib
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from qlease.cluster.checked_records import load_replica_superblock
from qlease.ledger.archive.reader import StoreOpener, refuse_store
from qlease.model.errors import QleaseError
from qlease.protocol.copies import NO_ENTRY
from qlease.protocol.layout import Layout, get_role
from qlease.raft.inspection import InconsistentReplicaError, survey_directory, verify_replica
from qlease.storage.detached_log import DETACHED_PREFIX
from qlease.storage.encoding import CorruptionError, NewerFormatError
from qlease.storage.end_marker import END_MARKER_FILE
from qlease.storage.log_reader import SEGMENT_PREFIX, SNAPSHOT_FILE
from qlease.storage.object_store import StoreUnavailableError
from qlease.storage.quarantine import DAMAGED_PREFIX
from qlease.verify.audit.evidence import Violation
from qlease.verify.audit.replica_reader import ReplicaExport, export_replica

# `submitted_at` can precede the time of its log entry by one microsecond for each shard.
_SUBMISSION_MARGIN_S: Final = 0.001
_LOG_PREFIXES: Final = (SEGMENT_PREFIX, DETACHED_PREFIX)


class ReplicaReading(NamedTuple):
    """`export` is None for a catalog replica, and for one that is absent, catching up or damaged."""

    export: ReplicaExport | None = None
    damage: str | None = None
    is_intact_catalog: bool = False


def read_replica(
    directory: Path,
    layout: Layout,
    is_running: bool,
    committed_only: bool,
    work_directory: Path,
    open_store: StoreOpener = refuse_store,
) -> ReplicaReading:
    """Verify and export a replica. Each program goes to a file that is named by its digest, so equal copies share one.

    A stopped replica is read from a copy, because even a read-only SQLite connection creates and changes files.
    """

    def store_program(encoded: bytes) -> bytes:
        digest = hashlib.sha256(encoded).digest()
        with contextlib.suppress(FileExistsError), (work_directory / digest.hex()).open("xb") as file:
            file.write(encoded)
        return digest

    if not _has_replica_data(directory):
        return ReplicaReading()
    with tempfile.TemporaryDirectory(dir=work_directory) as temporary_path:
        source = directory if is_running else _copy_files(directory, Path(temporary_path) / directory.name)
        had_transfer = load_replica_superblock(source).is_catching_up
        try:
            if not committed_only:
                verify_replica(source)
                if _is_awaiting_lost_entries(source, is_running):
                    return ReplicaReading()
            if get_role(directory.name) != "ledger":
                return ReplicaReading(is_intact_catalog=True)
            return ReplicaReading(export_replica(source, layout, committed_only, store_program, open_store))
        except NewerFormatError as error:
            raise NewerFormatError(f"{directory}: {error.message}") from None
        except StoreUnavailableError:
            raise
        except (QleaseError, msgspec.DecodeError) as error:
            had_transfer |= load_replica_superblock(source).is_catching_up
            if had_transfer and isinstance(error, InconsistentReplicaError):
                return ReplicaReading()
            return ReplicaReading(damage=str(error).replace(str(source), str(directory)))


def check_program_presence(exports: Mapping[str, ReplicaExport]) -> Iterator[Violation]:
    """Check that each replica holds the programs and the deletions up to its position. All must be of one history."""
    submission_times = {key: time for export in exports.values() for key, time in export.submission_times.items()}
    for program_id, submitted_at in sorted(submission_times.items()):
        holders = [name for name, export in exports.items() if program_id in export.programs]
        indices = [exports[name].position[1] for name in holders]
        missing_names, deleting_names = [], []
        for name, export in exports.items():
            if program_id in export.deleted_ids:
                deleting_names += [name] if export.position[1] <= max(indices) else []
            elif name not in holders and (
                export.position[1] >= min(indices) or export.now > submitted_at + _SUBMISSION_MARGIN_S
            ):
                missing_names.append(name)
        for names, problem in ((missing_names, "missing from"), (deleting_names, "deleted on")):
            if names:
                message = f"it is {problem} {', '.join(names)}, but stored on {', '.join(holders)}"
                yield Violation("P3", f"program {program_id}", message)


def _is_awaiting_lost_entries(directory: Path, is_running: bool) -> bool:
    """Return whether the replica has recorded a loss at its start. Raise for one that only its end marker shows.

    A running replica has already compared its marker with its log.
    """
    recorded_end = load_replica_superblock(directory).lost_end
    if is_running:
        return recorded_end != NO_ENTRY
    copy = survey_directory(directory).copy
    if copy.lost_end > max(copy.stored_end, recorded_end):
        raise CorruptionError(
            f"{directory} has stored the log up to entry {copy.lost_end[1]}, but its files end at {copy.stored_end[1]}"
        )
    return recorded_end > copy.stored_end


def _has_replica_data(directory: Path) -> bool:
    patterns = ("records.*", "log-*", SNAPSHOT_FILE, f"{DAMAGED_PREFIX}*")
    return any(path for pattern in patterns for path in directory.glob(pattern))


def _copy_files(directory: Path, output_directory: Path) -> Path:
    """The replica may have started meanwhile, so its log is copied after the files that must not be ahead of it."""
    output_directory.mkdir()
    with contextlib.suppress(FileNotFoundError):
        shutil.copyfile(directory / END_MARKER_FILE, output_directory / END_MARKER_FILE)
    for path in sorted(
        directory.iterdir(), key=lambda path: (path.name.startswith(_LOG_PREFIXES), path.name != SNAPSHOT_FILE)
    ):
        if path.is_file() and not path.name.startswith((DAMAGED_PREFIX, END_MARKER_FILE)):
            shutil.copyfile(path, output_directory / path.name)
    return output_directory
