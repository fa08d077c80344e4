"""The clock of one trial."""

from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any


class EventQueue:
    """Runs handlers in order of time, and those with equal times in the order of `schedule`."""

    def __init__(self) -> None:
        self.now_ns = 0.0
        self._events: list[tuple[float, int, Callable[[Any], None], Any]] = []
        self._sequences = count()
        self._is_stopped = False

    def schedule(self, time_ns: float, handler: Callable[[Any], None], argument: Any = None) -> None:
        heappush(self._events, (max(time_ns, self.now_ns), next(self._sequences), handler, argument))

    def stop(self) -> None:
        self._is_stopped = True

    def run(self, max_event_count: int) -> int:
        """Run until `stop` is called, no event is left or `max_event_count` have run. Return how many have run."""
        for event_count in range(max_event_count):
            if self._is_stopped or not self._events:
                return event_count
            self.now_ns, _, handler, argument = heappop(self._events)
            handler(argument)
        return max_event_count
