"""Chooses how often the dashboards of one aggregator refresh, so that their cost does not grow with their number."""

import asyncio
from collections import deque
from typing import Final

POLL_INTERVAL_HEADER: Final = "Qlease-Poll-Interval"
TAG_HEADER: Final = "Qlease-Tag"
MIN_POLL_INTERVAL_S: Final = 1.0
# The page computes its rates over 10 s, which needs two samples.
MAX_POLL_INTERVAL_S: Final = 4.0
MAX_POLLS_PER_SECOND: Final = 30


class PollInterval:
    """A dashboard counts as open until the end of the interval that it was last given."""

    def __init__(self) -> None:
        self._due_times: deque[float] = deque()

    def count_poll(self) -> float:
        """Return the seconds until the dashboard's next poll."""
        now, due_times = asyncio.get_running_loop().time(), self._due_times
        while due_times and due_times[0] <= now:
            due_times.popleft()
        interval_s = min(max(len(due_times) / MAX_POLLS_PER_SECOND, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S)
        due_times.append(now + interval_s)
        return interval_s
