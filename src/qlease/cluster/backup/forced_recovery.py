"""Runs `raft.forced_recovery` on the groups of a real cluster."""

import contextlib
import socket
import time
from collections.abc import Collection, Mapping, Sequence
from types import NoneType
from typing import Final

from msgspec.structs import replace

from qlease.cluster.changes import fetch_map
from qlease.cluster.diagnostics.probe import RestartProcess
from qlease.cluster.handle import QUERY_TIMEOUT_S, ClusterHandle
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.map_copies import choose_map_copy, impose_map, query_map_copies
from qlease.cluster.queries import query_nodes
from qlease.cluster.supervisor.control import NotRunningError, ProcessStatus
from qlease.migrations.cluster.log_comparison import Verdict
from qlease.model.errors import ConflictError, QleaseError, UnavailableError
from qlease.model.time_units import MILLISECOND
from qlease.protocol.cluster_map import Address
from qlease.protocol.layout import get_group_name
from qlease.raft.forced_recovery import ForcedRecovery
from qlease.raft.messages import RecoveryOrder, RecoveryStatus
from qlease.runtime.runner import PROBE_PREFIX
from qlease.storage.superblock import LEGACY_HISTORY, StartAction, draw_id

# A start reads and replays the whole log, so this is as long as `cluster up` waits.
START_TIMEOUT_S: Final = 120.0
ORDER_TIMEOUT_S: Final = 30.0
NODE_START_TIMEOUT_S: Final = 10.0
# A salvage copies every record of the replica. The command can be repeated after this timeout.
SALVAGE_TIMEOUT_S: Final = 3600.0
POLL_INTERVAL_S: Final = 0.1
RESTART_REQUEST_TIMEOUT_S: Final = 5.0


def force_recovery(cluster: ClusterHandle, problems: list[str]) -> list[str]:
    """Give each group without a leader a new history on its running replicas, on any host. Return their names.

    This MAY LOSE ACKNOWLEDGED DATA: an entry is lost if only absent replicas have it. `problems` gets the reason for
    each group that could not be recovered.
    """
    cluster.check_connection()
    forced_names: list[str] = []
    timeout_ns = round(cluster.layout.settings.election_timeout_ms * MILLISECOND)
    catalog_history_id = draw_id()
    _settle_map(cluster, catalog_history_id)
    for index, group in enumerate(cluster.config.cluster_map.list_replica_groups()):
        try:
            statuses = _wait_for_running_replicas(cluster, group)
            if not _has_leader(statuses):
                # A replica that a change removes may still have the best log.
                members = [name for name in group if name in statuses or name in cluster.layout.list_replicas()]
                is_shard = index > 0
                history_id = draw_id() if is_shard else catalog_history_id
                recovery = ForcedRecovery(members, statuses, history_id, timeout_ns, may_become_empty=is_shard)
                _run_recovery(cluster, recovery, statuses)
                forced_names += recovery.participants
        except ConflictError as error:
            problems.append(f"{get_group_name(group[0])} was not recovered, because {error.message}")
    return forced_names


def restart_workers(cluster: ClusterHandle) -> list[str]:
    """Restart every worker and spare, on any host, and return those that did not answer.

    After a forced recovery, they remember log indices and runs that the group has lost, and would ignore its grants.
    """
    names = cluster.layout.list_workers() + cluster.layout.list_spares()
    requests = dict.fromkeys(names, RestartProcess())
    restarted = query_nodes(cluster.directory, requests, NoneType, RESTART_REQUEST_TIMEOUT_S, PROBE_PREFIX)
    return [name for name in names if name not in restarted]


def _settle_map(cluster: ClusterHandle, history_id: int) -> None:
    """Use the catalog's map. Without a leader, give the nodes their best copy as the first map of `history_id`.

    The recovered log may lack maps that the shards have acted on. Its leader commits a cached one of its own history.
    """
    if _has_leader(cluster.query_recovery_statuses(cluster.config.cluster_map.list_replica_groups()[0])):
        with contextlib.suppress(UnavailableError):
            fetch_map(cluster)
            return
    if (chosen := choose_map_copy(copies := query_map_copies(cluster), cluster.config.cached_map)) is None:
        return
    version = 1 + max(item.version for item in (cluster.config.cluster_map, *copies.values()) if item)
    cluster.cache_map(cluster_map := replace(chosen, version=version, history_id=history_id))
    names = [*copies, *query_map_copies(cluster).keys() - copies.keys()]
    catalog = cluster_map.list_replica_groups()[0]
    if silent_names := impose_map(cluster, names, cluster_map, ORDER_TIMEOUT_S).intersection(catalog):
        raise ConflictError(f"{', '.join(sorted(silent_names))} did not store the cluster map; repeat this command")
    # A host that lacked the map starts its replicas now.
    informed_names = {name for name, item in copies.items() if item and item.identity == chosen.identity}
    hosts = {cluster.config.addresses[name].host for name in names if name not in informed_names}
    awaited_names = [name for name in cluster.layout.list_replicas() if cluster.config.addresses[name].host in hosts]
    deadline = time.monotonic() + NODE_START_TIMEOUT_S
    while len(cluster.query_statistics(awaited_names)) < len(awaited_names) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)


def _has_leader(statuses: Mapping[str, RecoveryStatus]) -> bool:
    return any(status.has_leader for status in statuses.values())


def _wait_for_running_replicas(cluster: ClusterHandle, group: Sequence[str]) -> dict[str, RecoveryStatus]:
    """Return the statuses once the group has a leader, or each member that is known to run has answered."""
    started_at = time.monotonic()
    while True:
        statuses = cluster.query_recovery_statuses(group)
        if _has_leader(statuses):
            return statuses
        silent_names = [name for name in group if name not in statuses]
        processes, unverified_names = _get_local_processes(cluster), cluster.query_wait_reasons(silent_names)
        for name in unverified_names:
            if name not in processes:
                raise ConflictError(f"{name} waits to have its data verified; run this command on its host first")
            history_ids = (item.parent_history_id or item.history_id for item in statuses.values() if not item.is_blank)
            verdict = Verdict("verified", history_id=next(history_ids, LEGACY_HISTORY))
            IdentityChecker(cluster.directory, cluster.config).apply_verdict(name, verdict)
        running_names = [
            name
            for name in silent_names
            if (processes[name].pid if name in processes else _is_listening(cluster.config.addresses[name]))
        ]
        if not running_names:
            return statuses
        if time.monotonic() - started_at > START_TIMEOUT_S:
            raise ConflictError(
                f"{running_names[0]} runs but does not answer, and may have the most recent log. Repeat this once it "
                "has started, or after `cluster stop-node` on its host"
            )
        time.sleep(POLL_INTERVAL_S)


def _is_listening(address: Address) -> bool:
    """The kernel accepts a connection even while the process is too slow to answer."""
    with contextlib.suppress(OSError), socket.create_connection((address.host, address.port), QUERY_TIMEOUT_S):
        return True
    return False


def _run_recovery(cluster: ClusterHandle, recovery: ForcedRecovery, statuses: Mapping[str, RecoveryStatus]) -> None:
    first_processes, changed_at = _get_local_processes(cluster), time.monotonic()
    previous_orders: dict[str, RecoveryOrder] = {}
    salvaging_names: set[str] = set()
    while True:
        orders = recovery.advance(statuses, time.monotonic_ns())
        if recovery.is_finished:
            return
        salvaging_names.update(name for name, order in orders.items() if order.action == StartAction.SALVAGE)
        is_salvaging = not salvaging_names.issubset(statuses) or any(order.source_names for order in orders.values())
        if orders != previous_orders:
            changed_at, previous_orders = time.monotonic(), orders
        elif time.monotonic() - changed_at > (SALVAGE_TIMEOUT_S if is_salvaging else ORDER_TIMEOUT_S):
            raise ConflictError(f"{', '.join(recovery.list_unfinished_names())} did not finish; repeat this command")
        query_nodes(cluster.directory, orders, NoneType, QUERY_TIMEOUT_S)
        time.sleep(POLL_INTERVAL_S)
        statuses = cluster.query_recovery_statuses(recovery.participants)
        _check_processes(cluster, recovery.participants, first_processes)


def _check_processes(
    cluster: ClusterHandle, names: Collection[str], first_processes: Mapping[str, ProcessStatus]
) -> None:
    for name, process in _get_local_processes(cluster).items():
        is_down = process.pid is None and not process.is_restarting
        if name in names and (is_down or process.crash_count > first_processes[name].crash_count):
            raise QleaseError(f"{name} exited during the recovery: see {cluster.directory.get_log_file(name)}")


def _get_local_processes(cluster: ClusterHandle) -> dict[str, ProcessStatus]:
    try:
        return cluster.get_processes()
    except NotRunningError:
        return {}
