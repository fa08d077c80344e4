"""Bounds on a relay's clock. They relate any two workers' clocks with an error that does not grow with the route."""

from qlease.model.time_units import CLOCK_DRIFT_DIVISOR


class RelayClock:
    """Bounds on the clock of one relay process minus this worker's. They widen with the tolerated drift.

    Any frame from the relay gives a lower bound. An upper bound needs a ping, and `answered_ns` is that of the last.
    """

    __slots__ = ("_lower_at_ns", "_lower_ns", "_upper_ns", "answered_ns", "incarnation")

    def __init__(self, incarnation: int, now_ns: int) -> None:
        self.incarnation = incarnation
        self._lower_ns, self._upper_ns = -(1 << 62), 1 << 62
        self._lower_at_ns = now_ns
        self.answered_ns: int | None = None

    def get_lower_bound_ns(self, now_ns: int) -> int:
        return self._lower_ns - (now_ns - self._lower_at_ns) // CLOCK_DRIFT_DIVISOR - 1

    def get_upper_bound_ns(self, now_ns: int) -> int:
        return self._upper_ns + abs(now_ns - (self.answered_ns or 0)) // CLOCK_DRIFT_DIVISOR + 1

    def record_frame(self, relay_sent_ns: int, now_ns: int) -> None:
        self._lower_ns = max(self.get_lower_bound_ns(now_ns), relay_sent_ns - now_ns)
        self._lower_at_ns = now_ns

    def record_ping(self, sent_ns: int, relay_arrival_ns: int) -> None:
        self._upper_ns = min(self.get_upper_bound_ns(sent_ns), relay_arrival_ns - sent_ns)
        self.answered_ns = sent_ns
