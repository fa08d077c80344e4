"""Decides when the replicas of a dead host move to a spare host. It does no I/O. See journal/membership.md."""

from collections.abc import Mapping, Sequence
from typing import Final

from msgspec.structs import replace

from qlease.cluster.deployment.placement import allocate_address, list_gateway_hosts
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import get_coordinator, get_group_name, get_role
from qlease.protocol.map_edits import replace_members
from qlease.protocol.quorum import MembershipStatus, get_failure_domain

# While several hosts with replicas are silent, the likely cause is a partition or an outage that will end.
OUTAGE_DELAY_FACTOR: Final = 12


def plan_repair(
    cluster_map: ClusterMap, silences_s: Mapping[str, float], groups: Mapping[str, MembershipStatus]
) -> ClusterMap | None:
    """Return the map that replaces the replicas of one host, if that is due.

    `silences_s` has how long each silent node has been so. `groups` has the report of each group's leader.
    """
    layout, nodes_by_host = cluster_map.layout, _group_by_host(cluster_map, cluster_map.list_node_names())
    replicas_by_host = _group_by_host(cluster_map, layout.list_replicas())
    host_silences_s = {host: min(silences_s.get(name, 0) for name in names) for host, names in nodes_by_host.items()}
    learners = (name for group in groups.values() for name in group.learners if name not in silences_s)
    if any(learners) or not groups.keys() >= set(map(get_group_name, layout.list_replicas())):
        return None
    # A group has removed any other replica of the layout, because an operator declared it lost.
    members = {name for group in groups.values() for name in group.target}
    reached_members = members.difference(*(group.unreachable for group in groups.values()))
    silent_count = sum(bool(host_silences_s[host] and members & {*names}) for host, names in replicas_by_host.items())
    delay_s = layout.settings.repair_after_s * (OUTAGE_DELAY_FACTOR if silent_count > 1 else 1)
    idle_hosts = [
        host
        for host, names in nodes_by_host.items()
        if not host_silences_s[host] and all(get_role(name) == "spare" for name in names)
    ]
    for host, names in replicas_by_host.items():
        if not host_silences_s[host]:
            if removed_names := [name for name in names if name not in members]:
                return _replace_replicas(cluster_map, removed_names, host)
        elif members.isdisjoint(names) or (0 < delay_s <= host_silences_s[host] and reached_members.isdisjoint(names)):
            for domain in (get_coordinator(names[0]), None):
                for spare_host in (item for item in idle_hosts if cluster_map.hosts.get(item) == domain):
                    moved_map = _move_services(cluster_map, nodes_by_host[host], spare_host)
                    return _replace_replicas(moved_map, names, spare_host)
    return None


def _group_by_host(cluster_map: ClusterMap, names: Sequence[str]) -> dict[str, list[str]]:
    names_by_host: dict[str, list[str]] = {}
    for name in filter(cluster_map.addresses.__contains__, names):
        names_by_host.setdefault(cluster_map.addresses[name].host, []).append(name)
    return names_by_host


def _move_services(cluster_map: ClusterMap, names: Sequence[str], host: str) -> ClusterMap:
    """A gateway needs a host that its certificate names. Workers have their own failover.

    The replicas of a shard that is being added move too. They keep their names, because their group may be unfounded.
    """
    addresses, has_certificate = dict(cluster_map.addresses), host in list_gateway_hosts(cluster_map)
    added_replicas = set(cluster_map.target_layout.list_replicas()).difference(cluster_map.layout.list_replicas())
    for name in names:
        role = get_role(name)
        if (
            role in ("relay", "sampler", "scheduler")
            or (role == "gateway" and has_certificate)
            or name in added_replicas
        ):
            addresses[name] = allocate_address(addresses, name, host)
    return replace(cluster_map, addresses=addresses)


def _replace_replicas(cluster_map: ClusterMap, names: Sequence[str], host: str) -> ClusterMap:
    repaired, addresses = replace_members(cluster_map, names), dict(cluster_map.addresses)
    domains = set(map(get_failure_domain, names))
    for name in repaired.layout.list_replicas():
        if get_failure_domain(name) in domains:
            addresses[name] = allocate_address(addresses, name, host)
    return replace(repaired, addresses=addresses)
