"""Rolling restarts of the nodes on this machine."""

import math
import time
from collections.abc import Callable, Sequence
from typing import Final

from qlease.cluster.config import list_replica_groups, list_replicas
from qlease.cluster.handle import POLL_INTERVAL_S, ClusterHandle
from qlease.cluster.options import count_usable_cores
from qlease.cluster.queries import query_leader, query_nodes
from qlease.cluster.supervisor.control import ControlCommand, send_command
from qlease.model.errors import ConflictError, QleaseError
from qlease.protocol.layout import get_coordinator
from qlease.protocol.outage import describe_unwritable_disks, is_unwritable
from qlease.raft.service import GetCommittedPosition, TransferLeadership

# Every batch of workers rolls back the programs that use it, so workers restart in few batches.
WORKER_BATCH_COUNT: Final = 4
# A process that loads the release uses a whole core, which the serving nodes then lack.
CORES_PER_LOADER: Final = 4
PRECONDITION_TIMEOUT_S: Final = 10.0
LEADERSHIP_TRANSFER_TIMEOUT_S: Final = 1.0


def restart_cluster(
    cluster: ClusterHandle, timeout_s: float = 300.0, report_batch: Callable[[Sequence[str]], None] | None = None
) -> None:
    """Restart one coordinator at a time, then the workers. Each batch serves again before the next one stops."""
    cluster.check_protocol_version()
    loader_count = math.ceil(count_usable_cores() / CORES_PER_LOADER)
    for batch in _split_into_batches(list(cluster.get_processes())):
        try:
            for start in range(0, len(batch), loader_count):
                _prepare_nodes(cluster, batch[start : start + loader_count], timeout_s)
            _check_other_replicas(cluster, batch)
        except QleaseError:
            for name in batch:
                send_command(cluster.directory, ControlCommand("kill-standby", name))
            raise
        if report_batch is not None:
            report_batch(batch)
        _restart_nodes(cluster, batch)
        cluster.wait_until_ready(batch, timeout_s, skips_unwritable=True)


def _split_into_batches(names: list[str]) -> list[list[str]]:
    by_coordinator: dict[int | None, list[str]] = {}
    for name in names:
        by_coordinator.setdefault(get_coordinator(name), []).append(name)
    workers = by_coordinator.pop(None, [])
    size = max(1, math.ceil(len(workers) / WORKER_BATCH_COUNT))
    return [*by_coordinator.values(), *(workers[start : start + size] for start in range(0, len(workers), size))]


def _prepare_nodes(cluster: ClusterHandle, names: list[str], timeout_s: float) -> None:
    """Have the next process of each node load the installed release."""
    for name in names:
        send_command(cluster.directory, ControlCommand("prepare-node", name))
    deadline = time.monotonic() + timeout_s
    while states := {
        name: item.standby
        for name, item in cluster.get_processes().items()
        if name in names and item.standby != "ready"
    }:
        if None in states.values() or time.monotonic() > deadline:
            raise QleaseError(
                f"the installed release does not load for {', '.join(states)}; see the logs. "
                "Their present processes keep running"
            )
        time.sleep(POLL_INTERVAL_S)


def _check_other_replicas(cluster: ClusterHandle, batch: list[str]) -> None:
    groups = [group for group in list_replica_groups(cluster.layout) if not set(group).isdisjoint(batch)]
    names = [name for group in groups for name in group if name not in batch]
    try:
        cluster.wait_until_ready(names, PRECONDITION_TIMEOUT_S)
        _check_replicas_store_entry(cluster, names)
    except QleaseError as error:
        raise ConflictError(f"a rolling restart needs every other replica to be a voter; {error.message}") from None


def _check_replicas_store_entry(cluster: ClusterHandle, names: list[str]) -> None:
    """A voter whose disk hangs, or has become full since its last write, still reports no failure."""
    indices: dict[str, int] = {}
    for group in list_replica_groups(cluster.layout):
        if not set(group).isdisjoint(names):
            request = GetCommittedPosition()
            _, index = query_leader(cluster.directory, group, request, tuple[int, int], PRECONDITION_TIMEOUT_S)
            indices |= dict.fromkeys(group, index)
    deadline = time.monotonic() + PRECONDITION_TIMEOUT_S
    while names:
        statuses = cluster.query_replicas(names)
        names = [name for name in names if name not in statuses or statuses[name].applied_index < indices[name]]
        if unwritable := [name for name in names if name in statuses and is_unwritable(statuses[name].storage)]:
            raise QleaseError(describe_unwritable_disks(unwritable))
        if names and time.monotonic() > deadline:
            raise QleaseError(f"{', '.join(names[:10])} stored no new log entry within {PRECONDITION_TIMEOUT_S:g} s")
        time.sleep(POLL_INTERVAL_S)


def _transfer_leadership(cluster: ClusterHandle, name: str) -> None:
    """Spare the group an election timeout if `name` leads it. Stopping is safe even if the transfer fails."""
    deadline = time.monotonic() + LEADERSHIP_TRANSFER_TIMEOUT_S
    if query_nodes(cluster.directory, {name: TransferLeadership()}, bool, LEADERSHIP_TRANSFER_TIMEOUT_S).get(name):
        while (
            any(status.is_leader for status in cluster.query_replicas([name]).values()) and time.monotonic() < deadline
        ):
            time.sleep(0.01)


def _restart_nodes(cluster: ClusterHandle, names: list[str]) -> None:
    for name in names:
        if name in list_replicas(cluster.layout):
            _transfer_leadership(cluster, name)
        cluster.restart_node(name)
