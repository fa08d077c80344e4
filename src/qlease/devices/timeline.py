"""The timers of one worker, on its real clock."""

from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any, TypeVar

Argument = TypeVar("Argument")


class Timeline:
    """Runs each timer once its time has passed. `now_ns` is the clock at the start of the present timer or message.

    Adding `network_offset_ns`, which the `NetworkClock` maintains, gives network time.
    """

    __slots__ = ("_counter", "_timers", "network_offset_ns", "now_ns", "read_clock")

    def __init__(self, read_clock: Callable[[], int]) -> None:
        self.read_clock = read_clock
        self.now_ns = read_clock()
        self.network_offset_ns = -self.now_ns
        self._timers: list[tuple[int, int, Callable[[Any], None], Any]] = []
        self._counter = count()

    def schedule(self, due_ns: int, handler: Callable[[Argument], None], argument: Argument) -> None:
        heappush(self._timers, (due_ns, next(self._counter), handler, argument))

    def get_next_due_ns(self) -> int:
        """Return the time of the earliest timer. There must be one."""
        return self._timers[0][0]

    def run_due_timers(self, max_duration_ns: int) -> None:
        """Run timers until none is due or `max_duration_ns` has passed. A timer must always remain."""
        timers, read_clock = self._timers, self.read_clock
        self.now_ns = now_ns = read_clock()
        end_ns = now_ns + max_duration_ns
        while timers[0][0] <= now_ns < end_ns:
            _, _, handler, argument = heappop(timers)
            handler(argument)
            self.now_ns = now_ns = read_clock()
