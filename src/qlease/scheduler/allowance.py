"""The delay allowance: how long a program's operations yield to others on a contended link."""

import math

from qlease.model.node import MILLISECOND
from qlease.model.testbed import Testbed
from qlease.scheduler.footprint import Footprint
from qlease.scheduler.table import ProgramTable, ScheduledProgram

# The allowance is 0 up to LIGHT_PROGRAM_COUNT programs per unit of weight, and grows with each doubling.
LIGHT_PROGRAM_COUNT = 2
ALLOWANCE_PER_DOUBLING_NS = 20 * MILLISECOND
MAX_ALLOWANCE_NS = 80 * MILLISECOND
# Added for a program that starts on a resource which a program with a deadline uses.
DEADLINE_ALLOWANCE_NS = 30 * MILLISECOND
# An update costs a commit in the catalog and one in the shard, so smaller changes are not made.
_MIN_CHANGE_NS = 15 * MILLISECOND


def compute_allowance_ns(table: ProgramTable, testbed: Testbed, program: ScheduledProgram, footprint: Footprint) -> int:
    """Return the allowance of a program that starts with `footprint`."""
    if program.demand.deadline_s is not None:
        return 0
    deadline_plans = (other.plan for other in table.programs.values() if other.demand.deadline_s is not None)
    should_yield = any(plan and plan.footprint.shares_resource(footprint) for plan in deadline_plans)
    return testbed.scale(_compute_share_allowance_ns(table, program.user) + should_yield * DEADLINE_ALLOWANCE_NS)


def list_stale_allowances(table: ProgramTable, testbed: Testbed) -> list[tuple[ScheduledProgram, int]]:
    """Return the running programs whose user's usage has changed much, each with its new allowance."""
    allowances_ns = {user: testbed.scale(_compute_share_allowance_ns(table, user)) for user in table.running_counts}
    low_ns, high_ns = testbed.scale(-_MIN_CHANGE_NS), testbed.scale(DEADLINE_ALLOWANCE_NS + _MIN_CHANGE_NS)
    return [
        (program, allowances_ns[program.user])
        for program in table.list_running()
        if program.demand.deadline_s is None
        and not low_ns < program.delay_allowance_ns - allowances_ns[program.user] < high_ns
    ]


def _compute_share_allowance_ns(table: ProgramTable, user: str) -> float:
    doubling_count = math.log2(max(table.get_weighted_count(user) / LIGHT_PROGRAM_COUNT, 1))
    return min(doubling_count * ALLOWANCE_PER_DOUBLING_NS, MAX_ALLOWANCE_NS)
