"""Count the work of a simulation whose cost depends on its state, and stop a trial run that would exceed a limit."""

import math
import time
from dataclasses import dataclass

from qlease.model.errors import LimitExceededError

MAX_STATE_BYTES = 1 << 30
# Two attempts of this much measured CPU time end before a sampler node fails the job.
MAX_CPU_TIME_S = 400
# A trial's recent cost per step is extrapolated at this interval. Entanglement can fall again, so the trial ends early
# only if the extrapolation exceeds the limit by this factor.
_CHECK_INTERVAL_S = 0.01
_EXTRAPOLATION_MARGIN = 3


class StateLimitError(LimitExceededError):
    """An exact state needs more memory or time than its limit."""


class WorkLimitError(StateLimitError):
    """One simulation needs more modelled time than `WorkMeter.limit_s`."""


class CpuTimeLimitError(LimitExceededError):
    """A job has taken `MAX_CPU_TIME_S`, far more than its estimate."""


@dataclass
class SharedCount:
    """Counts units of work that shots share. `singleton_count` of them served a single shot."""

    count: int = 0
    singleton_count: int = 0

    def add_unit(self, shot_count: int) -> None:
        self.count += 1
        self.singleton_count += shot_count == 1


class WorkMeter:
    """Costs are modelled CPU seconds and not measured ones, so a trial has the same result on a busy machine.

    `limit_s` applies to the work since `start_simulation`.
    """

    def __init__(self, limit_s: float = math.inf) -> None:
        self.spent_s = 0.0
        self.peak_bytes = 0.0
        self.limit_s = limit_s
        # The finished simulations, and the conditional rows that they ran.
        self.histories, self.taken_rows = SharedCount(), SharedCount()
        self._start_s = self._checked_s = self._checked_progress = 0.0
        self._cpu_deadline_s = time.process_time() + MAX_CPU_TIME_S

    def start_simulation(self) -> None:
        """Start the work of one history of errors and outcomes."""
        self._start_s = self.spent_s
        if time.process_time() > self._cpu_deadline_s:
            raise CpuTimeLimitError(f"sampling needs more than {MAX_CPU_TIME_S} s of CPU time")

    def add_work(self, cost_s: float, progress: float) -> None:
        """Count `cost_s`. `progress` is the share of the circuit that is done."""
        self.spent_s += cost_s
        if self.spent_s > self._checked_s + _CHECK_INTERVAL_S:
            advance = progress - self._checked_progress
            remaining_s = (self.spent_s - self._checked_s) * (1 - progress) / advance if advance > 0 else 0
            if self.spent_s - self._start_s + remaining_s / _EXTRAPOLATION_MARGIN > self.limit_s:
                raise WorkLimitError(f"one simulation needs more than {self.limit_s:.3g} s")
            self._checked_s, self._checked_progress = self.spent_s, progress

    def record_size(self, state_bytes: float) -> None:
        """Note the size of a state. A few states exist at once."""
        self.peak_bytes = max(self.peak_bytes, state_bytes)
        if 4 * state_bytes > MAX_STATE_BYTES:
            raise StateLimitError(f"the exact states need more than {MAX_STATE_BYTES >> 30} GiB")
