import random

import pytest

from qlease.model.testbed import LinkOverride
from tests.scheduler.demands import build_line_spec, build_network


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
def test_window_probability_matches_monte_carlo(swapping):
    overrides = (LinkOverride((1, 2), success_probability=0.02),)
    spec = build_line_spec(5, coordinator_round_trip_ms=(25, 25), link_overrides=overrides)
    network = build_network(spec, swapping=swapping)
    profile = network.model.get_profile((0, 1, 2, 3, 4))
    generator = random.Random(1)
    success_count = 0
    for _ in range(20_000):
        times = [generator.expovariate(1 / link.mean_generation_ns) for link in network.testbed.links]
        span_ns = sum(times) if swapping == "sequential" else max(times)
        success_count += span_ns <= profile.window_ns
    assert profile.window_probability == pytest.approx(success_count / 20_000, abs=0.02)


def test_slow_link_is_usable_for_one_hop_but_not_for_several():
    model = build_network(build_line_spec(4, success_probability=0.001)).model
    assert model.get_profile((0, 1)).is_usable
    assert not model.get_profile((0, 1, 2, 3)).is_usable
    assert "all hops succeed with probability" in model.describe_defect((0, 1, 2, 3))


def test_one_hop_latency_sums_the_declared_durations():
    profile = build_network(build_line_spec(2, coordinator_round_trip_ms=(10, 10))).model.get_profile((0, 1))
    assert profile.latency_s * 1000 == pytest.approx(0.5 + 2.002 + 0.11 + 10 + 1, abs=0.001)


def test_failed_swaps_multiply_attempts_and_hops_lower_fidelity():
    model = build_network(build_line_spec(4, swap_success_probability=0.5, pair_lifetime_ms=400)).model
    assert model.get_profile((0, 1, 2, 3)).attempt_count == pytest.approx(4)
    assert 0.95 < model.get_profile((0, 1, 2, 3)).fidelity < 0.971 < model.get_profile((0, 1)).fidelity < 0.99


def test_time_scale_stretches_latency_and_keeps_probability():
    normal, slow = (build_network(build_line_spec(4, time_scale=s)).model.get_profile((0, 1, 2, 3)) for s in (1, 10))
    assert slow.latency_s == pytest.approx(10 * normal.latency_s)
    assert slow.window_probability == pytest.approx(normal.window_probability)
