"""The time from the end of an operation until a lease that waited for its commit has reached the workers."""

import math
from typing import NamedTuple

from qlease.devices.pacing import Pacing
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.protocol.pacing import choose_pacing


class LeaseCycle(NamedTuple):
    """A result waits for the next report, of which one leaves every `period_ns`, and then `delay_ns` for the lease.

    By then the controller has computed `lookahead_ns` beyond the lease's start, which applies only after those events.
    """

    period_ns: int
    delay_ns: float
    lookahead_ns: int

    @property
    def mean_ns(self) -> float:
        return self.period_ns / 2 + self.delay_ns

    def compute_lease_ns(self, measured_ns: float, finished_ns: float) -> float:
        """A result is known once its pairs are measured, so the wait for the report overlaps its corrections."""
        return max(math.ceil(measured_ns / self.period_ns) * self.period_ns, finished_ns) + self.delay_ns


def build_lease_cycle(testbed: Testbed, settings: Settings, commit_ns: int) -> LeaseCycle:
    """Return the cycle of a shard with one program. A worker is taken to host the testbed's most distant processor."""
    pacing = choose_pacing(1, 1, commit_ns)
    round_trip_ns = 2 * max(spec.one_way_delay_ns for spec in testbed.processors)
    devices = Pacing(testbed, settings)
    lookahead_ns = max(devices.lookahead_ns - devices.lead_ns - devices.tick_ns // 2, 0)
    return LeaseCycle(pacing.report_interval_ns, round_trip_ns + pacing.hold_ns / 2 + commit_ns, lookahead_ns)
