"""Measures the longest step of a process's event loop."""

import asyncio
import time
from collections import deque
from typing import Final

import msgspec

from qlease.model.time_units import MILLISECOND, SECOND

MAX_WINDOW_S: Final = 3600
# Reading the thread's CPU time is a system call, so steps within this time of the last reading count as one.
RESOLUTION_NS: Final = MILLISECOND
# The intervals of `StepMeter.run_ticker` after a tick in which the loop was busy for over a quarter, and otherwise.
BUSY_TICK_S: Final = 0.004
IDLE_TICK_S: Final = 0.04


class GetLongestStep(msgspec.Struct, frozen=True, tag=True):
    """A probe that any node answers -> LongestStep, of the last `window_s`."""

    window_s: float


class LongestStep(msgspec.Struct, frozen=True):
    """`cpu_s` is the most CPU time between two chances to read a message.

    `delay_s` is the most by which a timer was late. It also includes waits for a core, the disk and other threads.
    """

    cpu_s: float = 0.0
    delay_s: float = 0.0


class StepMeter:
    """Keeps the maxima of each second of the last `MAX_WINDOW_S`."""

    def __init__(self) -> None:
        self._read_ns = time.monotonic_ns()
        self._cpu_ns = time.thread_time_ns()
        # Rows of monotonic second, CPU time and delay.
        self._maxima: deque[list[int]] = deque([[self._read_ns // SECOND, 0, 0]], MAX_WINDOW_S)

    def record_step(self, now_ns: int, due_ns: int) -> None:
        """Mark the end of a step at `now_ns`. The loop's earliest timer was at `due_ns`."""
        if now_ns - self._read_ns < RESOLUTION_NS:
            return
        cpu_ns, row = time.thread_time_ns(), self._maxima[-1]
        if row[0] != now_ns // SECOND:
            self._maxima.append(row := [now_ns // SECOND, 0, 0])
        row[1] = max(row[1], cpu_ns - self._cpu_ns)
        row[2] = max(row[2], now_ns - max(due_ns, self._read_ns))
        self._read_ns, self._cpu_ns = now_ns, cpu_ns

    def skip_step(self) -> None:
        """Leave out the work since the last step, such as the start of the process."""
        self._read_ns, self._cpu_ns = time.monotonic_ns(), time.thread_time_ns()

    def find_longest_step(self, window_s: float) -> LongestStep:
        first_second = int(time.monotonic() - window_s)
        rows = [row for row in self._maxima if row[0] >= first_second] or [[0, 0, 0]]
        return LongestStep(max(row[1] for row in rows) / SECOND, max(row[2] for row in rows) / SECOND)

    async def run_ticker(self) -> None:
        """Mark steps by a timer, in a loop that runs more than its `SocketRunner`. Steps within a tick count as one."""
        interval_s = IDLE_TICK_S
        while True:
            cpu_s, due_ns = time.thread_time(), time.monotonic_ns() + round(interval_s * SECOND)
            await asyncio.sleep(interval_s)
            self.record_step(time.monotonic_ns(), due_ns)
            interval_s = BUSY_TICK_S if time.thread_time() - cpu_s > interval_s / 4 else IDLE_TICK_S
