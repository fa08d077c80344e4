"""The maps with which a change begins and is aborted, and with which replicas are replaced."""

from collections.abc import Collection
from typing import Final

from msgspec.structs import replace

from qlease.protocol.cluster_map import ClusterMap, MapChange
from qlease.protocol.layout_changes import derive_next_layout
from qlease.protocol.versions import RELEASE_0_8_VERSION

# The progress has this description while no other change runs, and a group's voters differ from the map's.
REPAIR_DESCRIPTION: Final = "repair"
_MAX_ABORTED_CHANGE_COUNT: Final = 16


def attach_change(current: ClusterMap, desired: ClusterMap, description: str, change_id: str) -> ClusterMap:
    """Return `desired` for a `ChangeMap` request, with what an abort must put back."""
    former_addresses = {
        name: current.addresses[name]
        for name in current.list_node_names()
        if name in current.addresses and desired.addresses.get(name) != current.addresses[name]
    }
    change = MapChange(description, "starting", desired.layout, change_id, former_addresses, current.hosts)
    return replace(desired, change=change)


def undo_change(cluster_map: ClusterMap) -> ClusterMap:
    """Return the map without its change, which is `starting`. A node moves back unless a repair has moved it again."""
    change, layout, addresses = cluster_map.change, cluster_map.layout, dict(cluster_map.addresses)
    assert change is not None and change.phase == "starting"
    used_ports = {(item.host, port) for item in addresses.values() for port in (item.port, item.http_port) if port}
    for name, former in change.former_addresses.items():
        is_free = used_ports.isdisjoint([(former.host, former.port), (former.host, former.http_port)])
        if addresses[name].epoch == former.epoch + 1 and is_free:
            addresses[name] = replace(former, epoch=former.epoch + 2)
    if layout.protocol_version >= RELEASE_0_8_VERSION:
        # An added shard may have been founded, with members that a later attempt lacks. That one gets new directories.
        shards = range(layout.shard_count, change.other_layout.shard_count)
        names = [name for shard in shards for name in change.other_layout.list_ledger_replicas(shard)]
        layout = derive_next_layout(layout, layout.replace_replicas(names))
    return replace(
        cluster_map,
        layout=layout,
        addresses=addresses,
        hosts=cluster_map.hosts if change.former_hosts is None else change.former_hosts,
        change=None,
        aborted_change_ids=(*cluster_map.aborted_change_ids, change.change_id)[-_MAX_ABORTED_CHANGE_COUNT:],
    )


def replace_members(cluster_map: ClusterMap, names: Collection[str]) -> ClusterMap:
    """Return the map with a successor for each of the replicas `names`, which run on as outgoing replicas."""
    layout, change = (
        derive_next_layout(cluster_map.layout, cluster_map.layout.replace_replicas(names)),
        cluster_map.change,
    )
    if change is not None:
        change = replace(change, other_layout=change.other_layout.replace_replicas(names))
    return replace(
        cluster_map, layout=layout, change=change, outgoing_replicas=(*cluster_map.outgoing_replicas, *names)
    )
