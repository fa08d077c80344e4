"""Starts a forced recovery with the most recent log, because the first majority that votes abandons every other."""

import time
from collections.abc import Collection, Mapping
from typing import Final, NamedTuple

from qlease.cluster.handle import POLL_INTERVAL_S, ClusterHandle
from qlease.model.errors import ConflictError, QleaseError
from qlease.protocol.outage import is_unwritable
from qlease.raft.service import ReplicaStatus
from qlease.storage.unwritable_disk import START_BYTES, try_write

START_TIMEOUT_S: Final = 10.0


class RecoveryOrder(NamedTuple):
    """The local replicas of one group to force first and then, or the replica of another host that must precede them.

    The log of a running replica without damage reaches `intact_index`, and some log has committed `commit_index`.
    """

    first_names: list[str]
    later_names: list[str]
    intact_index: int = 0
    commit_index: int = 0
    preceding_name: str | None = None


def wait_for_local_replicas(cluster: ClusterHandle, group: Collection[str]) -> None:
    """Return when `group` has a leader, or each of its members that runs on this machine answers."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while not any(status.is_leader for status in cluster.query_replicas(group).values()):
        processes = cluster.get_processes()
        names = [name for name in group if name in processes and processes[name].pid]
        if not (silent_names := sorted(set(names).difference(cluster.query_statistics(names)))):
            return
        if time.monotonic() > deadline:
            raise ConflictError(
                f"{silent_names[0]} runs but does not answer, and may have the most recent log. Repeat this once it "
                "has started, or after `cluster stop-node`"
            )


def list_unwritable_replicas(
    cluster: ClusterHandle, statuses: Mapping[str, ReplicaStatus], waiting_names: Collection[str]
) -> list[str]:
    """These cannot store a vote, and might not start again. An idle replica has tried no write, so it does not know."""

    def rejects_writes(name: str) -> bool:
        if name in statuses and is_unwritable(statuses[name].storage):
            return True
        if name in local_names:
            return not try_write(cluster.directory.get_node_directory(name), START_BYTES)
        return name in statuses and not statuses[name].free_disk_bytes

    local_names = cluster.get_processes()
    return list(filter(rejects_writes, dict.fromkeys([*statuses, *waiting_names])))


def can_recover_without(statuses: Mapping[str, ReplicaStatus], names: Collection[str], spare_count: int) -> bool:
    """Return whether the others have the most recent log. A majority can do without `spare_count` running replicas."""
    disks = {name: item.storage for name, item in statuses.items() if item.storage}
    best_end = max((disk.best_end for name, disk in disks.items() if name not in names), default=(0, 0))
    # `best_end` includes a log that was set aside, which may be unusable.
    usable_index = max((disk.last_index for name, disk in disks.items() if name not in names), default=0)
    return len(names) <= spare_count and all(
        disk.best_end <= best_end and disk.commit_index <= usable_index for disk in disks.values()
    )


def order_group_recovery(
    statuses: Mapping[str, ReplicaStatus], waiting_names: Collection[str], local_names: Collection[str]
) -> RecoveryOrder:
    """`waiting_names` have data, but report no log while they wait for a peer. Theirs may be the most recent."""
    last_index = max((item.storage.last_index for item in statuses.values() if item.storage), default=0)
    # A voter is forced again if it waits for a log that no running replica has.
    unforced = {
        name: item.storage
        for name, item in statuses.items()
        if not item.is_voter or (item.storage and item.storage.peer_commit_index > last_index)
    }
    ends = {name: storage.best_end for name, storage in unforced.items() if storage}
    names = [name for name in unforced if name in local_names]
    candidates = [*waiting_names] or [name for name in ends if ends[name] == max(ends.values())]
    first_names = [name for name in candidates if name in local_names]
    if candidates and names and not first_names:
        return RecoveryOrder([], [], preceding_name=candidates[0])
    intact_index = max(map(_get_intact_index, statuses.values()), default=0)
    commit_index = max((item.storage.commit_index for item in statuses.values() if item.storage), default=0)
    return RecoveryOrder(first_names, [name for name in names if name not in first_names], intact_index, commit_index)


def wait_until_salvaged(cluster: ClusterHandle, names: Collection[str]) -> None:
    """Return when the restarted replicas `names` answer. Copying their rows takes time in proportion to their size."""
    first_processes = cluster.get_processes()
    while names := set(names).difference(cluster.query_replicas(names)):
        processes = cluster.get_processes()
        for name in names:
            if processes[name].pid is None or processes[name].crash_count > first_processes[name].crash_count:
                raise QleaseError(
                    f"{name} has the most recent log, but exited: see {cluster.directory.get_log_file(name)}"
                )
        time.sleep(POLL_INTERVAL_S)


def _get_intact_index(status: ReplicaStatus) -> int:
    if (storage := status.storage) is None:
        return status.applied_index
    return storage.last_index if storage.last_index >= storage.known_commit_index else 0
