"""Log time: Unix-like nanoseconds that advance with monotonic clocks and pass from leader to leader."""

from collections.abc import Iterable
from typing import Final

from qlease.model.node import CLOCK_DRIFT_DIVISOR, Environment

# 50 ppm: enough to cancel the drift of a quartz clock, and small against the tolerated drift.
_SLEW_DIVISOR: Final = 20 * CLOCK_DRIFT_DIVISOR


class LogClock:
    """The offset from this process's monotonic clock to log time. It is unknown until a leader exists."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._offset_ns: int | None = None
        self._adjusted_ns = 0

    def read_time(self) -> int | None:
        return None if self._offset_ns is None else self._environment.read_clock() + self._offset_ns

    def follow_leader(self, log_time_ns: int) -> None:
        """Take a sample from the leader. A delayed sample lowers the estimate by no more than drift could explain."""
        now_ns = self._environment.read_clock()
        offset_ns = log_time_ns - now_ns
        if self._offset_ns is not None:
            offset_ns = max(offset_ns, self._offset_ns - (now_ns - self._adjusted_ns) // CLOCK_DRIFT_DIVISOR)
        self._offset_ns, self._adjusted_ns = offset_ns, now_ns

    def start_leading(self, estimates: Iterable[int | None], last_entry_time_ns: int) -> None:
        """Continue from the latest estimate of the electing replicas, or from the wall clock if none has one."""
        known_times = [time_ns for time_ns in (*estimates, self.read_time()) if time_ns is not None]
        time_ns = max(known_times) if known_times else self._environment.read_wall_clock()
        self._adjusted_ns = self._environment.read_clock()
        self._offset_ns = max(time_ns, last_entry_time_ns) - self._adjusted_ns

    def read_leader_time(self) -> int:
        """Return log time, after slewing it toward the wall clock. The result never decreases."""
        assert self._offset_ns is not None
        now_ns = self._environment.read_clock()
        if max_step_ns := (now_ns - self._adjusted_ns) // _SLEW_DIVISOR:
            error_ns = self._environment.read_wall_clock() - now_ns - self._offset_ns
            self._offset_ns += max(-max_step_ns, min(error_ns, max_step_ns))
        self._adjusted_ns = now_ns
        return now_ns + self._offset_ns
