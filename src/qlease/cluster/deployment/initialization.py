"""Elects the first leaders of a new deployment although some of its hosts are missing."""

import fcntl
import time
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from typing import Final

import msgspec

from qlease.cluster.backup.partial_restore import GetDataOrigin, OriginReport
from qlease.cluster.config import get_group_name, list_replica_groups, list_replicas
from qlease.cluster.directory import write_file_atomically
from qlease.cluster.group_markers import MARKER_DIRECTORY, GetCatalogMarker, is_group_marked, list_witnesses
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.queries import query_nodes
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.raft.bootstrap import choose_founders
from qlease.raft.service import ConfirmFounder, ReplicaStatus
from qlease.runtime.runner import PROBE_PREFIX

QUERY_TIMEOUT_S: Final = 3.0
POLL_INTERVAL_S: Final = 0.5

Groups = Mapping[str, Sequence[str]]


class _FoundersFile(msgspec.Struct):
    """For each decided group, named by its first member, the incarnation of each founder."""

    founders: dict[str, dict[str, int]]
    format_version: int = 1


def initialize_cluster(cluster: ClusterHandle, timeout_s: float) -> None:
    """Return when every group has a leader. Each group gets at most one set of founders from this directory."""
    directory = cluster.directory
    if not directory.admin_token_file.is_file():
        raise InvalidInputError(f"{directory.path} has no admin.token; pass the output directory of `cluster plan`")
    groups: Groups = {members[0]: members for members in list_replica_groups(cluster.layout)}
    deadline = time.monotonic() + timeout_s
    with directory.admin_token_file.open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        while True:
            requests = {name: ConfirmFounder(value) for name, value in _decide_founders(cluster, groups).items()}
            query_nodes(directory, requests, bool, QUERY_TIMEOUT_S)
            time.sleep(POLL_INTERVAL_S)
            names = [name for members in groups.values() for name in members]
            statuses = cluster.query_replicas(names, QUERY_TIMEOUT_S)
            leaders = {name for name, status in statuses.items() if status.is_leader}
            groups = {group: members for group, members in groups.items() if leaders.isdisjoint(members)}
            if not groups:
                return
            if time.monotonic() > deadline:
                raise QleaseError(_describe_failure(cluster, groups, statuses, timeout_s))


def list_missing_hosts(cluster: ClusterHandle) -> list[str]:
    """Return the hosts of the replicas that do not answer."""
    names = set(list_replicas(cluster.layout)).difference(_query_origins(cluster))
    return sorted({cluster.config.addresses[name].host for name in names})


def _decide_founders(cluster: ClusterHandle, groups: Groups) -> dict[str, int]:
    """Store the founders of the undecided `groups`, and return the incarnation of every founder of `groups`."""
    path, stored = cluster.directory.founders_file, _FoundersFile({})
    if path.exists():
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=_FoundersFile)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path} is corrupt: {error}") from None
    undecided = {group: members for group, members in groups.items() if group not in stored.founders}
    if decisions := choose_founders(undecided, partial(_query_candidates, cluster)):
        stored.founders |= decisions
        write_file_atomically(path, msgspec.json.encode(stored))
    return {name: value for group in groups for name, value in stored.founders.get(group, {}).items()}


def _query_candidates(cluster: ClusterHandle, names: Collection[str]) -> dict[str, ReplicaStatus]:
    """Omit the replicas in term 0 whose group may have a history already."""
    statuses = cluster.query_replicas(names, QUERY_TIMEOUT_S)
    if all(status.term for status in statuses.values()):
        return statuses
    origins = _query_origins(cluster)
    unknown_groups = {get_group_name(name) for name in statuses if name not in origins}
    is_new = _find_deployment_history(cluster, origins) is None
    return {
        name: status
        for name, status in statuses.items()
        if status.term or (is_new and get_group_name(name) not in unknown_groups and not _find_history(cluster, name))
    }


def _query_origins(cluster: ClusterHandle) -> dict[str, str]:
    """A restored replica that waits for its peers answers this probe, but no `GetReplicaStatus`."""
    requests = dict.fromkeys(list_replicas(cluster.layout), GetDataOrigin())
    reports = query_nodes(cluster.directory, requests, OriginReport, QUERY_TIMEOUT_S, PROBE_PREFIX)
    return {name: report.origin for name, report in reports.items()}


def _find_history(cluster: ClusterHandle, replica_name: str) -> str | None:
    """Return the plan's evidence, if any, that the group of `replica_name` is not new."""
    if is_group_marked(cluster.directory, cluster.config, replica_name):
        return f"{cluster.directory.path / MARKER_DIRECTORY} shows that {get_group_name(replica_name)} was founded"
    return None


def _find_deployment_history(cluster: ClusterHandle, origins: Mapping[str, str]) -> str | None:
    """Return the evidence, if any, of lost data or a restore. That concerns every group."""
    for name, origin in origins.items():
        if origin in ("backup", "erased"):
            return f"{name} was {'restored' if origin == 'backup' else 'erased'}"
    if not (path := cluster.directory.marker_support_file).exists():
        return (
            "the plan is of release 0.5.0 or earlier, which recorded no start. If the deployment has never served, "
            f"create the empty file {path}"
        )
    catalog = cluster.layout.list_catalog_replicas()
    if all(origins.get(name) != "other" for name in catalog):
        if history := _find_history(cluster, catalog[0]):
            return history
        requests = dict.fromkeys(list_witnesses(cluster.config), GetCatalogMarker())
        for name, is_marked in query_nodes(cluster.directory, requests, bool, QUERY_TIMEOUT_S, PROBE_PREFIX).items():
            if is_marked:
                return f"the host of {name} has seen a catalog with data, which no running replica has"
    return None


def _describe_failure(cluster: ClusterHandle, groups: Groups, running_names: Collection[str], timeout_s: float) -> str:
    missing_names = [name for members in groups.values() for name in members if name not in running_names]
    history = _find_history(cluster, next(iter(groups))) or _find_deployment_history(cluster, _query_origins(cluster))
    return (
        f"no leader after {timeout_s:g} s in the groups of {', '.join(list(groups)[:10])}; "
        f"no answer from {', '.join(missing_names[:20]) or '-'}. "
        + (f"The deployment is not new, or not known to be: {history}. " if history else "")
        + "A new group needs a majority of its replicas. One that has had a leader before and has restarted needs all"
    )
