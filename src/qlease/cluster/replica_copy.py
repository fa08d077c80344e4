"""Copies a replica's directory to a consistent state, while the replica runs or not."""

import contextlib
import shutil
import sqlite3
from pathlib import Path
from typing import Final

from qlease.consensus.disk_storage import RECORDS_FILE
from qlease.consensus.encoding import Position
from qlease.consensus.file_system import DiskFileSystem
from qlease.consensus.recovery import SNAPSHOT_FILE, VOTE_FILE, list_segments, read_log, read_snapshot
from qlease.model.errors import QleaseError

MAX_ATTEMPT_COUNT: Final = 8


def read_last_position(directory: Path) -> tuple[int, int]:
    """Return the term and index of the last entry that a replica would recover. Raft orders logs by this pair."""
    if not directory.is_dir():
        return 0, 0
    files = DiskFileSystem(directory)
    snapshot = read_snapshot(files)
    log = read_log(files, snapshot.position if snapshot else Position())
    return log.entries[-1].term if log.entries else log.base.term, log.base.index + len(log.entries)


def copy_replica(source: Path, destination: Path, min_index: int) -> None:
    """Create `destination` with a copy of `source` whose log reaches `min_index`."""
    problem = f"its log does not reach index {min_index}"
    for _ in range(MAX_ATTEMPT_COUNT):
        destination.mkdir(mode=0o700, parents=True)
        try:
            if _copy_files(source, destination, min_index):
                return
        except (FileNotFoundError, sqlite3.Error) as error:
            problem = str(error)
        shutil.rmtree(destination)
    raise QleaseError(f"cannot copy {source}: {problem}")


def _copy_files(source: Path, destination: Path, min_index: int) -> bool:
    """Return False if the log was compacted during the copy, or is too short.

    The records must be no older than the snapshot and no newer than the log, so the three are captured in that order.
    """
    _copy_if_present(source / SNAPSHOT_FILE, destination)
    uri = f"{(source / RECORDS_FILE).absolute().as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as records:
        records.execute("BEGIN")
        (record_index,) = records.execute("SELECT coalesce(max(version), 0) FROM records").fetchone()
        for name in list_segments(DiskFileSystem(source)):
            shutil.copy(source / name, destination)
        _copy_if_present(source / VOTE_FILE, destination)
        if read_last_position(destination)[1] < max(min_index, record_index):
            return False
        with contextlib.closing(sqlite3.connect(destination / RECORDS_FILE)) as copy:
            records.backup(copy)
    return True


def _copy_if_present(path: Path, destination: Path) -> None:
    if path.exists():
        shutil.copy(path, destination)
