"""A node's copy of the cluster map. The catalog sends each version, so a node whose map never changes sends nothing."""

from collections.abc import Callable
from typing import Any, Final

import msgspec

from qlease.model.time_units import MILLISECOND
from qlease.protocol.cluster_map import UNKNOWN_VERSION, ClusterMap, MapProbe, MapStatus, decode_map
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.protocol.quorum import MembershipStatus
from qlease.protocol.versions import MAX_PROTOCOL_VERSION, check_protocol_version

_REQUEST_INTERVAL_NS: Final = 100 * MILLISECOND
_LEADER_TIMEOUT_NS: Final = 1000 * MILLISECOND

_decoder: msgspec.msgpack.Decoder[MapProbe | MapStatus] = msgspec.msgpack.Decoder(MapProbe | MapStatus)


class MapFollower:
    """`layout` is that with which the node was built. Its driver then passes the cached map to `adopt_map`.

    That map may be of an abandoned history. So nothing durable may follow from `current` until it `is_confirmed`, which
    takes an authoritative probe. See journal/map-authority.md.

    A replica replaces `describe_membership`, a ledger replica `is_committed`, and a catalog replica `handle_status`.
    A node that places programs replaces `has_policy`.
    The driver replaces `restart_with_map`, which must cache that map and build the node again.
    """

    def __init__(self, environment: Environment, layout: Layout) -> None:
        self.current = ClusterMap(0, layout)
        self.is_confirmed = False
        self.is_committed: Callable[[], bool] = lambda: False
        self.describe_membership: Callable[[], MembershipStatus | None] = lambda: None
        self.has_policy: Callable[[Layout], bool] = lambda layout: True
        self.handle_status: Callable[[str, MapStatus], None] = lambda sender, status: None
        self.restart_with_map: Callable[[ClusterMap], None] = self.adopt_map
        self._environment = environment
        self._next_request_ns = environment.read_clock()
        # Whether the last leader marked its probes, and since when it has not answered a request for another.
        self._has_marking_leader = False
        self._leader_asked_ns: int | None = None
        self._subscribers: list[Callable[[ClusterMap], None]] = []
        self._confirmed_subscribers: list[Callable[[ClusterMap], None]] = []

    def subscribe(self, callback: Callable[[ClusterMap], None]) -> None:
        """Pass each later map to `callback`."""
        self._subscribers.append(callback)

    def subscribe_confirmed(self, callback: Callable[[ClusterMap], None]) -> None:
        """Pass the map to `callback` once it is confirmed, and then each later one."""
        self._confirmed_subscribers.append(callback)

    def adopt_map(self, cluster_map: ClusterMap) -> None:
        """Switch to `cluster_map`, unless it is the present map or has an earlier version."""
        if self._is_replaced_by(cluster_map):
            check_protocol_version(cluster_map.layout.protocol_version)
            self.current = cluster_map
            for callback in self._subscribers + self._confirmed_subscribers * self.is_confirmed:
                callback(cluster_map)

    def offer_map(self, cluster_map: ClusterMap, is_authoritative: bool) -> None:
        """Take a map of the catalog. One of another history must be authoritative, unless the node has no map."""
        current = self.current
        if not self._is_replaced_by(cluster_map):
            return
        if cluster_map.history_id == current.history_id or not (current.version or self.is_confirmed):
            self.adopt_map(cluster_map)
        elif is_authoritative:
            # A node applies the next layout of its own history in place. Any other may undo what it has cached.
            is_foreign = current.version and cluster_map.history_id
            needs_restart = is_foreign and cluster_map.list_layouts() != current.list_layouts()
            (self.restart_with_map if needs_restart else self.adopt_map)(cluster_map)

    def request_confirmation(self) -> bool:
        """Return whether `current` is of the present history. If that is not known, ask the catalog for a probe."""
        if self.is_confirmed or not self.current.version:
            return True
        self._request_probe()
        return False

    def confirm_map(self) -> None:
        if not self.is_confirmed:
            self.is_confirmed = True
            for callback in self._confirmed_subscribers:
                callback(self.current)

    def send_probe(self, name: str, probe: MapProbe) -> None:
        """Send to the process of node `name`. A `Router` would send to the node that runs the worker of that name."""
        self._environment.send(name, encode_payload(Kind.MAP, probe))

    def handle_message(self, sender: str, payload: bytes) -> None:
        message = _decoder.decode(memoryview(payload)[1:])
        if isinstance(message, MapStatus):
            self.handle_status(sender, message)
            return
        is_authoritative = self._check_authority(message)
        if message.encoded_map is not None and not self._has_map_of(message):
            self.offer_map(decode_map(message.encoded_map), is_authoritative)
        if is_authoritative and self._has_map_of(message):
            self.confirm_map()
        version, history_id = self.current.identity
        membership = self.describe_membership() if self.is_confirmed else None
        target = self.current.target_layout
        lacks_policy = target.settings.placement != self.current.layout.settings.placement and not self.has_policy(
            target
        )
        status = MapStatus(version, MAX_PROTOCOL_VERSION, self.is_committed(), membership, history_id, lacks_policy)
        self._environment.send(sender, encode_payload(Kind.MAP, status))

    def _check_authority(self, probe: MapProbe) -> bool:
        """Release 0.7.0 marks no probe, even as the leader. Its map counts unless a leader that does still answers."""
        if probe.is_authoritative or (probe.history_id is None and self._has_map_of(probe)):
            self._has_marking_leader, self._leader_asked_ns = probe.is_authoritative, None
            return True
        if probe.history_id is not None or not self._has_marking_leader:
            return probe.history_id is None
        now_ns = self._environment.read_clock()
        self._leader_asked_ns = now_ns if self._leader_asked_ns is None else self._leader_asked_ns
        self._request_probe()
        return now_ns - self._leader_asked_ns > _LEADER_TIMEOUT_NS

    def _request_probe(self) -> None:
        if (now_ns := self._environment.read_clock()) >= self._next_request_ns:
            self._next_request_ns = now_ns + _REQUEST_INTERVAL_NS
            payload = encode_payload(Kind.MAP, MapStatus(UNKNOWN_VERSION, MAX_PROTOCOL_VERSION))
            for name in self.current.layout.list_catalog_replicas():
                self._environment.send(name, payload)

    def _has_map_of(self, probe: MapProbe) -> bool:
        return probe.version == self.current.version and probe.history_id in (None, self.current.history_id)

    def _is_replaced_by(self, cluster_map: ClusterMap) -> bool:
        return cluster_map.version >= self.current.version and cluster_map.identity != self.current.identity

    def intercept_messages(self, node: Any) -> None:
        """Take the map's messages from a gateway or a sampler, which has no `Router`."""

        def handle_any_message(sender: str, payload: bytes) -> None:
            (self.handle_message if payload[0] == Kind.MAP else handle_other_message)(sender, payload)

        handle_other_message, node.handle_message = node.handle_message, handle_any_message
