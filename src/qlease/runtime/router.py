"""Delivers messages for a worker to the node that runs it, and drops the messages of its earlier owners.

A `Router` stands between a node and its real environment, so nodes address workers by name and never learn of a move.
A payload between two nodes at home passes unchanged. Any other travels in an envelope with the sender's epoch.

Routers merge their tables of owners by epoch. One learns of a move from the catalog, from an envelope, from the table
that answers each misdirected or fenced message, or by asking the catalog when a worker that it sends to is silent.
See journal/worker-failover.md.
"""

import zlib
from collections.abc import Callable, Mapping
from typing import Final, Generic, TypeVar

import msgspec

from qlease.model.time_units import MILLISECOND
from qlease.protocol.layout import Layout, get_role
from qlease.protocol.node import Environment, Kind, Node, encode_payload
from qlease.protocol.ownership import Owner, OwnerTable, get_owner, merge_owners
from qlease.runtime.map_follower import MapFollower

Inner = TypeVar("Inner", bound=Node)

LOOKUP_INTERVAL_NS: Final = 400 * MILLISECOND
# A catalog replica that answers may still be cut off from its leader, so another is asked after this many lookups.
_LOOKUPS_PER_REPLICA: Final = 16
# A node that keeps sending by an old table gets the new one this often.
_CORRECTION_INTERVAL_NS: Final = 100 * MILLISECOND
_CONTROL_KINDS: Final = frozenset((Kind.OWNERSHIP, Kind.ENVELOPE, Kind.MAP))


class Envelope(msgspec.Struct, array_like=True, gc=False):
    """`epoch` is that of `source` if it is a worker away from home, and otherwise 0."""

    source: str
    epoch: int
    destination: str
    payload: bytes


_envelope_decoder = msgspec.msgpack.Decoder(Envelope)
_table_decoder = msgspec.msgpack.Decoder(OwnerTable)


def decode_envelope(payload: bytes) -> Envelope:
    return _envelope_decoder.decode(memoryview(payload)[1:])


class Router:
    """The `Environment` of the node or worker of its own name. A subclass supplies the receivers and `advance`."""

    def __init__(self, environment: Environment, layout: Layout) -> None:
        self.name = environment.name
        self.random = environment.random
        self.read_clock = environment.read_clock
        self.read_wall_clock = environment.read_wall_clock
        self.owners: dict[str, Owner] = {}
        self.maps = MapFollower(environment, layout)
        self._transmit = environment.send
        self._receivers: dict[str, Callable[[str, bytes], None]] = {}
        self._moved: dict[str, Owner] = {}
        self._corrected_ns: dict[str, int] = {}
        self._lookup_interval_ns = round(LOOKUP_INTERVAL_NS * max(layout.testbed.time_scale, 1.0))
        self._lookup_due_ns = self.read_clock() + self._lookup_interval_ns
        self._lookup_count = zlib.crc32(self.name.encode())
        self._unanswered_replica: str | None = None
        self._destinations: set[str] = set()
        self._unheard: set[str] = set()
        self._senders: set[str] = set()

    def send(self, destination: str, payload: bytes) -> None:
        self._destinations.add(destination)
        if destination in self._moved:
            self.send_as(self.name, 0, destination, payload)
        else:
            self._transmit(destination, payload)

    def send_as(self, source: str, epoch: int, destination: str, payload: bytes) -> None:
        self._destinations.add(destination)
        envelope = Envelope(source, epoch, destination, payload)
        self._transmit(get_owner(self._moved, destination).node, encode_payload(Kind.ENVELOPE, envelope))

    def send_table(self, node: str, is_request: bool = False, forward_to: str | None = None) -> None:
        """Send the table of owners to the process of `node`, wherever a worker of that name runs."""
        self._transmit(node, encode_payload(Kind.OWNERSHIP, OwnerTable(self.owners, is_request, forward_to)))

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] not in _CONTROL_KINDS:
            self._deliver_payload(sender, sender, sender not in self._moved, self.name, payload)
        elif payload[0] == Kind.ENVELOPE:
            envelope = decode_envelope(payload)
            source, epoch = envelope.source, envelope.epoch
            if epoch > get_owner(self.owners, source).epoch:
                self.merge_owners({source: Owner(sender, epoch)})
            is_current = get_owner(self._moved, source) == Owner(sender, epoch)
            self._deliver_payload(sender, source, is_current, envelope.destination, envelope.payload)
        elif payload[0] == Kind.MAP:
            self.maps.handle_message(sender, payload)
        else:
            self.handle_table(sender, _table_decoder.decode(memoryview(payload)[1:]))

    def handle_table(self, sender: str, table: OwnerTable) -> None:
        self.merge_owners(table.owners)
        if sender == self._unanswered_replica:
            self._unanswered_replica = None
        if table.forward_to is not None:
            forwarded = OwnerTable(table.owners, table.is_request, origin=sender)
            self._transmit(table.forward_to, encode_payload(Kind.OWNERSHIP, forwarded))
        elif table.is_request:
            self.send_table(sender, forward_to=table.origin)
        elif table.owners != self.owners:
            self._correct_node(sender)

    def merge_owners(self, owners: Mapping[str, Owner]) -> None:
        previous, self.owners = self.owners, merge_owners(self.owners, owners)
        if self.owners is not previous:
            self._moved = {worker: owner for worker, owner in self.owners.items() if owner.node != worker}
            self.handle_moves(previous)

    def handle_moves(self, previous_owners: Mapping[str, Owner]) -> None:
        """React to a change of `owners`."""

    def look_up_silent_workers(self, due_ns: int) -> int:
        """Ask the catalog about unresponsive destinations. Return the earlier of `due_ns` and the next check."""
        if (now_ns := self.read_clock()) >= self._lookup_due_ns:
            self._lookup_due_ns = now_ns + self._lookup_interval_ns
            if self._unheard - self._senders:
                self._lookup_count += 1 if self._unanswered_replica is None else _LOOKUPS_PER_REPLICA
                catalog = self.maps.current.layout.list_catalog_replicas()
                self._unanswered_replica = catalog[self._lookup_count // _LOOKUPS_PER_REPLICA % len(catalog)]
                self.send_table(self._unanswered_replica, is_request=True)
            self._unheard = {name for name in self._destinations - self._senders if get_role(name) == "worker"}
            self._destinations, self._senders = set(), set()
        return min(due_ns, self._lookup_due_ns) if self._destinations or self._unheard else due_ns

    def _deliver_payload(self, node: str, source: str, is_current: bool, destination: str, payload: bytes) -> None:
        receive = self._receivers.get(destination)
        # A pair that an earlier owner heralded must still be listed.
        if receive and (is_current or payload[0] in (Kind.HERALD_RESPONSE, Kind.REPORT)):
            self._senders.add(source)
            receive(source, payload)
        if not (receive and is_current):
            self._correct_node(node)

    def _correct_node(self, node: str) -> None:
        now_ns = self.read_clock()
        if node not in self._corrected_ns or now_ns - self._corrected_ns[node] > _CORRECTION_INTERVAL_NS:
            oldest_ns = now_ns - _CORRECTION_INTERVAL_NS
            self._corrected_ns = {name: time_ns for name, time_ns in self._corrected_ns.items() if time_ns >= oldest_ns}
            self._corrected_ns[node] = now_ns
            self.send_table(node)


class RoutedNode(Router, Generic[Inner]):
    """A relay or a replica behind a `Router`."""

    def __init__(self, environment: Environment, layout: Layout, create_node: Callable[[Environment], Inner]) -> None:
        super().__init__(environment, layout)
        self.node = create_node(self)
        # The lookup on each call lets a test replace the node's method.
        self._receivers[self.name] = lambda sender, payload: self.node.handle_message(sender, payload)

    def advance(self) -> int:
        return self.look_up_silent_workers(self.node.advance())
