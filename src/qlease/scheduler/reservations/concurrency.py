"""Adapts the number of running programs to what the hosts sustain. See journal/load-shedding.md."""

from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from qlease.model.time_units import MICROSECOND, MILLISECOND
from qlease.protocol.pacing import MAX_HOLD_NS
from qlease.scheduler.performance.route_model import RouteModel

MIN_RUNNING_LIMIT = 2
# The lag that counts is the one that this share of the workers reaches.
_LAGGING_WORKER_SHARE = 0.25
# A worker with spare CPU time computes ahead of its clock, and has no lag.
_NORMAL_LAG_NS = 800 * MICROSECOND
_SATURATED_LAG_NS = 4 * MILLISECOND
_BUSY_FRACTION = 0.85
# Below this busy fraction, lag comes from stalls of the hosts, which fewer programs would not remove.
_MIN_LAGGING_BUSY_FRACTION = 0.5
# Rollbacks per running program and second. Hosts that cause more lose their work, and so fall further behind.
_MAX_ROLLBACK_RATE = 0.03
_SEVERE_FACTOR = 10
# A shard rolls programs back once its commits are about twice this far behind.
_MAX_COMMIT_DELAY_NS = 300 * MILLISECOND
# Compilations and slow disks delay commits too, so delay is ignored below this share of the initial limit.
_MIN_SHARE_UNDER_DELAY = 0.4
_MIN_COUNT_UNDER_DELAY = 8
# Once saturated cores delay commits by this much, more programs only slow the others. The limit then decays to the
# initial one, by this factor per sample.
_SATURATED_COMMIT_DELAY_NS = 20 * MILLISECOND
_SATURATED_DECAY_FACTOR = 0.95

# A stall or a failover distorts fewer samples in a row than this.
_OVERLOADED_SAMPLE_COUNT = 3
# For this many samples after a decrease the limit is near the capacity, so one overloaded sample suffices.
_NEAR_CAPACITY_SAMPLE_COUNT = 40
# These samples after a decrease still describe the time before it.
_SETTLING_SAMPLE_COUNT = 2
# For this many samples after programs were suspended, the rollback rate includes those suspensions.
_SHEDDING_SAMPLE_COUNT = 6

_DECREASE_FACTOR = 0.85
_SHEDDING_FACTOR = 0.5
# The relative increase per sample starts small after a decrease, and accelerates while no overload follows.
_MIN_INCREASE = 0.005
_MAX_BUSY_INCREASE = 0.02
_MAX_INCREASE = 0.25
_INCREASE_ACCELERATION = 1.15
# A lower limit increases by as many programs as this one.
_MIN_INCREASE_BASE = 16
# The limit is at most this multiple of the running programs, or the initial limit, because no more has been tested.
_MAX_UNTESTED_FACTOR = 1.5


class LoadSample(NamedTuple):
    """`commit_latency_ns` is the median over the shards that have reported since the last sample.

    `rollback_rate` is per second, over about the last second. `are_cores_saturated` is for a cluster on a few cores.
    """

    worker_lags_ns: Sequence[int]
    late_share: float
    commit_latency_ns: int
    running_count: int
    rollback_rate: float = 0.0
    worker_busy_fractions: Sequence[float] = ()
    are_cores_saturated: bool = False


class _Level(Enum):
    LIGHT = auto()
    BUSY = auto()
    OVERLOADED = auto()
    SEVERELY_OVERLOADED = auto()


def _get_worker_quantile(values: Sequence[float]) -> float:
    return sorted(values)[int(len(values) * (1 - _LAGGING_WORKER_SHARE))] if values else 0.0


class ConcurrencyController:
    """Multiplicative decrease of `running_limit` while workers or shards are overloaded, and an increase otherwise.

    `initial_limit` is what the hosts are expected to sustain, so that a burst does not overload them before any sample.
    `should_shed` asks for the programs beyond the limit to be suspended, and not left to finish.
    """

    def __init__(self, model: RouteModel, initial_limit: int | None) -> None:
        settings, scale = model.settings, model.testbed.scale_host_duration
        self.should_shed = False
        self._max_limit = settings.max_running_programs
        self._is_adaptive = settings.adaptive_running_limit
        self._initial_limit = min((self._is_adaptive and initial_limit) or self._max_limit, self._max_limit)
        self._limit = float(self._initial_limit)
        self._max_late_share = settings.max_late_share
        self._normal_lag_ns, self._saturated_lag_ns = scale(_NORMAL_LAG_NS), scale(_SATURATED_LAG_NS)
        self._max_commit_delay_ns = scale(_MAX_COMMIT_DELAY_NS)
        self._saturated_commit_delay_ns = scale(_SATURATED_COMMIT_DELAY_NS)
        self._log_batch_ns = MAX_HOLD_NS
        self._overloaded_count = 0
        self._count_since_shedding = _SHEDDING_SAMPLE_COUNT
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
        self._count_since_shedding = 1 if self.should_shed else self._count_since_shedding + 1
        self.should_shed = False
        self._count_since_decrease += 1
        if not self._is_adaptive or self._count_since_decrease <= _SETTLING_SAMPLE_COUNT:
            return
        level = self._classify_sample(sample)
        if level in (_Level.LIGHT, _Level.BUSY):
            self._overloaded_count = 0
            is_delayed = sample.are_cores_saturated and sample.commit_latency_ns > self._saturated_commit_delay_ns
            if is_delayed and self._limit >= self._initial_limit:
                self._limit, self._increase = (
                    max(_SATURATED_DECAY_FACTOR * self._limit, self._initial_limit),
                    _MIN_INCREASE,
                )
            else:
                self._increase_limit(sample, level)
            return
        self._overloaded_count += 1
        if self._overloaded_count >= (1 if self._is_near_capacity else _OVERLOADED_SAMPLE_COUNT):
            self._decrease_limit(sample, level)

    def _classify_sample(self, sample: LoadSample) -> _Level:
        lag_ns = _get_worker_quantile(sample.worker_lags_ns)
        if 0 < _get_worker_quantile(sample.worker_busy_fractions) < _MIN_LAGGING_BUSY_FRACTION:
            lag_ns = 0
        # Without lag, corrections are late for a reason that fewer programs would not remove.
        lateness = sample.late_share / self._max_late_share if lag_ns > self._normal_lag_ns else 0.0
        delay = (sample.commit_latency_ns - self._log_batch_ns) / self._max_commit_delay_ns
        # A failed worker also causes rollbacks, but leaves the others idle.
        is_loaded = lag_ns > self._normal_lag_ns or _get_worker_quantile(sample.worker_busy_fractions) > _BUSY_FRACTION
        if (is_loaded or delay > 1) and self._count_since_shedding >= _SHEDDING_SAMPLE_COUNT:
            lateness = max(lateness, self._compute_rollback_level(sample))
        if sample.running_count <= max(_MIN_SHARE_UNDER_DELAY * self._initial_limit, _MIN_COUNT_UNDER_DELAY):
            delay = 0.0
        if lateness > _SEVERE_FACTOR or delay > 2:
            return _Level.SEVERELY_OVERLOADED
        # The limit oscillates around the point of decrease, which must therefore lie below `max_late_share`.
        if lateness > (0.5 if self._is_near_capacity else 1) or delay > 1 or lag_ns > self._saturated_lag_ns:
            return _Level.OVERLOADED
        is_suspect = self._is_near_capacity or sample.late_share > 0.1 * self._max_late_share
        is_busy = lag_ns > self._normal_lag_ns / (2 if is_suspect else 1) or delay > 0.25
        return _Level.BUSY if is_busy or sample.are_cores_saturated else _Level.LIGHT

    def _compute_rollback_level(self, sample: LoadSample) -> float:
        """Return the rollback rate as a multiple of its limit. A single rollback says nothing about load."""
        return max(sample.rollback_rate - 1, 0) / (_MAX_ROLLBACK_RATE * max(sample.running_count, _MIN_INCREASE_BASE))

    def _decrease_limit(self, sample: LoadSample, level: _Level) -> None:
        is_severe = level is _Level.SEVERELY_OVERLOADED
        has_not_drained = sample.running_count > self.running_limit
        is_losing_work = sample.late_share > self._max_late_share or self._compute_rollback_level(sample) > 1
        self.should_shed = is_severe or (has_not_drained and is_losing_work)
        factor = _SHEDDING_FACTOR if is_severe else _DECREASE_FACTOR
        self._limit = min(self._limit, max(sample.running_count * factor, MIN_RUNNING_LIMIT))
        self._overloaded_count = self._count_since_decrease = 0
        self._increase = _MIN_INCREASE

    def _increase_limit(self, sample: LoadSample, level: _Level) -> None:
        if level is _Level.BUSY:
            self._increase = min(self._increase, _MAX_BUSY_INCREASE)
        tested_limit = max(_MAX_UNTESTED_FACTOR * sample.running_count, sample.running_count + 1, self._initial_limit)
        step = self._increase * max(self._limit, _MIN_INCREASE_BASE)
        self._limit = min(self._limit + step, tested_limit, self._max_limit)
        self._increase = min(self._increase * _INCREASE_ACCELERATION, _MAX_INCREASE)
