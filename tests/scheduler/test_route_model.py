import numpy as np
import pytest

from qlease.model.testbed import LinkOverride
from qlease.model.timing import compute_route_timing
from tests.scheduler.demands import build_line_spec, build_network


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
def test_window_probability_matches_monte_carlo(swapping):
    overrides = (LinkOverride((1, 2), success_probability=0.02),)
    spec = build_line_spec(5, coordinator_round_trip_ms=(25, 25), link_overrides=overrides)
    network = build_network(spec, swapping=swapping)
    profile = network.model.get_profile((0, 1, 2, 3, 4))
    generator = np.random.default_rng(1)
    windows_ns = compute_route_timing(network.testbed, range(5)).hop_windows_ns
    success_count = 0
    for _ in range(20_000):
        links = network.testbed.links
        times = [link.attempt_period_ns * int(generator.geometric(link.success_probability)) for link in links]
        if swapping == "sequential":
            success_count += sum(times[1:]) <= profile.window_ns
        else:
            success_count += all(time - min(times) <= window for time, window in zip(times, windows_ns, strict=True))
    assert profile.window_probability == pytest.approx(success_count / 20_000, abs=0.02)


def test_slow_link_is_usable_for_one_hop_but_not_for_several():
    model = build_network(build_line_spec(4, success_probability=0.0001)).model
    assert model.get_profile((0, 1)).is_usable
    assert not model.get_profile((0, 1, 2, 3)).is_usable
    assert "all hops succeed with probability" in model.describe_defect((0, 1, 2, 3))


def test_one_hop_latency_sums_the_declared_durations():
    profile = build_network(build_line_spec(2, coordinator_round_trip_ms=(10, 10))).model.get_profile((0, 1))
    assert (profile.pair_s * 1000, profile.correction_s * 1000) == pytest.approx((0.5 + 2.002 + 0.11, 10), abs=0.001)


def test_failed_swaps_multiply_attempts():
    model = build_network(build_line_spec(4, swap_success_probability=0.5, pair_lifetime_ms=400)).model
    assert model.get_profile((0, 1, 2, 3)).attempt_count == pytest.approx(4)


def test_time_scale_stretches_latency_and_keeps_probability():
    normal, slow = (build_network(build_line_spec(4, time_scale=s)).model.get_profile((0, 1, 2, 3)) for s in (1, 10))
    assert slow.pair_s == pytest.approx(10 * normal.pair_s)
    assert slow.window_probability == pytest.approx(normal.window_probability)
