"""Log time: Unix-like nanoseconds that advance with monotonic clocks and pass from leader to leader."""

from collections.abc import Collection
from typing import Final

import msgspec

from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, SECOND
from qlease.protocol.node import Environment
from qlease.protocol.quorum import count_majority
from qlease.raft.messages import VoteReply
from qlease.storage.encoding import TimeGap

# 50 ppm: enough to cancel the drift of a quartz clock, and small against the tolerated drift.
_SLEW_DIVISOR: Final = 20 * CLOCK_DRIFT_DIVISOR
# A wall clock that is this little ahead of those in the grants differs only by their delay.
_MAX_GRANT_AGE_NS: Final = SECOND
MAX_GAP_COUNT: Final = 32


def add_gap(gaps: tuple[TimeGap, ...], gap: TimeGap) -> tuple[TimeGap, ...]:
    """Append `gap`. Beyond the limit, the shortest gap joins its successor, which only makes ages smaller."""
    gaps = (*gaps, gap)
    if len(gaps) <= MAX_GAP_COUNT:
        return gaps
    index = min(range(MAX_GAP_COUNT), key=lambda index: gaps[index].duration_ns)
    shortest, successor = gaps[index : index + 2]
    joined = msgspec.structs.replace(successor, duration_ns=shortest.duration_ns + successor.duration_ns)
    return (*gaps[:index], joined, *gaps[index + 2 :])


def subtract_age(time_ns: int, age_ns: int, gaps: tuple[TimeGap, ...]) -> int:
    """Return a log time that was at least `age_ns` of real time before `time_ns`, whatever any wall clock said."""
    time_ns -= age_ns + age_ns // CLOCK_DRIFT_DIVISOR + 2 * age_ns // _SLEW_DIVISOR
    for gap in reversed(gaps):
        if gap.end_ns > time_ns:
            time_ns -= gap.duration_ns
    return time_ns


class LogClock:
    """The offset from this process's monotonic clock to log time. It is unknown until a leader exists.

    `origin_term` is the term whose leader last took log time from wall clocks. Estimates of different ones do not mix.
    """

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._offset_ns: int | None = None
        self._adjusted_ns = self.origin_term = 0

    def read_time(self) -> int | None:
        return None if self._offset_ns is None else self._environment.read_clock() + self._offset_ns

    def follow_leader(self, log_time_ns: int, origin_term: int) -> None:
        """Take a sample from the leader. A delayed sample lowers the estimate by no more than drift could explain."""
        now_ns = self._environment.read_clock()
        offset_ns = log_time_ns - now_ns
        if self._offset_ns is not None and origin_term == self.origin_term:
            offset_ns = max(offset_ns, self._offset_ns - (now_ns - self._adjusted_ns) // CLOCK_DRIFT_DIVISOR)
        self._offset_ns, self._adjusted_ns, self.origin_term = offset_ns, now_ns, origin_term

    def start_leading(
        self, term: int, grants: Collection[VoteReply], voter_count: int, last_entry_time_ns: int
    ) -> None:
        """Continue from the latest estimate of the electing replicas.

        If none has one, take the time that the wall clocks of a majority have reached, because a step is never undone.
        """
        estimates = [(self.origin_term, self.read_time()), *((item.origin_term, item.log_time_ns) for item in grants)]
        own_ns = self._environment.read_wall_clock()
        wall_times = sorted([own_ns, *(grant.wall_time_ns for grant in grants)], reverse=True)
        majority_ns = min(wall_times[: count_majority(voter_count)])
        wall_time_ns = own_ns if 0 <= own_ns - majority_ns < _MAX_GRANT_AGE_NS else majority_ns
        known = ((origin_term, time_ns) for origin_term, time_ns in estimates if time_ns is not None)
        self.origin_term, time_ns = max(known, default=(term, wall_time_ns))
        self._adjusted_ns = self._environment.read_clock()
        self._offset_ns = max(time_ns, last_entry_time_ns) - self._adjusted_ns

    def read_leader_time(self) -> int:
        """Return log time, after slewing it toward the wall clock. The result never decreases."""
        assert self._offset_ns is not None
        now_ns = self._environment.read_clock()
        if max_step_ns := (now_ns - self._adjusted_ns) // _SLEW_DIVISOR:
            error_ns = self._environment.read_wall_clock() - now_ns - self._offset_ns
            self._offset_ns += max(-max_step_ns, min(error_ns, max_step_ns))
        self._adjusted_ns = now_ns
        return now_ns + self._offset_ns
