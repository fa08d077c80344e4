"""Chooses the hosts and ports of the nodes that a change of a deployment adds or moves."""

from collections import Counter
from collections.abc import Mapping, Sequence, Set

from msgspec.structs import replace

from qlease.cluster.deployment.planner import MAX_PORT
from qlease.model.errors import ConflictError
from qlease.protocol.cluster_map import Address, ClusterMap
from qlease.protocol.layout import Layout, get_coordinator, get_group_name, get_role


def list_gateway_hosts(cluster_map: ClusterMap) -> set[str]:
    """Return the hosts that have the gateways' certificate, and that it names."""
    hosts = {address.host for name, address in cluster_map.addresses.items() if get_role(name) == "gateway"}
    return hosts | {host for host, coordinator in cluster_map.hosts.items() if coordinator is not None}


def list_known_hosts(cluster_map: ClusterMap) -> set[str]:
    """Return the present hosts, and those that a repair has left but that are not removed yet."""
    return {address.host for address in cluster_map.addresses.values()}


def allocate_address(addresses: Mapping[str, Address], name: str, host: str) -> Address:
    """Return unused ports on `host`, in an epoch that fences any earlier process of the node."""
    ports = [port for address in addresses.values() for port in (address.port, address.http_port) if port]
    port = max((address.port + 1 for address in addresses.values() if address.host == host), default=min(ports))
    port = max(
        [port, *(address.http_port + 1 for address in addresses.values() if address.host == host and address.http_port)]
    )
    if port >= MAX_PORT:
        raise ConflictError(f"{name} needs port {port} on {host}, but ports must be below {MAX_PORT}")
    epoch = addresses[name].epoch + 1 if name in addresses else 0
    return Address(host, port + 1, port, epoch) if get_role(name) == "gateway" else Address(host, port, None, epoch)


def place_new_nodes(current: ClusterMap, desired: ClusterMap, removed_hosts: Set[str] = frozenset()) -> ClusterMap:
    """Return `desired` with an address for each node. One goes to the host of its failure domain with the fewest."""
    hosts = {host: domain for host, domain in current.list_hosts().items() if host not in removed_hosts}
    addresses, running_names = dict(desired.addresses), set(current.list_node_names())

    def is_placed(name: str) -> bool:
        is_chosen = name in addresses and (name in running_names or addresses[name] != current.addresses.get(name))
        return is_chosen and addresses[name].host not in removed_hosts

    names = desired.layout.list_node_names()
    loads = Counter(addresses[name].host for name in filter(is_placed, names) if get_role(name) != "spare")
    for name in [name for name in names if not is_placed(name)]:
        coordinator = get_coordinator(name)
        candidates = [host for host, domain in hosts.items() if domain == coordinator]
        # A repair gives a plain spare host a failure domain, but not the gateways' certificate.
        suggested_host = next((host for host in candidates if host in current.hosts), "NAME")
        if get_role(name) == "gateway":
            candidates = [host for host in candidates if host in list_gateway_hosts(current)]
        elif coordinator is None:
            candidates = candidates or list(hosts)
        if not candidates:
            raise ConflictError(
                f"no host is left for {name}; run `cluster add-host {suggested_host} --coordinator {coordinator}` first"
            )
        host = min(candidates, key=loads.__getitem__)
        loads[host] += 1
        if name not in addresses or addresses[name].host != host:
            addresses[name] = allocate_address(addresses, name, host)
    return replace(desired, addresses=addresses)


def place_layout(current: ClusterMap, layout: Layout) -> dict[str, Address]:
    """Return the addresses of `current`, with one for each node that `layout` adds."""
    return place_new_nodes(current, replace(current, layout=layout)).addresses


def add_spare_hosts(current: ClusterMap, hosts: Sequence[str], coordinator: int | None) -> ClusterMap:
    """Give each of `hosts` a spare, through which it gets the map.

    A plain spare host on which a repair has put replicas of `coordinator` only joins that failure domain.
    """
    addresses, spare_count, known_hosts = dict(current.addresses), current.layout.spare_count, current.list_hosts()
    for host in hosts:
        if host not in known_hosts:
            addresses[f"spare-{spare_count}"] = allocate_address(addresses, f"spare-{spare_count}", host)
            spare_count += 1
        elif host not in current.hosts or coordinator not in (current.hosts[host], known_hosts[host]):
            raise ConflictError(f"host {host} is in the cluster already")
    layout = replace(current.layout, spare_count=spare_count)
    return replace(current, layout=layout, addresses=addresses, hosts=current.hosts | dict.fromkeys(hosts, coordinator))


def vacate_host(current: ClusterMap, host: str) -> ClusterMap:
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


def forward_removed_replicas(cluster_map: ClusterMap, host: str) -> dict[str, Address]:
    """Return an address on its successor's host for each replica that has left the removed `host`.

    A backup from before the removal needs those replicas, which then start there with empty directories.
    """
    addresses, forwarded = dict(cluster_map.addresses), {}
    successors = {(get_group_name(name), get_coordinator(name)): name for name in cluster_map.layout.list_replicas()}
    for name in cluster_map.layout.removed_replicas:
        successor = successors.get((get_group_name(name), get_coordinator(name)))
        if successor is not None and name in addresses and addresses[name].host == host:
            forwarded[name] = addresses[name] = allocate_address(addresses, name, addresses[successor].host)
    return forwarded
