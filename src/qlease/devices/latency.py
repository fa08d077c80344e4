"""Estimates the round trip of one network path from its recent samples."""

from collections import deque

SAMPLE_COUNT = 32
# The first samples may include a handshake, so the least one counts until there are this many.
MIN_SAMPLE_COUNT = 6
QUANTILE = 0.8
# Stalls of a busy host are not a property of the path, and no cutoff can allow for them.
MAX_MEDIAN_FACTOR = 1.5


class RoundTripEstimator:
    """`round_trip_ns` is a high quantile of the samples, or 0 before the first."""

    __slots__ = ("_samples_ns", "round_trip_ns")

    def __init__(self) -> None:
        self._samples_ns: deque[int] = deque(maxlen=SAMPLE_COUNT)
        self.round_trip_ns = 0

    def add_sample(self, sample_ns: int) -> None:
        self._samples_ns.append(max(sample_ns, 0))
        ordered_ns = sorted(self._samples_ns)
        last = len(ordered_ns) - 1 if len(ordered_ns) >= MIN_SAMPLE_COUNT else 0
        self.round_trip_ns = min(ordered_ns[int(QUANTILE * last)], int(MAX_MEDIAN_FACTOR * ordered_ns[last // 2]))
