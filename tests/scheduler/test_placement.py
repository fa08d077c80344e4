import itertools

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from qlease.model.errors import InvalidInputError, ProgramRefusedError
from qlease.model.testbed import BUILT_IN_TESTBEDS, LinkOverride, ProcessorOverride, TestbedSpec
from qlease.scheduler.performance.load import Load
from qlease.scheduler.placement.planner import load_policy, measure_placement, plan_on_idle_network, plan_program
from qlease.scheduler.policy import PlacementPolicy
from qlease.workloads.topologies import apply_topology
from tests.scheduler.demands import (
    build_demand,
    build_line_spec,
    build_network,
    list_chain_edges,
    list_complete_edges,
    list_ring_edges,
    list_star_edges,
)
from tests.scheduler.steps import run_steps

LADDER_EDGES = [(0, 1), (0, 2), (1, 3), (2, 3), (2, 4), (3, 5), (4, 5)]
GRID_SHAPES = [list_chain_edges(8), list_ring_edges(6), list_ring_edges(8), list_star_edges(5), LADDER_EDGES]


class FirstFitPolicy(PlacementPolicy):
    def choose_processors(self, request):
        return range(len(request.demand.qubit_counts))


class DuplicatingPolicy(PlacementPolicy):
    def choose_processors(self, request):
        return [0] * len(request.demand.qubit_counts)


class SkippingPolicy(FirstFitPolicy):
    def choose_routes(self, request, source, destination, operation_count):
        return [(source, 50, destination)]


def plan_idle(network, demand, policy="load-aware"):
    return run_steps(plan_on_idle_network(load_policy(policy), network, demand))


def plan_sequence(network, demands, policy="load-aware"):
    load, plans = Load(network), []
    for demand in demands:
        free = network.data_qubits - load.data_qubits
        plans.append(run_steps(plan_program(load_policy(policy), network, demand, load, free)))
        load.add_footprint(plans[-1].footprint, 1.0)
    return plans, load


def assert_valid_placement(network, demand, placement):
    processors = placement.processors
    assert len(set(processors)) == len(demand.qubit_counts)
    assert network.is_processor_available[list(processors)].all()
    assert (network.data_qubits[list(processors)] >= demand.qubit_counts).all()
    for (first, second, _), routes in zip(demand.edges, placement.routes, strict=True):
        assert routes
        for route in routes:
            assert (route[0], route[-1]) == (processors[first], processors[second])
            assert network.is_link_available[network.testbed.list_route_links(route)].all()
            assert all(network.testbed.processors[index].communication_qubits >= 2 for index in route[1:-1])
            assert network.model.get_profile(route).is_usable


@pytest.mark.parametrize("edges", GRID_SHAPES)
@pytest.mark.parametrize("testbed", ["reference", "large"])
def test_part_graph_that_embeds_gets_one_hop_per_edge(testbed, edges):
    plan = plan_idle(build_network(BUILT_IN_TESTBEDS[testbed]), build_demand(edges))
    assert plan.footprint.mean_hop_count == 1


@pytest.mark.parametrize("edges", GRID_SHAPES)
def test_program_that_its_links_limit_gets_one_hop_per_edge(edges):
    assert plan_idle(build_network(), build_demand(edges, remote_count=60_000, depth=3)).footprint.mean_hop_count == 1


def test_deep_programs_get_faster_processors_than_wide_ones_under_load():
    network = build_network()
    demands = [build_demand(list_chain_edges(6), depth=60), build_demand(depth=400)] * 100
    plans, _ = plan_sequence(network, demands)
    wide_s, deep_s = (np.mean([network.one_way_delay_s[p.footprint.processors] for p in plans[i::2]]) for i in (0, 1))
    assert deep_s < 0.8 * wide_s


def test_chains_leave_the_hubs_to_the_rings_that_need_them():
    network = build_network(apply_topology(TestbedSpec(), "hub-heavy"))
    plans, _ = plan_sequence(network, [build_demand(list_ring_edges(4)), build_demand(list_chain_edges(4))] * 40)
    ring_count, chain_count = (
        sum((network.degrees[p.footprint.processors] > 16).sum() for p in plans[i::2]) for i in (0, 1)
    )
    assert np.mean([plan.footprint.mean_hop_count for plan in plans]) < 1.02
    assert ring_count > 2 * chain_count


def test_concurrent_programs_load_every_link_evenly():
    network = build_network()
    demands = [build_demand(edges, remote_count=3000) for edges in GRID_SHAPES] * 40
    plans, load = plan_sequence(network, demands)
    link_load = load.utilization[: network.link_count]
    assert np.mean([plan.footprint.mean_hop_count for plan in plans]) < 1.02
    assert link_load.std() < 0.15 * link_load.mean()


def test_load_aware_routes_lower_the_peak_load_of_shortest_paths():
    network = build_network()
    generator = np.random.default_rng(1)
    demands = [build_demand(pinned=tuple(generator.choice(96, 2, replace=False).tolist())) for _ in range(100)]
    peaks = {p: plan_sequence(network, demands, p)[1].backlog_s.max() for p in ("load-aware", "shortest-path")}
    assert peaks["load-aware"] < 0.7 * peaks["shortest-path"]


def test_pinned_pair_gets_several_minimal_routes_on_an_idle_testbed():
    plan = plan_idle(build_network(), build_demand(pinned=(0, 27)))
    assert plan.placement.processors == (0, 27)
    assert len(set(plan.placement.routes[0])) > 1
    assert {len(route) - 1 for route in plan.placement.routes[0]} == {5}


def test_regional_scheduler_spreads_routes_as_widely_as_one_for_the_whole_testbed():
    regions = [index // 256 * 4 + index % 32 // 8 for index in range(1024)]
    network = build_network(BUILT_IN_TESTBEDS["xlarge"], regions=regions, own_region=5)
    _, load = plan_sequence(network, [build_demand(list_chain_edges(6))] * 15)
    free, route_counts = network.data_qubits - load.data_qubits, []
    for source in (264, 266, 268, 297, 299, 329, 331, 362):
        demand = build_demand(pinned=(source, source + 3 * 32 + 3))
        plan = run_steps(plan_program(load_policy("load-aware"), network, demand, load, free))
        route_counts.append(len(set(plan.placement.routes[0])))
    assert np.mean(route_counts) >= 4.5


def test_deep_program_gets_processors_with_low_relay_delay():
    network = build_network()
    processors = list(plan_idle(network, build_demand(depth=600)).placement.processors)
    assert network.one_way_delay_s[processors].sum() == pytest.approx(
        network.one_way_delay_s[network.link_ends].sum(axis=1).min()
    )


@pytest.mark.parametrize("attempt_period_us", [1, 100])
@pytest.mark.parametrize("seed", range(1, 6))
def test_faster_processors_are_never_worth_a_further_hop(seed, attempt_period_us):
    spec = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], seed=seed, attempt_period_us=attempt_period_us)
    assert plan_idle(build_network(spec), build_demand(remote_count=12, depth=12)).footprint.mean_hop_count == 1


def test_weak_link_is_avoided_by_placement_and_by_routing():
    weak = (LinkOverride((0, 1), success_probability=0.001),)
    network = build_network(TestbedSpec(processor_count=3, links=((0, 1), (1, 2), (0, 2)), link_overrides=weak))
    assert 2 in plan_idle(network, build_demand()).placement.processors
    assert plan_idle(network, build_demand(pinned=(0, 1))).placement.routes == (((0, 2, 1),),)


@pytest.mark.parametrize(
    ("direct_fidelity", "other_fidelity", "expected_route"),
    [
        (0.6, 0.99, (0, 2, 1)),
        (0.97, 0.99, (0, 2, 1)),
        (0.985, 0.99, (0, 1)),
        (0.85, 0.9, (0, 1)),
        (0.7, 0.9, (0, 2, 1)),
    ],
)
def test_detour_is_taken_only_if_it_gives_a_better_pair(direct_fidelity, other_fidelity, expected_route):
    overrides = (LinkOverride((0, 1), initial_fidelity=direct_fidelity),)
    links = tuple(list_ring_edges(3))
    network = build_network(TestbedSpec(3, links, initial_fidelity=other_fidelity, link_overrides=overrides))
    assert plan_idle(network, build_demand(pinned=(0, 1))).placement.routes == ((expected_route,),)
    assert 2 in plan_idle(network, build_demand()).placement.processors


@pytest.mark.parametrize("noise", [{"t2_ms": 500}, {"two_qubit_gate_error": 0.02}, {"readout_error": 0.05}])
def test_noisy_processors_are_avoided_even_if_they_are_the_fastest(noise):
    demand = build_demand(list_chain_edges(3), depth=300)
    fastest = plan_idle(build_network(), demand).placement.processors
    spec = TestbedSpec(processor_overrides=tuple(ProcessorOverride(index, **noise) for index in fastest))
    assert set(fastest).isdisjoint(plan_idle(build_network(spec), demand).placement.processors)


def test_route_avoids_a_swapping_processor_whose_delay_exceeds_the_lifetime():
    slow = (ProcessorOverride(1, coordinator_round_trip_ms=80),)
    spec = TestbedSpec(processor_count=5, links=tuple(list_ring_edges(5)), processor_overrides=slow)
    assert plan_idle(build_network(spec), build_demand(pinned=(0, 2))).placement.routes == (((0, 4, 3, 2),),)


def test_largest_part_gets_the_only_processor_that_fits_it():
    spec = build_line_spec(6, data_qubits=4, processor_overrides=(ProcessorOverride(0, data_qubits=9),))
    plan = plan_idle(build_network(spec), build_demand(list_star_edges(6), qubit_count=(1, 1, 1, 1, 1, 9)))
    assert plan.placement.processors[5] == 0


@pytest.mark.parametrize("list_edges", [list_chain_edges, list_complete_edges])
def test_program_on_every_processor_is_planned_in_several_steps(list_edges):
    network, demand = build_network(), build_demand(list_edges(96), remote_count=6000)
    assert sum(1 for _ in plan_on_idle_network(load_policy("load-aware"), network, demand)) >= 1
    plan = plan_idle(network, demand)
    assert_valid_placement(network, demand, plan.placement)
    assert list_edges is list_complete_edges or plan.footprint.mean_hop_count < 1.3


def test_program_without_links_or_edges_is_placed():
    network = build_network(TestbedSpec(processor_count=1, links=()))
    assert plan_idle(network, build_demand(edges=())).placement.processors == (0,)


def test_measuring_a_placement_reproduces_its_footprint():
    network, demand = build_network(), build_demand(list_complete_edges(5))
    plan = plan_idle(network, demand)
    measured = run_steps(measure_placement(network, demand, plan.placement))
    assert measured.footprint.work_s == pytest.approx(plan.footprint.work_s)


@pytest.mark.parametrize(
    ("spec", "demand", "message"),
    [
        (build_line_spec(2), build_demand(list_chain_edges(3)), "needs 3 processors, but 2"),
        (build_line_spec(2), build_demand(qubit_count=257), "at least 257 data qubits"),
        (build_line_spec(2), build_demand(pinned=(0, 2)), "pinned processor 2 does not exist"),
        (build_line_spec(2, pair_lifetime_ms=15), build_demand(), r"15\.1 ms.*exceeds the pair lifetime of 15 ms"),
        (build_line_spec(3, communication_qubits=1), build_demand(pinned=(0, 2)), "2 communication qubits"),
        (TestbedSpec(processor_count=3, links=((0, 1),)), build_demand(pinned=(0, 2)), "no route joins"),
    ],
)
def test_impossible_program_is_refused_with_the_numbers(spec, demand, message):
    with pytest.raises(ProgramRefusedError, match=message):
        plan_idle(build_network(spec), demand)


def test_short_lifetime_selects_the_processors_that_can_meet_it():
    network = build_network(TestbedSpec(pair_lifetime_ms=17))
    demand = build_demand(list_chain_edges(3), depth=1)
    assert_valid_placement(network, demand, plan_idle(network, demand).placement)


def test_custom_policy_is_loaded_by_name():
    plan = plan_idle(build_network(), build_demand(list_chain_edges(3)), f"{__name__}:FirstFitPolicy")
    assert plan.placement.processors == (0, 1, 2)


@pytest.mark.parametrize("name", ["DuplicatingPolicy", "SkippingPolicy"])
def test_invalid_result_of_a_custom_policy_is_a_refusal(name):
    with pytest.raises(ProgramRefusedError, match=f"placement policy {name} failed"):
        plan_idle(build_network(), build_demand(), f"{__name__}:{name}")


@pytest.mark.parametrize("name", ["fastest", "math:pi", "math:missing", "not a name"])
def test_unknown_policy_is_invalid_input(name):
    with pytest.raises(InvalidInputError, match="placement policy"):
        load_policy(name)


@settings(derandomize=True, max_examples=150, deadline=None)
@given(st.data())
def test_any_topology_gives_a_valid_placement_or_a_refusal(data):
    processor_count = data.draw(st.integers(2, 9))
    part_count = data.draw(st.integers(2, processor_count))
    links = data.draw(st.sets(st.sampled_from(list(itertools.combinations(range(processor_count), 2)))))
    edges = data.draw(st.sets(st.sampled_from(list_complete_edges(part_count)), min_size=1))
    slot_counts = data.draw(st.lists(st.sampled_from([1, 2, 8]), min_size=processor_count, max_size=processor_count))
    overrides = tuple(ProcessorOverride(index, communication_qubits=count) for index, count in enumerate(slot_counts))
    spec = TestbedSpec(processor_count=processor_count, links=tuple(sorted(links)), processor_overrides=overrides)
    network = build_network(
        spec, excluded_processors=data.draw(st.sets(st.integers(0, processor_count - 1), max_size=1))
    )
    demand = build_demand(sorted(edges))
    try:
        plan = plan_idle(network, demand, data.draw(st.sampled_from(["load-aware", "shortest-path"])))
    except ProgramRefusedError as error:
        assert "policy" not in error.message
    else:
        assert_valid_placement(network, demand, plan.placement)


@pytest.mark.parametrize("policy", ["load-aware", "shortest-path"])
@pytest.mark.parametrize("usable_link", [(0, 1), (23, 24), (58, 59)])
def test_placement_finds_the_only_link_whose_delay_fits_the_lifetime(policy, usable_link):
    overrides = tuple(LinkOverride(link, link_delay_us=50_000) for link in list_chain_edges(60) if link != usable_link)
    network = build_network(build_line_spec(60, link_overrides=overrides))
    assert sorted(plan_idle(network, build_demand(), policy).placement.processors) == list(usable_link)


@pytest.mark.parametrize("override", [{"swap_success_probability": 1e-4}, {"communication_qubits": 1}])
def test_placement_avoids_processors_that_cannot_swap(override):
    overrides = tuple(ProcessorOverride(index, **override) for index in range(12) if index != 4)
    network = build_network(build_line_spec(12, processor_overrides=overrides))
    assert sorted(plan_idle(network, build_demand(list_ring_edges(3))).placement.processors) == [3, 4, 5]
