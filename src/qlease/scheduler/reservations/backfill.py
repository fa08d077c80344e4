"""Reserves data qubits and links for the programs that a stream of others would otherwise pass for ever.

Other programs *backfill* reserved data qubits if they end before the reservation can be used. Admitted deadlines are
never delayed, so reserved links act at admission: a new deadline that conflicts is refused.
"""

import numpy as np

from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.placement.confinement import describe_qubit_shortage
from qlease.scheduler.reservations.deadline_guard import DeadlineGuard
from qlease.scheduler.reservations.deadline_schedule import DeadlineSchedule
from qlease.scheduler.reservations.preemption import MIN_WAIT_S, TIME_SLICE_S
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.shares import FairShare
from qlease.scheduler.reservations.table import ProgramTable

# Contention lengthens a program, so it backfills only if it is this many times shorter than the reservation's wait.
BACKFILL_FACTOR = 4.0

# One part of a waiting program with a reservation. `index` is that program's, and `wait_s` the time until the programs
# that hold its data qubits have ended, or infinite if it has enough and lacks something else.
_ENTRY = np.dtype(
    [("index", np.intp), ("processor", np.intp), ("count", np.intp), ("wait_s", float), ("suspended_at_s", float)]
)


class ReservationTable:
    """A reservation begins after a wait for data qubits or deadlines, and ends with the time slice that follows.

    `indexes` numbers the waiting programs that have one, in order of precedence.
    """

    def __init__(self, network: Network, table: ProgramTable, shares: FairShare, guard: DeadlineGuard) -> None:
        self.indexes: dict[ScheduledProgram, int] = {}
        self._network = network
        self._table = table
        self._shares = shares
        self._guard = guard
        self._time_scale = network.testbed.spec.time_scale
        self._entries = np.zeros(0, _ENTRY)
        # For running programs, the log time at which the reservation ends.
        self._ends_s: dict[ScheduledProgram, float] = {}

    def update_reservations(self) -> None:
        """Reserve the plan of each account's oldest overdue program, and those of programs within a time slice."""
        free, programs = self._network.data_qubits - self._table.running_load.data_qubits, dict(self.indexes)
        reserved_accounts = set(map(self._shares.find_account, programs))
        for account in self._shares.list_waiting_accounts():
            programs |= dict.fromkeys((p for p in account.waiting if p.waiting_since_s == -np.inf), 0)
            if account not in reserved_accounts and (
                overdue := [program for program in account.waiting if self._is_overdue(program, free)]
            ):
                programs[min(overdue, key=lambda program: program.waiting_since_s)] = 0
        ordered = sorted(filter(self._can_reserve, programs), key=lambda p: p.waiting_since_s)
        self.indexes = {program: index for index, program in enumerate(ordered)}
        self._entries = self._build_entries(free)

    def update_program(self, program: ScheduledProgram) -> None:
        """Follow a change of state. A run that repeats a discarded step keeps its links until it has committed."""
        self._ends_s.pop(program, None)
        if (index := self.indexes.pop(program, None)) is not None:
            self._entries = self._entries[self._entries["index"] != index]
        if program.is_running and (index is not None or program.commit_timeout_s):
            slice_end_s = program.slice_started_at_s + TIME_SLICE_S * self._time_scale
            self._ends_s[program] = 0.0 if index is None else slice_end_s

    def subtract_qubits(self, free_data_qubits: IntArray, program: ScheduledProgram) -> None:
        """Take from `free_data_qubits` what `program` must leave to the reservations that precede its own.

        The short programs that waited at a suspension pass the suspended program.
        """
        if not len(entries := self._entries):
            return
        applies = entries["index"] < self.indexes.get(program, np.inf)
        if self._table.is_short(program):
            applies &= (entries["wait_s"] <= self._table.short_duration_s) & (
                entries["suspended_at_s"] < program.admitted_at_s
            )
        else:
            max_wait_s = BACKFILL_FACTOR * self._table.estimate_duration_s(program)
            applies &= (entries["wait_s"] <= max_wait_s) | (entries["wait_s"] == np.inf)
        np.subtract.at(free_data_qubits, entries["processor"][applies], entries["count"][applies])

    def check_deadline(self, schedule: DeadlineSchedule, index: int) -> None:
        """Raise if the new deadline `index` of `schedule` could block or suspend a program during its reservation."""
        new, now_s = schedule.reservations[index], self._guard.now_s
        for other in (*self.indexes, *self._ends_s):
            end_s = self._compute_end_s(other)
            if end_s <= max(now_s, schedule.latest_starts_s[index] - schedule.reaction_s):
                continue
            if other.plan is None or not any(map(other.plan.footprint.shares_resource, new.program_counts)):
                continue
            footprint = other.plan.footprint
            time_s = now_s
            if not other.is_running:
                earlier = self._guard.find_start_conflict(other, footprint)
                if earlier and new.program.due_at_s <= now_s + earlier.program.remaining_s:
                    continue
                # The new program loses slack until its first progress is reported.
                time_s += min(new.alone_s, schedule.reaction_s)
            if schedule.find_conflict(np.array([index]), self._table.running_load, time_s, footprint):
                reason = (
                    "has yet to commit the step that its last suspension discarded"
                    if other.is_running and other.is_repeating_step(now_s)
                    else "has waited for earlier deadlines or for data qubits, and runs for a time slice first"
                )
                raise build_refusal("link", f"a program on the same links {reason}", end_s - now_s)

    def validate_state(self) -> None:
        assert all(program.is_waiting for program in self.indexes)
        assert all(program.is_running for program in self._ends_s)
        assert set(self._entries["index"].tolist()) <= set(self.indexes.values())

    def _compute_end_s(self, program: ScheduledProgram) -> float:
        """Return the earliest log time at which `program` no longer needs its links. They are no use without qubits."""
        now_s = self._guard.now_s
        if program.is_running:
            step_end_s = program.started_at_s + program.commit_timeout_s if program.is_repeating_step(now_s) else 0.0
            return max(self._ends_s[program], step_end_s)
        lacks_qubits = program.blocker is not None and program.blocker.resource == "data qubits"
        return 0.0 if lacks_qubits else now_s + TIME_SLICE_S * self._time_scale

    def _can_reserve(self, program: ScheduledProgram) -> bool:
        """A deadline that the guard has not reserved waits for those that it has, so they must not wait for it."""
        has_deadline = self._guard.now_s < program.due_at_s < np.inf
        return program.plan is not None and (not has_deadline or self._guard.is_reserved(program))

    def _is_overdue(self, program: ScheduledProgram, free_data_qubits: IntArray) -> bool:
        """A program waits one second for each multiple of its user's fair share that it needs."""
        waited_s, blocker = (self._guard.now_s - program.waiting_since_s) / self._time_scale, program.blocker
        if waited_s < MIN_WAIT_S or blocker is None or not self._can_reserve(program):
            return False
        if blocker.is_deadline:
            return True
        # The blocker names only one of its needs.
        if blocker.resource != "data qubits" and not describe_qubit_shortage(program.demand, free_data_qubits):
            return False
        fair_share = self._table.get_user(program.user).weight / len(self._table.active_counts)
        return waited_s >= self._shares.compute_share(program) / fair_share

    def _build_entries(self, free_data_qubits: IntArray) -> np.ndarray:
        """A long program may run for longer than planned, so no short program ever waits for its end."""
        table, busy_s, rows = self._table, np.zeros(self._network.processor_count), []
        for other in table.list_running() if self.indexes else ():
            assert other.plan is not None
            remaining_s = other.remaining_s + (0 if table.is_short(other) else 2 * table.short_duration_s)
            processors = other.plan.footprint.processors
            busy_s[processors] = np.maximum(busy_s[processors], remaining_s)
        for program, index in self.indexes.items():
            assert program.plan is not None
            processors, counts = program.plan.footprint.processors, program.plan.footprint.qubit_counts
            lacking = processors[free_data_qubits[processors] < counts]
            wait_s = busy_s[lacking].max() if len(lacking) else np.inf
            rows += [(index, *part, wait_s, program.suspended_at_s) for part in zip(processors, counts, strict=True)]
        return np.array(rows, _ENTRY)
