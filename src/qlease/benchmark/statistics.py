"""Percentiles, and differences of sampled counters."""

import itertools
import math
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from qlease.benchmark.monitor import CounterSample
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS

_QUANTILES = (0.5, 0.99, 0.999, 1.0)


class Percentiles(msgspec.Struct, frozen=True):
    """Each is the least value that is at or above its share of the `count` observations."""

    count: int
    p50: float
    p99: float
    p999: float
    max: float


def compute_percentiles(values: Iterable[float | None]) -> Percentiles | None:
    """Return the percentiles of the values that are not None, or None if there is none."""
    present = [value for value in values if value is not None]
    if not present:
        return None
    return Percentiles(len(present), *np.quantile(present, _QUANTILES, method="inverted_cdf").tolist())


def compute_latency_percentiles(bucket_counts: Sequence[int]) -> Percentiles | None:
    """Return the upper limit of each percentile's bucket in `LATENCY_BUCKETS_MS`."""
    total = sum(bucket_counts)
    if not total:
        return None
    indices = np.searchsorted(np.cumsum(bucket_counts), [math.ceil(quantile * total) for quantile in _QUANTILES])
    return Percentiles(total, *(LATENCY_BUCKETS_MS[index] for index in indices))


def compute_share(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def sum_increases(values: Iterable[int]) -> int:
    """Return the growth of a counter that a new catalog leader resets. A decrease loses that one interval."""
    return sum(max(0, later - earlier) for earlier, later in itertools.pairwise(values))


class CounterSeries:
    """The cluster's replicated counters over a run, interpolated between samples."""

    def __init__(self, samples: Sequence[CounterSample]) -> None:
        self._samples = samples
        self._times_s = [sample.elapsed_s for sample in samples]

    def list_values(self, name: str) -> list[int]:
        """Return the counter's growth up to each sample. It never decreases."""
        values = [sample.counters.get(name, 0) for sample in self._samples]
        return [value - values[0] for value in itertools.accumulate(values, max)]

    def count_between(self, name: str, start_s: float, end_s: float) -> float:
        start, end = np.interp([start_s, end_s], self._times_s, self.list_values(name))
        return float(end - start)

    def compute_rate(self, name: str, start_s: float, end_s: float) -> float:
        return self.count_between(name, start_s, end_s) / (end_s - start_s) if end_s > start_s else 0.0

    def list_rates(self, name: str, start_s: float, end_s: float) -> list[float]:
        """Return the counter's rate in each whole second from `start_s` to `end_s`."""
        edges_s = start_s + np.arange(math.floor(end_s - start_s) + 1)
        return [float(rate) for rate in np.diff(np.interp(edges_s, self._times_s, self.list_values(name)))]

    def list_samples(self, start_s: float, end_s: float) -> list[CounterSample]:
        return [sample for sample in self._samples if start_s <= sample.elapsed_s <= end_s]
