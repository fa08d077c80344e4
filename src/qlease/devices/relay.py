"""The coordinator path for corrections. It has no leader, and otherwise only keeps copies of heralds."""

from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.forwarding import Forwarder
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind
from qlease.storage.herald_log import DurableHeraldStore


class Relay:
    def __init__(self, environment: Environment, layout: Layout) -> None:
        self._layout = layout
        self._forwarder = Forwarder(environment)
        self.heralds = DurableHeraldStore(environment, self._list_replicas, self._forwarder.read_network_time)

    def apply_map(self, cluster_map: ClusterMap) -> None:
        self._layout = cluster_map.layout

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.RELAY_INPUT:
            self._forwarder.accept_payload(payload)
        else:
            self.heralds.handle_message(sender, payload)

    def advance(self) -> int:
        due_ns = self._forwarder.send_due_batches()
        return min(due_ns, self.heralds.advance() or due_ns)

    def _list_replicas(self, shard: int) -> list[str]:
        """A stored copy can be of a shard that a restore has removed."""
        return self._layout.list_ledger_replicas(shard) if shard < self._layout.shard_count else []
