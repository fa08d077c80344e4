"""The cluster map: the present layout and addresses, as the catalog commits them and every node caches them.

Version 0 is the cluster file. A change takes three versions: one starts the new nodes, one switches the layout, and one
stops the old nodes. See journal/cluster-map.md.
"""

from collections.abc import Mapping
from typing import Any, Final, Literal

import msgspec

from qlease.model.settings import Settings
from qlease.protocol.layout import Layout, get_coordinator, get_group_name, get_role
from qlease.protocol.quorum import MembershipStatus
from qlease.protocol.versions import FIRST_GATED_VERSION

# A node with this version in its `MapStatus` may have a map of another history. The catalog sends it the present one.
UNKNOWN_VERSION: Final = -1


class Address(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """`port` carries node traffic. Only gateways have an `http_port`. `epoch` counts moves to another host."""

    host: str
    port: int
    http_port: int | None = None
    epoch: int = 0

    @property
    def listen_host(self) -> str:
        """A loopback host listens on its own address, and any other on every IPv4 interface."""
        return self.host if self.host.startswith("127.") else "0.0.0.0"


class MapChange(msgspec.Struct, frozen=True):
    """`other_layout` is the next layout while `starting`, and the previous one while `switching`.

    The command that began the change has drawn `change_id`. An abort restores `former_hosts`, and the
    `former_addresses` of the nodes that the change has moved. Release 0.7.0 omits these three fields.
    """

    description: str
    phase: Literal["starting", "switching"]
    other_layout: Layout
    change_id: str = ""
    former_addresses: dict[str, Address] = {}
    former_hosts: dict[str, int | None] | None = None


class ClusterMap(msgspec.Struct, frozen=True):
    """`addresses` is empty on one machine, whose supervisor chooses the ports. A removed node keeps its address.

    `hosts` has the failure domain of each host that `add-host` has added: a coordinator, or None.
    An added shard rejects callers whose credentials are older than `credential_version`.

    `history_id` is that of the catalog's log which has committed the map. A restore and a forced recovery begin another
    history, whose versions cannot be compared with the abandoned ones. A repair has replaced the
    `outgoing_replicas`, which run until their groups have removed them. `aborted_change_ids` has the most recent ones.
    Release 0.7.0 omits these three fields.
    """

    version: int
    layout: Layout
    addresses: dict[str, Address] = {}
    hosts: dict[str, int | None] = {}
    change: MapChange | None = None
    credential_version: int = 0
    history_id: int = 0
    outgoing_replicas: tuple[str, ...] = ()
    aborted_change_ids: tuple[str, ...] = ()

    @property
    def identity(self) -> tuple[int, int]:
        return self.version, self.history_id

    @property
    def target_layout(self) -> Layout:
        """The layout after the change in progress."""
        return self.change.other_layout if self.change and self.change.phase == "starting" else self.layout

    def list_layouts(self) -> list[Layout]:
        return [self.layout] if self.change is None else [self.layout, self.change.other_layout]

    def get_node_layout(self, name: str) -> Layout:
        """Return the layout to build a node from. For a replica, that is one in which it is a member."""
        if get_role(name) not in ("catalog", "ledger"):
            return self.layout
        layouts = self.list_layouts()
        if name in self.outgoing_replicas:
            layouts = [
                msgspec.structs.replace(item, removed_replicas=tuple(sorted({*item.removed_replicas} - {name})))
                for item in layouts
            ]
        return next((layout for layout in layouts if name in layout.list_replicas()), layouts[-1])

    def list_node_names(self) -> list[str]:
        """Return the nodes that must run."""
        names = (name for layout in self.list_layouts() for name in layout.list_node_names())
        return list(dict.fromkeys([*names, *self.outgoing_replicas]))

    def list_replica_groups(self) -> list[list[str]]:
        """Return each group's replicas in both layouts, and its outgoing ones."""
        groups: dict[str, list[str]] = {}
        names = (name for layout in self.list_layouts() for name in layout.list_replicas())
        for name in dict.fromkeys([*names, *self.outgoing_replicas]):
            groups.setdefault(get_group_name(name), []).append(name)
        return list(groups.values())

    def list_hosts(self) -> dict[str, int | None]:
        """Return the failure domain of each host that has a node."""
        hosts: dict[str, int | None] = {}
        for name in filter(self.addresses.__contains__, self.list_node_names()):
            if hosts.get(host := self.addresses[name].host) is None:
                hosts[host] = self.hosts.get(host) if (coordinator := get_coordinator(name)) is None else coordinator
        return hosts


class MapProbe(msgspec.Struct, frozen=True, tag=True):
    """The catalog asks for a node's `MapStatus`. `encoded_map` is sent to a node that lacks `version`.

    The probes of the catalog's leader and of a forced recovery are authoritative. Release 0.7.0 sends no `history_id`.
    """

    version: int
    encoded_map: bytes | None = None
    history_id: int | None = None
    is_authoritative: bool = False


class MapStatus(msgspec.Struct, frozen=True, tag=True):
    """A node runs with map `version`. With `is_committed`, it leads a shard whose log has that map's values too.

    The leader of a group reports its `membership`. A node that `lacks_policy` cannot load the next layout's
    `placement`. Release 0.7.0 sends neither that nor `history_id`.
    """

    version: int
    max_protocol_version: int
    is_committed: bool = False
    membership: MembershipStatus | None = None
    history_id: int | None = None
    lacks_policy: bool = False


class CommitMap(msgspec.Struct, frozen=True, tag=True):
    """A command of the catalog. It has no effect unless `version` exceeds that of the stored map.

    `protocol_version` is that of the map, and applies to the later commands.
    """

    version: int
    encoded_map: bytes
    protocol_version: int = FIRST_GATED_VERSION


def merge_addresses(preferred: Mapping[str, Address], others: Mapping[str, Address]) -> dict[str, Address]:
    """Return each node's address of the highest epoch."""
    later = {name: item for name, item in others.items() if name not in preferred or item.epoch > preferred[name].epoch}
    return {**preferred, **later}


def encode_map(cluster_map: ClusterMap) -> bytes:
    return msgspec.json.encode(cluster_map)


def decode_map(data: bytes) -> ClusterMap:
    """Ignore the fields of a later release. They have their defaults until its protocol version is active."""
    document = msgspec.json.decode(data)
    _remove_unknown_fields(document["layout"])
    _remove_unknown_fields((document["change"] or {}).get("other_layout"))
    return msgspec.convert(document, ClusterMap)


def _remove_unknown_fields(layout: dict[str, Any] | None) -> None:
    if layout is not None:
        for values, struct_type in ((layout, Layout), (layout["settings"], Settings)):
            for key in values.keys() - set(struct_type.__struct_fields__):
                del values[key]
        _remove_unknown_fields(layout["origin"])
