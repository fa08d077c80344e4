"""The envelope of the coordinator path. A forwarder reads only destinations, never the messages.

`Kind.RELAY_INPUT` maps workers to message lists. `Kind.RELAY_OUTPUT` is a list of (nanoseconds held, message list).
"""

import msgspec

from qlease.model.layout import Layout, get_worker_name
from qlease.model.node import MICROSECOND, Environment, Kind, encode_payload
from qlease.model.testbed import Testbed

HeldMessages = list[tuple[int, msgspec.Raw]]

_decoder = msgspec.msgpack.Decoder(dict[int, msgspec.Raw])


def compute_hold_times_ns(layout: Layout, limit_us: float) -> dict[int, int]:
    """Return, for each worker with a processor, how long a message to or from it may wait for a batch.

    The wait is spent as part of the processor's declared one-way delay, so only `relay_min_hold_us` adds latency.
    """
    testbed = Testbed(layout.testbed)
    limit_ns = testbed.scale(limit_us * MICROSECOND)
    least_ns = testbed.scale(layout.settings.relay_min_hold_us * MICROSECOND)
    hold_times_ns: dict[int, int] = {}
    for worker, processor in zip(layout.processor_workers, testbed.processors, strict=True):
        hold_times_ns[worker] = min(hold_times_ns.get(worker, limit_ns), max(processor.one_way_delay_ns, least_ns))
    return hold_times_ns


def split_payload(payload: bytes) -> dict[int, msgspec.Raw]:
    return _decoder.decode(payload[1:])


def send_batch(environment: Environment, worker: int, batch: HeldMessages) -> None:
    environment.send(get_worker_name(worker), encode_payload(Kind.RELAY_OUTPUT, batch))


def forward_payload(environment: Environment, payload: bytes) -> None:
    """Forward a `Kind.RELAY_INPUT` payload without holding it."""
    for worker, messages in split_payload(payload).items():
        send_batch(environment, worker, [(0, messages)])
