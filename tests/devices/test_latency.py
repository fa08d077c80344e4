from qlease.devices.latency import MINIMUM_WINDOW_NS, SAMPLE_COUNT, MinimumRoundTrip, RoundTripEstimator


def estimate_round_trip(samples_ns):
    estimator = RoundTripEstimator()
    for sample_ns in samples_ns:
        estimator.add_sample(sample_ns)
    return estimator.round_trip_ns


def test_handshakes_and_stalls_do_not_raise_the_estimate():
    assert estimate_round_trip([50_000, 40_000, 100]) == 100
    assert estimate_round_trip([100] * SAMPLE_COUNT + [50_000] * (SAMPLE_COUNT // 2)) == 100


def test_estimate_follows_a_lasting_change_in_both_directions():
    assert estimate_round_trip([100] * 100 + [3000] * SAMPLE_COUNT) == 3000
    assert estimate_round_trip([3000] * 100 + [100] * SAMPLE_COUNT) == 100


def test_minimum_ignores_a_growing_queue_until_its_window_has_passed():
    minimum = MinimumRoundTrip()
    for index in range(11):
        minimum.add_sample(100 + 50 * index, index * MINIMUM_WINDOW_NS // 10)
        assert minimum.round_trip_ns == 100
    minimum.add_sample(900, 11 * MINIMUM_WINDOW_NS // 10)
    assert minimum.round_trip_ns == 150
