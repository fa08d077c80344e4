"""Estimates the round trip of one network path from its recent samples."""

from collections import deque

from qlease.model.time_units import SECOND

SAMPLE_COUNT = 32
# The first samples may include a handshake, so the least one counts until there are this many.
MIN_SAMPLE_COUNT = 6
MINIMUM_WINDOW_NS = 10 * SECOND


class RoundTripEstimator:
    """`round_trip_ns` is the median of the samples and at least 1, or 0 before the first.

    A stall does not move it. The latency margin covers variation, which averages out over the hops of a route.
    """

    __slots__ = ("_samples_ns", "round_trip_ns")

    def __init__(self) -> None:
        self._samples_ns: deque[int] = deque(maxlen=SAMPLE_COUNT)
        self.round_trip_ns = 0

    def add_sample(self, sample_ns: int) -> None:
        self._samples_ns.append(max(sample_ns, 1))
        count = len(self._samples_ns)
        self.round_trip_ns = sorted(self._samples_ns)[(count - 1) // 2 if count >= MIN_SAMPLE_COUNT else 0]


class MinimumRoundTrip:
    """`round_trip_ns` is the least sample within `MINIMUM_WINDOW_NS` of the last one, or 0. It omits queues."""

    __slots__ = ("_samples",)

    def __init__(self) -> None:
        # The times and values of the samples that are less than every later one.
        self._samples: deque[tuple[int, int]] = deque()

    @property
    def round_trip_ns(self) -> int:
        return self._samples[0][1] if self._samples else 0

    def add_sample(self, sample_ns: int, now_ns: int) -> None:
        samples = self._samples
        while samples and samples[-1][1] >= sample_ns:
            samples.pop()
        samples.append((now_ns, sample_ns))
        while samples[0][0] < now_ns - MINIMUM_WINDOW_NS:
            samples.popleft()
