"""Whether the cores that this process may use have had idle time."""

import os
from typing import Final

import psutil

MIN_IDLE_SHARE: Final = 0.1


class SaturationMeter:
    def __init__(self) -> None:
        self._idle_s = self._total_s = 0.0

    def measure_saturation(self) -> bool:
        """Return whether the cores were idle for less than `MIN_IDLE_SHARE` of the time since the last call."""
        cores, last_idle_s, last_total_s = os.sched_getaffinity(0), self._idle_s, self._total_s
        times = [item for core, item in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
        self._idle_s, self._total_s = sum(item.idle + item.iowait for item in times), sum(map(sum, times))
        return self._idle_s - last_idle_s < MIN_IDLE_SHARE * (self._total_s - last_total_s)
