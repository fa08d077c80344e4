from qlease.devices.pacing import Pacing
from qlease.ledger.finality import MIN_REPORT_MARGIN_NS, compute_timeouts
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.pacing import LOADED_LOOKAHEAD_NS, MAX_HOLD_NS, MAX_REPORT_INTERVAL_NS, MIN_BUFFER_NS


def test_lookahead_of_a_very_slow_host_stays_within_a_lease():
    testbed, settings = Testbed(TestbedSpec()), Settings()
    pacing = Pacing(testbed, settings)
    initial_ns = pacing.lookahead_ns
    pacing.record_stall(SECOND)
    pacing.update_durations(240 * MILLISECOND, 0, MILLISECOND)
    assert pacing.lookahead_ns > pacing.lead_ns > 3 * initial_ns
    timeouts = compute_timeouts(testbed, settings)
    assert pacing.lookahead_ns == pacing.lead_ns + MIN_BUFFER_NS < timeouts.lease_ns
    lag_ns = pacing.lookahead_ns - pacing.lead_ns + MAX_REPORT_INTERVAL_NS + MAX_HOLD_NS + MIN_REPORT_MARGIN_NS
    assert lag_ns + 25 * MILLISECOND <= timeouts.sweep_ns


def test_lookahead_returns_to_its_setting_after_a_load_and_a_stall():
    pacing = Pacing(Testbed(TestbedSpec()), Settings())
    idle = pacing.lead_ns, pacing.lookahead_ns
    pacing.update_durations(0, 100_000, SECOND)
    assert pacing.lookahead_ns == LOADED_LOOKAHEAD_NS
    pacing.record_stall(SECOND)
    pacing.update_durations(0, 0, 60 * SECOND)
    assert (pacing.lead_ns, pacing.lookahead_ns) == idle
