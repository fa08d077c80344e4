"""Bursts of status requests, behind which every other message to a ledger replica waits.

A replica answers these requests in arrival order, whether or not it leads. Listings would not do: only a leader serves
them, and it lets other messages pass. Every replica gets them, because a worker replaces a slow forwarder.
"""

import asyncio
import contextlib
import secrets
import time
from pathlib import Path
from typing import Final

import uvloop

from qlease.cluster.config import AddressBook
from qlease.cluster.credentials import load_credentials
from qlease.cluster.launcher import open_cluster
from qlease.model.time_units import SECOND
from qlease.raft.service import GetReplicaStatus
from qlease.runtime.rpc.requests import encode_request
from qlease.runtime.runner import SocketRunner

MIN_BURST_SIZE: Final = 100
MAX_GROWTH_FACTOR: Final = 2
# Responses are lost only with their connection.
BURST_TIMEOUT_S: Final = 5.0


def send_request_bursts(data_directory: Path, shard: int, burst_s: float, interval_s: float, end: float) -> list[float]:
    """Occupy the replicas of `shard` for `burst_s` after each `interval_s`, until monotonic time `end`.

    Return the measured duration of each burst at each replica.
    """
    cluster = open_cluster(data_directory)
    replicas, addresses = cluster.layout.list_ledger_replicas(shard), AddressBook(cluster.directory.cluster_file)
    credentials = load_credentials(cluster.directory, addresses.config.use_tls)

    async def send_bursts() -> list[float]:
        durations_s = []
        runner = SocketRunner(f"client-{secrets.token_hex(8)}", credentials, addresses.resolve_address)
        with contextlib.closing(runner):
            runner.start(sender := _BurstSender(runner, burst_s))
            while time.monotonic() < end:
                durations_s += await asyncio.gather(*map(sender.send_burst, replicas))
                await asyncio.sleep(interval_s)
        return durations_s

    return uvloop.run(send_bursts())


class _BurstSender:
    """A `Node` that sizes each replica's bursts to last `burst_s`, whatever the speed and the load of its host."""

    def __init__(self, runner: SocketRunner, burst_s: float) -> None:
        self._runner = runner
        self._burst_s = burst_s
        self._request = encode_request(0, GetReplicaStatus())
        self._sizes: dict[str, int] = {}
        self._pending_counts: dict[str, int] = {}
        self._answered: dict[str, asyncio.Event] = {}

    async def send_burst(self, replica: str) -> float:
        """Return the time until `replica` has answered every request."""
        size, start = self._sizes.get(replica, MIN_BURST_SIZE), time.monotonic()
        self._pending_counts[replica], self._answered[replica] = size, asyncio.Event()
        self._runner.network.write(replica, [self._request] * size)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._burst_s + BURST_TIMEOUT_S):
                await self._answered[replica].wait()
        duration_s = time.monotonic() - start
        self._sizes[replica] = max(round(size * min(self._burst_s / duration_s, MAX_GROWTH_FACTOR)), MIN_BURST_SIZE)
        return duration_s

    def handle_message(self, sender: str, payload: bytes) -> None:
        self._pending_counts[sender] -= 1
        if not self._pending_counts[sender]:
            self._answered[sender].set()

    def advance(self) -> int:
        return self._runner.read_clock() + SECOND
