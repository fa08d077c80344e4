"""Inspects and controls a cluster through its data directory."""

import contextlib
import shlex
import subprocess
import time
from collections.abc import Collection, Iterable
from typing import Final, Self

import msgspec

from qlease.cluster.config import (
    ClusterConfig,
    list_node_names,
    list_replica_groups,
    list_replicas,
    read_cached_map,
    read_cluster_file,
    read_config,
    store_cached_map,
)
from qlease.cluster.diagnostics.probe import GetLaterMap, GetNodeStatistics, NodeStatistics
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.group_markers import mark_group
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.queries import is_gateway_ready, query_nodes
from qlease.cluster.supervisor.control import ControlCommand, NotRunningError, ProcessStatus, send_command
from qlease.model.errors import ConflictError, QleaseError
from qlease.protocol import versions
from qlease.protocol.cluster_map import ClusterMap, decode_map
from qlease.protocol.layout import get_coordinator, get_group_name, get_role
from qlease.protocol.ledger_api import GetWorkerStatus, WorkerStatus
from qlease.protocol.outage import (
    StorageStatus,
    describe_group_outage,
    describe_storage_outage,
    describe_unwritable_disks,
    is_unwritable,
)
from qlease.protocol.ownership import Owner, merge_owners
from qlease.protocol.quorum import is_majority
from qlease.raft.inspection import needs_migration
from qlease.raft.messages import RecoveryStatus
from qlease.raft.service import GetRecoveryStatus, GetReplicaStatus, ReplicaStatus
from qlease.runtime.logs import read_exit_reason
from qlease.runtime.processes.controls import read_process_state
from qlease.runtime.runner import PROBE_PREFIX

QUERY_TIMEOUT_S: Final = 1.0
CONNECTION_TIMEOUT_S: Final = 2.0
POLL_INTERVAL_S: Final = 0.02
STOP_TIMEOUT_S: Final = 60.0
_MAX_ASKED_SPARE_COUNT: Final = 16
MAX_CRASH_COUNT: Final = 3
STORAGE_CHECK_INTERVAL_S: Final = 2.0


class StorageOutageError(QleaseError):
    """The nodes run, but their disks keep a group from serving until an operator acts."""


class NodeStatus(msgspec.Struct, frozen=True):
    """`pid` is None while the node is down or on another host. The `is_*` fields apply to replicas.

    `moved_to` is the node that runs a worker in place of its own. `wait_reason` is why a running replica has not
    joined its group.
    """

    name: str
    role: str
    coordinator: int | None
    pid: int | None
    data_directory: str
    is_leader: bool | None
    is_voter: bool | None
    is_reachable: bool | None
    host: str
    crash_count: int
    moved_to: str | None = None
    storage: StorageStatus | None = None
    wait_reason: str | None = None
    free_disk_bytes: int | None = None


class ClusterHandle:
    """A cluster, running or not. As a context manager, it stops the cluster on exit."""

    def __init__(self, directory: ClusterDirectory, supervisor: subprocess.Popen[bytes] | None = None) -> None:
        self.directory = directory
        self.data_directory = directory.path
        self.reload_config()
        self.ca_file = directory.ca_certificate_file if self.config.use_tls else None
        self._supervisor = supervisor
        self.exit_reasons: dict[str, str] = {}
        self._directory_argument = shlex.quote(str(self.data_directory)) if self.config.is_local else "DIR"

    def reload_config(self) -> None:
        """Read the cluster file and the cached map again, after a change."""
        self._set_config(read_config(self.directory.cluster_file))

    def use_map(self, cluster_map: ClusterMap) -> None:
        """Replace the cached map in this handle, but not in its file."""
        self._set_config(read_cluster_file(self.directory.cluster_file).with_map(cluster_map))

    def cache_map(self, cluster_map: ClusterMap) -> None:
        """Use `cluster_map`, which is authoritative, and store it if the directory is writable."""
        if cluster_map.identity != read_config(self.directory.cluster_file).cluster_map.identity:
            # No node reads the cache of a plan, which may be that of a deployment from before its restore.
            with contextlib.suppress(OSError):
                store_cached_map(self.directory, cluster_map, "equal" if self.directory.nodes.exists() else "any")
        self.use_map(cluster_map)

    def _set_config(self, config: ClusterConfig) -> None:
        self.config = config
        self.layout = config.layout
        self.urls = config.list_urls()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.stop()

    @property
    def admin_token(self) -> str:
        return self.directory.admin_token_file.read_text(encoding="utf-8-sig").strip()

    def get_processes(self) -> dict[str, ProcessStatus]:
        """Return this machine's node processes without contacting them. Raises `NotRunningError`."""
        return send_command(self.directory, ControlCommand("status")).nodes

    def check_protocol_version(self) -> None:
        """Raise `ConflictError` if this release cannot connect to this machine's nodes, or `NotRunningError`."""
        running_version = send_command(self.directory, ControlCommand("status")).protocol_version
        if not versions.is_supported(running_version, running_version):
            raise ConflictError(
                f"the running nodes use protocol version {running_version} and the installed release uses "
                f"{versions.describe_range()}; stop every node and then start them all "
                "(`cluster down`, then `cluster up`)"
            )

    def check_connection(self) -> None:
        """Raise `ConflictError` if the cluster runs, but this command would take all of its nodes for dead."""
        try:
            self.check_protocol_version()
        except NotRunningError:
            if self.config.is_local:
                raise
            if self._update_plan_map():
                return
            # A ready gateway has reached a leader of every group.
            gateways = self.layout.list_gateways()[: self.layout.coordinator_count]
            if any(is_gateway_ready(self.directory, self.config, name, QUERY_TIMEOUT_S) for name in gateways):
                raise ConflictError(
                    f"the cluster serves, but its nodes do not answer this command: they run a release without "
                    f"protocol version {versions.describe_range()}, have other credentials, or a firewall blocks "
                    "their ports"
                ) from None

    def query_replicas(self, names: Collection[str], timeout_s: float = QUERY_TIMEOUT_S) -> dict[str, ReplicaStatus]:
        """Return the status of the replicas `names` that answer, and mark a deployment's groups that have data."""
        statuses = query_nodes(self.directory, dict.fromkeys(names, GetReplicaStatus()), ReplicaStatus, timeout_s)
        for name, status in statuses.items():
            if status.applied_index and not self.config.is_local:
                mark_group(self.directory, self.config, name)
        return statuses

    def query_recovery_statuses(
        self, names: Collection[str], timeout_s: float = QUERY_TIMEOUT_S
    ) -> dict[str, RecoveryStatus]:
        """Return what the disks of those replicas in `names` show that answer, even if they wait."""
        return query_nodes(self.directory, dict.fromkeys(names, GetRecoveryStatus()), RecoveryStatus, timeout_s)

    def query_wait_reasons(self, names: Collection[str]) -> dict[str, str]:
        """Return why those of the replicas `names` that run have not joined their groups."""
        errors: dict[str, QleaseError] = {}
        requests = dict.fromkeys(names, GetReplicaStatus())
        query_nodes(self.directory, requests, ReplicaStatus, QUERY_TIMEOUT_S, errors=errors)
        return {name: error.message for name, error in errors.items() if isinstance(error, ConflictError)}

    def query_statistics(self, names: Collection[str], timeout_s: float = QUERY_TIMEOUT_S) -> dict[str, NodeStatistics]:
        """Return the transport counters of those nodes in `names` that answer."""
        requests = dict.fromkeys(names, GetNodeStatistics())
        return query_nodes(self.directory, requests, NodeStatistics, timeout_s, PROBE_PREFIX)

    def find_reachable_nodes(self, names: Collection[str], timeout_s: float = QUERY_TIMEOUT_S) -> set[str]:
        """Return those nodes in `names` that answer one of two queries."""
        reachable = set(self.query_statistics(names, timeout_s)) if names else set()
        if unanswered := [name for name in names if name not in reachable]:
            reachable.update(self.query_statistics(unanswered, timeout_s))
        return reachable

    def list_nodes(self) -> list[NodeStatus]:
        """Return every node. In a stopped cluster, no node has a `pid`."""
        processes = {}
        with contextlib.suppress(NotRunningError):
            processes = self.get_processes()
        pids = {name: process.pid for name, process in processes.items()}
        replicas = list_replicas(self.layout)
        queried_names = [name for name in replicas if pids.get(name) or not self.config.is_local]
        statuses = self.query_replicas(queried_names)
        wait_reasons = self.query_wait_reasons([name for name in queried_names if name not in statuses])
        leaders = self._find_leaders(statuses)
        moves = self._query_moves([name for name in self.layout.list_catalog_replicas() if name in statuses])
        return [
            NodeStatus(
                name=name,
                role=get_role(name),
                coordinator=get_coordinator(name),
                pid=pids.get(name),
                data_directory=str(self.directory.get_node_directory(name)),
                is_leader=name in leaders if name in replicas else None,
                is_voter=name in statuses and is_writable_voter(statuses[name]) if name in replicas else None,
                is_reachable=name in statuses if name in replicas else None,
                host=self.config.addresses[name].host,
                crash_count=processes[name].crash_count if name in processes else 0,
                moved_to=moves.get(name),
                storage=statuses[name].storage if name in statuses else None,
                wait_reason=wait_reasons.get(name),
                free_disk_bytes=statuses[name].free_disk_bytes if name in statuses else None,
            )
            for name in list_node_names(self.layout)
        ]

    def list_outages(self, nodes: Iterable[NodeStatus]) -> list[str]:
        """Return the cause and the remedy for each replica group that cannot elect a leader without an operator."""
        by_name = {node.name: node for node in nodes}
        storage_statuses = {name: node.storage for name, node in by_name.items()}
        wait_reasons = {name: node.wait_reason for name, node in by_name.items() if node.wait_reason}
        outages = []
        for group in list_replica_groups(self.layout):
            voter_flags = {name: bool(by_name[name].is_voter) for name in group if by_name[name].is_reachable}
            outage = describe_group_outage(group, voter_flags, self._directory_argument, storage_statuses, wait_reasons)
            if outage:
                outages.append(f"{get_group_name(group[0])} is unavailable: {outage}")
        return outages

    def start_node(self, name: str) -> None:
        """Start a node unless it is running. The call does not wait until the node serves."""
        if name in list_replicas(self.layout):
            IdentityChecker(self.directory, self.config).check_replica(name)
        send_command(self.directory, ControlCommand("start-node", name))

    def restart_node(self, name: str) -> None:
        """Stop and start a node in one command, so that it runs again even if the caller is killed."""
        send_command(self.directory, ControlCommand("restart-node", name))

    def stop_node(self, name: str) -> None:
        """Stop a node and wait for its exit. It stays down until `start_node`."""
        send_command(self.directory, ControlCommand("stop-node", name))

    def stop(self) -> None:
        """Stop every process of the cluster on this machine, and return when all have exited."""
        if self._supervisor is not None:
            self._supervisor.terminate()
            self._supervisor.wait()
            return
        try:
            pid = send_command(self.directory, ControlCommand("stop")).pid
        except NotRunningError:
            return
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while read_process_state(pid) not in "ZX":
            if time.monotonic() > deadline:
                raise QleaseError(f"supervisor process {pid} did not exit within {STOP_TIMEOUT_S:g} s")
            time.sleep(POLL_INTERVAL_S)

    def list_unwritable_replicas(self, names: Collection[str]) -> list[str]:
        statuses = self.query_replicas([name for name in list_replicas(self.layout) if name in names])
        return [name for name, status in statuses.items() if is_unwritable(status.storage)]

    def find_unready_nodes(self, names: Collection[str], skips_unwritable: bool = False) -> list[str]:
        """Return some nodes of `names` that do not serve yet, or an empty list if all do.

        A replica serves once it is a voter that can write, has applied its log, and its group has a leader.
        `skips_unwritable` omits one that cannot write, if a majority of its group serves.
        """
        for name in names:
            if get_role(name) == "gateway" and not is_gateway_ready(self.directory, self.config, name):
                return [name]
        groups = [group for group in list_replica_groups(self.layout) if not set(group).isdisjoint(names)]
        statuses = self.query_replicas([name for group in groups for name in group]) if groups else {}
        leaders = self._find_leaders(statuses)
        led_replicas = [name for group in groups if not leaders.isdisjoint(group) for name in group]
        ready = {name for name, status in statuses.items() if is_writable_voter(status) and not status.is_replaying}
        ready.intersection_update(led_replicas)
        for group in groups if skips_unwritable else ():
            if is_majority(ready, group):
                ready.update(name for name in group if name in statuses and is_unwritable(statuses[name].storage))
        ready.update(name for name in names if get_role(name) == "gateway")
        workers = {name: GetWorkerStatus() for name in names if get_role(name) == "worker"}
        ready.update(query_nodes(self.directory, workers, WorkerStatus, QUERY_TIMEOUT_S))
        stateless_roles = ("relay", "sampler", "scheduler", "spare")
        ready.update(self.query_statistics([name for name in names if get_role(name) in stateless_roles]))
        return [name for name in names if name not in ready]

    def wait_until_ready(
        self,
        names: Collection[str] | None = None,
        timeout_s: float = 120.0,
        skips_unwritable: bool = False,
        skips_exited: bool = False,
    ) -> None:
        """Return when the nodes in `names`, by default all, serve.

        A local cluster fails early on a lasting storage outage, or if a node stays down or keeps crashing. With
        `skips_exited`, such a node goes into `exit_reasons` instead, if the cluster can serve without it.
        """
        follows_map, names = names is None, list_node_names(self.layout) if names is None else names
        deadline = time.monotonic() + timeout_s
        first_crash_counts: dict[str, int] = {}
        exit_outages: list[str] = []
        storage_check_at, had_outage = time.monotonic() + STORAGE_CHECK_INTERVAL_S, False
        while unready_names := self.find_unready_nodes(names, skips_unwritable):
            if self.config.is_local:
                exit_reasons = self._find_exited_nodes(names, first_crash_counts)
                names = [name for name in names if name not in exit_reasons]
                self.exit_reasons |= exit_reasons
                for name, reason in exit_reasons.items():
                    if not (skips_exited and _get_function(name) in map(_get_function, names)):
                        raise QleaseError(reason)
            if self.config.is_local and time.monotonic() > storage_check_at:
                if (outages := self._list_storage_outages(names)) and had_outage:
                    raise StorageOutageError(". ".join(outages[:3]))
                if skips_exited and (exit_outages := self._list_exit_outages(names)) and had_outage:
                    raise QleaseError(". ".join(exit_outages[:3]))
                storage_check_at, had_outage = (
                    time.monotonic() + STORAGE_CHECK_INTERVAL_S,
                    bool(outages or exit_outages),
                )
            if time.monotonic() > deadline and self._is_migrating():
                deadline = time.monotonic() + timeout_s
            elif time.monotonic() > deadline:
                message = f"not ready after {timeout_s:g} s: {', '.join(unready_names[:10])}"
                if unwritable := self.list_unwritable_replicas(unready_names):
                    message += f"; {describe_unwritable_disks(unwritable)}"
                raise QleaseError(message)
            time.sleep(POLL_INTERVAL_S)
            # The catalog may finish a change that the last stop has interrupted.
            cached = read_cached_map(self.directory) if follows_map else None
            if cached is not None and cached.version > self.config.cluster_map.version:
                self.reload_config()
                names = [name for name in list_node_names(self.layout) if name not in self.exit_reasons]

    def _update_plan_map(self) -> bool:
        """Cache the latest map of the catalog's replicas, and return whether one has answered.

        A repair changes the map without this plan, and the catalog may have no leader. A spare outlasts the repairs.
        """
        request, spares = GetLaterMap(self.config.cluster_map.version), self.layout.list_spares()
        for names in (self.layout.list_catalog_replicas(), spares[-_MAX_ASKED_SPARE_COUNT:]):
            requests = dict.fromkeys(names, request)
            if answers := query_nodes(self.directory, requests, bytes, CONNECTION_TIMEOUT_S, PROBE_PREFIX):
                for encoded_map in filter(None, answers.values()):
                    with contextlib.suppress(OSError):
                        store_cached_map(self.directory, decode_map(encoded_map))
                self.reload_config()
                return True
        return False

    def _list_storage_outages(self, names: Collection[str]) -> list[str]:
        statuses = self.query_replicas(replicas := [name for name in list_replicas(self.layout) if name in names])
        storage_statuses = {name: status.storage for name, status in statuses.items()}
        # A replica that compares its data with its peers' has no recovery status yet.
        waiting_names = self.query_recovery_statuses([name for name in replicas if name not in statuses])
        return [f"{name} waits: {reason}" for name, reason in self.query_wait_reasons(waiting_names).items()] + [
            f"{get_group_name(group[0])} is unavailable: {outage}"
            for group in list_replica_groups(self.layout)
            if (outage := describe_storage_outage(group, storage_statuses, self._directory_argument))
        ]

    def _is_migrating(self) -> bool:
        """Return whether a local replica still converts its data. A stop would make it begin again."""
        processes = self.get_processes() if self.config.is_local else {}
        replicas = [name for name in list_replicas(self.layout) if name in processes and processes[name].pid]
        return any(needs_migration(self.directory.get_node_directory(name)) for name in replicas)

    def _list_exit_outages(self, awaited_names: Collection[str]) -> list[str]:
        """Describe each group whose `awaited_names` all answer, and need a replica that has exited."""
        outages = []
        for group in list_replica_groups(self.layout):
            reasons = [self.exit_reasons[name] for name in group if name not in awaited_names]
            statuses = self.query_replicas(names := [name for name in group if name in awaited_names and reasons])
            voters = [name for name, status in statuses.items() if status.is_voter]
            if reasons and len(statuses) == len(names) and not is_majority(voters, group):
                outages.append(f"{reasons[0]}; {get_group_name(group[0])} cannot elect a leader without it")
        return outages

    def _find_exited_nodes(self, names: Collection[str], first_crash_counts: dict[str, int]) -> dict[str, str]:
        """Return the last error of each of `names` that stays down or keeps crashing."""
        try:
            processes = self.get_processes()
        except NotRunningError:
            if self._supervisor is not None and self._supervisor.poll() is None:
                return {}
            raise QleaseError(f"the supervisor is not running: {self._read_last_error('supervisor')}") from None
        reasons = {}
        for name in names:
            # The supervisor may not have read the map that adds the node.
            process = processes.get(name, ProcessStatus(None, 0, True))
            crash_count = process.crash_count - first_crash_counts.setdefault(name, process.crash_count)
            if crash_count >= MAX_CRASH_COUNT or (process.pid is None and not process.is_restarting):
                reasons[name] = f"node {name} exited: {self._read_last_error(name)}"
        return reasons

    def _query_moves(self, catalog_replicas: Collection[str]) -> dict[str, str]:
        owners: dict[str, Owner] = {}
        for statistics in self.query_statistics(catalog_replicas).values():
            owners = merge_owners(owners, statistics.owners)
        return {worker: owner.node for worker, owner in owners.items() if owner.node != worker}

    def _find_leaders(self, statuses: dict[str, ReplicaStatus]) -> set[str]:
        """Return at most one leader per group: a deposed leader may not yet know of its successor."""
        claimants = (
            [name for name in group if name in statuses and statuses[name].is_leader]
            for group in list_replica_groups(self.layout)
        )
        return {max(names, key=lambda name: statuses[name].term) for names in claimants if names}

    def _read_last_error(self, name: str) -> str:
        path = self.directory.get_log_file(name)
        return f"{read_exit_reason(path)[:500]} (log: {path})"


def _get_function(name: str) -> str:
    """Return a key that the nodes share which can do the work of node `name`."""
    role = get_role(name)
    return get_group_name(name) if role in ("catalog", "ledger") else "worker" if role == "spare" else role


def is_writable_voter(status: ReplicaStatus) -> bool:
    return status.is_voter and not is_unwritable(status.storage)
