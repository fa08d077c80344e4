"""`min_pair_fidelity`: the choice of a route and its rounds, regeneration, and refusal."""

import re
from itertools import pairwise
from statistics import fmean

import pytest
from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import RunOptions, Submission
from qlease.model.purification import extract_pair_noise
from qlease.model.settings import Settings
from qlease.model.swapping import choose_swapping
from qlease.model.testbed import LinkOverride, ProgramNoise, Testbed
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.placement.load_aware import LoadAwarePolicy
from qlease.scheduler.placement.planner import plan_on_idle_network
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.analysis.estimate_grid import estimate_program
from tests.devices.harness import assert_testbed_is_idle
from tests.expected_failures import expect_failure
from tests.purification.harness import (
    STABLE_NOISE,
    build_line,
    build_submission,
    get_refusal,
    run_submission,
    start_cluster,
)

DETOUR = (0, 5, 4, 3, 2)


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
def test_pairs_below_the_minimum_are_regenerated_under_load(swapping):
    cluster = start_cluster(build_line(4), 2, trace=True, swapping=swapping)
    auditor = SimulatedAuditor(cluster)
    cluster.submit(build_submission((1, 3), 8, 40), "other")
    plain = cluster.submit(build_submission((0, 4), 2, 40))
    job = run_submission(cluster, build_submission((0, 4), 2, 40, min_pair_fidelity=0.94, purification_rounds=0))
    assert min(result.fidelity for result in cluster.read_results(plain)) < 0.935
    assert 0.94 <= min(result.fidelity for result in cluster.read_results(job)) < 0.941
    assert {pair.state for pair in cluster.read_pairs(job) if pair.reason == "low_fidelity"} == {"discarded"}
    assert auditor.audit_after_recovery().violations == []
    assert_testbed_is_idle(cluster)


def test_storage_budget_acts_as_a_cutoff_on_two_hops():
    """The first pair's two halves may wait for W = 5 ms, so a gate takes T + T / (2 (1 - exp(-W / T))) = 22.71 ms."""
    fields = dict.fromkeys(("link_delay_us", "gate_duration_us", "measurement_duration_us"), 0)
    testbed = build_line(2, attempt_period_us=10, success_probability=0.001, initial_fidelity=1, **fields)
    cluster, minimum = start_cluster(testbed), (1 + 3 * 2.718281828 ** (-2 * 5 / 800)) / 4
    job = run_submission(cluster, build_submission((0, 2), 1, 2000, min_pair_fidelity=minimum, purification_rounds=0))
    latency_s = fmean(result.measured_at - result.ready_at for result in cluster.read_results(job))
    assert 1000 * latency_s == pytest.approx(22.71, rel=0.06)
    assert estimate_program(cluster, job.program).duration_s == pytest.approx(2 * 22.71, rel=0.06)


@pytest.mark.parametrize(("minimum", "pair_counts"), [(0.8, (1, 2)), (0.85, (1, 4)), (0.92, (2, 8)), (0.97, (4, 8))])
def test_each_route_has_the_fewest_rounds_that_reach_the_minimum(minimum, pair_counts):
    cluster = start_cluster(build_line(2, pair_lifetime_ms=200))
    source, noise = "qreg q[3]; cx q[0],q[1]; cx q[0],q[2];", ProgramNoise(**STABLE_NOISE)
    submission = Submission(source, (0, 1, 2), pinned=True, executions=5, min_pair_fidelity=minimum, noise=noise)
    results = cluster.read_results(run_submission(cluster, submission))
    assert {(result.operation, len(result.pairs)) for result in results} == set(enumerate(pair_counts))
    assert min(result.fidelity for result in results) >= minimum


def test_route_with_better_links_is_taken_only_for_the_minimum():
    links, overrides = (*pairwise(range(4)), (0, 3)), (LinkOverride((0, 3), initial_fidelity=0.985),)
    cluster = start_cluster(replace(build_line(3, initial_fidelity=1), links=links, link_overrides=overrides))
    for minimum, route in ((0.98, (0, 3)), (0.991, (0, 1, 2, 3))):
        job = run_submission(cluster, build_submission((0, 3), 1, 5, min_pair_fidelity=minimum, purification_rounds=0))
        assert {result.route for result in cluster.read_results(job)} == {route}


@pytest.mark.parametrize(
    ("settings", "options", "message"),
    [
        ({}, {"min_pair_fidelity": 1}, "with purification_rounds = 2, the fidelity is at most 0.98"),
        ({}, {"min_pair_fidelity": 0.97, "purification_rounds": 0}, "= 0, the fidelity is at most 0.956"),
        (
            {},
            {"min_pair_fidelity": 0.9564, "purification_rounds": 0},
            "0.9564 is out of reach: with purification_rounds = 0",
        ),
        ({}, {"min_pair_fidelity": 0.9, "cutoff_ms": 0.01}, "within cutoff_ms = 0.01 of the first"),
        ({"policy": "reserve-after-herald"}, {"min_pair_fidelity": 0.9}, "min_pair_fidelity is not available"),
    ],
)
def test_minimum_that_no_route_reaches_is_refused(settings, options, message):
    refusal = get_refusal(start_cluster(build_line(4), **settings), build_submission((0, 4), 1, 1, **options))
    assert type(refusal) is ProgramRefusedError and message in refusal.message


@pytest.mark.parametrize(
    ("hop_count", "fields", "width", "options"),
    [
        (1, {}, 1, {"purification_rounds": 0}),
        (3, {"initial_fidelity": 0.9, "memory_coherence_ms": 100}, 1, {}),
        (5, {}, 1, {}),
        (4, {"memory_coherence_ms": 100}, 1, {"swapping": "sequential"}),
        (3, {"memory_coherence_ms": 100, "swap_success_probability": 0.5}, 4, {}),
        (3, {"memory_coherence_ms": 100}, 1, {"cutoff_ms": 2}),
    ],
)
def test_stated_fidelity_is_the_highest_minimum_that_is_admitted(hop_count, fields, width, options):
    testbed = Testbed(build_line(hop_count, **fields))
    network = Network(RouteModel(testbed, Settings()))

    def plan_minimum(minimum):
        submission = build_submission((0, hop_count), width, 1, min_pair_fidelity=minimum, **options)
        list(plan_on_idle_network(LoadAwarePolicy(), network, compile_submission(submission, testbed).demand))

    with pytest.raises(ProgramRefusedError) as refusal:
        plan_minimum(1)
    stated = max(map(float, re.findall(r"at most (0\.\d+)", refusal.value.message)))
    plan_minimum(stated)
    with pytest.raises(ProgramRefusedError, match=f"at most {stated:.4f}"):
        plan_minimum(stated + 0.0001)


def test_stated_fidelity_is_that_of_the_worst_edge():
    cluster = start_cluster(build_line(4, memory_coherence_ms=100))
    submission = Submission("qreg q[3]; cx q[0], q[1]; cx q[1], q[2];", (0, 1, 4), pinned=True, purification_rounds=0)
    message = get_refusal(cluster, replace(submission, min_pair_fidelity=1)).message
    run_submission(cluster, replace(submission, min_pair_fidelity=float(re.search(r"at most (\S+)", message)[1])))


@pytest.mark.parametrize(("fidelity", "hop_count"), [(0.9, 1), (0.97, 1), (1, 1), (1, 3)])
def test_minimum_equal_to_the_fidelity_without_decay_needs_no_purification(fidelity, hop_count):
    cluster = start_cluster(build_line(hop_count, initial_fidelity=fidelity, memory_coherence_ms=1e12))
    job = run_submission(cluster, build_submission((0, hop_count), 1, 10, min_pair_fidelity=fidelity))
    assert job.status.consumed_pair_count == 10 * hop_count
    assert [result.fidelity for result in cluster.read_results(job)] == pytest.approx([fidelity] * 10, abs=1e-9)


class DetourPolicy(LoadAwarePolicy):
    """Chooses as the default does if the short route is congested."""

    def choose_routes(self, request, source, destination, operation_count):
        return [DETOUR]


@pytest.mark.parametrize(
    ("options", "route"),
    [({"min_pair_fidelity": 0.9}, DETOUR), ({"min_pair_fidelity": 0.97}, (0, 1, 2)), ({"cutoff_ms": 1}, (0, 1, 2))],
)
def test_detour_that_needs_many_times_the_pairs_is_not_taken(options, route):
    ring = replace(build_line(5), links=(*pairwise(range(6)), (0, 5)))
    cluster = start_cluster(ring, placement=f"{__name__}:DetourPolicy")
    job = run_submission(cluster, build_submission((0, 2), 1, 3, **options))
    assert {result.route for result in cluster.read_results(job)} == {route}


def test_route_that_barely_reaches_the_minimum_gives_way_to_better_links():
    links = ((0, 1), (1, 2), (0, 3), (3, 4), (2, 4))
    overrides = tuple(LinkOverride(link, initial_fidelity=0.996) for link in links[:2])
    cluster = start_cluster(replace(build_line(4, initial_fidelity=1), links=links, link_overrides=overrides))
    job = run_submission(cluster, build_submission((0, 2), 1, 5, min_pair_fidelity=0.9895, purification_rounds=0))
    assert {result.route for result in cluster.read_results(job)} == {(0, 3, 4, 2)}


@expect_failure("every route is judged with the backbone's half of the slots", "round_counts[0]")
def test_regions_do_not_change_the_round_count_of_a_route_inside_one():
    testbed, options = Testbed(build_line(8)), RunOptions(min_pair_fidelity=0.97)
    swapping = choose_swapping(testbed, Settings(), options, extract_pair_noise(testbed))
    models = (RouteModel(testbed, Settings(), processor_regions=regions) for regions in ((), (0,) * 7 + (1,) * 2))
    round_counts = [model.get_profile((0, 1, 2, 3), swapping).round_count for model in models]
    assert round_counts[0] == round_counts[1]
