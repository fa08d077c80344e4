"""The bound, on cases with a closed form and against an arc formulation of the link flow."""

import itertools
from unittest import mock

import numpy as np
import pytest
from scipy import linalg, optimize

from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.testbed import LinkOverride, Testbed, TestbedSpec, build_grid_links
from qlease.workloads import link_flow
from qlease.workloads.bounds import TestbedCapacity, compute_bound
from qlease.workloads.profiles import profile_submission
from qlease.workloads.workload import ProgramProfile

RING = {"processor_count": 6, "links": build_grid_links(1, 6)}


def build_capacity(**keys):
    return TestbedCapacity(Testbed(TestbedSpec(memory_loss_probability=0, **keys)))


def build_profile(edges, is_pinned=False, remote_depth=1):
    return ProgramProfile(10_000, remote_depth, tuple(edges), is_pinned)


def test_adjacent_traffic_is_bound_by_all_links():
    bound = compute_bound([build_profile([(0, 1, 1000), (1, 2, 500)])], build_capacity())
    assert (bound.binding_term, bound.goodput) == ("links", pytest.approx(90_000))


def test_pinned_traffic_splits_over_both_sides_of_a_ring():
    capacity = build_capacity(**RING)
    profile = build_profile([(0, 1, 3000)], is_pinned=True)
    assert compute_bound([profile], capacity).goodput == pytest.approx(1000, rel=1e-3)
    assert capacity.compute_ideal_turnaround_s(profile) == pytest.approx(3.0)


def test_complete_part_graph_needs_two_hop_edges_only_in_a_bipartite_testbed():
    profile = build_profile((a, b, 100) for a, b in itertools.combinations(range(4), 2))
    assert build_capacity().count_minimum_pairs(profile) == 800
    complete = build_capacity(processor_count=4, links=tuple(itertools.combinations(range(4), 2)))
    assert complete.count_minimum_pairs(profile) == 600


def test_minimum_pairs_never_exceeds_the_best_placement():
    random = np.random.default_rng(1)
    for links in (build_grid_links(1, 6), build_grid_links(1, 5), ((0, 1), (0, 2), (0, 3), (3, 4), (4, 5))):
        capacity = build_capacity(processor_count=1 + max(map(max, links)), links=links)
        for _ in range(10):
            edges = [(a, b, int(random.integers(1, 99))) for a, b in itertools.combinations(range(5), 2)]
            edges = [edge for edge in edges if random.random() < 0.6]
            best = min(
                sum(count * capacity.hop_counts[placement[a], placement[b]] for a, b, count in edges)
                for placement in itertools.permutations(range(len(capacity.hop_counts)), 5)
            )
            assert sum(count for *_, count in edges) <= capacity.count_minimum_pairs(build_profile(edges)) <= best


def test_each_other_term_can_bind():
    serial = [ProgramProfile(10_000, 1000, ((0, 1, 1000),), False, 1000 * 0.017)] * 400
    bound = compute_bound(serial, build_capacity())
    assert (bound.binding_term, bound.goodput) == ("critical_paths", pytest.approx(200 / 0.017))
    assert compute_bound(serial[:1], build_capacity(), is_batch=True).goodput == pytest.approx(1 / 0.017)
    bound = compute_bound(serial, build_capacity(), arrival_span_s=100)
    assert (bound.binding_term, bound.goodput, bound.capacity) == ("arrivals", 4000, pytest.approx(200 / 0.017))
    bound = compute_bound([build_profile([(0, 1, 1000)])], build_capacity(communication_qubits=1))
    assert (bound.binding_term, bound.goodput) == ("memory_slots", pytest.approx(48 / 0.00211))


def test_workloads_without_a_bound_are_refused():
    with pytest.raises(InvalidInputError, match="no remote operation"):
        compute_bound([build_profile([])], build_capacity())
    with pytest.raises(InvalidInputError, match="no route"):
        compute_bound([build_profile([(0, 2, 1)], True)], build_capacity(processor_count=3, links=((0, 1),)))


def test_hub_is_bound_by_its_slots_and_the_other_links_by_their_rates():
    links = (*((0, leaf) for leaf in range(1, 21)), (1, 2), (3, 4))
    bound = compute_bound([build_profile([(0, 1, 1000)])], build_capacity(processor_count=21, links=links))
    assert bound.terms["links"] == pytest.approx(22 * 500)
    assert (bound.binding_term, bound.goodput) == ("memory_slots", pytest.approx(8 / 0.00211 + 2 * 500))


def solve_arc_formulation(capacity, demands, free_pair_count, slot_count):
    """Return the least time, with one flow variable for each demand and directed link, and one free one per link."""
    rates, (firsts, seconds) = capacity.link_rates, capacity.link_ends.T
    identity = np.eye(len(capacity.hop_counts))
    incidence = identity[:, firsts] - identity[:, seconds]
    conservation = linalg.block_diag(*[np.hstack((incidence, -incidence))] * len(demands), np.ones(len(rates)))
    supplies = [count * (identity[a] - identity[b]) for (a, b), count in demands.items()]
    times_s = np.vstack((np.diag(1 / rates), abs(incidence) * (1 / rates + 110e-6) / slot_count))
    usage = np.column_stack((np.tile(times_s, 2 * len(demands) + 1), -np.ones(len(times_s))))
    return optimize.linprog(
        np.eye(usage.shape[1])[-1],
        A_ub=usage,
        b_ub=np.zeros(len(usage)),
        A_eq=np.column_stack((conservation, np.zeros(len(conservation)))),
        b_eq=[*np.concatenate(supplies), free_pair_count],
    ).fun


@pytest.mark.parametrize("seed", range(6))
def test_column_generation_agrees_with_the_arc_formulation(seed):
    random = np.random.default_rng(seed)
    links = build_grid_links(3, 5)
    overrides = tuple(LinkOverride(link, success_probability=random.uniform(0.01, 0.05)) for link in links)
    capacity = build_capacity(processor_count=15, links=links, link_overrides=overrides, communication_qubits=3)
    demands = {tuple(random.choice(15, 2, replace=False).tolist()): int(random.integers(1, 5000)) for _ in range(10)}
    free_pair_count = seed % 3 * 20_000
    for time_s, slot_count in zip(capacity.compute_flow_times_s(demands, free_pair_count), (1000, 3), strict=True):
        optimum_s = solve_arc_formulation(capacity, demands, free_pair_count, slot_count)
        assert optimum_s * 0.998 <= time_s <= optimum_s * (1 + 1e-6)


@pytest.mark.parametrize(
    ("between", "path_ms"), [("h q[1];", 19), ("t q[0];", 19), ("t q[1];", 34), ("h q[0]; t q[0];", 34)]
)
def test_critical_path_waits_only_for_corrections_that_a_gate_needs(between, path_ms):
    testbed = Testbed(TestbedSpec())
    profile = profile_submission(Submission(f"qreg q[2]; cx q[0],q[1]; {between} cx q[0],q[1];", (0, 1)), testbed)
    assert TestbedCapacity(testbed).compute_critical_path_s(profile) == pytest.approx(path_ms / 1000)


def test_only_the_last_problem_has_the_free_pairs_if_a_pinned_bottleneck_decides():
    profiles = [build_profile([(0, 40, 100_000)], is_pinned=True), build_profile([(0, 1, 1000)])]
    with mock.patch.object(link_flow, "_solve_restricted", wraps=link_flow._solve_restricted) as solve:
        compute_bound(profiles, capacity := build_capacity())
    has_all_links = [len(call.args[0]) > len(capacity.link_rates) for call in solve.call_args_list]
    assert len(has_all_links) > 2 and sum(has_all_links) == 1
