from collections import Counter
from itertools import pairwise

import pytest

from qlease.model.time_units import MICROSECOND, SECOND
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program


@pytest.mark.parametrize("lookahead_ms", [0.0, 40.0])
def test_a_saturated_link_follows_its_declared_rate_and_loss(lookahead_ms):
    testbed = build_line_testbed(2, success_probability=0.1, memory_loss_probability=0.2)
    cluster = create_cluster(testbed, worker_count=1, coordinator_count=1, lookahead_ms=lookahead_ms)
    job = submit_mirror_program(cluster, (0, 1) * 200, 6000)
    assert cluster.run_until_done()
    pairs = sorted(cluster.read_pairs(job), key=lambda pair: pair.heralded_at)[:3000]
    gaps_ms = [1e3 * (later.heralded_at - earlier.heralded_at) for earlier, later in pairwise(pairs)]
    assert sum(gaps_ms) / len(gaps_ms) == pytest.approx(1.0, rel=0.08)
    assert min(gaps_ms) > 0.09
    assert Counter(pair.reason for pair in pairs)["memory_loss"] / len(pairs) == pytest.approx(0.2, abs=0.03)


@pytest.mark.parametrize("lookahead_ms", [0.0, 40.0])
def test_corrections_take_at_least_the_declared_path_delay(lookahead_ms):
    testbed = build_line_testbed(2, coordinator_round_trip_ms=(20, 20))
    cluster = create_cluster(testbed, coordinator_count=1, lookahead_ms=lookahead_ms)
    job = submit_mirror_program(cluster, (0, 1, 0, 1))
    assert cluster.run_until_done()
    ages_ms = [result.pair_age_ms for result in cluster.read_results(job) if result.pairs]
    assert 20.36 <= min(ages_ms) <= max(ages_ms) < 23


def measure_pair_interval_ms(latency_us, success_probability):
    """Return the mean time per pair of a saturated link with two slots, whose ends are on two workers."""
    testbed = build_line_testbed(2, communication_qubits=2, success_probability=success_probability)
    cluster = create_cluster(testbed, coordinator_count=1)
    cluster.simulator.latency_ns = latency_us * MICROSECOND
    job = submit_mirror_program(cluster, (0, 1) * 100, 3000)
    assert cluster.run_until_done()
    times = sorted(pair.heralded_at for pair in cluster.read_pairs(job))
    return 1e3 * (times[-200] - times[200]) / (len(times) - 400)


@pytest.mark.parametrize("latency_us", [100, 2000])
def test_network_latency_does_not_slow_a_link(latency_us):
    # A pair takes 2 ms, and the link waits 0.07 ms on average for its second slot.
    assert measure_pair_interval_ms(latency_us, 0.05) == pytest.approx(2.07, rel=0.06)


def test_slot_is_reused_only_after_its_declared_time():
    # Two slots each take an attempt, a herald, a gate, a measurement and the way back.
    assert 2 * measure_pair_interval_ms(100, 1.0) == pytest.approx(0.1 + 0.25 + 0.11 + 0.25, abs=0.003)


def test_generation_stops_when_leases_run_out():
    cluster = create_cluster(lease_window=1_000_000)
    job = submit_mirror_program(cluster, (0, 1, 0, 1), 8000)
    cluster.run_until(2 * SECOND)
    for name in cluster.groups[1][:2]:
        cluster.crash_node(name)
    cluster.simulator.run_for(SECOND)
    record_count_with_lease = len(cluster.traces)
    cluster.simulator.run_for(SECOND)
    record_count = len(cluster.traces)
    cluster.simulator.run_for(2 * SECOND)
    assert record_count_with_lease < record_count == len(cluster.traces)
    assert not job.is_done
