"""The coordinator path for corrections. It has no disk, no leader and no other work, so nothing queues ahead."""

from qlease.model.forwarding import forward_payloads
from qlease.model.layout import Layout
from qlease.model.node import SECOND, Environment, Kind


class Relay:
    """Forwards what arrived in each turn. The receiving worker adds the declared path delay."""

    def __init__(self, environment: Environment, layout: Layout) -> None:
        self._environment = environment
        self._payloads: list[bytes] = []

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.RELAY_INPUT:
            self._payloads.append(payload)

    def advance(self) -> int:
        payloads, self._payloads = self._payloads, []
        forward_payloads(self._environment, payloads)
        return self._environment.read_clock() + 60 * SECOND
