"""Holds links for a program that a stream of deadlines would otherwise keep from running.

Admitted deadlines are never delayed for it, so a hold acts at admission: it refuses the new deadlines that conflict.
"""

import math

import numpy as np

from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard
from qlease.scheduler.reservations.deadline_schedule import DeadlineSchedule
from qlease.scheduler.reservations.preemption import PREEMPTION_WAIT_S, TIME_SLICE_S
from qlease.scheduler.reservations.table import ProgramTable, ScheduledProgram


class LinkHold:
    """A hold begins `PREEMPTION_WAIT_S` after a deadline first blocked a program, and ends after its time slice."""

    def __init__(self, network: Network, table: ProgramTable, guard: DeadlineGuard) -> None:
        self._table = table
        self._guard = guard
        self._min_wait_s = PREEMPTION_WAIT_S * network.testbed.spec.time_scale
        self._slice_s = TIME_SLICE_S * network.testbed.spec.time_scale

    def record_blocker(self, program: ScheduledProgram) -> None:
        if program.blocker is not None and program.blocker.is_deadline:
            program.deadline_blocked_at_s = min(program.deadline_blocked_at_s, self._guard.now_s)

    def record_start(self, program: ScheduledProgram) -> None:
        """An earlier start keeps `deadline_blocked_at_s`, so that gaps between deadlines do not prevent a hold."""
        if self._is_overdue(program):
            program.deadline_blocked_at_s, program.link_hold_until_s = math.inf, self._guard.now_s + self._slice_s

    def check_deadline(self, schedule: DeadlineSchedule, index: int) -> None:
        """Raise if reservation `index` of `schedule` could block or suspend a program during its hold.

        A program that repeats a discarded step has a hold too, so that deadlines do not keep discarding that step.
        """
        new, now_s = schedule.reservations[index], self._guard.now_s
        indexes = np.array([index])
        for other in self._table.programs.values():
            end_s = self._compute_hold_end_s(other)
            if end_s <= max(now_s, schedule.latest_starts_s[index] - schedule.reaction_s):
                continue
            if other.plan is None or not new.footprint.shares_resource(footprint := other.plan.footprint):
                continue
            time_s = now_s
            if not other.is_running:
                earlier = self._guard.find_start_conflict(other, footprint)
                if earlier and new.program.due_at_s <= now_s + earlier.program.remaining_s:
                    continue
                # The new program loses slack until its first progress is reported.
                time_s += min(new.alone_s, schedule.reaction_s)
            if schedule.find_conflict(indexes, self._table.running_load, time_s, footprint):
                reason = (
                    "has yet to commit the step that its last suspension discarded"
                    if other.is_running and other.is_repeating_step(now_s)
                    else "has waited for earlier deadlines, and runs for a time slice first"
                )
                raise build_refusal("link", f"a program on the same links {reason}", end_s - now_s)

    def _compute_hold_end_s(self, program: ScheduledProgram) -> float:
        """Return the earliest log time at which the hold of `program` ends, which has passed if it has none."""
        now_s = self._guard.now_s
        if program.is_running:
            step_end_s = program.started_at_s + program.commit_timeout_s if program.is_repeating_step(now_s) else 0.0
            return max(program.link_hold_until_s, step_end_s)
        lacks_qubits = program.blocker is not None and program.blocker.resource == "data qubits"
        return now_s + self._slice_s if self._is_overdue(program) and not lacks_qubits else 0.0

    def _is_overdue(self, program: ScheduledProgram) -> bool:
        return self._guard.now_s - program.deadline_blocked_at_s >= self._min_wait_s
