"""The delay allowance: how long a program's operations yield to others on a contended link."""

from collections.abc import Callable

from qlease.model.time_units import MILLISECOND
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import FloatArray, Network
from qlease.scheduler.reservations.capacity import Capacity
from qlease.scheduler.reservations.preemption import MIN_HOLDER_SHARE
from qlease.scheduler.reservations.table import ProgramTable, ScheduledProgram
from qlease.scheduler.reservations.usage import UsageRanking

# Priorities cost goodput, most of all where they differ between a user's programs (journal/fair-share.md). So a user
# who runs `MIN_HOLDER_SHARE` of the programs on contended links gets one small allowance for all of them.
HOLDER_ALLOWANCE_NS = 50 * MILLISECOND
# A user who floods single links gets more. That grows with the load that their other programs put on a program's
# resources per unit of weight, beyond FREE_UTILIZATION plus FREE_MEAN_FACTOR times the mean load of a link.
FREE_UTILIZATION = 0.5
FREE_MEAN_FACTOR = 2.0
ALLOWANCE_PER_UTILIZATION_NS = 260 * MILLISECOND
MAX_ALLOWANCE_NS = 400 * MILLISECOND
# While programs wait and the links are saturated, light users go first. The allowance rises to this value as the number
# of lighter users' running programs goes from this share of `Capacity.max_light_count` to all of it.
OVERLOAD_ALLOWANCE_NS = 220 * MILLISECOND
OVERLOAD_FREE_SHARE = 0.6
# An update costs a commit in the catalog and one in the shard, so smaller changes are not made.
_MIN_CHANGE_NS = 40 * MILLISECOND
# One review covers, and changes, the allowances of at most this many programs.
_MAX_REVIEW_COUNT = 100
_MAX_UPDATE_COUNT = 16
# An update repeats the program's routes, so it counts once more for this many edges.
_EDGES_PER_UPDATE = 128


class AllowanceReview:
    """Follows the users' load, since a flood's first programs start while their user still looks light."""

    def __init__(
        self,
        network: Network,
        table: ProgramTable,
        capacity: Capacity,
        usages: UsageRanking,
        on_change: Callable[[ScheduledProgram], None],
    ) -> None:
        self._capacity = capacity
        self._usages = usages
        self._network = network
        self._table = table
        self._on_change = on_change
        self._unreviewed: list[ScheduledProgram] = []

    def compute_allowance_ns(self, program: ScheduledProgram, footprint: Footprint) -> int:
        """Return the allowance of a program that runs, or is about to start, with `footprint`."""
        table, user = self._table, program.user
        if program.demand.deadline_s is not None:
            return 0
        allowance_ns = 0.0
        if (load := table.user_loads.get(user)) is not None:
            others = load.utilization[footprint.resources] - program.is_running * footprint.utilization
            allowance_ns = _compute_share_allowance_ns(table, user, others)
        if table.is_overloaded(program) and not table.is_short(program):
            rank = self._usages.count_lighter_programs(user, program) / self._capacity.max_light_count
            share = (min(rank, 1) - OVERLOAD_FREE_SHARE) / (1 - OVERLOAD_FREE_SHARE)
            allowance_ns = max(allowance_ns, share * OVERLOAD_ALLOWANCE_NS)
        return self._network.testbed.scale(allowance_ns)

    def update_allowances(self) -> None:
        min_change_ns = self._network.testbed.scale(_MIN_CHANGE_NS)
        self._unreviewed = self._unreviewed or self._table.list_running()
        update_count = 0
        for _ in range(min(len(self._unreviewed), _MAX_REVIEW_COUNT)):
            if update_count >= _MAX_UPDATE_COUNT:
                return
            if not self._table.is_running(program := self._unreviewed.pop()) or program.plan is None:
                continue
            allowance_ns = self.compute_allowance_ns(program, program.plan.footprint)
            if abs(allowance_ns - program.delay_allowance_ns) >= min_change_ns:
                program.delay_allowance_ns = allowance_ns
                self._on_change(program)
                update_count += 1 + len(program.demand.edges) // _EDGES_PER_UPDATE


def _compute_share_allowance_ns(table: ProgramTable, user: str, utilization: FloatArray) -> float:
    weight, mean_utilization = table.get_user(user).weight, table.get_mean_utilization()
    excess = float(utilization.max(initial=0)) / weight - FREE_UTILIZATION - FREE_MEAN_FACTOR * mean_utilization
    is_holder = mean_utilization > 1 and table.running_counts[user] >= MIN_HOLDER_SHARE * weight * table.running_count
    return min(max(excess * ALLOWANCE_PER_UTILIZATION_NS, is_holder * HOLDER_ALLOWANCE_NS), MAX_ALLOWANCE_NS)
