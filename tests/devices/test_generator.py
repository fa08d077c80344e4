from collections import Counter
from itertools import pairwise

import pytest

from qlease.model.node import MICROSECOND, SECOND
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program


@pytest.mark.parametrize("lookahead_us", [0.0, 3000.0])
def test_a_saturated_link_follows_its_declared_rate_and_loss(lookahead_us):
    testbed = build_line_testbed(2, success_probability=0.1, memory_loss_probability=0.2)
    cluster = create_cluster(testbed, worker_count=1, coordinator_count=1, herald_lookahead_us=lookahead_us)
    job = submit_mirror_program(cluster, (0, 1) * 200, 6000)
    assert cluster.run_until_done()
    pairs = sorted(cluster.read_pairs(job), key=lambda pair: pair.heralded_at)[:3000]
    gaps_ms = [1e3 * (later.heralded_at - earlier.heralded_at) for earlier, later in pairwise(pairs)]
    assert sum(gaps_ms) / len(gaps_ms) == pytest.approx(1.0, rel=0.08)
    assert min(gaps_ms) > 0.09
    assert Counter(pair.reason for pair in pairs)["memory_loss"] / len(pairs) == pytest.approx(0.2, abs=0.03)


@pytest.mark.parametrize("lookahead_us", [0.0, 3000.0])
def test_corrections_take_at_least_the_declared_path_delay(lookahead_us):
    testbed = build_line_testbed(2, coordinator_round_trip_ms=(20, 20))
    cluster = create_cluster(testbed, coordinator_count=1, herald_lookahead_us=lookahead_us)
    job = submit_mirror_program(cluster, (0, 1, 0, 1))
    assert cluster.run_until_done()
    ages_ms = [result.pair_age_ms for result in cluster.read_results(job) if result.pairs]
    assert 20.36 <= min(ages_ms) <= max(ages_ms) < 23


def run_saturated_remote_link(latency_us=1400, success_probability=0.05, **settings):
    """Return the mean milliseconds and the workers' frames per pair of a link whose ends are on two workers."""
    testbed = build_line_testbed(2, communication_qubits=2, success_probability=success_probability)
    cluster = create_cluster(testbed, coordinator_count=1, **settings)
    cluster.simulator.latency_ns = latency_us * MICROSECOND
    job = submit_mirror_program(cluster, (0, 1) * 100, 1500)
    assert cluster.run_until_done()
    times = sorted(pair.heralded_at for pair in cluster.read_pairs(job))
    traffic = cluster.get_traffic()
    frame_count = sum(traffic[name].message_count for name in cluster.layout.list_workers())
    return 1e3 * (times[-100] - times[100]) / (len(times) - 200), frame_count / len(times)


def test_counting_transit_speeds_up_a_remote_link_and_held_credits_share_frames():
    settings = {"herald_lookahead_us": 10_000.0, "request_hold_us": 6000.0}
    plain_ms, _ = run_saturated_remote_link(**settings)
    counted_ms, frame_count = run_saturated_remote_link(**settings, link_transit_us=1500.0)
    held_ms, held_frame_count = run_saturated_remote_link(**settings, link_transit_us=1500.0, credit_hold_us=6000.0)
    assert 2.0 < counted_ms < held_ms < 0.9 * plain_ms
    assert held_frame_count < 0.9 * frame_count


def test_counting_transit_keeps_the_declared_time_until_a_slot_is_reused():
    settings = {"herald_lookahead_us": 10_000.0, "link_transit_us": 1500.0, "worker_tick_us": 0.0}
    pair_ms, _ = run_saturated_remote_link(latency_us=100, success_probability=1.0, **settings)
    # Two slots each take an attempt, a herald, a gate, a measurement and a credit.
    assert 2 * pair_ms >= 0.1 + 0.25 + 0.11 + 0.25 - 1e-3


def test_generation_stops_when_leases_run_out():
    cluster = create_cluster(lease_window=1_000_000)
    job = submit_mirror_program(cluster, (0, 1, 0, 1), 4000)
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
