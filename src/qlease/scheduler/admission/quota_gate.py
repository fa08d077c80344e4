"""Applies `max_active_programs` to the waiting programs that this leader has not admitted.

Under protocol version 9, a shard also stores a program whose admission has lapsed. That has been accepted, so it
waits instead of being refused.
"""

from collections import Counter

from qlease.scheduler.reservations.program import Blocker, ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable


class QuotaGate:
    """`sampling_counts` has, by user, the programs that have left `table` and still count toward the quota.

    `other_counts` has those of the other regions.
    """

    def __init__(self, table: ProgramTable) -> None:
        self.sampling_counts: Counter[str] = Counter()
        self.other_counts: Counter[str] = Counter()
        self._table = table
        self._unchecked_programs: dict[str, set[ScheduledProgram]] = {}

    def count_unfinished(self, user: str) -> int:
        return self._table.active_counts[user] + self.sampling_counts[user] + self.other_counts[user]

    def add_program(self, program: ScheduledProgram) -> None:
        """Require a check of `program`, unless it runs or the wait could make it miss a deadline."""
        if not program.is_running and program.demand.deadline_s is None:
            self._unchecked_programs.setdefault(program.user, set()).add(program)

    def remove_program(self, program: ScheduledProgram) -> None:
        if programs := self._unchecked_programs.get(program.user):
            programs.discard(program)
            if not programs:
                del self._unchecked_programs[program.user]

    def check_program(self, program: ScheduledProgram) -> Blocker | None:
        """Return a blocker while the user's checked programs fill the quota. Otherwise `program` becomes one."""
        user = program.user
        if program not in (unchecked := self._unchecked_programs.get(user, ())):
            return None
        quota = self._table.get_user(user).max_active_programs
        count = self.count_unfinished(user) - len(unchecked)
        # An accepted program must finish even if the quota is now 0.
        if quota is not None and count >= max(quota, 1):
            return Blocker("quota", f"user {user} has {count} earlier programs, and max_active_programs is {quota}")
        self.remove_program(program)
        return None
