"""Drives a `Node` with sockets and a timerfd."""

import asyncio
import contextlib
import logging
import random
import secrets
import time
from collections.abc import AsyncIterator, Callable
from typing import Final

from qlease.model.time_units import MICROSECOND
from qlease.protocol.node import Node
from qlease.runtime.network.connection import MessageHandler
from qlease.runtime.network.framing import MAX_FRAME_BYTES
from qlease.runtime.network.peers import AddressResolver, NodeCredentials, PeerNetwork
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.runtime.step_meter import StepMeter
from qlease.runtime.timer import PreciseTimer

# Payloads from a peer with this name prefix go to `SocketRunner.handle_probe` and not to the node.
PROBE_PREFIX: Final = "probe-"
# A sleep costs about this much CPU time in a virtual machine, so a shorter wait is a busy loop; see
# journal/worker-transport.md.
MIN_SLEEP_NS: Final = 40 * MICROSECOND

logger = logging.getLogger(__name__)


class SocketRunner:
    """The `Environment` of one node. Create it inside the event loop, then call `start`.

    A loop iteration delivers every readable payload, calls `Node.advance` once, calls `before_write`, and writes once
    to each peer. The first exception from the node stops it and is raised by `wait_for_failure`.

    If the node's next deadline is at most `coalescing_ns` away, payloads do not wake the process before it. A wake-up
    costs the receiver and the sender far more than a payload does; see journal/socket-runner.md.
    """

    def __init__(self, name: str, credentials: NodeCredentials, resolve_address: AddressResolver) -> None:
        self.name = name
        self.random = random.Random()
        self.read_clock = time.monotonic_ns
        self.read_wall_clock = time.time_ns
        self.before_write: Callable[[], None] | None = None
        self.handle_probe: MessageHandler | None = None
        self.coalescing_ns = 0
        self.sent_frame_count = 0
        self.wake_count = 0
        self.step_meter = StepMeter()
        self.network = PeerNetwork(name, credentials, resolve_address, self._get_handler, self.wake, self.fail)
        self._node: Node
        self._loop = asyncio.get_running_loop()
        self._timer = PreciseTimer(self.wake)
        self._failure: asyncio.Future[Exception] = self._loop.create_future()
        self._outbox: dict[str, list[bytes]] = {}
        self._own_payloads: list[bytes] = []
        self._is_step_scheduled = True
        self._is_stopped = False
        self._deadline_ns = self.read_clock()

    def start(self, node: Node) -> None:
        self._node = node
        self._loop.call_soon(self._run_step)

    def send(self, destination: str, payload: bytes) -> None:
        size = len(payload)
        if size > MAX_FRAME_BYTES:
            logger.error("dropped an oversized payload", extra={"peer": destination, "size_bytes": size})
        elif destination in self._outbox:
            self._outbox[destination].append(payload)
        else:
            self._outbox[destination] = [payload]
            if not self._is_step_scheduled:
                self.wake()

    def wake(self) -> None:
        """Advance the node once the events of this loop iteration are delivered."""
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._loop.call_soon(self._run_step)

    def call_soon_threadsafe(self, callback: Callable[[], None]) -> None:
        """From any thread, run `callback` in the event loop and then advance the node."""
        self._loop.call_soon_threadsafe(self._run_callback, callback)

    def fail(self, error: Exception) -> None:
        """Stop the node without sending what it has queued, because its state is unknown."""
        if not self._failure.done():
            self._failure.set_result(error)
        self.close()

    async def wait_for_failure(self) -> None:
        raise await asyncio.shield(self._failure)

    def close(self) -> None:
        if not self._is_stopped:
            self._is_stopped = True
            self._timer.close()
            self.network.close()

    def _get_handler(self, peer_name: str) -> MessageHandler:
        if self.handle_probe is not None and peer_name.startswith(PROBE_PREFIX):
            return self.handle_probe
        return self._node.handle_message

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if self._is_stopped:
            return
        try:
            callback()
        except Exception as error:
            self.fail(error)
        self.wake()

    def _run_step(self) -> None:
        if self._is_stopped:
            return
        self.wake_count += 1
        try:
            if self._own_payloads:
                payloads, self._own_payloads = self._own_payloads, []
                for payload in payloads:
                    self._node.handle_message(self.name, payload)
            deadline_ns = self._node.advance()
            if self.before_write is not None:
                self.before_write()
            self._is_step_scheduled = False
            if self._outbox:
                self._write_outbox()
            self._schedule_step(deadline_ns)
        except Exception as error:
            self.fail(error)

    def _schedule_step(self, deadline_ns: int) -> None:
        now_ns = self.read_clock()
        self.step_meter.record_step(now_ns, self._deadline_ns)
        self._deadline_ns, remaining_ns = deadline_ns, deadline_ns - now_ns
        if remaining_ns <= MIN_SLEEP_NS:
            while self.read_clock() < deadline_ns:
                pass
            self.wake()
        elif not self._is_step_scheduled:
            self._timer.set_deadline(deadline_ns)
            if remaining_ns <= self.coalescing_ns:
                self._timer.block_until_deadline()

    def _write_outbox(self) -> None:
        write = self.network.write
        for destination, payloads in self._outbox.items():
            self.sent_frame_count += len(payloads)
            if destination == self.name:
                self._own_payloads = payloads
                self.wake()
            else:
                write(destination, payloads)
        self._outbox.clear()


def start_client(
    credentials: NodeCredentials, resolve_address: AddressResolver, name_prefix: str
) -> tuple[SocketRunner, AsyncRequestClient]:
    """Return a client that does not listen, and its runner. Nodes respond over the connections that it dials."""
    runner = SocketRunner(name_prefix + secrets.token_hex(8), credentials, resolve_address)
    client = AsyncRequestClient(runner, runner.wake)
    runner.start(client)
    return runner, client


@contextlib.asynccontextmanager
async def open_client(
    credentials: NodeCredentials, resolve_address: AddressResolver, name_prefix: str = "client-"
) -> AsyncIterator[AsyncRequestClient]:
    runner, client = start_client(credentials, resolve_address, name_prefix)
    with contextlib.closing(runner):
        yield client
