"""Adds hosts to a running deployment and removes them, in its map and in its plan."""

import re
from collections.abc import Sequence

from msgspec.structs import replace

from qlease.cluster.certificates import update_gateway_certificate
from qlease.cluster.changes import DEFAULT_WAIT, ChangeWait, fetch_map, request_change
from qlease.cluster.config import write_config
from qlease.cluster.deployment.files import ANSIBLE_INVENTORY_NAME, check_plan_directory
from qlease.cluster.deployment.inventory import normalize_host_name
from qlease.cluster.deployment.placement import allocate_address, list_gateway_hosts, place_new_nodes
from qlease.cluster.directory import write_file_atomically
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.membership import declare_host_lost
from qlease.cluster.options import COORDINATOR_COUNTS
from qlease.model.errors import ConflictError, InvalidInputError
from qlease.protocol.cluster_map import ClusterMap


def add_hosts(
    cluster: ClusterHandle, names: Sequence[str], coordinator: int | None, wait: ChangeWait = DEFAULT_WAIT
) -> list[str]:
    """Give each host a spare, through which it gets the map. Return the steps that are left to the admin."""
    check_plan_directory(cluster.directory, cluster.config)
    hosts = list(dict.fromkeys(map(normalize_host_name, names)))
    if coordinator is not None and not 0 <= coordinator < max(COORDINATOR_COUNTS):
        raise InvalidInputError(
            f"--coordinator is {coordinator}; it must be between 0 and {max(COORDINATOR_COUNTS) - 1}"
        )

    def edit_map(current: ClusterMap) -> ClusterMap:
        addresses, spare_count, known_hosts = dict(current.addresses), current.layout.spare_count, current.list_hosts()
        for host in hosts:
            if host not in known_hosts:
                addresses[f"spare-{spare_count}"] = allocate_address(addresses, f"spare-{spare_count}", host)
                spare_count += 1
            elif host not in current.hosts or current.hosts[host] != coordinator:
                raise ConflictError(f"host {host} is in the cluster already")
        layout = replace(current.layout, spare_count=spare_count)
        return replace(
            current, layout=layout, addresses=addresses, hosts=current.hosts | dict.fromkeys(hosts, coordinator)
        )

    cluster.check_connection()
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
        _vacate_host(fetch_map(cluster), host)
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
    steps = _update_certificate(cluster, current, _vacate_host(current, host))
    request_change(cluster, f"remove-host {host}", lambda cluster_map: _vacate_host(cluster_map, host), wait)
    steps += _update_plan(cluster, removed_host=host)
    cluster.wait_until_ready([name for name in moved_names if name in cluster.layout.list_node_names()], wait.timeout_s)
    return steps


def _vacate_host(current: ClusterMap, host: str) -> ClusterMap:
    """Remove the spares of `host`, whose numbers the last spares take, replace its replicas, and move the rest."""
    addresses, spares = dict(current.addresses), current.layout.list_spares()
    remaining = [name for name in spares if addresses[name].host != host]
    kept_names = spares[: len(remaining)]
    free_names = [name for name in kept_names if name not in remaining]
    for new_name, old_name in zip(free_names, [name for name in remaining if name not in kept_names], strict=True):
        addresses[new_name] = allocate_address(addresses, new_name, addresses[old_name].host)
    hosts = {name: domain for name, domain in current.hosts.items() if name != host}
    replicas = [name for name in current.layout.list_replicas() if addresses[name].host == host]
    layout = replace(current.layout.replace_replicas(replicas), spare_count=len(remaining))
    return place_new_nodes(current, replace(current, layout=layout, addresses=addresses, hosts=hosts), {host})


def _update_certificate(cluster: ClusterHandle, current: ClusterMap, desired: ClusterMap) -> list[str]:
    old_hosts, new_hosts = list_gateway_hosts(current), list_gateway_hosts(desired)
    if old_hosts == new_hosts or update_gateway_certificate(cluster.directory, old_hosts, new_hosts):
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
    names = {*config.layout.list_node_names(), *(config.layout.origin or config.layout).list_node_names()}
    addresses = {name: address for name, address in config.addresses.items() if name in names}
    write_config(replace(config, addresses=addresses), cluster.directory.cluster_file)
    if not path.exists():
        return [f"{path} is missing; update your own inventory"]
    content = old_content = path.read_bytes()
    if removed_host is not None:
        content = _build_host_pattern(removed_host).sub(b"", content)
    for group, hosts in (added_hosts or {}).items():
        if new_hosts := [host for host in hosts if not _build_host_pattern(host).search(old_content)]:
            content += "\n".join(["", f"[{group}]", *new_hosts, ""]).encode()
    write_file_atomically(path, content, path.stat().st_mode & 0o777)
    return []


def _read_inventory(cluster: ClusterHandle) -> bytes:
    path = cluster.directory.path / ANSIBLE_INVENTORY_NAME
    return path.read_bytes() if path.exists() else b""


def _build_host_pattern(host: str) -> re.Pattern[bytes]:
    return re.compile(rb"(?im)^[ \t]*%s(?=[\s:]|\Z).*\n?" % re.escape(host.encode()))
