from qlease.model.testbed import ProcessorOverride, Testbed
from qlease.model.time_units import MICROSECOND
from qlease.model.timing import compute_route_timing
from tests.verify.harness import build_line_testbed


def test_slow_swapping_processor_shortens_only_the_windows_of_its_own_hops():
    overrides = (ProcessorOverride(2, coordinator_round_trip_ms=30),)
    testbed = Testbed(build_line_testbed(5, coordinator_round_trip_ms=(10, 10), processor_overrides=overrides))
    timing = compute_route_timing(testbed, range(5))
    # The lifetime less 0.1% of drift, the herald, the propagation to the farther end, the measurements and the relay.
    assert [time_ns // MICROSECOND for time_ns in timing.hop_windows_ns] == [28_600, 19_600, 19_600, 28_600]
