"""Limits the programs that span regions to what the backbone's host computes. See journal/crossing-programs.md."""

from typing import Final

from qlease.model.time_units import MILLISECOND
from qlease.protocol.ledger_api import WorkerStatus
from qlease.scheduler.reservations.program import Blocker
from qlease.scheduler.reservations.table import ProgramTable

# Before any measurement, the schedulers' limits sum to this. Each region of a program counts it.
INITIAL_CROSSING_LIMIT: Final = 256
_MIN_LIMIT: Final = 4
# At this `WorkerStatus.lag_ns`, the backbone's links pause for about a third of the time. One stall gives less.
_MAX_LAG_NS: Final = 8 * MILLISECOND
# A longer `WorkerStatus.load_wait_ns` is a standing queue, which belongs in the schedulers.
_MAX_LOAD_WAIT_NS: Final = 250 * MILLISECOND
# In one tick, the limit falls to the running count divided by this factor, or grows by it.
_STEP_FACTOR: Final = 1.15


def is_overloaded(backbone: WorkerStatus) -> bool:
    return backbone.lag_ns > _MAX_LAG_NS or backbone.load_wait_ns > _MAX_LOAD_WAIT_NS


class CrossingLimit:
    """`limit` applies to the short programs and to the others separately, so neither kind waits for the other.

    Every scheduler adapts its own limit to the same measurement, so the capacity goes to the regions that use it.
    """

    def __init__(self, table: ProgramTable, initial_limit: int) -> None:
        self.limit = self._initial_limit = float(max(initial_limit, _MIN_LIMIT))
        self._table = table

    def update_limit(self, is_backbone_overloaded: bool) -> None:
        count = max(self._table.crossing_counts)
        if is_backbone_overloaded:
            self.limit = max(min(self.limit, count / _STEP_FACTOR), _MIN_LIMIT)
        elif self.limit < max(count * _STEP_FACTOR**2, self._initial_limit):
            self.limit *= _STEP_FACTOR

    def check_start(self, is_short: bool) -> Blocker | None:
        if (count := self._table.crossing_counts[is_short]) < self.limit:
            return None
        return Blocker("worker CPU", f"the backbone is busy with {count} programs that span regions", is_backbone=True)
