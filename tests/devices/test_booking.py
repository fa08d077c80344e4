import functools
from statistics import mean

import pytest

from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from tests.devices.harness import PROTOCOLS, assert_testbed_is_idle, compute_consumed_share, submit_pinned_programs
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program

CROSSING_ENDS = [(0, 10), (2, 8), (1, 11), (3, 9), (4, 6), (0, 9), (8, 1), (10, 3)]


def build_grid_testbed(**fields):
    return TestbedSpec(processor_count=12, links=build_grid_links(3, 4), **fields)


def assert_right_answers(cluster):
    assert cluster.run_until_done(120 * SECOND)
    assert [list(job.status.counts) for job in cluster.jobs] == [[job.expected] for job in cluster.jobs]


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_crossing_routes_finish_and_leave_no_state(protocol, swapping):
    testbed = build_grid_testbed(swap_success_probability=0.9)
    cluster = create_cluster(testbed, 3, 1, claim_protocol=protocol, swapping=swapping)
    submit_pinned_programs(cluster, CROSSING_ENDS, 6, 30)
    assert_right_answers(cluster)
    assert sum(job.status.rollback_count for job in cluster.jobs) == 0
    cluster.simulator.run_for(SECOND // 2)
    assert_testbed_is_idle(cluster)


@functools.cache
def run_contended_line(policy, seed):
    testbed = build_line_testbed(8, coordinator_round_trip_ms=(20, 20))
    cluster = create_cluster(testbed, 2, 1, seed, policy=policy)
    submit_pinned_programs(cluster, [(0, 4), (3, 7), (1, 6), (5, 2)] * 2, 8, 30)
    assert_right_answers(cluster)
    return compute_consumed_share(cluster)


def test_booking_wastes_far_fewer_pairs_than_greedy_on_a_contended_line():
    # One run has so few pairs that its share varies from 0.86 to 0.99.
    assert mean(run_contended_line("reserve-ahead", seed) for seed in range(8)) >= 0.9
    assert mean(run_contended_line("greedy", seed) for seed in range(3)) < 0.7


def test_contended_line_consumes_95_percent_of_its_pairs():
    assert min(run_contended_line("reserve-ahead", seed) for seed in range(8)) >= 0.95


def test_contended_line_consumes_nearly_all_of_its_pairs_on_average():
    # A few long generation times in a row on one link can cost a run of 450 pairs over 5% of them.
    shares = sorted(run_contended_line("reserve-ahead", seed) for seed in range(40))
    assert shares[1] >= 0.95 and mean(shares) >= 0.985


def run_overbooked_line(protocol, seed):
    testbed = build_line_testbed(4, coordinator_round_trip_ms=(20, 20))
    cluster = create_cluster(testbed, 2, 1, seed, claim_protocol=protocol, calendar_slack=0.8)
    submit_pinned_programs(cluster, [(0, 3)] * 6, 10, 60)
    assert_right_answers(cluster)
    return compute_consumed_share(cluster)


def test_releasing_late_bookings_wastes_fewer_pairs_on_overbooked_links():
    with_release, without_release = (
        mean(run_overbooked_line(protocol, seed) for seed in range(18)) for protocol in ("calendar-release", "calendar")
    )
    assert with_release > 0.97 and without_release > 0.95
    assert 1 - with_release < 0.8 * (1 - without_release)


@pytest.mark.parametrize(("swapping", "is_ordered"), [("sequential", True), ("parallel", False)])
def test_only_sequential_swapping_heralds_in_route_order(swapping, is_ordered):
    cluster = create_cluster(build_line_testbed(5), 2, 1, swapping=swapping)
    job = submit_mirror_program(cluster, (0, 4, 0, 4))
    assert_right_answers(cluster)
    herald_times = {pair.id: pair.heralded_at for pair in cluster.read_pairs(job)}
    routes = [[herald_times[pair] for pair in result.pairs] for result in cluster.read_results(job) if result.pairs]
    assert routes
    assert all(times == sorted(times) for times in routes) == is_ordered
