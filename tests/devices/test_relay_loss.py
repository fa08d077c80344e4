"""The loss count of a worker, while one of its relays is down or loses nothing."""

import pytest

from qlease.devices.relay_loss import LOSS_WINDOW_NS, LossMonitor
from qlease.model.time_units import SECOND


@pytest.mark.parametrize(("failed_relays", "expected_count"), [({"a"}, 6), (set(), 0)])
def test_only_a_responsive_relay_limits_the_loss_count(failed_relays, expected_count):
    monitor = LossMonitor(["a", "b", "c"], LOSS_WINDOW_NS)
    monitor.record_overdue_relays(failed_relays, 0)
    for index, relay in enumerate("bc" * 6, start=1):
        monitor.record_overdue_relays(failed_relays | {relay}, index * SECOND // 2)
    assert monitor.count_losses() == expected_count
