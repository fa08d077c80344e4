"""Adapts the number of running programs to what the workers' CPUs sustain."""

from collections.abc import Sequence

from qlease.model.ledger_api import WorkerStatus

MIN_RUNNING_LIMIT = 2
# Workers are saturated if this share of them lags, in SATURATED_SAMPLE_COUNT samples in a row.
SATURATED_WORKER_SHARE = 0.25
SATURATED_SAMPLE_COUNT = 3
BUSY_FRACTION = 0.9
# Running programs are suspended only if saturation also makes this share of corrections late.
SHEDDING_LATE_SHARE = 0.005
_DECREASE_FACTOR = 0.9
_SHEDDING_FACTOR = 0.6
_INCREASE_FACTOR = 1.05


class ConcurrencyController:
    """Multiplicative decrease of `running_limit` while workers lag, and a gradual increase once they do not.

    A batching event loop can be almost always busy and still on time, so `busy_fraction` alone is not saturation.
    """

    def __init__(self, max_limit: int, margin_ns: int) -> None:
        self.running_limit = max_limit
        self.should_shed = False
        self._max_limit = max_limit
        self._margin_ns = margin_ns
        self._saturated_count = 0

    def update_limit(self, workers: Sequence[WorkerStatus], late_share: float, running_count: int) -> None:
        """Take one sample of the active `workers`."""
        self.should_shed = False
        saturated_count = sum(map(self._is_saturated, workers))
        if not saturated_count or saturated_count < SATURATED_WORKER_SHARE * len(workers):
            self._saturated_count = 0
            if running_count < self.running_limit // 2:
                self.running_limit *= 2
            self.running_limit = min(int(self.running_limit * _INCREASE_FACTOR) + 1, self._max_limit)
            return
        self._saturated_count += 1
        if self._saturated_count < SATURATED_SAMPLE_COUNT:
            return
        self._saturated_count = 0
        self.should_shed = late_share > SHEDDING_LATE_SHARE
        factor = _SHEDDING_FACTOR if self.should_shed else _DECREASE_FACTOR
        self.running_limit = min(self.running_limit, max(int(running_count * factor), MIN_RUNNING_LIMIT))

    def _is_saturated(self, worker: WorkerStatus) -> bool:
        return worker.lag_ns > (self._margin_ns / 2 if worker.busy_fraction > BUSY_FRACTION else self._margin_ns)
