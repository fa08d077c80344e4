"""Lowers the rate of multi-hop bookings through a worker that is short of CPU.

Late events make attempts time out, and their retries add load, so without this limit goodput collapses.
"""

# The periods of a calendar form cycles of this length. A throttle level of n closes n periods of each cycle.
CYCLE_LENGTH = 16
MAX_LEVEL = 13
# The change of level per sample. They balance when one sample in twelve is late.
LEVEL_INCREASE = 0.33
LEVEL_DECREASE = 0.03

# Bit-reversed order spreads the closed periods evenly, and each level closes those of the lower levels too.
_CLOSING_ORDER = (0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15)
_CYCLE_MASKS = [sum(1 << period for period in _CLOSING_ORDER[:level]) for level in range(MAX_LEVEL + 1)]


class Throttle:
    """`level` rises while the worker's events run more than `max_lag_ns` late, and falls while they do not."""

    def __init__(self, max_lag_ns: int) -> None:
        self._max_lag_ns = max_lag_ns
        self._exact_level = 0.0
        self.level = 0

    def add_sample(self, lag_ns: int) -> None:
        change = LEVEL_INCREASE if lag_ns > self._max_lag_ns else -LEVEL_DECREASE
        self._exact_level = min(max(self._exact_level + change, 0), MAX_LEVEL)
        self.level = int(self._exact_level)


def compute_closed_mask(level: int, first_period: int, period_count: int) -> int:
    """Return the periods that `level` closes, among at least `period_count` periods from `first_period`."""
    cycle = _CYCLE_MASKS[level].to_bytes(CYCLE_LENGTH // 8, "little")
    return int.from_bytes(cycle * (period_count // CYCLE_LENGTH + 2), "little") >> first_period % CYCLE_LENGTH
