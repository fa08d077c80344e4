"""The pending events of one worker."""

from collections.abc import Callable, Mapping
from heapq import heapify, heappop, heappush
from itertools import count
from typing import Any, TypeVar

Argument = TypeVar("Argument")


class Timeline:
    """Runs each event once its time has passed on the real clock.

    `now_ns` is the clock at the start of the present event, which was scheduled for `due_ns`. Adding
    `network_offset_ns` gives *network time*, which neighbors keep roughly equal by adopting the highest value that
    they hear. It orders work and never decides expiry.
    """

    __slots__ = ("_counter", "_events", "due_ns", "network_offset_ns", "now_ns", "read_clock")

    def __init__(self, read_clock: Callable[[], int]) -> None:
        self.read_clock = read_clock
        self.now_ns = self.due_ns = read_clock()
        self.network_offset_ns = -self.now_ns
        self._events: list[tuple[int, int, Callable[[Any], None], Any]] = []
        self._counter = count()

    def schedule(self, due_ns: int, handler: Callable[[Argument], None], argument: Argument) -> None:
        heappush(self._events, (due_ns, next(self._counter), handler, argument))

    def build_dispatcher(self, handlers: Mapping[Any, Callable[[Any], None]]) -> Callable[[int, object], None]:
        """Return a function of a delay and a message, which schedules the handler of the message's type."""
        events, counter = self._events, self._counter

        def dispatch_message(delay_ns: int, message: object) -> None:
            heappush(events, (self.now_ns + delay_ns, next(counter), handlers[type(message)], message))

        return dispatch_message

    def cancel_where(self, predicate: Callable[[object], bool]) -> None:
        """Remove the events whose argument satisfies `predicate`."""
        self._events[:] = [event for event in self._events if not predicate(event[3])]
        heapify(self._events)

    def get_next_due_ns(self) -> int:
        """Return the time of the earliest event. There must be one."""
        return self._events[0][0]

    def run_due_events(self, max_duration_ns: int) -> None:
        """Run events until none is due or `max_duration_ns` has passed. An event must always remain."""
        events, read_clock = self._events, self.read_clock
        self.now_ns = now_ns = read_clock()
        end_ns = now_ns + max_duration_ns
        while events[0][0] <= now_ns < end_ns:
            self.due_ns, _, handler, argument = heappop(events)
            handler(argument)
            self.now_ns = now_ns = read_clock()
