"""Bounds how long a request may have waited in a socket buffer while the gateway was paused or its loop was blocked."""

import asyncio
import time
from collections.abc import Callable

TICK_S = 0.1
MIN_STALL_S = 0.25
# After a stall, the connections and requests that have queued up are all read within this time.
DRAIN_S = 1.0


class StallMonitor:
    """`run` must be running for as long as the gateway serves."""

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock = read_clock
        self._ticked_at = self._stall_started_at = read_clock()
        self._drained_at = float("-inf")

    async def run(self) -> None:
        while True:
            self.get_earliest_arrival()
            await asyncio.sleep(TICK_S)

    def get_earliest_arrival(self) -> float:
        """Return the earliest monotonic time at which a request that is read now can have arrived."""
        now = self._read_clock()
        if now - self._ticked_at > MIN_STALL_S:
            if self._ticked_at >= self._drained_at:
                self._stall_started_at = self._ticked_at
            self._drained_at = now + DRAIN_S
        self._ticked_at = now
        return self._stall_started_at if now < self._drained_at else now
