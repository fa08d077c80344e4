"""Keeps the programs of each ledger shard within the memory of its replicas and the speed of its leader."""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Sequence

from qlease.model.errors import ProgramRefusedError
from qlease.model.fair_share import MAX_HELD_PER_FREE_UNIT, exceeds_share
from qlease.protocol.ledger_api import MemoryStatus
from qlease.scheduler.admission.conditions import MIN_RETRY_AFTER_S, build_refusal
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.table import ProgramTable

_MIB = 1 << 20
# Each user may hold this much of a budget even when others have exhausted it.
_GUARANTEED_SHARE = 1 / 256
# A summary omits the names of users below this share of the budget.
_MIN_LISTED_SHARE = _GUARANTEED_SHARE / 4
# Beyond this backlog, an overloaded leader takes no further program of its heavier users. Beyond twice as much, it
# takes none at all. One user counts toward that with at most the second value, so that a flood excludes nobody else.
MAX_SHARD_BACKLOG_S = 1.5
_MAX_COUNTED_USER_BACKLOG_S = 0.5


class MemoryBudget:
    """A shard reports what it holds. An admitted program that it does not hold yet is *pending*, and counted here."""

    def __init__(self, table: ProgramTable, get_shard: Callable[[str], int] = lambda program_id: 0) -> None:
        self._table = table
        self._get_shard = get_shard
        self._statuses: dict[int, MemoryStatus] = {}
        self._pending: defaultdict[int, dict[str, ScheduledProgram]] = defaultdict(dict)

    def add_program(self, program: ScheduledProgram) -> None:
        self._pending[self._get_shard(program.id)][program.id] = program

    def update_shard(self, shard: int, status: MemoryStatus, created_ids: Container[str]) -> None:
        """`status` covers `created_ids`, and each program that has left the table since its creation."""
        self._statuses[shard] = status
        self._pending[shard] = {
            program_id: program
            for program_id, program in self._pending[shard].items()
            if program_id in self._table.programs and program_id not in created_ids
        }

    def is_measured(self, shard: int) -> bool:
        return shard in self._statuses

    def check_programs(self, programs: Sequence[ScheduledProgram]) -> None:
        """Raise unless `programs`, which are of one user, fit within that user's share in each of their shards."""
        needed_bytes: defaultdict[int, int] = defaultdict(int)
        for program in programs:
            needed_bytes[self._get_shard(program.id)] += program.memory_bytes
        measured = sorted(needed_bytes.keys() & self._statuses.keys())
        budgets = {shard: budget for shard in measured if (budget := self._statuses[shard].budget_bytes)}
        for shard, budget in budgets.items():
            if needed_bytes[shard] > (max_bytes := _compute_user_limit(budget)):
                raise ProgramRefusedError(
                    f"memory: the submission needs {needed_bytes[shard] / _MIB:,.0f} MiB in each replica of ledger "
                    f"shard {shard}, where one user may hold {max_bytes / _MIB:,.0f} MiB; submit fewer operations, "
                    "executions or points at a time",
                    resource="memory",
                )
        user, program_ids = programs[0].user, {program.id for program in programs}
        for shard, budget in budgets.items():
            user_bytes, total_bytes = self._sum_used_bytes(shard, user, program_ids)
            is_guaranteed = user_bytes + needed_bytes[shard] <= _GUARANTEED_SHARE * budget
            if not is_guaranteed and exceeds_share(
                user_bytes + needed_bytes[shard], total_bytes + needed_bytes[shard], budget
            ):
                detail = (
                    f"the submission needs {needed_bytes[shard] / _MIB:,.1f} MiB in ledger shard {shard}, whose "
                    f"programs take {total_bytes / _MIB:,.0f} of {budget / _MIB:,.0f} MiB, and those of user {user} "
                    f"{user_bytes / _MIB:,.0f} MiB"
                )
                raise build_refusal("memory", detail, MIN_RETRY_AFTER_S)
        for shard in measured:
            _check_backlog(shard, self._statuses[shard].backlogs_s, user)

    def _sum_used_bytes(self, shard: int, user: str, requested_ids: Container[str]) -> tuple[int, int]:
        """Return the memory of `user` and that of all users. An upload of `requested_ids` is being resumed."""
        status, pending = self._statuses[shard], self._pending[shard]
        user_bytes = status.user_bytes.get(user, 0) + sum(p.memory_bytes for p in pending.values() if p.user == user)
        upload_bytes = (
            size for key, size in status.upload_bytes.items() if not (key in pending or key in requested_ids)
        )
        pending_bytes = (program.memory_bytes for program in pending.values())
        return user_bytes, sum(status.user_bytes.values()) + sum(upload_bytes) + sum(pending_bytes)


def summarize_memory(status: MemoryStatus) -> MemoryStatus:
    """Return `status` with the same total, in which the users who hold little share the empty name."""
    min_bytes = _MIN_LISTED_SHARE * (status.budget_bytes or math.inf)
    user_bytes = {user: size for user, size in status.user_bytes.items() if size >= min_bytes}
    user_bytes[""] = sum(status.user_bytes.values()) - sum(user_bytes.values())
    return MemoryStatus(status.budget_bytes, user_bytes, status.upload_bytes, status.backlogs_s)


def sum_user_limits(statuses: Sequence[MemoryStatus | None]) -> int | None:
    """Return what one user alone may hold in the shards of `statuses`, or None while a budget is unknown."""
    budgets = [status.budget_bytes for status in statuses if status and status.budget_bytes]
    return sum(map(_compute_user_limit, budgets)) if len(budgets) == len(statuses) else None


def _check_backlog(shard: int, backlogs_s: dict[str, float], user: str) -> None:
    total_s = sum(backlogs_s.values())
    shared_s = sum(min(backlog_s, _MAX_COUNTED_USER_BACKLOG_S) for backlog_s in backlogs_s.values())
    if shared_s > 2 * MAX_SHARD_BACKLOG_S or (total_s > MAX_SHARD_BACKLOG_S and _is_heavy(backlogs_s, user)):
        detail = (
            f"the leader of ledger shard {shard} is overloaded, and needs {total_s:.1f} s for its accepted programs"
        )
        raise build_refusal("shard", detail, total_s - MAX_SHARD_BACKLOG_S)


def _is_heavy(backlogs_s: dict[str, float], user: str) -> bool:
    """Return whether `user` has at least half of the mean backlog."""
    return 2 * backlogs_s.get(user, 0) * len(backlogs_s) >= sum(backlogs_s.values())


def _compute_user_limit(budget_bytes: int) -> int:
    return budget_bytes * MAX_HELD_PER_FREE_UNIT // (MAX_HELD_PER_FREE_UNIT + 1)
