"""Recognizes a shard leader that has no time to spare, whatever uses it. See journal/saturated-leaders.md.

Batching lets a leader keep up until its core is full, so neither its busy share nor a backlog of reports warns in
time. The length of its steps does, and each pair waits for several of them.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import Final

from qlease.ledger.finality import COMMIT_NS
from qlease.ledger.state.program import Program
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.report_codec import estimate_report_bytes

# An entry waits for about three steps of its leader, which must fit `COMMIT_NS` with time for the followers.
MAX_TIMER_DELAY_NS: Final = COMMIT_NS // 4
# The weight of a sample falls by a factor of e in this time.
WINDOW_NS: Final = SECOND


class SaturationMeter:
    """Has moving averages over time, of the delay of the leader's timer and of the reports that it applies."""

    def __init__(self, testbed: Testbed) -> None:
        self._max_delay_ns = testbed.scale_host_duration(MAX_TIMER_DELAY_NS)
        self._window_ns = testbed.scale_host_duration(WINDOW_NS)
        self._delay_ns = self._bytes_per_s = 0.0
        self._applied_bytes = 0

    @property
    def is_saturated(self) -> bool:
        return self._delay_ns > self._max_delay_ns

    def add_tick(self, elapsed_ns: int, delay_ns: int, applied_bytes: int) -> None:
        """`applied_bytes` is the total of the term. The limit on a sample keeps one pause from counting as load."""
        byte_count, self._applied_bytes = applied_bytes - self._applied_bytes, applied_bytes
        weight = -math.expm1(-min(elapsed_ns, 4 * self._max_delay_ns) / self._window_ns)
        self._delay_ns += weight * (min(delay_ns, 4 * self._max_delay_ns) - self._delay_ns)
        self._bytes_per_s += weight * (byte_count * SECOND / elapsed_ns - self._bytes_per_s)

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
