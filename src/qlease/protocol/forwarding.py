"""The envelope of the coordinator path, and the forwarder that passes it on without reading the batches."""

from heapq import heappop, heappush

import msgspec

from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_worker_name
from qlease.protocol.node import Environment, Kind, encode_payload


class RelayInput(msgspec.Struct, array_like=True, gc=False):
    """Batches by destination worker. They may wait for `hold_ns`."""

    network_time_ns: int
    hold_ns: int
    batches: dict[int, msgspec.Raw]


class RelayOutput(msgspec.Struct, array_like=True, gc=False):
    """Batches with their times of arrival. Those and `sent_ns` are on the clock of the relay."""

    sent_ns: int
    network_time_ns: int
    batches: list[tuple[int, msgspec.Raw]]


_decoder = msgspec.msgpack.Decoder(RelayInput)


class Forwarder:
    """Combines the batches for one worker for as long as their senders allow. It also spreads network time."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._network_offset_ns = -environment.read_clock()
        self._batches: dict[int, list[tuple[int, msgspec.Raw]]] = {}
        self._due_times_ns: dict[int, int] = {}
        self._due_workers: list[tuple[int, int]] = []

    def read_network_time(self) -> int:
        return self._environment.read_clock() + self._network_offset_ns

    def accept_payload(self, payload: bytes) -> None:
        now_ns, frame = self._environment.read_clock(), _decoder.decode(payload[1:])
        self._network_offset_ns = max(self._network_offset_ns, frame.network_time_ns - now_ns)
        held_ns = now_ns + frame.hold_ns
        for worker, batch in frame.batches.items():
            self._batches.setdefault(worker, []).append((now_ns, batch))
            if held_ns < self._due_times_ns.get(worker, held_ns + 1):
                self._due_times_ns[worker] = held_ns
                heappush(self._due_workers, (held_ns, worker))

    def send_due_batches(self, is_forced: bool = False) -> int:
        """Send what is due, or everything if `is_forced`, and return when the next batch is due."""
        now_ns, due_workers = self._environment.read_clock(), self._due_workers
        while due_workers and (is_forced or due_workers[0][0] <= now_ns):
            due_ns, worker = heappop(due_workers)
            if self._due_times_ns.get(worker) == due_ns:
                del self._due_times_ns[worker]
                network_time_ns = now_ns + self._network_offset_ns
                output = RelayOutput(now_ns, network_time_ns, self._batches.pop(worker))
                self._environment.send(get_worker_name(worker), encode_payload(Kind.RELAY_OUTPUT, output))
        return due_workers[0][0] if due_workers else now_ns + 60 * SECOND
