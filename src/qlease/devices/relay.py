"""The coordinator path for corrections. It has no disk and no leader, and otherwise only keeps copies of heralds."""

from qlease.protocol.forwarding import Forwarder
from qlease.protocol.herald_copies import HeraldStore
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment, Kind


class Relay:
    def __init__(self, environment: Environment, layout: Layout) -> None:
        self._forwarder = Forwarder(environment)
        self._heralds = HeraldStore(environment, layout.testbed)

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.RELAY_INPUT:
            self._forwarder.accept_payload(payload)
        else:
            self._heralds.handle_message(sender, payload)

    def advance(self) -> int:
        return self._forwarder.send_due_batches()
