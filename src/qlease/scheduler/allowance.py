"""The delay allowance: how long a program's operations yield to others on a contended link."""

import numpy as np

from qlease.model.node import MILLISECOND
from qlease.scheduler.footprint import Footprint
from qlease.scheduler.network import FloatArray, Network
from qlease.scheduler.table import ProgramTable, ScheduledProgram

# The allowance grows with the load that the user's other programs put on a program's resources, per unit of weight.
# Below FREE_UTILIZATION it is 0, because priorities cost goodput (journal/admission.md).
FREE_UTILIZATION = 0.5
ALLOWANCE_PER_UTILIZATION_NS = 130 * MILLISECOND
MAX_ALLOWANCE_NS = 200 * MILLISECOND
# Added for a program that starts on a resource which a program with a deadline uses.
DEADLINE_ALLOWANCE_NS = 30 * MILLISECOND
# An update costs a commit in the catalog and one in the shard, so smaller changes are not made.
_MIN_CHANGE_NS = 30 * MILLISECOND


def compute_allowance_ns(table: ProgramTable, network: Network, program: ScheduledProgram, footprint: Footprint) -> int:
    """Return the allowance of a program that is about to start with `footprint`."""
    if program.demand.deadline_s is not None:
        return 0
    running = table.list_running()
    utilization = _sum_utilization(network, [other for other in running if other.user == program.user])
    allowance_ns = _compute_share_allowance_ns(table, program.user, utilization[footprint.resources])
    deadline_plans = (other.plan for other in running if other.demand.deadline_s is not None)
    should_yield = any(plan and plan.footprint.shares_resource(footprint) for plan in deadline_plans)
    return network.testbed.scale(allowance_ns + should_yield * DEADLINE_ALLOWANCE_NS)


def list_stale_allowances(table: ProgramTable, network: Network) -> list[tuple[ScheduledProgram, int]]:
    """Return the running programs whose user's load has changed much, each with its new allowance."""
    scale = network.testbed.scale
    low_ns, high_ns = scale(-_MIN_CHANGE_NS), scale(DEADLINE_ALLOWANCE_NS + _MIN_CHANGE_NS)
    programs_by_user: dict[str, list[ScheduledProgram]] = {}
    for program in table.list_running():
        programs_by_user.setdefault(program.user, []).append(program)
    stale = []
    for user, programs in programs_by_user.items():
        utilization = _sum_utilization(network, programs)
        for program in programs:
            if program.plan is not None and program.demand.deadline_s is None:
                others = utilization[program.plan.footprint.resources] - program.plan.footprint.utilization
                allowance_ns = scale(_compute_share_allowance_ns(table, user, others))
                if not low_ns < program.delay_allowance_ns - allowance_ns < high_ns:
                    stale.append((program, allowance_ns))
    return stale


def _sum_utilization(network: Network, programs: list[ScheduledProgram]) -> FloatArray:
    utilization = np.zeros(network.resource_count)
    for program in programs:
        if program.plan is not None:
            utilization[program.plan.footprint.resources] += program.plan.footprint.utilization
    return utilization


def _compute_share_allowance_ns(table: ProgramTable, user: str, utilization: FloatArray) -> float:
    excess = float(utilization.max(initial=0)) / table.get_user(user).weight - FREE_UTILIZATION
    return min(max(excess, 0) * ALLOWANCE_PER_UTILIZATION_NS, MAX_ALLOWANCE_NS)
