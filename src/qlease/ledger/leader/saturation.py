"""Recognizes a shard leader that has no time to spare, whatever uses it. See journal/saturated-leaders.md.

Batching lets a leader keep up until its core is full, so neither its busy share nor a backlog of reports warns in
time. The length of its steps does, and each pair waits for several of them. A host that only stalls the leader also
lengthens its steps, but leaves it idle between them, and less load would not help.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import Final

from qlease.ledger.state.program import Program
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.report_codec import estimate_report_bytes

# On one-core hosts, a leader whose timer was this late on average often fell behind within seconds.
MAX_TIMER_DELAY_NS: Final = 25 * MILLISECOND
# The time between two steps includes the writes to sockets, which take up to a quarter of a one-core host.
MAX_IDLE_SHARE: Final = 0.35
# The weight of a sample falls by a factor of e in this time. A saturation also counts for this long after its end.
WINDOW_NS: Final = SECOND


class SaturationMeter:
    """Has moving averages over time: of the delay of the leader's timer, its idle share, and its applied reports."""

    def __init__(self, testbed: Testbed) -> None:
        self._max_delay_ns = testbed.scale_host_duration(MAX_TIMER_DELAY_NS)
        self._window_ns = testbed.scale_host_duration(WINDOW_NS)
        self._delay_ns = self._idle_share = self._bytes_per_s = 0.0
        self._applied_bytes = self._idle_ns = self._remaining_ns = 0

    @property
    def is_saturated(self) -> bool:
        """Whether the leader should get no further program."""
        return self._remaining_ns > 0

    @property
    def is_critical(self) -> bool:
        """Whether it should also slow the programs that it has."""
        return self._delay_ns > 2 * self._max_delay_ns and self._idle_share < MAX_IDLE_SHARE

    def add_idle_time(self, duration_ns: int) -> None:
        self._idle_ns += duration_ns

    def add_tick(self, elapsed_ns: int, delay_ns: int, applied_bytes: int) -> None:
        """`applied_bytes` is the total of the term. The limit on a sample keeps one pause from counting as load."""
        limit_ns = 6 * self._max_delay_ns
        weight = -math.expm1(-min(elapsed_ns, limit_ns) / self._window_ns)
        self._delay_ns += weight * (min(delay_ns, limit_ns) - self._delay_ns)
        self._idle_share += weight * (self._idle_ns / elapsed_ns - self._idle_share)
        self._bytes_per_s += weight * ((applied_bytes - self._applied_bytes) * SECOND / elapsed_ns - self._bytes_per_s)
        self._applied_bytes, self._idle_ns = applied_bytes, 0
        is_saturated = self._delay_ns > self._max_delay_ns and self._idle_share < MAX_IDLE_SHARE
        self._remaining_ns = self._window_ns if is_saturated else self._remaining_ns - elapsed_ns

    def estimate_backlogs_s(self, programs: Iterable[Program]) -> dict[str, float]:
        """Return by user the time that the uncommitted operations of `programs` take at the leader's present pace."""
        backlogs_s: defaultdict[str, float] = defaultdict(float)
        for program in programs if self._bytes_per_s else ():
            if program.is_executing:
                demand, record = program.compiled.demand, program.record
                program_bytes = estimate_report_bytes(demand.operation_count, demand.remote_operation_count)
                share = 1 - record.progress.committed_count / max(demand.operation_count, 1)
                backlogs_s[record.user] += share * program_bytes / self._bytes_per_s
        return dict(backlogs_s)
