"""The envelope of the coordinator path. A forwarder reads only destinations, never the messages."""

from collections.abc import Iterable

import msgspec

from qlease.model.layout import get_worker_name
from qlease.model.node import Environment, Kind, encode_payload

_decoder = msgspec.msgpack.Decoder(dict[int, msgspec.Raw])


def forward_payloads(environment: Environment, payloads: Iterable[bytes]) -> None:
    """Regroup `Kind.RELAY_INPUT` payloads, which map workers to message lists, into one payload per worker."""
    batches: dict[int, list[msgspec.Raw]] = {}
    for payload in payloads:
        for worker, messages in _decoder.decode(payload[1:]).items():
            batches.setdefault(worker, []).append(messages)
    for worker, batch in batches.items():
        environment.send(get_worker_name(worker), encode_payload(Kind.RELAY_OUTPUT, batch))
