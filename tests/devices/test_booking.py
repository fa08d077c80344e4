import functools
from collections import Counter
from random import Random
from statistics import mean

import pytest

from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from tests.devices.test_slots import count_claimed_slots
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program

PROTOCOLS = ["calendar-release", "calendar", "try-release", "wound-wait"]
CROSSING_ENDS = [(0, 10), (2, 8), (1, 11), (3, 9), (4, 6), (0, 9), (8, 1), (10, 3)]


def build_grid_testbed(**fields):
    return TestbedSpec(processor_count=12, links=build_grid_links(3, 4), **fields)


def submit_pinned_programs(cluster, ends, qubit_count, gate_count):
    for seed, pair in enumerate(ends):
        program = generate_mirror_program(Random(seed), pair * qubit_count, gate_count, pinned=True)
        cluster.submit(program.submission, f"user-{seed}", expected=program.expected)


def list_workers(cluster):
    return [cluster.simulator.get_node(name) for name in cluster.layout.list_workers()]


def list_processors(cluster):
    return [processor for worker in list_workers(cluster) for processor in worker._processors.values()]


def assert_right_answers(cluster):
    assert cluster.run_until_done(120 * SECOND)
    assert [list(job.status.counts) for job in cluster.jobs] == [[job.expected] for job in cluster.jobs]


def compute_consumed_share(cluster):
    states = Counter(pair.state for job in cluster.jobs for pair in cluster.read_pairs(job))
    return states["consumed"] / states.total()


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_crossing_routes_finish_and_leave_no_state(protocol, swapping):
    testbed = build_grid_testbed(swap_success_probability=0.9)
    cluster = create_cluster(testbed, 3, 1, claim_protocol=protocol, swapping=swapping)
    submit_pinned_programs(cluster, CROSSING_ENDS, 6, 30)
    assert_right_answers(cluster)
    assert sum(job.status.rollback_count for job in cluster.jobs) == 0
    for processor in list_processors(cluster):
        ports = processor.table.ports.values()
        assert not processor.table.attempts
        assert not any(port.held_count or port.bookings or port.one_hop_count for port in ports)
        assert all(port.lent_count <= port.dedicated_count for port in ports)
        assert sum(port.lent_count for port in ports) + len(processor.slots.free_times_ns) == 8


def test_a_link_borrows_slots_within_the_capacity_of_its_processor():
    cluster = create_cluster(build_grid_testbed(), 3, 1)
    submit_pinned_programs(cluster, [*CROSSING_ENDS, (4, 5), (5, 6)], 10, 60)
    interior_ports = [
        port for p in list_processors(cluster) if len(p.table.ports) == 4 for port in p.table.ports.values()
    ]
    max_lent_count = 0
    while not all(job.is_done for job in cluster.jobs):
        assert cluster.time_ns < 60 * SECOND
        cluster.simulator.run_for(MILLISECOND)
        assert max(count_claimed_slots(cluster, processor) for processor in range(12)) <= 8
        max_lent_count = max(max_lent_count, *(port.lent_count for port in interior_ports))
    assert max_lent_count > 2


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


def test_throttled_worker_lowers_the_booking_rate():
    counts = []
    for is_late in (False, True):
        cluster = create_cluster(build_line_testbed(3), 1, 1)
        throttle = list_workers(cluster)[0]._host.throttle
        add_sample = throttle.add_sample
        throttle.add_sample = lambda _, add_sample=add_sample, is_late=is_late: add_sample(is_late)
        for _ in range(100):
            add_sample(is_late)
        submit_pinned_programs(cluster, [(0, 2)] * 2, 10, 400)
        cluster.run_until(2 * SECOND)
        counts.append(list_workers(cluster)[0].get_status().on_time_count)
    assert 0 < counts[1] < counts[0] / 2
