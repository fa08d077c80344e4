"""Limits the runs that the backbone computes at once to what its host sustains.

A saturated backbone pauses every region, and its host drops packets, so its runs are rolled back again and again.
See journal/service-at-scale.md.
"""

from typing import Final

from qlease.devices.host import Run
from qlease.model.time_units import MILLISECOND
from qlease.protocol.reports import RunPlan

WINDOW_NS: Final = 250 * MILLISECOND
INITIAL_RUN_LIMIT: Final = 96
MIN_RUN_LIMIT: Final = 24
# A window is overloaded if the turns, or the pauses of the links, take more than these shares of it.
MAX_BUSY_FRACTION: Final = 0.7
MAX_PAUSED_FRACTION: Final = 0.2
# After such a window, the limit is this share of the started runs.
DECREASE_FACTOR: Final = 0.9
# After any other, a limit that holds runs back grows by this share of itself, times the idle share of the capacity.
GROWTH_FACTOR: Final = 0.5
# A program of at most this many operations is never held, and neither is one with a deadline.
MAX_EXEMPT_OPERATION_COUNT: Final = 1024


class StartGate:
    """`held_runs` are ready, and wait for the number of started runs to fall below `run_limit`.

    Those with the least delay allowance start first. Each window also starts the oldest, so that none starves.
    `held_ns` sums the time for which each run was held.
    """

    def __init__(self, now_ns: int) -> None:
        self.run_limit = float(INITIAL_RUN_LIMIT)
        self.held_runs: dict[int, Run] = {}
        self.busy_ns = self.pause_ns = self.held_ns = 0
        self._window_start_ns = self._checked_ns = now_ns

    def try_hold(self, run: Run, plan: RunPlan, started_count: int) -> bool:
        is_exempt = plan.has_deadline or plan.operation_count * plan.executions <= MAX_EXEMPT_OPERATION_COUNT
        if not is_exempt and (self.held_runs or started_count >= self.run_limit):
            self.held_runs[run.number] = run
        return run.number in self.held_runs

    def release_runs(self, started_count: int, now_ns: int) -> list[int]:
        """Update the limit if a window has ended, and return the held runs that start now."""
        self.held_ns += len(self.held_runs) * (now_ns - self._checked_ns)
        numbers, self._checked_ns = [], now_ns
        if (elapsed_ns := now_ns - self._window_start_ns) >= WINDOW_NS:
            self._update_limit(started_count, self.busy_ns / elapsed_ns, self.pause_ns / elapsed_ns)
            self._window_start_ns, self.busy_ns, self.pause_ns = now_ns, 0, 0
            numbers = list(self.held_runs)[:1]
        if (free_count := int(self.run_limit) - started_count) > len(numbers):
            ranking = sorted(self.held_runs.values(), key=lambda run: run.lease.delay_allowance_ns)
            numbers = list(dict.fromkeys([*numbers, *(run.number for run in ranking)]))[:free_count]
        for number in numbers:
            del self.held_runs[number]
        return numbers

    def _update_limit(self, started_count: int, busy_fraction: float, paused_fraction: float) -> None:
        if busy_fraction > MAX_BUSY_FRACTION or paused_fraction > MAX_PAUSED_FRACTION:
            self.run_limit = max(DECREASE_FACTOR * started_count, MIN_RUN_LIMIT)
        elif self.held_runs:
            self.run_limit *= 1 + GROWTH_FACTOR * (1 - busy_fraction / MAX_BUSY_FRACTION)
