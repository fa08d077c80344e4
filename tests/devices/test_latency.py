from qlease.devices.latency import SAMPLE_COUNT, RoundTripEstimator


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
