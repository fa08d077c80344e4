"""Copies one replica of a group that is intact and has every acknowledged entry, or fails."""

import dataclasses
import shutil
import sqlite3
import time
from collections.abc import Collection
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.queries import query_leader
from qlease.cluster.voter_records import get_record_path, read_stored_end
from qlease.migrations.cluster.row_comparison import read_row_listing
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.protocol.layout import get_group_name
from qlease.raft.backup import copy_complete_replica
from qlease.raft.inspection import copy_replica, survey_directory, verify_replica
from qlease.raft.service import GetCommittedPosition
from qlease.storage.encoding import StorageError
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.startup import DiskSurvey

CATCH_UP_TIMEOUT_S: Final = 30.0
RETRY_INTERVAL_S: Final = 0.1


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
    """Copy an intact replica that has every committed entry, and return its name."""

    def try_copy(name: str) -> str | None:
        if name in listings and (count := max(map(listings[name].count_missing_rows, listings.values()))):
            return f"it lacks {count} records of a peer"
        return _try_copy(cluster, name, backup, *disks[name].log_end)

    failures: dict[str, str] = {}
    disks = _survey_group(cluster, group, failures)
    paths = {name: cluster.directory.get_node_directory(name) for name in disks}
    listings = {name: listing for name, path in paths.items() if (listing := read_row_listing(path))}
    if (copied_name := copy_complete_replica(group, disks, try_copy, failures)) is not None:
        return copied_name
    raise QleaseError(
        f"no intact replica of {get_group_name(group[0])} is known to be up to date ({_format_failures(failures)}); "
        "back up while the cluster runs"
    )


def _survey_group(cluster: ClusterHandle, group: list[str], failures: dict[str, str]) -> dict[str, DiskSurvey]:
    """Return the disks that belong to the group. `failures` gets the reason for each other one."""
    checker, disks = IdentityChecker(cluster.directory, cluster.config), {}
    for name in group:
        try:
            checker.check_replica(name)
            disks[name] = _survey_replica(cluster, name)
        except (InvalidInputError, StorageError) as error:
            failures[name] = str(error)
    for name, verdict in checker.compare_logs(disks).items():
        disks[name] = dataclasses.replace(disks[name], history_id=verdict.history_id)
        if verdict.state == "obsolete":
            failures[name] = verdict.reason
    return {name: disk for name, disk in disks.items() if name not in failures}


def _survey_replica(cluster: ClusterHandle, name: str) -> DiskSurvey:
    """A cluster whose supervisor was killed still has its voter records."""
    disk = survey_directory(path := cluster.directory.get_node_directory(name))
    if not cluster.directory.secret_file.exists():
        return disk
    record_path = get_record_path(cluster.directory, cluster.config, name)
    stored_end = read_stored_end(record_path, cluster.directory, load_replica_superblock(path))
    copy = msgspec.structs.replace(disk.copy, lost_end=max(disk.copy.lost_end, stored_end))
    return dataclasses.replace(disk, copy=copy)


def verify_copy(directory: Path) -> None:
    """Raise `StorageError` unless the copy in `directory` is intact, and remove the files that reading it creates."""
    verify_replica(directory)
    remove_reader_files(directory)


def remove_reader_files(directory: Path) -> None:
    for suffix in ("-wal", "-shm"):
        (directory / (RECORDS_FILE + suffix)).unlink(missing_ok=True)


def _try_copy(cluster: ClusterHandle, name: str, backup: ClusterDirectory, min_term: int, min_index: int) -> str | None:
    """Return None after a verified copy whose log reaches `min_term` and `min_index`, and otherwise the reason."""
    destination = backup.get_node_directory(name)
    try:
        IdentityChecker(cluster.directory, cluster.config).check_replica(name)
        copy_replica(cluster.directory.get_node_directory(name), destination)
        # A replica can apply an entry before its own write ends, while its disk still holds one of an earlier term.
        term, index = survey_directory(destination).log_end
        if term >= min_term and index >= min_index:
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


def _format_failures(failures: dict[str, str]) -> str:
    return "; ".join(f"{name}: {failure}" for name, failure in sorted(failures.items()))
