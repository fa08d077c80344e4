"""Chooses the running programs to suspend for a waiting one, so that no user keeps a resource from the others.

A suspended program later resumes from its committed results.
"""

from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard
from qlease.scheduler.reservations.program import Blocker, ScheduledProgram
from qlease.scheduler.reservations.shares import FairShare
from qlease.scheduler.reservations.table import ProgramTable

# A program yields only to one whose rank is this many times lower, so two users rarely take a resource back and forth.
MIN_RANK_RATIO = 3.0
# A program that is not short waits this long before it preempts others or gets a reservation.
MIN_WAIT_S = 2.0
# The time for which a program runs before it yields to a short program, and to any other.
MIN_RUN_S = 0.3
TIME_SLICE_S = 5.0


class Preemptor:
    """Only reads `table`. `released_at_s` is the log time at which a running program last ended."""

    def __init__(self, network: Network, table: ProgramTable, shares: FairShare, deadlines: DeadlineGuard) -> None:
        self.released_at_s = 0.0
        self._deadlines = deadlines
        self._table = table
        self._shares = shares
        self._time_scale = network.testbed.spec.time_scale
        self._max_wait_s = network.model.settings.max_backlog_s * self._time_scale

    def is_due(self, claimant: ScheduledProgram, blocker: Blocker) -> bool:
        """While programs keep ending, the order of the queue suffices to share the running limit."""
        now_s, is_short = self._deadlines.now_s, self._table.is_short(claimant)
        if now_s < claimant.next_preemption_at_s or blocker.resource in ("devices", "quota"):
            return False
        if is_short and blocker.is_backbone:
            # It waits only for other short programs, whose restarts would add to the backbone's load.
            return False
        wait_s = self._table.short_duration_s if is_short else MIN_WAIT_S * self._time_scale
        if blocker.is_running_count and now_s - self.released_at_s < wait_s:
            return False
        return is_short or now_s - claimant.waiting_since_s >= wait_s

    def list_candidates(self, claimant: ScheduledProgram, blocker: Blocker) -> list[ScheduledProgram]:
        """Return the programs that may yield the resource of `blocker`: the highest rank first, deadlines last."""
        ranks_s = self._shares.rank_running(MIN_RANK_RATIO * self._shares.compute_rank_s(claimant))
        programs = [program for program in ranks_s if self._is_preemptible(program, claimant, blocker)]
        return sorted(programs, key=lambda program: (program.demand.deadline_s is not None, -ranks_s[program]))

    def _is_preemptible(self, program: ScheduledProgram, claimant: ScheduledProgram, blocker: Blocker) -> bool:
        """A suspension is a rollback. So only a short claimant preempts a holder that ends within its longest wait."""
        now_s, is_short = self._deadlines.now_s, self._table.is_short(claimant)
        slice_s = get_time_slice_s(is_short) * self._time_scale
        since_s = program.started_at_s if is_short else program.slice_started_at_s
        if now_s - since_s < slice_s or program.is_repeating_step(now_s):
            return False
        wait_s = now_s + program.remaining_s - max(claimant.admitted_at_s, claimant.suspended_at_s)
        if not (is_short or blocker.is_running_count or wait_s > self._max_wait_s):
            return False
        assert program.plan is not None
        if blocker.is_backbone and (self._table.is_short(program) or not program.plan.footprint.spans_regions):
            return False
        is_holder = blocker.device is None or blocker.device in program.plan.footprint.resources
        return is_holder and self._deadlines.can_suspend(program, claimant, slice_s)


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
