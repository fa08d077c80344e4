"""Loads the plans of a worker's runs in short steps, between its other work."""

import logging
from collections.abc import Iterator
from itertools import islice
from typing import Final

from qlease.devices.host import DeviceHost
from qlease.devices.kernel.plan_check import PlanError
from qlease.model.steps import Steps, advance_task
from qlease.model.time_units import MILLISECOND
from qlease.protocol.reports import RunPlan

# The time in one turn after which no further step begins. Reports and bits wait meanwhile.
MAX_LOADING_NS: Final = 5 * MILLISECOND
# Plans up to this size load in a few milliseconds, and in their order of arrival.
_SMALL_PLAN_BYTES: Final = 1 << 20

logger = logging.getLogger(__name__)


class LoadQueue:
    """The smallest plan goes first, so a large one delays another by one step, and few are half loaded at once."""

    def __init__(self, host: DeviceHost) -> None:
        self._host = host
        # By run, its rank, its remaining steps and when it was added.
        self._loads: dict[int, tuple[int, Steps[None], int]] = {}

    def __len__(self) -> int:
        return len(self._loads)

    def __contains__(self, run: int) -> bool:
        return run in self._loads

    def __iter__(self) -> Iterator[int]:
        return iter(self._loads)

    def add_load(self, plan: RunPlan, steps: Steps[None]) -> None:
        rank = max(sum(plan.section_sizes.values()), _SMALL_PLAN_BYTES)
        self._loads[plan.run] = rank, steps, self._host.timeline.now_ns

    def measure_wait_ns(self) -> int:
        """Return the age of the second oldest load. The oldest may be a large plan that delays no other."""
        now_ns = self._host.timeline.now_ns
        return now_ns - next((added_ns for _, _, added_ns in islice(self._loads.values(), 1, 2)), now_ns)

    def remove_run(self, run: int) -> None:
        self._loads.pop(run, None)

    def run_steps(self, other_work_ns: int = 0) -> None:
        """Take at least as long as the `other_work_ns` of a turn. A run with an invalid plan is rolled back."""
        host, loads = self._host, self._loads
        end_ns = host.timeline.now_ns + max(MAX_LOADING_NS, other_work_ns)
        for run in sorted(loads, key=lambda number: loads[number][0]):
            while run in loads:
                try:
                    if not advance_task(loads[run][1]):
                        self.remove_run(run)
                except PlanError as error:
                    logger.error("the plan of program %s is invalid: %s", host.runs[run].program_id, error)
                    host.fault_run(host.runs[run], "invalid_plan")
                host.events.read_clock()
                if host.timeline.now_ns >= end_ns:
                    return
