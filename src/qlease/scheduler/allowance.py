"""The delay allowance: how long a program's operations yield to others on a contended link."""

from collections.abc import Callable

from qlease.model.node import MILLISECOND
from qlease.scheduler.footprint import Footprint
from qlease.scheduler.network import FloatArray, Network
from qlease.scheduler.preemption import MIN_HOLDER_SHARE
from qlease.scheduler.table import ProgramTable, ScheduledProgram

# Priorities cost goodput, most of all where they differ between a user's programs (journal/fair-share.md). So a user
# who runs `MIN_HOLDER_SHARE` of the programs on contended links gets one small allowance for all of them.
HOLDER_ALLOWANCE_NS = 50 * MILLISECOND
# A user who floods single links gets more. That grows with the load that their other programs put on a program's
# resources per unit of weight, beyond FREE_UTILIZATION plus FREE_MEAN_FACTOR times the mean load of a link.
FREE_UTILIZATION = 0.5
FREE_MEAN_FACTOR = 2.0
ALLOWANCE_PER_UTILIZATION_NS = 260 * MILLISECOND
MAX_ALLOWANCE_NS = 400 * MILLISECOND
# An update costs a commit in the catalog and one in the shard, so smaller changes are not made.
_MIN_CHANGE_NS = 40 * MILLISECOND
# One review covers, and changes, the allowances of at most this many programs.
_MAX_REVIEW_COUNT = 100
_MAX_UPDATE_COUNT = 16
# An update repeats the program's routes, so it counts once more for this many edges.
_EDGES_PER_UPDATE = 128


class AllowanceReview:
    """Follows the users' load, since a flood's first programs start while their user still looks light."""

    def __init__(self, network: Network, table: ProgramTable, on_change: Callable[[ScheduledProgram], None]) -> None:
        self._network = network
        self._table = table
        self._on_change = on_change
        self._unreviewed: list[ScheduledProgram] = []

    def update_allowances(self) -> None:
        self._unreviewed = self._unreviewed or self._table.list_running()
        update_count = 0
        for _ in range(min(len(self._unreviewed), _MAX_REVIEW_COUNT)):
            if update_count >= _MAX_UPDATE_COUNT:
                return
            if not self._table.is_running(program := self._unreviewed.pop()):
                continue
            if (allowance_ns := _find_changed_allowance_ns(self._table, self._network, program)) is not None:
                program.delay_allowance_ns = allowance_ns
                self._on_change(program)
                update_count += 1 + len(program.demand.edges) // _EDGES_PER_UPDATE


def compute_allowance_ns(table: ProgramTable, network: Network, program: ScheduledProgram, footprint: Footprint) -> int:
    """Return the allowance of a program that is about to start with `footprint`."""
    if program.demand.deadline_s is not None or (load := table.user_loads.get(program.user)) is None:
        return 0
    allowance_ns = _compute_share_allowance_ns(table, program.user, load.utilization[footprint.resources])
    return network.testbed.scale(allowance_ns)


def _find_changed_allowance_ns(table: ProgramTable, network: Network, program: ScheduledProgram) -> int | None:
    """Return the new allowance of a running program if its user's load has changed much."""
    if program.plan is None or program.demand.deadline_s is not None:
        return None
    scale, footprint = network.testbed.scale, program.plan.footprint
    others = table.user_loads[program.user].utilization[footprint.resources] - footprint.utilization
    allowance_ns = scale(_compute_share_allowance_ns(table, program.user, others))
    excess_ns = program.delay_allowance_ns - allowance_ns
    return None if scale(-_MIN_CHANGE_NS) < excess_ns < scale(_MIN_CHANGE_NS) else allowance_ns


def _compute_share_allowance_ns(table: ProgramTable, user: str, utilization: FloatArray) -> float:
    weight, mean_utilization = table.get_user(user).weight, table.get_mean_utilization()
    excess = float(utilization.max(initial=0)) / weight - FREE_UTILIZATION - FREE_MEAN_FACTOR * mean_utilization
    is_holder = mean_utilization > 1 and table.running_counts[user] >= MIN_HOLDER_SHARE * weight * table.running_count
    return min(max(excess * ALLOWANCE_PER_UTILIZATION_NS, is_holder * HOLDER_ALLOWANCE_NS), MAX_ALLOWANCE_NS)
