from qlease.devices.pacing import Pacing
from qlease.ledger.finality import REPORT_MARGIN_NS, compute_timeouts
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.pacing import MAX_HOLD_NS, MAX_REPORT_INTERVAL_NS


def test_lookahead_of_a_very_slow_host_leaves_reports_within_the_timeout_of_a_shard():
    testbed, settings = Testbed(TestbedSpec()), Settings()
    pacing = Pacing(settings, testbed.lifetime_ns, has_peers=True, runs_ahead=True)
    initial_ns = pacing.needed_lookahead_ns
    for _ in range(1000):
        pacing.stall_ns = SECOND
        pacing.update_durations(80 * MILLISECOND, 10 * MILLISECOND)
    assert pacing.needed_lookahead_ns > 3 * initial_ns
    lag_ns = pacing.needed_lookahead_ns + MAX_REPORT_INTERVAL_NS + MAX_HOLD_NS + REPORT_MARGIN_NS
    assert lag_ns + 25 * MILLISECOND <= compute_timeouts(testbed, settings).sweep_ns
