"""Recognizes an oversubscribed host. A replica that keeps stalling would be no better than a leader that does."""

from collections import deque
from typing import Final

# In election timeouts.
_HISTORY_FACTOR: Final = 100
_MAX_GRACE_FACTOR: Final = 10
# Fewer stalls may be pauses of this process alone, which must not delay a failover.
_MIN_STALL_COUNT: Final = 3
_MAX_STALL_COUNT: Final = 32
_STALL_MARGIN_FACTOR: Final = 2


class StallHistory:
    """The recent intervals in which this process did not run."""

    def __init__(self, election_timeout_ns: int) -> None:
        self._election_timeout_ns = election_timeout_ns
        # The end and the duration of each.
        self._stalls: deque[tuple[int, int]] = deque(maxlen=_MAX_STALL_COUNT)

    def record_stall(self, end_ns: int, duration_ns: int) -> None:
        self._stalls.append((end_ns, duration_ns))

    def compute_grace_ns(self, now_ns: int) -> int:
        while self._stalls and now_ns - self._stalls[0][0] > _HISTORY_FACTOR * self._election_timeout_ns:
            self._stalls.popleft()
        if len(self._stalls) < _MIN_STALL_COUNT:
            return 0
        repeated_ns = sorted(duration_ns for _, duration_ns in self._stalls)[-_MIN_STALL_COUNT]
        return min(_STALL_MARGIN_FACTOR * repeated_ns, _MAX_GRACE_FACTOR * self._election_timeout_ns)
