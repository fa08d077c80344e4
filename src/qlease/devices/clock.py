"""*Network time*, in which all declared timestamps are, is a worker's clock plus an offset.

Every node adopts the highest value that it hears, so it runs no faster than the fastest clock, and workers differ by
about a round trip. Differences between declared times are exact whatever the offsets are, and expiry never depends on
the offsets being equal.
"""

from qlease.devices.timeline import Timeline


class NetworkClock:
    """`real_ns` is the network time of the last clock reading."""

    __slots__ = ("_timeline", "offset_ns", "real_ns")

    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self.offset_ns = timeline.network_offset_ns
        self.real_ns = 0

    def read_clock(self) -> None:
        timeline = self._timeline
        timeline.now_ns = now_ns = timeline.read_clock()
        self.real_ns = now_ns + self.offset_ns

    def adopt_network_time(self, time_ns: int) -> None:
        """Catch up with a sender whose network time was `time_ns` before the last clock reading."""
        if time_ns > self.real_ns:
            self.offset_ns = self._timeline.network_offset_ns = self.offset_ns + time_ns - self.real_ns
            self.real_ns = time_ns
