"""The time from the end of an operation until a lease that waited for its commit has reached the workers."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from qlease.devices.pacing import Pacing
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.protocol.pacing import choose_pacing


class LeaseCycle(NamedTuple):
    """A result waits for the next report, of which one leaves every `period_ns`, and then `delay_ns` for the lease.

    The first wait overlaps the `overlap_ns` from the computation of the result to its declared arrival at the shard.
    By then the controller has computed `lookahead_ns` beyond the lease's start, which applies only after those events.
    """

    period_ns: int
    delay_ns: float
    lookahead_ns: int
    overlap_ns: int

    @property
    def mean_ns(self) -> float:
        return max(self.period_ns / 2 - self.overlap_ns, 0) + self.delay_ns

    def compute_window_ns(self, duration_ns: float) -> float:
        """Return the time from one lease window to the next. Each starts from a report, so it takes whole periods."""
        return math.ceil((self.overlap_ns + duration_ns + self.delay_ns) / self.period_ns) * self.period_ns

    def compute_lease_ns(self, measured_ns: float, finished_ns: float) -> float:
        """A result is known once its pairs are measured, so the wait for the report overlaps its corrections."""
        sealed_ns = math.ceil(measured_ns / self.period_ns) * self.period_ns
        return max(sealed_ns - self.overlap_ns, finished_ns) + self.delay_ns


def build_lease_cycle(testbed: Testbed, settings: Settings, processors: Iterable[int], commit_ns: int) -> LeaseCycle:
    """Return the cycle of a shard with one program, which runs on `processors`."""
    pacing = choose_pacing(1, 1, commit_ns)
    round_trip_ns = 2 * max(testbed.processors[index].one_way_delay_ns for index in processors)
    devices = Pacing(testbed, settings)
    lookahead_ns = max(devices.lookahead_ns - devices.lead_ns - devices.tick_ns // 2, 0)
    delay_ns = max(round_trip_ns + commit_ns, pacing.hold_ns)
    return LeaseCycle(pacing.report_interval_ns, delay_ns, lookahead_ns, devices.lead_ns + round_trip_ns // 2)
