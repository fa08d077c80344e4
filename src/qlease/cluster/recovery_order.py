"""Starts a forced recovery with the most recent log, because the first majority that votes abandons every other."""

import time
from collections.abc import Collection, Mapping
from typing import Final

from qlease.cluster.handle import POLL_INTERVAL_S, QUERY_TIMEOUT_S, ClusterHandle
from qlease.cluster.partial_restore import PENDING_FILE, GetDataOrigin, OriginReport
from qlease.cluster.queries import query_nodes
from qlease.consensus.service import ReplicaStatus
from qlease.model.errors import ConflictError, QleaseError
from qlease.transport.runner import PROBE_PREFIX

START_TIMEOUT_S: Final = 10.0


def check_logs_are_compared(cluster: ClusterHandle, group: Collection[str]) -> None:
    """Raise if forcing this machine's members of a leaderless `group` would abandon a running replica's data."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        requests = dict.fromkeys(group, GetDataOrigin())
        reports = query_nodes(cluster.directory, requests, OriginReport, QUERY_TIMEOUT_S, PROBE_PREFIX)
        statuses, processes = cluster.query_replicas(group), cluster.get_processes()
        if any(status.is_leader for status in statuses.values()):
            return
        silent_names = [name for name in group if name in processes and processes[name].pid and name not in reports]
        if not silent_names:
            break
        if time.monotonic() > deadline:
            raise ConflictError(
                f"{silent_names[0]} runs but does not answer, and may have the most recent log. Repeat this once it "
                "has started, or after `cluster stop-node`"
            )
    data_names = [name for name, report in reports.items() if report.origin in ("backup", "other")]
    for name in data_names:
        if reports[name].origin == "backup" and reports[name].confirmed_ids is None:
            raise ConflictError(
                f"{name} was restored and still waits, so its peers would start without its data. Start the missing "
                f"hosts, even on empty disks, or delete its file {PENDING_FILE} and repeat this"
            )
    if data_names and all(name not in statuses and name not in processes for name in data_names):
        raise ConflictError(f"only {data_names[0]} has data, and it waits; run this on its host first")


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
