"""Chooses the running programs to suspend for a waiting one, so that no user keeps a resource from the others.

A suspended program later resumes from its committed results.
"""

from collections.abc import Callable
from typing import NamedTuple

from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard
from qlease.scheduler.reservations.table import Blocker, ProgramTable, ScheduledProgram

# A user loses programs only while they hold this share of the resource, and per unit of weight this multiple of what
# the other user would then hold. So two users never take a resource back and forth.
MIN_HOLDER_SHARE = 0.25
MIN_HOLDING_RATIO = 2.0
# A short program preempts at once, and any other after this wait.
PREEMPTION_WAIT_S = 2.0
# The time for which a program runs before it yields to a short program, and to any other.
MIN_RUN_S = 0.3
TIME_SLICE_S = 5.0


class PreemptionClaim(NamedTuple):
    """A waiting `program` at log time `now_s`."""

    program: ScheduledProgram
    is_short: bool
    now_s: float


class Preemptor:
    """Only reads `table`."""

    def __init__(self, network: Network, table: ProgramTable, deadlines: DeadlineGuard) -> None:
        self._deadlines = deadlines
        self._table = table
        self._time_scale = network.testbed.spec.time_scale

    def is_due(self, claim: PreemptionClaim) -> bool:
        if claim.now_s < claim.program.next_claim_at_s:
            return False
        waited_s = claim.now_s - claim.program.waiting_since_s
        return claim.is_short or waited_s >= PREEMPTION_WAIT_S * self._time_scale

    def list_candidates(self, claim: PreemptionClaim, blocker: Blocker) -> list[ScheduledProgram]:
        """Return the programs that may yield the resource of `blocker`, in the order in which they do."""
        table, demand, resource = self._table, claim.program.demand, blocker.device
        if blocker.resource == "data qubits":
            processors = list(demand.pinned_processors) if demand.pinned_processors else slice(None)
            holdings = {user: float(load.data_qubits[processors].sum()) for user, load in table.user_loads.items()}
            return self._list_programs_of_holder(claim, holdings, sum(demand.qubit_counts), lambda footprint: True)
        if resource is None:
            return self._list_programs_of_holder(claim, dict(table.running_counts), 1, lambda footprint: True)
        holdings = {user: float(load.program_counts[resource]) for user, load in table.user_loads.items()}
        return self._list_programs_of_holder(claim, holdings, 1, lambda footprint: resource in footprint.resources)

    def _list_programs_of_holder(
        self, claim: PreemptionClaim, holdings: dict[str, float], needed: float, is_user: Callable[[Footprint], bool]
    ) -> list[ScheduledProgram]:
        get_user, claimant = self._table.get_user, claim.program.user
        holder = max(holdings, key=lambda user: holdings[user] / get_user(user).weight, default=claimant)
        if holder == claimant or holdings[holder] < MIN_HOLDER_SHARE * sum(holdings.values()):
            return []
        claimed = (holdings.get(claimant, 0) + needed) / get_user(claimant).weight
        if holdings[holder] / get_user(holder).weight < MIN_HOLDING_RATIO * claimed:
            return []
        programs = [
            program
            for program in self._table.list_running()
            if program.user == holder
            and program.plan
            and is_user(program.plan.footprint)
            and self._is_preemptible(program, claim)
        ]
        return sorted(programs, key=lambda program: (program.demand.deadline_s is not None, -program.admitted_at_s))

    def _is_preemptible(self, program: ScheduledProgram, claim: PreemptionClaim) -> bool:
        if program.is_repeating_step(claim.now_s):
            return False
        since_s = program.started_at_s if claim.is_short else program.slice_started_at_s
        slice_s = get_time_slice_s(claim.is_short) * self._time_scale
        return claim.now_s - since_s >= slice_s and self._deadlines.can_suspend(program, claim.program, slice_s)


def get_time_slice_s(is_claimant_short: bool) -> float:
    return MIN_RUN_S if is_claimant_short else TIME_SLICE_S


def record_preemption(program: ScheduledProgram, now_s: float) -> None:
    """A suspension discards the step in progress. So after a run without a commit, the next may take twice as long."""
    program.preemption_count += 1
    program.suspended_at_s = now_s
    if not program.has_committed:
        program.commit_timeout_s = max(program.commit_timeout_s, 2 * (now_s - program.started_at_s))


def add_data_qubits(free_data_qubits: IntArray, programs: list[ScheduledProgram]) -> IntArray:
    """Return the data qubits that are free once `programs` are suspended."""
    free = free_data_qubits.copy()
    for program in programs:
        if program.plan is not None:
            free[program.plan.footprint.processors] += program.plan.footprint.qubit_counts
    return free


def select_qubit_holders(
    candidates: list[ScheduledProgram], footprint: Footprint, free_data_qubits: IntArray
) -> list[ScheduledProgram]:
    """Return the first `candidates` that hold what `footprint` lacks."""
    selected, free = [], free_data_qubits
    for candidate in candidates:
        lacking = footprint.processors[free[footprint.processors] < footprint.qubit_counts].tolist()
        if candidate.plan is not None and not set(lacking).isdisjoint(candidate.plan.placement.processors):
            selected.append(candidate)
            free = add_data_qubits(free, [candidate])
    return selected
