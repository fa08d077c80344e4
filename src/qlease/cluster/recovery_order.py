"""Starts a forced recovery with the most recent log, because the first majority that votes abandons every other."""

import time
from collections.abc import Collection, Mapping

from qlease.cluster.handle import POLL_INTERVAL_S, ClusterHandle
from qlease.consensus.service import ReplicaStatus
from qlease.model.errors import ConflictError, QleaseError


def select_most_recent_replica(statuses: Mapping[str, ReplicaStatus], local_names: Collection[str]) -> str | None:
    """Return the one of `local_names` to force first. Raise if a non-voter of another host has a more recent log."""
    ends = {
        name: status.storage.best_end for name, status in statuses.items() if status.storage and not status.is_voter
    }
    if ends.keys().isdisjoint(local_names):
        return None
    name = max(ends, key=lambda name: (ends[name], name in local_names))
    if name not in local_names:
        raise ConflictError(f"{name} has a more recent log than the replicas of this host; run this on its host first")
    return name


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
