"""The pending events of one worker, in declared time.

*Network time* is a worker's clock plus `offset_ns`. Every node adopts the highest value that it hears, so it runs no
faster than the fastest clock, and workers differ by about a round trip. Declared timestamps are network times. Their
differences are exact whatever the offsets are, and expiry never depends on the offsets being equal.

An event runs up to `lookahead_ns` before the clock reaches it. Its consequences on another worker may then be computed
late by as much, and still take effect at their declared times. An event may therefore run after a later one; each
device keeps its own order by the timestamps of its inputs. All workers adopt the longest lookahead that any of them
needs, because a link that ran further ahead than its neighbors would have passed their requests by.
"""

from collections.abc import Callable
from heapq import heapify, heappop, heappush
from itertools import count
from typing import Any, TypeVar

from qlease.devices.timeline import Timeline
from qlease.model.time_units import MICROSECOND, MILLISECOND

Argument = TypeVar("Argument")

NEVER_NS = 1 << 62
# A lookahead that is no longer needed shrinks by this share of the elapsed time.
LOOKAHEAD_DECAY_SHARE = 0.01
# A neighbor's lookahead is adopted less this much, so that two workers do not keep each other's up.
LOOKAHEAD_STEP_NS = 300 * MICROSECOND
# Clock drift and jitter cause smaller steps of network time between workers that are in contact.
MIN_JUMP_NS = 5 * MILLISECOND


class EventQueue:
    """`real_ns` is the network time of the last clock reading, and events up to `horizon_ns` may run.

    `handle_jump` is called before network time advances by a step that the lookahead does not cover.
    """

    __slots__ = (
        "_counter",
        "_events",
        "_timeline",
        "handle_jump",
        "horizon_ns",
        "lookahead_ns",
        "offset_ns",
        "real_ns",
    )

    def __init__(self, timeline: Timeline, lookahead_ns: int) -> None:
        self._timeline = timeline
        self._events: list[tuple[int, int, Callable[[Any], None], Any]] = [(NEVER_NS, 0, print, None)]
        self._counter = count(1)
        self.offset_ns = timeline.network_offset_ns
        self.lookahead_ns = self.horizon_ns = lookahead_ns
        self.real_ns = 0
        self.handle_jump: Callable[[], None] | None = None

    def read_clock(self) -> None:
        timeline = self._timeline
        timeline.now_ns = now_ns = timeline.read_clock()
        self.real_ns = now_ns + self.offset_ns
        self.horizon_ns = self.real_ns + self.lookahead_ns

    def adopt_network_time(self, time_ns: int) -> None:
        """Catch up with a sender whose network time was `time_ns` before the last clock reading."""
        if time_ns > self.real_ns:
            if self.handle_jump is not None and time_ns - self.real_ns > max(self.lookahead_ns, MIN_JUMP_NS):
                self.handle_jump()
            self.offset_ns = self._timeline.network_offset_ns = self.offset_ns + time_ns - self.real_ns
            self.real_ns, self.horizon_ns = time_ns, time_ns + self.lookahead_ns

    def adopt_lookahead(self, lookahead_ns: int) -> None:
        if lookahead_ns - LOOKAHEAD_STEP_NS > self.lookahead_ns:
            self.lookahead_ns = lookahead_ns - LOOKAHEAD_STEP_NS

    def shrink_lookahead(self, needed_ns: int, elapsed_ns: int) -> None:
        self.lookahead_ns = max(needed_ns, self.lookahead_ns - round(LOOKAHEAD_DECAY_SHARE * elapsed_ns))

    def schedule(self, time_ns: int, handler: Callable[[Argument], None], argument: Argument) -> None:
        heappush(self._events, (time_ns, next(self._counter), handler, argument))

    def cancel_where(self, predicate: Callable[[object], bool]) -> None:
        """Remove the events whose argument satisfies `predicate`."""
        self._events[:] = [event for event in self._events if not predicate(event[3])]
        heapify(self._events)

    def get_next_due_ns(self) -> int:
        """Return when, on the worker's clock, the earliest event may run."""
        return self._events[0][0] - self.lookahead_ns - self.offset_ns

    def run_due_events(self, max_duration_ns: int) -> None:
        """Run events until none is within the horizon or `max_duration_ns` has passed."""
        events, timeline, offset_ns = self._events, self._timeline, self.offset_ns
        self.read_clock()
        horizon_ns, end_ns, read_clock = self.horizon_ns, timeline.now_ns + max_duration_ns, timeline.read_clock
        while events[0][0] <= horizon_ns:
            _, _, handler, argument = heappop(events)
            handler(argument)
            timeline.now_ns = now_ns = read_clock()
            self.real_ns = now_ns + offset_ns
            if now_ns >= end_ns:
                return
