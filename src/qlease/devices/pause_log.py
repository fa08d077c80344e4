"""The periods of declared time in which hosts, and not the declared hardware, kept a device waiting.

Ends leave them out of the waits that they report, so that data qubits do not relax for them.
"""

from collections import deque

# Only a host that is late all the time fills the log, and then these periods reach back further than any wait.
MAX_PERIOD_COUNT = 4096


class PauseLog:
    """Keeps disjoint periods in ascending order."""

    def __init__(self) -> None:
        self._periods: deque[tuple[int, int]] = deque(maxlen=MAX_PERIOD_COUNT)

    def add_pause(self, start_ns: int, end_ns: int) -> None:
        if start_ns >= end_ns:
            return
        periods, later_periods = self._periods, []
        while periods and periods[-1][1] >= start_ns:
            if (period := periods.pop())[0] > end_ns:
                later_periods.append(period)
            else:
                start_ns, end_ns = min(start_ns, period[0]), max(end_ns, period[1])
        periods.append((start_ns, end_ns))
        periods.extend(reversed(later_periods))

    def measure_pauses(self, start_ns: int, end_ns: int) -> int:
        """Return how much of the time from `start_ns` to `end_ns` the pauses cover."""
        total_ns = 0
        for first_ns, last_ns in reversed(self._periods):
            if last_ns <= start_ns:
                break
            total_ns += max(min(last_ns, end_ns) - max(first_ns, start_ns), 0)
        return total_ns
