"""Contended multi-hop programs advance under every policy. All times are virtual."""

from random import Random

import pytest

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, Testbed, TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.scheduler.performance.route_model import RouteModel
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.harness import PROTOCOLS, assert_testbed_is_idle, compute_consumed_share
from tests.verify.harness import build_line_testbed
from tests.verify.test_lone_programs import build_chains, draw_case, run_lone_program, run_random_case, start_cluster


@pytest.mark.parametrize(
    ("settings", "min_consumed_share"),
    [
        *(({"claim_protocol": protocol}, 0.95) for protocol in PROTOCOLS),
        *(({"claim_protocol": protocol, "swapping": "sequential"}, 0.8) for protocol in PROTOCOLS),
        ({"policy": "reserve-after-herald"}, 0.9),
    ],
)
def test_crossing_routes_with_two_slots_finish_and_consume_their_pairs(settings, min_consumed_share):
    testbed = TestbedSpec(24, build_grid_links(3, 8), communication_qubits=2, coordinator_round_trip_ms=(6, 6))
    cluster, random = start_cluster(testbed, 2, **settings), Random(1)
    auditor = SimulatedAuditor(cluster)
    for index in range(16):
        cluster.submit(build_chains(random.sample(range(24), 2), 4, 4, shots=1), f"user-{index}")
    assert cluster.run_until_done(3 * SECOND)
    assert {(job.status.state, job.status.rollback_count) for job in cluster.jobs} == {("completed", 0)}
    assert compute_consumed_share(cluster) >= min_consumed_share
    assert auditor.audit_after_recovery().violations == []
    assert_testbed_is_idle(cluster)


@pytest.mark.parametrize("seed", [2859, *range(5)])
def test_pools_with_one_slot_per_link_finish_within_the_estimate(seed):
    testbed, worker_count, settings, submission = draw_case(2859)
    assert run_lone_program(start_cluster(testbed, worker_count, seed, **settings), submission)[1] < 1


def test_claimed_route_with_a_lifetime_of_microseconds_does_not_roll_back():
    assert run_random_case(159)[1]


@pytest.mark.parametrize("seed", range(12))
def test_ledger_accepts_every_age_that_devices_accept_if_the_lifetime_has_a_fraction_of_a_microsecond(seed):
    testbed, worker_count, settings, submission = draw_case(159)
    assert testbed.pair_lifetime_ms == pytest.approx(0.05105, abs=1e-5)
    assert run_lone_program(start_cluster(testbed, worker_count, seed, **settings), submission)[1]


@pytest.mark.parametrize(
    ("slot_count", "fields"),
    [(4, {"attempt_period_us": 1}), (8, {"attempt_period_us": 5}), (8, {"link_delay_us": 1500})],
)
def test_fast_links_do_not_fill_a_hub_with_waiting_halves(slot_count, fields):
    links = tuple((0, leaf) for leaf in range(1, 8))
    testbed = TestbedSpec(8, links, communication_qubits=slot_count, pair_lifetime_ms=200, **fields)
    cluster = start_cluster(testbed, 1)
    source = 'include "qelib1.inc"; qreg a[32]; qreg b[32]; qreg c[32];' + "cx a, b; cx b, c;" * 4
    job = cluster.submit(Submission(source, (6,) * 32 + (1,) * 32 + (7,) * 32, pinned=True, optimize=False, shots=0))
    assert cluster.run_until_done(3 * SECOND)
    assert job.status.consumed_pair_count > 0.99 * job.status.heralded_pair_count


def test_sequential_route_that_is_usable_in_one_direction_is_refused_or_finishes():
    # Processors 0 and 1 have no dedicated slot, so their hops take longer. That matters unless they come first.
    links = ((0, 1), (1, 2), (2, 3), *((hub, 4 + 3 * hub + index) for hub in (0, 1) for index in range(3)))
    fields = {"pair_lifetime_ms": 60, "link_delay_us": 3200, "coordinator_round_trip_ms": (18, 18)}
    testbed = TestbedSpec(10, links, communication_qubits=3, success_probability=1, **fields)
    cluster = start_cluster(testbed, 1, swapping="sequential")
    source = 'include "qelib1.inc"; qreg q[2]; cx q[0], q[1]; cx q[1], q[0];'
    cluster.submit(Submission(source, (0, 3), pinned=True, optimize=False, shots=0))
    assert cluster.run_until_done(5 * SECOND)
    assert [job.status.state for job in cluster.jobs] == ["completed"]


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("ends", [(0, 3), (3, 0)])
@pytest.mark.parametrize("slow_link", [(0, 1), (2, 3)])
def test_sequential_route_starts_at_its_slow_end_for_gates_in_both_directions(slow_link, ends, worker_count):
    # One attempt of the slow link takes longer than the pair lifetime.
    override = LinkOverride(slow_link, attempt_period_us=50_000, success_probability=1)
    cluster = start_cluster(build_line_testbed(4, link_overrides=(override,)), worker_count, swapping="sequential")
    source = 'include "qelib1.inc"; qreg q[2];' + "cx q[0], q[1]; cx q[1], q[0];" * 3
    submission = Submission(source, ends, pinned=True, optimize=False, shots=0)
    assert 0.5 < run_lone_program(cluster, submission)[1] < 1.5


def test_admission_models_the_hops_of_a_pool_as_parallel_under_either_swapping_setting():
    testbed = Testbed(build_line_testbed(4, pair_lifetime_ms=100))
    parallel, sequential = (
        RouteModel(testbed, Settings(policy="reserve-after-herald", swapping=swapping)).get_profile((0, 1, 2, 3))
        for swapping in ("parallel", "sequential")
    )
    assert parallel.is_usable and sequential == parallel
