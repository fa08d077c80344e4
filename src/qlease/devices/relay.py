"""The coordinator path for corrections. It has no disk, no leader and no other work, so nothing queues ahead."""

from heapq import heappop, heappush

from qlease.model.forwarding import HeldMessages, compute_hold_times_ns, send_batch, split_payload
from qlease.model.layout import Layout
from qlease.model.node import SECOND, Environment, Kind


class Relay:
    """Sends each worker at most one frame per hold time. The worker adds what remains of the declared path delay.

    A message reports only the wait that was planned for it, so lateness of this process still adds latency.
    """

    def __init__(self, environment: Environment, layout: Layout) -> None:
        self._environment = environment
        self._hold_times_ns = compute_hold_times_ns(layout, layout.settings.relay_hold_us)
        self._batches: dict[int, tuple[int, HeldMessages]] = {}
        self._due_workers: list[tuple[int, int]] = []

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] != Kind.RELAY_INPUT:
            return
        now_ns, batches = self._environment.read_clock(), self._batches
        for worker, messages in split_payload(payload).items():
            if worker in batches:
                due_ns, batch = batches[worker]
                batch.append((due_ns - now_ns if due_ns > now_ns else 0, messages))
            else:
                hold_ns = self._hold_times_ns.get(worker, 0)
                batches[worker] = (now_ns + hold_ns, [(hold_ns, messages)])
                heappush(self._due_workers, (now_ns + hold_ns, worker))

    def advance(self) -> int:
        now_ns, due_workers = self._environment.read_clock(), self._due_workers
        while due_workers and due_workers[0][0] <= now_ns:
            worker = heappop(due_workers)[1]
            send_batch(self._environment, worker, self._batches.pop(worker)[1])
        return due_workers[0][0] if due_workers else now_ns + 60 * SECOND
