"""The priority offset: how long a program's operations yield to others on a contended link."""

from collections.abc import Callable

import numpy as np

from qlease.model.time_units import MILLISECOND
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.shares import FairShare
from qlease.scheduler.reservations.table import ProgramTable

# Priorities cost goodput, because a program that is slowed on one link idles its others (journal/one-share-measure.md).
# So on contended links, all but the light programs get the first offset while programs wait. Otherwise only an
# account with this fraction of all usage gets the second.
HEAVY_OFFSET_NS = 130 * MILLISECOND
DOMINANT_OFFSET_NS = 80 * MILLISECOND
DOMINANT_USAGE_FRACTION = 0.25
# A user who floods single links gets more. That grows with the load that their other programs put on a program's
# resources per unit of weight, beyond FREE_UTILIZATION plus FREE_MEAN_FACTOR times the mean load of a link.
FREE_UTILIZATION = 0.5
FREE_MEAN_FACTOR = 2.0
OFFSET_PER_UTILIZATION_NS = 260 * MILLISECOND
MAX_OFFSET_NS = 400 * MILLISECOND
# An update costs a commit in the catalog and one in the shard, so smaller changes are not made.
_MIN_CHANGE_NS = 40 * MILLISECOND
# One review covers, and changes, the offsets of at most this many programs.
_MAX_REVIEW_COUNT = 100
_MAX_UPDATE_COUNT = 16
# An update repeats the program's routes, so it counts once more for this many edges.
_EDGES_PER_UPDATE = 128


class PriorityOffsetReview:
    """Follows the users' load, since a flood's first programs start while their user still looks light."""

    def __init__(
        self, network: Network, table: ProgramTable, shares: FairShare, on_change: Callable[[ScheduledProgram], None]
    ) -> None:
        self._shares = shares
        self._network = network
        self._table = table
        self._on_change = on_change
        self._unreviewed: list[ScheduledProgram] = []

    def compute_offset_ns(self, program: ScheduledProgram, footprint: Footprint) -> int:
        """Return the offset of a program that runs with `footprint`."""
        table, shares, account = self._table, self._shares, self._shares.find_account(program)
        if program.demand.deadline_s is not None:
            return 0
        excess_ns = self._compute_excess_load(program, footprint) * OFFSET_PER_UTILIZATION_NS
        offset_ns = min(excess_ns, MAX_OFFSET_NS)
        if not account.is_short and table.get_mean_utilization() > 1:
            if table.waiting_count:
                is_heavy = not shares.is_light(shares.compute_rank_s(program))
                offset_ns = max(offset_ns, is_heavy * HEAVY_OFFSET_NS)
            elif shares.compute_usage_fraction(account) >= DOMINANT_USAGE_FRACTION:
                offset_ns = max(offset_ns, DOMINANT_OFFSET_NS)
        return self._network.testbed.scale(offset_ns)

    def update_offsets(self) -> None:
        min_change_ns = self._network.testbed.scale(_MIN_CHANGE_NS)
        self._unreviewed = self._unreviewed or self._table.list_running()
        update_count = 0
        for _ in range(min(len(self._unreviewed), _MAX_REVIEW_COUNT)):
            if update_count >= _MAX_UPDATE_COUNT:
                return
            if not (program := self._unreviewed.pop()).is_running or program.plan is None:
                continue
            offset_ns = self.compute_offset_ns(program, program.plan.footprint)
            if abs(offset_ns - program.delay_allowance_ns) >= min_change_ns:
                program.delay_allowance_ns = offset_ns
                self._on_change(program)
                update_count += 1 + len(program.demand.edges) // _EDGES_PER_UPDATE

    def _compute_excess_load(self, program: ScheduledProgram, footprint: Footprint) -> float:
        """The load of all other programs bounds that of the account's, and rarely exceeds the free one."""
        table, others = self._table, self._shares.find_account(program).running
        if len(others) < 2 or not len(footprint.resources):
            return 0.0
        weight = table.get_user(program.user).weight
        free_load = weight * (FREE_UTILIZATION + FREE_MEAN_FACTOR * table.get_mean_utilization())
        if (table.running_load.utilization[footprint.resources] - footprint.utilization).max() <= free_load:
            return 0.0
        footprints = [other.plan.footprint for other in others if other.plan and other is not program]
        resources = np.concatenate([item.resources for item in footprints])
        loads = np.bincount(
            resources, np.concatenate([i.utilization for i in footprints]), self._network.resource_count
        )
        return max(float(loads[footprint.resources].max()) - free_load, 0.0) / weight
