"""Tells a burst, which a queue should absorb, from a lasting overload, in which a long queue only adds latency."""

import math
from collections.abc import Callable
from typing import Final

BURST_DURATION_S: Final = 2.0


class StandingBacklog:
    """An *episode* begins with a request that finds a backlog above `limit`, in any unit.

    It ends once no request has found that for `BURST_DURATION_S`, so the refusals that it causes do not end it.
    """

    def __init__(self, limit: float, read_clock: Callable[[], float]) -> None:
        self._limit = limit
        self._read_clock = read_clock
        self._started_at = self._exceeded_at = -math.inf

    @property
    def is_standing(self) -> bool:
        """Whether an episode has outlasted a burst, and has not ended."""
        return self._read_clock() - self._exceeded_at <= BURST_DURATION_S < self._exceeded_at - self._started_at

    def record_backlog(self, backlog: float) -> None:
        """Accept the `backlog` that a new request finds."""
        if backlog > self._limit:
            now = self._read_clock()
            if now - self._exceeded_at > BURST_DURATION_S:
                self._started_at = now
            self._exceeded_at = now
