"""Rolling restarts and the recovery override, for the nodes on this machine."""

import math
import time
from collections.abc import Callable, Sequence
from operator import attrgetter
from types import NoneType
from typing import Final

from qlease.cluster.backup.partial_restore import PENDING_FILE, GetDataOrigin, OriginReport
from qlease.cluster.backup.recovery_order import (
    can_recover_without,
    list_unwritable_replicas,
    order_group_recovery,
    wait_for_local_replicas,
    wait_until_salvaged,
)
from qlease.cluster.config import list_replica_groups, list_replicas
from qlease.cluster.diagnostics.probe import RestartProcess
from qlease.cluster.handle import POLL_INTERVAL_S, QUERY_TIMEOUT_S, ClusterHandle
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.queries import query_leader, query_nodes
from qlease.migrations.cluster.log_comparison import GetLogSummary, LogSummary
from qlease.model.errors import ConflictError, QleaseError
from qlease.protocol.layout import get_coordinator
from qlease.protocol.outage import describe_history_conflict, describe_unwritable_disks, is_unwritable
from qlease.raft.service import GetCommittedPosition, TransferLeadership
from qlease.runtime.runner import PROBE_PREFIX

# Every batch of workers rolls back the programs that use it, so workers restart in few batches.
WORKER_BATCH_COUNT: Final = 4
PRECONDITION_TIMEOUT_S: Final = 10.0
HANDOVER_TIMEOUT_S: Final = 1.0
RESTART_REQUEST_TIMEOUT_S: Final = 5.0


def restart_cluster(
    cluster: ClusterHandle, timeout_s: float = 300.0, report_batch: Callable[[Sequence[str]], None] | None = None
) -> None:
    """Restart one coordinator at a time, then the workers. Each batch serves again before the next one stops."""
    cluster.check_protocol_version()
    for batch in _split_into_batches(list(cluster.get_processes())):
        _check_other_replicas(cluster, batch)
        if report_batch is not None:
            report_batch(batch)
        _restart_nodes(cluster, batch)
        cluster.wait_until_ready(batch, timeout_s, skips_unwritable=True)


def force_recovery(
    cluster: ClusterHandle,
    report_preceding: Callable[[str], None] = lambda _: None,
    report_unwritable: Callable[[list[str]], None] = lambda _: None,
) -> list[str]:
    """Make this machine's running replicas of leaderless groups vote without catching up. Return their names.

    This MAY LOSE ACKNOWLEDGED DATA: an entry is lost if only absent replicas have it. A group is left unchanged if
    a replica of another host must be forced first, whose name `report_preceding` gets, or if it needs replicas whose
    disks reject writes, which `report_unwritable` gets.
    """
    cluster.check_protocol_version()
    processes = cluster.get_processes()
    for group in list_replica_groups(cluster.layout):
        if not processes.keys().isdisjoint(group):
            wait_for_local_replicas(cluster, group)
    orders = []
    for group in list_replica_groups(cluster.layout):
        statuses = cluster.query_replicas(group)
        if any(status.is_leader for status in statuses.values()):
            continue
        if not processes.keys().isdisjoint(group) and (
            conflict := describe_history_conflict({name: status.storage for name, status in statuses.items()})
        ):
            # Terms and indices do not order the logs of two histories.
            raise ConflictError(f"nothing was forced, because {conflict}")
        data_names, erased_names = _list_waiting_replicas(cluster, [name for name in group if name not in statuses])
        if unwritable_names := list_unwritable_replicas(cluster, statuses, [*data_names, *erased_names]):
            spare_count = len({*statuses, *data_names, *erased_names}) - (len(group) // 2 + 1)
            has_waiting_data = not set(data_names).isdisjoint(unwritable_names)
            if has_waiting_data or not can_recover_without(statuses, unwritable_names, spare_count):
                report_unwritable(unwritable_names)
                continue
            statuses = {name: status for name, status in statuses.items() if name not in unwritable_names}
            erased_names = [name for name in erased_names if name not in unwritable_names]
        order = order_group_recovery(statuses, data_names, processes)
        if order.preceding_name is not None:
            report_preceding(order.preceding_name)
            continue
        for name in filter(processes.__contains__, [*data_names, *erased_names]):
            IdentityChecker(cluster.directory, cluster.config).claim_replica(name)
            (cluster.directory.get_node_directory(name) / PENDING_FILE).unlink(missing_ok=True)
        order.later_names.extend(filter(processes.__contains__, erased_names))
        orders.append(order)
    for get_names in (attrgetter("first_names"), attrgetter("later_names")):
        for order in orders:
            for name in get_names(order):
                cluster.restart_node(name, True, order.intact_index, order.commit_index)
        wait_until_salvaged(cluster, [name for order in orders for name in order.first_names])
    return [name for order in orders for name in (*order.first_names, *order.later_names)]


def restart_workers(cluster: ClusterHandle) -> list[str]:
    """Restart every worker and spare, on any host, and return those that did not answer.

    After a forced recovery, they remember log indices and runs that the group has lost, and would ignore its grants.
    """
    names = cluster.layout.list_workers() + cluster.layout.list_spares()
    requests = dict.fromkeys(names, RestartProcess())
    restarted = query_nodes(cluster.directory, requests, NoneType, RESTART_REQUEST_TIMEOUT_S, PROBE_PREFIX)
    return [name for name in names if name not in restarted]


def _list_waiting_replicas(cluster: ClusterHandle, names: list[str]) -> tuple[list[str], list[str]]:
    """Return those of `names` that have data and wait for a missing peer, and those that wait for lost data."""
    requests = dict.fromkeys(names, GetLogSummary(()))
    summaries = query_nodes(cluster.directory, requests, LogSummary, QUERY_TIMEOUT_S, PROBE_PREFIX)
    origin_requests = dict.fromkeys(names, GetDataOrigin())
    reports = query_nodes(cluster.directory, origin_requests, OriginReport, QUERY_TIMEOUT_S, PROBE_PREFIX)
    data_names = {name for name, summary in summaries.items() if summary.state in ("undecided", "verified")}
    data_names |= {name for name, item in reports.items() if item.origin == "backup" and item.confirmed_ids is None}
    return sorted(data_names), [name for name, report in reports.items() if report.origin == "erased"]


def _split_into_batches(names: list[str]) -> list[list[str]]:
    by_coordinator: dict[int | None, list[str]] = {}
    for name in names:
        by_coordinator.setdefault(get_coordinator(name), []).append(name)
    workers = by_coordinator.pop(None, [])
    size = max(1, math.ceil(len(workers) / WORKER_BATCH_COUNT))
    return [*by_coordinator.values(), *(workers[start : start + size] for start in range(0, len(workers), size))]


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
    """Spare the group an election timeout if `name` leads it. Stopping is safe even if the handover fails."""
    deadline = time.monotonic() + HANDOVER_TIMEOUT_S
    if query_nodes(cluster.directory, {name: TransferLeadership()}, bool, HANDOVER_TIMEOUT_S).get(name):
        while (
            any(status.is_leader for status in cluster.query_replicas([name]).values()) and time.monotonic() < deadline
        ):
            time.sleep(0.01)


def _restart_nodes(cluster: ClusterHandle, names: list[str]) -> None:
    for name in names:
        if name in list_replicas(cluster.layout):
            _transfer_leadership(cluster, name)
        cluster.restart_node(name)
