"""Keeps a controller from sending an executor more rows than its core can process.

The executor measures what a row costs, and the controller predicts its backlog from that. A feedback on the busy time
alone reacts too late, and forgets an overload while the rolled-back runs are idle; see journal/executor-overload.md.
"""

from typing import Final

from qlease.devices.clock import NetworkClock
from qlease.model.time_units import MILLISECOND, SECOND

# Below this busy fraction most of the time is per turn, so the measured cost of a row is only an upper bound.
MIN_MEASURED_BUSY_FRACTION: Final = 0.5
MAX_BUSY_FRACTION: Final = 0.85
# A lower cost is reported as none.
MIN_COST_NS: Final = 500
MEMORY_HALF_LIFE_NS: Final = 2 * SECOND
# A local operation sends no message, so it counts as this share of a row.
LOCAL_ROW_WEIGHT: Final = 0.2
# The share of each worker's recent rows that an update of the costs keeps.
ROW_COUNT_DECAY: Final = 0.9
# A cost from a few rows can be far too high, and only more rows correct it. A real backlog this long causes a rollback.
MAX_BACKLOG_NS: Final = 250 * MILLISECOND


class RowCostMeter:
    """On an executor. `cost_ns` is its time per row while it is busy, and falls towards 0 afterwards."""

    def __init__(self) -> None:
        self.cost_ns = self._row_count = 0.0

    def add_rows(self, step_count: int, local_count: int) -> None:
        self._row_count += step_count + LOCAL_ROW_WEIGHT * local_count

    def add_interval(self, elapsed_ns: int, busy_ns: int) -> None:
        row_count, self._row_count = self._row_count, 0.0
        remembered_ns = self.cost_ns * 0.5 ** (elapsed_ns / MEMORY_HALF_LIFE_NS)
        if row_count < 1:
            self.cost_ns = remembered_ns
        elif busy_ns > MIN_MEASURED_BUSY_FRACTION * elapsed_ns:
            self.cost_ns = busy_ns / row_count
        else:
            self.cost_ns = min(remembered_ns, busy_ns / row_count)
        self.cost_ns *= self.cost_ns >= MIN_COST_NS


class BacklogEstimator:
    """On a controller. `costs_ns` has the last `RowCostMeter.cost_ns` of each worker that it sends rows to.

    By `drained_ns` they have all processed their rows.
    """

    def __init__(self, clock: NetworkClock) -> None:
        self._clock = clock
        self.costs_ns: dict[int, float] = {}
        self._done_ns: dict[int, int] = {}
        self._row_counts: dict[int, float] = {}
        self.drained_ns = 0

    def update_costs(self, costs_ns: dict[int, float]) -> float:
        """Set `costs_ns`, and return the cost of one more row to the worker that would be the last to finish.

        Rows divide among the workers as they have recently. One that gets few has a high cost, but delays no other.
        """
        self.costs_ns, row_counts = costs_ns, self._row_counts
        if not (total_count := sum(row_counts.values())):
            return max(costs_ns.values(), default=0)
        self._row_counts = {worker: ROW_COUNT_DECAY * count for worker, count in row_counts.items() if count >= 1}
        return max(costs_ns.get(worker, 0) * count for worker, count in row_counts.items()) / total_count

    def add_rows(self, worker: int, step_count: int, local_count: int) -> None:
        now_ns, row_count = self._clock.real_ns, step_count + LOCAL_ROW_WEIGHT * local_count
        self._row_counts[worker] = self._row_counts.get(worker, 0) + row_count
        work_ns = round(row_count * self.costs_ns.get(worker, 0) / MAX_BUSY_FRACTION)
        self._done_ns[worker] = min(max(self._done_ns.get(worker, now_ns), now_ns) + work_ns, now_ns + MAX_BACKLOG_NS)
        self.drained_ns = max(self.drained_ns, self._done_ns[worker])
