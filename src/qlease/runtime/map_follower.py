"""A node's copy of the cluster map. The catalog sends each version, so a node whose map never changes sends nothing."""

from collections.abc import Callable
from typing import Any

import msgspec

from qlease.protocol.cluster_map import ClusterMap, MapProbe, MapStatus, decode_map, encode_map
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.quorum import MembershipStatus
from qlease.protocol.versions import MAX_PROTOCOL_VERSION, check_protocol_version

_decoder: msgspec.msgpack.Decoder[MapProbe | MapStatus] = msgspec.msgpack.Decoder(MapProbe | MapStatus)


class MapFollower:
    """`layout` is that with which the node was built. Its driver then passes the cached map to `adopt_map`.

    A replica replaces `describe_membership`, a ledger replica `is_committed`, and a catalog replica `handle_status`.
    """

    def __init__(self, environment: Environment, layout: Layout) -> None:
        self.current = ClusterMap(0, layout)
        self.is_committed: Callable[[], bool] = lambda: False
        self.describe_membership: Callable[[], MembershipStatus | None] = lambda: None
        self.handle_status: Callable[[str, MapStatus], None] = lambda sender, status: None
        self._environment = environment
        self._subscribers: list[Callable[[ClusterMap], None]] = []

    def subscribe(self, callback: Callable[[ClusterMap], None]) -> None:
        """Pass each later map to `callback`."""
        self._subscribers.append(callback)

    def adopt_map(self, cluster_map: ClusterMap) -> None:
        """Switch to `cluster_map` if it is newer."""
        if cluster_map.version > self.current.version:
            check_protocol_version(cluster_map.layout.protocol_version)
            self.current = cluster_map
            for callback in self._subscribers:
                callback(cluster_map)

    def handle_message(self, sender: str, payload: bytes) -> None:
        message = _decoder.decode(memoryview(payload)[1:])
        if message.encoded_map is not None and message.version > self.current.version:
            self.adopt_map(decode_map(message.encoded_map))
        if isinstance(message, MapStatus):
            self.handle_status(sender, message)
        else:
            encoded_map = encode_map(self.current) if self.current.version > message.version else None
            status = MapStatus(
                self.current.version, MAX_PROTOCOL_VERSION, self.is_committed(), encoded_map, self.describe_membership()
            )
            self._environment.send(sender, encode_payload(Kind.MAP, status))

    def intercept_messages(self, node: Any) -> None:
        """Take the map's messages from a gateway or a sampler, which has no `Router`."""

        def handle_any_message(sender: str, payload: bytes) -> None:
            (self.handle_message if payload[0] == Kind.MAP else handle_other_message)(sender, payload)

        handle_other_message, node.handle_message = node.handle_message, handle_any_message
