"""Congestion control between a shard's leader and its workers. See journal/slow-leaders.md.

A *backlog* lasts while the leader holds reports that do not fit the log. If one persists, the leader withdraws its
grants until it has caught up, which also measures its service rate. It then grants a window that is sized from that
rate and grows until the next backlog. Workers may be granted less than is committed. A successor starts from the last
logged window. A leader whose steps are too long also shrinks the window, without a backlog.

This prevents the rollbacks with which the sweep would otherwise keep P5, and leaves a successor time to catch up.
"""

from typing import Final

from qlease.ledger.leader.batching import MIN_EFFICIENT_BATCH_BYTES
from qlease.ledger.state.program import Program
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.report_codec import estimate_report_bytes

MAX_BACKLOG_NS: Final = 100 * MILLISECOND
# About the time from a grant, through the reports of its operations, to the next grant.
CYCLE_NS: Final = 400 * MILLISECOND
# The next window is at most this share of the one that caused a backlog.
DECREASE_FACTOR: Final = 0.7
# But it is at least this share of what the leader serves in a cycle. A smaller one has no backlog that lasts.
MIN_SERVED_SHARE: Final = 0.7
# After n of these periods the window has doubled n * n times. After the last one, only the committed leases limit it.
GROWTH_PERIOD_NS: Final = 2000 * MILLISECOND
GROWTH_PERIOD_COUNT: Final = 3
OVERLOAD_CLOSE_COUNT: Final = 3
# A run starts only if each would have this much of the window.
MIN_BYTES_PER_RUN: Final = 32 << 10
MIN_RUN_LIMIT: Final = 16
MAX_RUN_LIMIT: Final = 1 << 30


class CongestionWindow:
    """Lives for one term of leadership. The window is in bytes of reports, of granted and uncommitted operations."""

    def __init__(self, testbed: Testbed, byte_count: int | None = None) -> None:
        """`byte_count` is the previous leader's window. If that was congested, so would its successor be."""
        self._max_backlog_ns, self._cycle_ns, self._growth_period_ns = (
            max(testbed.scale(duration_ns), duration_ns) for duration_ns in (MAX_BACKLOG_NS, CYCLE_NS, GROWTH_PERIOD_NS)
        )
        # The time at which the present backlog began, and the bytes that were applied by then.
        self._backlog_start: tuple[int, int] | None = None
        # The same for the present cycle of a saturated leader.
        self._cycle_start = 0, 0
        self._updated_ns: int | None = None
        self._initial_bytes, self._period_count = float(byte_count or 0), 0.0
        self.is_closed = False
        # How often the window has reopened, without a whole growth period between two of those times.
        self._close_count = 0
        self.byte_count: float | None = byte_count

    @property
    def is_overloaded(self) -> bool:
        """Whether the leader, and not the links, sets the pace. One backlog, as after a stall, is no sign of that."""
        return self._close_count >= OVERLOAD_CLOSE_COUNT

    @property
    def run_limit(self) -> int:
        if self.is_closed:
            return 0
        if self.byte_count is None:
            return MAX_RUN_LIMIT
        return max(int(self.byte_count / MIN_BYTES_PER_RUN), MIN_RUN_LIMIT)

    def update_window(
        self, now_ns: int, has_backlog: bool, applied_bytes: int, is_saturated: bool = False, backlog_ns: int = 0
    ) -> bool:
        """Take the total of the term's applied reports. Return whether the window has just closed or opened.

        `backlog_ns` is the time that the backlog will take. Its excess over the limit counts as already elapsed.
        """
        was_closed, elapsed_ns, self._updated_ns = self.is_closed, now_ns - (self._updated_ns or now_ns), now_ns
        if has_backlog:
            self._backlog_start = self._backlog_start or (now_ns, applied_bytes)
            duration_ns = now_ns - self._backlog_start[0] + max(backlog_ns - self._max_backlog_ns, 0)
            self.is_closed |= duration_ns >= self._max_backlog_ns
            return self.is_closed != was_closed
        if was_closed:
            assert self._backlog_start is not None
            start_ns, start_bytes = self._backlog_start
            served_bytes = (applied_bytes - start_bytes) * self._cycle_ns / (now_ns - start_ns)
            decreased_bytes = DECREASE_FACTOR * (self.byte_count or float("inf"))
            self.byte_count = min(served_bytes, max(decreased_bytes, MIN_SERVED_SHARE * served_bytes))
            self._initial_bytes, self._period_count = self.byte_count, 0.0
            self._close_count += 1
        elif is_saturated:
            self._shrink_window(now_ns, applied_bytes)
        elif self.byte_count is not None:
            self._period_count += elapsed_ns / self._growth_period_ns
            period_count = self._period_count
            self._close_count *= period_count < 1
            self.byte_count = self._initial_bytes * 2**period_count**2 if period_count < GROWTH_PERIOD_COUNT else None
        if was_closed or not is_saturated:
            self._cycle_start = now_ns, applied_bytes
        self._backlog_start, self.is_closed = None, False
        return was_closed

    def compute_rank_limit(self, program: Program, run_count: int) -> int:
        """Return the rank below which the operations of `program`, one of `run_count` live runs, are granted.

        An equal share of the window may be too little for a deadline, so only a closed one limits such a program.
        """
        record, demand = program.record, program.compiled.demand
        if self.is_closed:
            return min(record.rank_limit, record.progress.committed_count)
        if self.byte_count is None or demand.deadline_s is not None:
            return record.rank_limit
        program_bytes = estimate_report_bytes(demand.operation_count, demand.remote_operation_count)
        window = int(self.byte_count / run_count * demand.operation_count / program_bytes) + 1
        return min(record.rank_limit, record.progress.committed_count + window)

    def _shrink_window(self, now_ns: int, applied_bytes: int) -> None:
        """Once per cycle, grant less than was served. Below an efficient batch, that would free almost no time."""
        start_ns, start_bytes = self._cycle_start
        if now_ns - start_ns >= self._cycle_ns:
            served_bytes = (applied_bytes - start_bytes) * self._cycle_ns / (now_ns - start_ns)
            decreased_bytes = max(DECREASE_FACTOR * served_bytes, MIN_EFFICIENT_BATCH_BYTES)
            self.byte_count = self._initial_bytes = min(self.byte_count or decreased_bytes, decreased_bytes)
            self._cycle_start, self._period_count = (now_ns, applied_bytes), 0.0
