"""Adapts the number of running programs to what the hosts sustain. See journal/load-shedding.md."""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from qlease.model.ledger_api import WorkerStatus
from qlease.model.node import MICROSECOND, MILLISECOND
from qlease.scheduler.route_model import RouteModel

MIN_RUNNING_LIMIT = 2
# Lag counts if this share of the workers has it.
LAGGING_WORKER_SHARE = 0.25
BUSY_FRACTION = 0.9
# A stall or a failover spoils fewer samples in a row than this.
OVERLOADED_SAMPLE_COUNT = 3
# For this many samples after a decrease the limit is near the capacity, so one overloaded sample suffices.
_NEAR_CAPACITY_SAMPLE_COUNT = 40
# These samples after a decrease still describe the time before it.
_SETTLING_SAMPLE_COUNT = 2
_BASELINE_SAMPLE_COUNT = 40
_DECREASE_FACTOR = 0.85
_SHEDDING_FACTOR = 0.5
_SEVERE_LATE_FACTOR = 10
# A shard rolls programs back once its commits are about twice this far behind.
_MAX_COMMIT_DELAY_NS = 300 * MILLISECOND
# Compilations and other processes delay commits too, so delay is ignored below this share of the initial limit.
_MIN_SHARE_UNDER_DELAY = 0.4
# The increase per sample starts small after a decrease, and accelerates while no overload follows.
_MIN_INCREASE = 0.005
_MAX_INCREASE = 0.25
_INCREASE_ACCELERATION = 1.15
_MIN_INCREASE_BASE = 16
# The limit is at most this multiple of the running programs, or the initial limit, because no more has been tested.
_MAX_UNTESTED_FACTOR = 1.5


class LoadSample(NamedTuple):
    """`commit_latency_ns` is the median over the shards that have reported since the last sample."""

    workers: Sequence[WorkerStatus]
    late_share: float
    commit_latency_ns: int
    running_count: int


class ConcurrencyController:
    """Multiplicative decrease of `running_limit` while workers or shards are overloaded, and an increase otherwise.

    `initial_limit` is what the hosts are expected to sustain, so that a burst does not swamp them before any sample.
    """

    def __init__(self, model: RouteModel, initial_limit: int | None) -> None:
        settings, scale = model.settings, model.testbed.scale
        self.should_shed = False
        self._max_limit = settings.max_running_programs
        self._initial_limit = min(initial_limit or self._max_limit, self._max_limit)
        self._limit = float(self._initial_limit)
        self._max_late_share = settings.max_late_share
        self._margin_ns = model.margin_ns
        # A worker with spare CPU time lags by about one tick.
        self._normal_lag_ns = scale(settings.worker_tick_us * MICROSECOND) + model.margin_ns // 12
        self._max_commit_delay_ns = scale(_MAX_COMMIT_DELAY_NS)
        self._min_limit_under_delay = _MIN_SHARE_UNDER_DELAY * self._initial_limit
        self._commit_latencies_ns: deque[int] = deque(maxlen=_BASELINE_SAMPLE_COUNT)
        self._overloaded_count = 0
        self._count_since_decrease = _NEAR_CAPACITY_SAMPLE_COUNT
        self._increase = _MAX_INCREASE

    @property
    def running_limit(self) -> int:
        return int(self._limit)

    @property
    def _is_near_capacity(self) -> bool:
        return self._count_since_decrease < _NEAR_CAPACITY_SAMPLE_COUNT

    def accept_running_count(self, running_count: int) -> None:
        """Raise the limit to the programs that an earlier leader left running."""
        self._limit = min(max(self._limit, running_count), self._max_limit)

    def update_limit(self, sample: LoadSample) -> None:
        self.should_shed = False
        self._commit_latencies_ns.append(sample.commit_latency_ns)
        self._count_since_decrease += 1
        if self._count_since_decrease <= _SETTLING_SAMPLE_COUNT:
            return
        if (factor := self._choose_decrease_factor(sample)) is None:
            self._overloaded_count = 0
            self._increase_limit(sample.running_count)
            return
        self._overloaded_count += 1
        if self._overloaded_count >= (1 if self._is_near_capacity else OVERLOADED_SAMPLE_COUNT):
            self._decrease_limit(sample, factor)

    def _choose_decrease_factor(self, sample: LoadSample) -> float | None:
        # A slow disk or network adds the same latency at any load, so only the rise above the recent minimum counts.
        delay_ns = sample.commit_latency_ns - min(self._commit_latencies_ns)
        lagging_count = sum(worker.lag_ns > self._normal_lag_ns for worker in sample.workers)
        # Without lag, corrections are late for a reason that fewer programs would not remove.
        late_share = sample.late_share if _is_widespread(lagging_count, sample) else 0.0
        if sample.running_count <= self._min_limit_under_delay:
            delay_ns = 0
        if late_share > _SEVERE_LATE_FACTOR * self._max_late_share or delay_ns > 2 * self._max_commit_delay_ns:
            return _SHEDDING_FACTOR
        is_saturated = _is_widespread(sum(map(self._is_saturated, sample.workers)), sample)
        # The limit oscillates around the point of decrease, which must therefore lie below the permitted share.
        max_late_share = self._max_late_share / (2 if self._is_near_capacity else 1)
        if is_saturated or late_share > max_late_share or delay_ns > self._max_commit_delay_ns:
            return _DECREASE_FACTOR
        return None

    def _decrease_limit(self, sample: LoadSample, factor: float) -> None:
        has_not_drained = sample.running_count > self.running_limit
        self.should_shed = factor == _SHEDDING_FACTOR or (has_not_drained and sample.late_share > self._max_late_share)
        self._limit = min(self._limit, max(sample.running_count * factor, MIN_RUNNING_LIMIT))
        self._overloaded_count = self._count_since_decrease = 0
        self._increase = _MIN_INCREASE

    def _increase_limit(self, running_count: int) -> None:
        tested_limit = max(_MAX_UNTESTED_FACTOR * running_count, self._initial_limit)
        self._limit = min(
            self._limit + self._increase * max(self._limit, _MIN_INCREASE_BASE), tested_limit, self._max_limit
        )
        self._increase = min(self._increase * _INCREASE_ACCELERATION, _MAX_INCREASE)

    def _is_saturated(self, worker: WorkerStatus) -> bool:
        """A batching event loop can be almost always busy and still on time, so `busy_fraction` alone is not enough."""
        return worker.lag_ns > (self._margin_ns / 2 if worker.busy_fraction > BUSY_FRACTION else self._margin_ns)


def _is_widespread(worker_count: int, sample: LoadSample) -> bool:
    return worker_count > 0 and worker_count >= LAGGING_WORKER_SHARE * len(sample.workers)
