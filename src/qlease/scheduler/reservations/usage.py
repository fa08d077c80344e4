"""Ranks users by their recent usage, so that light users' programs go first while the links are saturated.

Fair queueing alone gives a light user one of the running programs, which saturated links slow as much as any other.
See journal/bugs/overload-slows-light-users.md.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable

from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.table import ProgramTable, ScheduledProgram

# The usage of a user's ended programs is forgotten below this many seconds of the whole cluster.
_MIN_USAGE_S = 1e-4


class UsageRanking:
    """A user's *usage* is the cost of their unfinished and recently ended programs, divided by their weight.

    The cost of an ended program halves every `max_backlog_s`. A new leader of the catalog knows only the others.
    """

    def __init__(
        self, network: Network, table: ProgramTable, compute_cost_s: Callable[[ScheduledProgram], float]
    ) -> None:
        self._table = table
        self._compute_cost_s = compute_cost_s
        self._half_life_s = network.model.settings.max_backlog_s * network.testbed.spec.time_scale
        self._costs_s: dict[ScheduledProgram, float] = {}
        self._unfinished_s: defaultdict[str, float] = defaultdict(float)
        self._ended_s: dict[str, float] = {}
        self._decayed_at_s = 0.0
        # For each running program its user's usage, in ascending order, as of this `ProgramTable.revision`.
        self._running_usages_s: list[float] = []
        self._revision: int | None = None

    def add_program(self, program: ScheduledProgram) -> None:
        cost_s = self._costs_s[program] = self._compute_cost_s(program)
        self._unfinished_s[program.user] += cost_s

    def remove_program(self, program: ScheduledProgram) -> None:
        """Call this after the table has removed `program`. One that never started costs nothing."""
        user, cost_s = program.user, self._costs_s.pop(program)
        self._unfinished_s[user] -= cost_s
        if not self._table.active_counts[user]:
            del self._unfinished_s[user]
        if program.has_started:
            self._ended_s[user] = self._ended_s.get(user, 0.0) + cost_s

    def decay_usages(self, now_s: float) -> None:
        factor = 0.5 ** (max(now_s - self._decayed_at_s, 0) / self._half_life_s)
        self._ended_s = {user: factor * cost_s for user, cost_s in self._ended_s.items() if cost_s > _MIN_USAGE_S}
        self._decayed_at_s, self._revision = now_s, None

    def count_lighter_programs(self, user: str, program: ScheduledProgram | None = None) -> int:
        """Return the number of running programs whose users have no more usage than `user` with `program`."""
        table = self._table
        if self._revision != table.revision:
            usages_s = ((self._compute_usage_s(user), count) for user, count in table.running_counts.items())
            self._running_usages_s = [usage_s for usage_s, count in sorted(usages_s) for _ in range(count)]
            self._revision = table.revision
        return bisect_right(self._running_usages_s, self._compute_usage_s(user, program))

    def _compute_usage_s(self, user: str, program: ScheduledProgram | None = None) -> float:
        """Return the usage of `user`, with their `program` even if that is not admitted yet."""
        cost_s = self._unfinished_s.get(user, 0.0) + self._ended_s.get(user, 0.0)
        if program is not None and program not in self._costs_s:
            cost_s += self._compute_cost_s(program)
        return cost_s / self._table.get_user(user).weight
