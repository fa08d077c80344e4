"""Elects the first leaders of a new deployment although some of its hosts are missing."""

import fcntl
import time
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from types import NoneType
from typing import Final

import msgspec

from qlease.cluster.config import list_replica_groups, list_replicas
from qlease.cluster.directory import write_file_atomically
from qlease.cluster.group_markers import MARKER_DIRECTORY, is_group_marked
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.queries import query_nodes
from qlease.model.errors import ConflictError, InvalidInputError, QleaseError
from qlease.protocol.layout import get_group_name
from qlease.raft.bootstrap import build_founding_orders, choose_founders
from qlease.raft.messages import RecoveryOrder, RecoveryStatus
from qlease.raft.service import ReplicaStatus
from qlease.storage.superblock import Status

QUERY_TIMEOUT_S: Final = 3.0
POLL_INTERVAL_S: Final = 0.5

Groups = Mapping[str, Sequence[str]]


class _FoundersFile(msgspec.Struct):
    """For each decided group, named by its first member, the incarnation of each founder."""

    founders: dict[str, dict[str, int]]
    format_version: int = 1


def initialize_cluster(cluster: ClusterHandle, timeout_s: float, is_declared_new: bool) -> None:
    """Return when every group has a leader. Each group gets at most one set of founders from this directory.

    Empty hosts of a deployment that is being restored equal those of a new one, so only the operator can tell them
    apart while some host is silent. Without `is_declared_new`, this raises `ConflictError` if that matters.
    """
    directory = cluster.directory
    if not directory.admin_token_file.is_file():
        raise InvalidInputError(f"{directory.path} has no admin.token; pass the output directory of `cluster plan`")
    groups: Groups = {members[0]: members for members in list_replica_groups(cluster.layout)}
    deadline = time.monotonic() + timeout_s
    with directory.admin_token_file.open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        while True:
            query_nodes(directory, _decide_founders(cluster, groups, is_declared_new), NoneType, QUERY_TIMEOUT_S)
            time.sleep(POLL_INTERVAL_S)
            names = [name for members in groups.values() for name in members]
            statuses = cluster.query_replicas(names, QUERY_TIMEOUT_S)
            leaders = {name for name, status in statuses.items() if status.is_leader}
            groups = {group: members for group, members in groups.items() if leaders.isdisjoint(members)}
            if not groups:
                return
            if time.monotonic() > deadline:
                raise QleaseError(_describe_failure(cluster, groups, statuses, timeout_s))


def _decide_founders(cluster: ClusterHandle, groups: Groups, is_declared_new: bool) -> dict[str, RecoveryOrder]:
    """Store the founders of the undecided `groups`, and return the order for every founder of `groups`."""
    path, stored = cluster.directory.founders_file, _FoundersFile({})
    if path.exists():
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=_FoundersFile)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path} is corrupt: {error}") from None
    undecided = {group: members for group, members in groups.items() if group not in stored.founders}
    if decisions := choose_founders(undecided, partial(_query_candidates, cluster)):
        if not is_declared_new:
            _check_every_host_answers(cluster, decisions)
        stored.founders |= decisions
        write_file_atomically(path, msgspec.json.encode(stored))
    orders = (build_founding_orders(members, stored.founders.get(group, {})) for group, members in groups.items())
    return {name: order for group_orders in orders for name, order in group_orders.items()}


def _check_every_host_answers(cluster: ClusterHandle, decisions: Mapping[str, Mapping[str, int]]) -> None:
    silent_names = set(list_replicas(cluster.layout)).difference(_query_disks(cluster))
    if silent_names and any(decisions.values()):
        hosts = sorted({cluster.config.addresses[name].host for name in silent_names})
        raise ConflictError(
            f"no answer from {', '.join(hosts[:20])}, which may hold restored or earlier data of this deployment. "
            "Start those hosts. If the deployment has never served, repeat this command with --assume-new"
        )


def _query_candidates(cluster: ClusterHandle, names: Collection[str]) -> dict[str, ReplicaStatus]:
    """Omit the replicas in term 0 whose group may have a history already."""
    statuses = cluster.query_replicas(names, QUERY_TIMEOUT_S)
    if all(status.term for status in statuses.values()):
        return statuses
    disks = _query_disks(cluster)
    unknown_groups = {get_group_name(name) for name in statuses if name not in disks}
    is_new = _find_deployment_history(cluster, disks) is None
    return {
        name: status
        for name, status in statuses.items()
        if status.term or (is_new and get_group_name(name) not in unknown_groups and not _find_history(cluster, name))
    }


def _query_disks(cluster: ClusterHandle) -> dict[str, RecoveryStatus]:
    return cluster.query_recovery_statuses(list_replicas(cluster.layout), QUERY_TIMEOUT_S)


def _find_history(cluster: ClusterHandle, replica_name: str) -> str | None:
    """Return the plan's evidence, if any, that the group of `replica_name` is not new."""
    if is_group_marked(cluster.directory, cluster.config, replica_name):
        return f"{cluster.directory.path / MARKER_DIRECTORY} shows that {get_group_name(replica_name)} was founded"
    return None


def _find_deployment_history(cluster: ClusterHandle, disks: Mapping[str, RecoveryStatus]) -> str | None:
    """Return the evidence, if any, of lost data or a restore. That concerns every group."""
    for name, disk in disks.items():
        if disk.is_erased or disk.status == Status.RESTORED or disk.restored_member_ids:
            return f"{name} was {'erased' if disk.is_erased else 'restored'}"
    catalog = cluster.layout.list_catalog_replicas()
    return (
        _find_history(cluster, catalog[0]) if all(disks[name].is_blank for name in catalog if name in disks) else None
    )


def _describe_failure(cluster: ClusterHandle, groups: Groups, running_names: Collection[str], timeout_s: float) -> str:
    missing_names = [name for members in groups.values() for name in members if name not in running_names]
    history = _find_history(cluster, next(iter(groups))) or _find_deployment_history(cluster, _query_disks(cluster))
    return (
        f"no leader after {timeout_s:g} s in the groups of {', '.join(list(groups)[:10])}; "
        f"no answer from {', '.join(missing_names[:20]) or '-'}. "
        + (f"The deployment is not new, or not known to be: {history}. " if history else "")
        + "A new group needs a majority of its replicas. One that has had a leader before and has restarted needs all"
    )
