"""Adds hosts to a running deployment and removes them, in its map and in its plan."""

import re
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from qlease.cluster.certificates import update_gateway_certificate
from qlease.cluster.changes import DEFAULT_WAIT, ChangeWait, fetch_map, request_change, wait_for_members
from qlease.cluster.config import write_config
from qlease.cluster.deployment.files import ANSIBLE_INVENTORY_NAME, check_plan_directory
from qlease.cluster.deployment.inventory import normalize_host_name
from qlease.cluster.deployment.placement import (
    add_spare_hosts,
    forward_removed_replicas,
    list_gateway_hosts,
    list_known_hosts,
    vacate_host,
)
from qlease.cluster.directory import write_file_atomically
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.membership import declare_host_lost
from qlease.cluster.options import COORDINATOR_COUNTS
from qlease.model.errors import ConflictError, InvalidInputError
from qlease.protocol.cluster_map import ClusterMap


def add_hosts(
    cluster: ClusterHandle, names: Sequence[str], coordinator: int | None, wait: ChangeWait = DEFAULT_WAIT
) -> list[str]:
    """Add hosts to the map and the plan. Return the steps that are left to the admin."""
    check_plan_directory(cluster.directory, cluster.config)
    hosts = list(dict.fromkeys(map(normalize_host_name, names)))
    if coordinator is not None and not 0 <= coordinator < max(COORDINATOR_COUNTS):
        raise InvalidInputError(
            f"--coordinator is {coordinator}; it must be between 0 and {max(COORDINATOR_COUNTS) - 1}"
        )

    cluster.check_connection()
    edit_map = partial(add_spare_hosts, hosts=hosts, coordinator=coordinator)
    desired = edit_map(current := fetch_map(cluster))
    steps = _update_certificate(cluster, current, desired)
    request_change(cluster, f"add-host {' '.join(hosts)}", edit_map, wait)
    groups = ("workers",) if coordinator is None else ("coordinators", "gateways")
    return steps + _update_plan(cluster, added_hosts=dict.fromkeys(groups, hosts))


def remove_lost_host(cluster: ClusterHandle, name: str, wait: ChangeWait = DEFAULT_WAIT) -> list[str] | None:
    """Restore service without a host, and then remove it. Return None if no other host can take its nodes yet."""
    check_plan_directory(cluster.directory, cluster.config)
    cluster.check_connection()
    for warning in declare_host_lost(cluster, host := normalize_host_name(name), wait.timeout_s):
        wait.report_warning(warning)
    try:
        vacate_host(fetch_map(cluster), host)
    except ConflictError:
        return None
    return remove_host(cluster, name, wait)


def remove_host(cluster: ClusterHandle, name: str, wait: ChangeWait = DEFAULT_WAIT) -> list[str]:
    """Move the nodes of a host to others, and return the steps that are left to the admin."""
    check_plan_directory(cluster.directory, cluster.config)
    cluster.check_connection()
    host, current = normalize_host_name(name), fetch_map(cluster)
    if host not in current.list_hosts() and not _build_host_pattern(host).search(_read_inventory(cluster)):
        raise InvalidInputError(f"host {host} has no node in this cluster")
    moved_names = cluster.config.group_nodes_by_host().get(host, [])
    steps = _update_certificate(cluster, current, vacate_host(current, host))
    request_change(cluster, f"remove-host {host}", lambda cluster_map: vacate_host(cluster_map, host), wait)
    if not set(current.outgoing_replicas).isdisjoint(moved_names):
        wait_for_members(cluster, f"remove-host {host}", wait)
    steps += _update_plan(cluster, removed_host=host)
    # A spare's name now belongs to that of another host, which need not run.
    awaited_names = set(cluster.layout.list_node_names()).difference(cluster.layout.list_spares())
    cluster.wait_until_ready([name for name in moved_names if name in awaited_names], wait.timeout_s)
    return steps


def _update_certificate(cluster: ClusterHandle, current: ClusterMap, desired: ClusterMap) -> list[str]:
    old_hosts, new_hosts = list_gateway_hosts(current), list_gateway_hosts(desired)
    if update_gateway_certificate(cluster.directory, list_known_hosts(current), new_hosts):
        return []
    return [
        f"{cluster.directory.gateway_key_file} is your own; it must be valid for {host}"
        for host in sorted(new_hosts - old_hosts)
    ]


def _update_plan(
    cluster: ClusterHandle, added_hosts: dict[str, list[str]] | None = None, removed_host: str | None = None
) -> list[str]:
    """Write the seed addresses and the inventory, in which `added_hosts` has the hosts by group."""
    config, path = cluster.config, cluster.directory.path / ANSIBLE_INVENTORY_NAME
    layout = config.layout
    names = {*layout.list_node_names(), *(layout.origin or layout).list_node_names(), *layout.removed_replicas}
    addresses = {name: address for name, address in config.addresses.items() if name in names}
    if removed_host is not None:
        addresses |= forward_removed_replicas(config.cluster_map, removed_host)
    write_config(replace(config, addresses=addresses), cluster.directory.cluster_file)
    if not path.exists():
        return [f"{path} is missing; update your own inventory"]
    content = old_content = path.read_bytes()
    if removed_host is not None:
        content = _build_host_pattern(removed_host).sub(b"", content)
    for group, hosts in (added_hosts or {}).items():
        # A plain spare is listed already, but the playbooks choose its certificate and restart order by its groups.
        sections = re.findall(rb"(?ms)^\[%s\].*?(?=^\[|\Z)" % group.encode(), old_content)
        if new_hosts := [host for host in hosts if not any(map(_build_host_pattern(host).search, sections))]:
            content += "\n".join(["", f"[{group}]", *new_hosts, ""]).encode()
    write_file_atomically(path, content, path.stat().st_mode & 0o777)
    return []


def _read_inventory(cluster: ClusterHandle) -> bytes:
    path = cluster.directory.path / ANSIBLE_INVENTORY_NAME
    return path.read_bytes() if path.exists() else b""


def _build_host_pattern(host: str) -> re.Pattern[bytes]:
    return re.compile(rb"(?im)^[ \t]*%s(?=[\s:]|\Z).*\n?" % re.escape(host.encode()))
