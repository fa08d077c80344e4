"""Copies one replica of a group that is intact and has every acknowledged entry, or fails."""

import shutil
import sqlite3
import time
from collections.abc import Collection
from pathlib import Path
from typing import Final, NamedTuple

from qlease.cluster.config import get_group_name
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.queries import query_leader
from qlease.migrations.cluster.log_comparison import StoredPositions, find_conflicting_logs
from qlease.migrations.cluster.row_comparison import read_row_listing
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.raft.inspection import copy_replica, verify_replica
from qlease.raft.service import GetCommittedPosition
from qlease.storage.detached_log import EntryId, read_detached_segments
from qlease.storage.disk_storage import RECORDS_FILE
from qlease.storage.encoding import Position, StorageError
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.recovery import read_log, read_snapshot

CATCH_UP_TIMEOUT_S: Final = 30.0
RETRY_INTERVAL_S: Final = 0.1


class _LogEnd(NamedTuple):
    """The last entry that a replica would recover, by which Raft orders logs, and a lower bound of the commit index."""

    term: int = 0
    last_index: int = 0
    commit_index: int = 0
    detached_end: EntryId = (0, 0)


def copy_running_group(
    cluster: ClusterHandle, group: list[str], local_names: Collection[str], backup: ClusterDirectory
) -> str:
    """Copy one of the replicas `local_names`, a follower if possible, and return its name."""
    try:
        term, index = query_leader(
            cluster.directory, group, GetCommittedPosition(), tuple[int, int], CATCH_UP_TIMEOUT_S
        )
    except QleaseError as error:
        raise QleaseError(f"no majority of {get_group_name(group[0])} confirmed its log: {error.message}") from None
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
    failures = dict.fromkeys(local_names, "it is down, follows no leader or has not caught up")
    while time.monotonic() < deadline:
        for name, status in sorted(cluster.query_replicas(local_names).items(), key=lambda item: item[1].is_leader):
            # The log of an abandoned history can have a higher term and index, but its replica accepts no leader.
            if status.leader is not None and status.applied_index >= index:
                if (failure := _try_copy(cluster, name, backup, term, index)) is None:
                    return name
                failures[name] = failure
        time.sleep(RETRY_INTERVAL_S)
    raise QleaseError(
        f"no replica of {get_group_name(group[0])} on this machine is intact and up to date after "
        f"{CATCH_UP_TIMEOUT_S:g} s ({_format_failures(failures)})"
    )


def copy_stopped_group(cluster: ClusterHandle, group: list[str], backup: ClusterDirectory) -> str:
    """Copy the intact replica with the most recent log of a majority, which has every committed entry."""
    checker = IdentityChecker(cluster.directory, cluster.config)
    ends: dict[str, _LogEnd] = {}
    failures: dict[str, str] = {}
    for name in group:
        try:
            checker.check_replica(name)
            end = _read_log_end(cluster.directory.get_node_directory(name))
        except (InvalidInputError, StorageError) as error:
            failures[name] = str(error)
        else:
            if end.last_index:
                ends[name] = end
            else:
                failures[name] = "it has no data here"
    for name, verdict in checker.compare_logs(ends).items():
        if verdict.state == "obsolete":
            failures[name] = verdict.reason
            del ends[name]
    logs = {name: StoredPositions(cluster.directory.get_node_directory(name)) for name in ends}
    for name, peers in find_conflicting_logs(logs, len(group)).items():
        failures[name] = f"its committed entries differ from those of {', '.join(peers)}"
        del ends[name]
    listings = {
        name: listing for name in ends if (listing := read_row_listing(cluster.directory.get_node_directory(name)))
    }
    commit_index = max((end.commit_index for end in ends.values()), default=0)
    for name in sorted(ends, key=ends.__getitem__, reverse=True):
        if 2 * sum(max(end[:2], end.detached_end) <= ends[name][:2] for end in ends.values()) <= len(group):
            break
        if name in listings and (count := max(map(listings[name].count_missing_rows, listings.values()))):
            failures[name] = f"it lacks {count} records of a peer"
            continue
        min_index = max(ends[name].last_index, commit_index)
        if (failure := _try_copy(cluster, name, backup, ends[name].term, min_index)) is None:
            return name
        failures[name] = failure
    raise QleaseError(
        f"no intact replica of {get_group_name(group[0])} is known to be up to date ({_format_failures(failures)}); "
        "back up while the cluster runs"
    )


def verify_copy(directory: Path) -> None:
    """Raise `StorageError` unless the copy in `directory` is intact, and remove the files that reading it creates."""
    verify_replica(directory)
    for suffix in ("-wal", "-shm"):
        (directory / (RECORDS_FILE + suffix)).unlink(missing_ok=True)


def _try_copy(cluster: ClusterHandle, name: str, backup: ClusterDirectory, min_term: int, min_index: int) -> str | None:
    """Return None after a verified copy whose log reaches `min_term` and `min_index`, and otherwise the reason."""
    destination = backup.get_node_directory(name)
    try:
        IdentityChecker(cluster.directory, cluster.config).check_replica(name)
        copy_replica(cluster.directory.get_node_directory(name), destination)
        # A replica can apply an entry before its own write ends, while its disk still holds one of an earlier term.
        end = _read_log_end(destination)
        if end.term >= min_term and end.last_index >= min_index:
            verify_copy(destination)
            return None
        failure = f"its log does not reach index {min_index} of term {min_term}"
    except (InvalidInputError, StorageError) as error:
        failure = str(error).replace(str(destination), name)
    except sqlite3.OperationalError as error:
        raise QleaseError(f"cannot copy {name} to {backup.path.parent}: {error}") from None
    if destination.exists():
        shutil.rmtree(destination)
    return failure


def _read_log_end(directory: Path) -> _LogEnd:
    if not directory.is_dir():
        return _LogEnd()
    files = DiskFileSystem(directory)
    snapshot = read_snapshot(files)
    log = read_log(files, snapshot.position if snapshot else Position())
    term = log.entries[-1].term if log.entries else log.base.term
    detached_end = max((segment.end for segment in read_detached_segments(files)), default=(0, 0))
    return _LogEnd(term, log.base.index + len(log.entries), log.commit_index, detached_end)


def _format_failures(failures: dict[str, str]) -> str:
    return "; ".join(f"{name}: {failure}" for name, failure in sorted(failures.items()))
