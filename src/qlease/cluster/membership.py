"""What an operator's commands check before they change the members of the groups, and `remove-host --lost`."""

import time
from collections.abc import Collection, Iterator
from types import NoneType
from typing import Final

from qlease.cluster.handle import QUERY_TIMEOUT_S, ClusterHandle
from qlease.cluster.queries import query_nodes
from qlease.model.errors import ConflictError, QleaseError
from qlease.protocol.layout import Layout, get_group_name, get_role
from qlease.protocol.quorum import count_majority, is_majority
from qlease.raft.service import DeclareLost, ReplicaStatus

POLL_INTERVAL_S: Final = 0.2
# A replica that has not answered for this long is reported as missing.
SILENCE_TIMEOUT_S: Final = 10.0


def describe_tolerance_change(old_count: int, new_count: int) -> str:
    old_tolerance, new_tolerance = (count - count_majority(count) for count in (old_count, new_count))
    return f"The number of coordinators that may fail at once falls from {old_tolerance} to {new_tolerance}."


def check_remaining_replicas(cluster: ClusterHandle, layout: Layout) -> None:
    """Refuse to shrink to `layout` while one of its replicas is down, which the smaller group might not survive."""
    names = [name for name in layout.list_replicas() if name in cluster.layout.list_replicas()]
    statuses = cluster.query_replicas(names, SILENCE_TIMEOUT_S)
    if missing_names := [name for name in names if name not in statuses or not statuses[name].is_voter]:
        raise ConflictError(
            f"{', '.join(missing_names[:10])} would remain, but are down or catching up; start or replace them before "
            f"you shrink to {layout.coordinator_count} coordinators"
        )


def declare_host_lost(cluster: ClusterHandle, host: str, timeout_s: float) -> Iterator[str]:
    """Remove the replicas of `host` from their groups, which need no leader. Yield the cost before it is incurred."""
    if answers := cluster.query_statistics(cluster.config.group_nodes_by_host().get(host, [])):
        raise ConflictError(f"host {host} is not lost: {min(answers)} answers. Remove it without --lost")
    # A replica that the map has replaced may still be a member.
    lost_names = [
        name
        for name, address in cluster.config.addresses.items()
        if address.host == host and get_role(name) in ("catalog", "ledger")
    ]
    groups = [
        group
        for group in cluster.config.cluster_map.list_replica_groups()
        if get_group_name(group[0]) in map(get_group_name, lost_names)
    ]
    names = [name for group in groups for name in group if name not in lost_names]
    statuses = cluster.query_replicas(names)
    if counts := [_count_remaining_voters(name, status, lost_names) for name, status in statuses.items()]:
        yield f"Until {host} is replaced: {describe_tolerance_change(min(counts) + 1, min(counts))}"
    started_at = time.monotonic()
    while groups := [group for group in groups if not any(_has_removed(statuses.get(n), lost_names) for n in group)]:
        waited_s = time.monotonic() - started_at
        leaderless = (group for group in groups if not any(statuses[n].leader for n in group if n in statuses))
        silent_names = [name for group in leaderless for name in group if name in names and name not in statuses]
        if silent_names and waited_s > SILENCE_TIMEOUT_S:
            if reasons := cluster.query_wait_reasons(silent_names):
                raise ConflictError(
                    f"{min(reasons)} waits: {reasons[min(reasons)]}. A replica that has not joined its group cannot "
                    f"declare {host} lost; use `cluster replace-host` or `cluster force-recovery`"
                )
            raise ConflictError(
                f"{host} is declared lost, but {', '.join(silent_names[:10])} do not answer either; start their hosts, "
                "or declare those lost too, and then repeat this command"
            )
        if waited_s > timeout_s:
            raise QleaseError(f"{get_group_name(groups[0][0])} has not removed its replica: see `cluster status`")
        query_nodes(cluster.directory, dict.fromkeys(statuses, DeclareLost(lost_names)), NoneType, QUERY_TIMEOUT_S)
        time.sleep(POLL_INTERVAL_S)
        statuses = cluster.query_replicas(names)


def _count_remaining_voters(name: str, status: ReplicaStatus, lost_names: Collection[str]) -> int:
    voters = status.membership.voters if status.membership else ()
    remaining_names = [voter for voter in voters if voter not in lost_names]
    if status.applied_index and not is_majority(remaining_names, voters):
        raise ConflictError(
            f"{get_group_name(name)} would keep no majority of {', '.join(voters)}; restore a backup, or move the host "
            "with `cluster replace-host` and run `cluster force-recovery`"
        )
    return len(remaining_names)


def _has_removed(status: ReplicaStatus | None, lost_names: Collection[str]) -> bool:
    """Return whether `status` is that of a leader whose log has no lost member left."""
    if status is None or status.membership is None or not status.is_leader:
        return False
    return {*status.membership.voters, *status.membership.learners}.isdisjoint(lost_names)
