from collections import defaultdict
from random import Random

import numpy as np
import pytest

from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec, build_grid_links
from qlease.scheduler.performance.load import Load
from qlease.scheduler.placement.affinity import MAX_AFFINITY_HOP_COUNT, ShardAffinity
from qlease.scheduler.placement.planner import load_policy, plan_program
from qlease.scheduler.placement.region import REGION_SIZE, Region, select_region
from qlease.workloads.topologies import apply_topology
from tests.scheduler.demands import build_demand, build_network, list_chain_edges
from tests.scheduler.steps import run_steps

LARGE = BUILT_IN_TESTBEDS["large"]


def place_programs(network, shard_affinity, shards):
    """Return the processors that each shard uses, after one program has started for each of `shards`."""
    demand, load, used = build_demand(list_chain_edges(4)), Load(network), defaultdict(set)
    for shard in shards:
        free, affinity = network.data_qubits - load.data_qubits, shard_affinity.get_hop_counts(shard)
        plan = run_steps(plan_program(load_policy("load-aware"), network, demand, load, free, affinity))
        load.add_footprint(plan.footprint, 1.0)
        used[shard].update(plan.placement.processors)
    return used


@pytest.mark.parametrize("topology", ["grid", "random", "hub-heavy"])
@pytest.mark.parametrize("shard_count", [1, 9, 88])
def test_affinity_sets_partition_the_processors_evenly(topology, shard_count):
    shard_affinity = ShardAffinity(build_network(apply_topology(LARGE, topology)), shard_count)
    is_home = np.array([shard_affinity.get_hop_counts(shard) == 0 for shard in range(shard_count)])
    assert (is_home.sum(axis=0) == 1).all()
    assert np.ptp(is_home.sum(axis=1)) <= 1


def test_every_shard_has_an_affinity_set_with_more_shards_than_processors():
    shard_affinity = ShardAffinity(build_network(BUILT_IN_TESTBEDS["small"]), 21)
    assert all((shard_affinity.get_hop_counts(shard) == 0).any() for shard in range(21))


def test_a_processor_without_a_route_to_the_affinity_set_is_at_the_greatest_distance():
    shard_affinity = ShardAffinity(build_network(TestbedSpec(processor_count=4, links=((0, 1), (2, 3)))), 2)
    assert sorted(shard_affinity.get_hop_counts(0)) == [0, 0, MAX_AFFINITY_HOP_COUNT, MAX_AFFINITY_HOP_COUNT]


@pytest.mark.parametrize("processor_count", [160, 640])
def test_programs_stay_near_their_affinity_set_at_any_size(processor_count):
    spec = TestbedSpec(processor_count=processor_count, links=build_grid_links(8, processor_count // 8))
    network, shard_count = build_network(spec), processor_count // 32
    shards = list(range(shard_count)) * 16
    Random(1).shuffle(shards)
    shard_affinity = ShardAffinity(network, shard_count)
    for shard, processors in place_programs(network, shard_affinity, shards).items():
        assert shard_affinity.get_hop_counts(shard)[list(processors)].max() <= 8


def test_programs_leave_an_overloaded_affinity_set():
    network = build_network(LARGE)
    shard_affinity = ShardAffinity(network, 88)
    used = place_programs(network, shard_affinity, [0] * 400)
    assert shard_affinity.get_hop_counts(0)[list(used[0])].max() == MAX_AFFINITY_HOP_COUNT


def test_programs_run_elsewhere_while_their_affinity_set_is_down():
    shard_affinity = ShardAffinity(build_network(LARGE), 88)
    excluded = set(np.flatnonzero(shard_affinity.get_hop_counts(5) <= 3).tolist())
    used = place_programs(build_network(LARGE, excluded_processors=excluded), shard_affinity, [5] * 10)
    assert used[5].isdisjoint(excluded)


@pytest.mark.parametrize("side", [32, 64])
def test_first_placement_searches_from_few_processors_at_any_size(side, monkeypatch):
    network = build_network(TestbedSpec(processor_count=side * side, links=build_grid_links(side, side)))
    searches, measure_hop_counts = [], network.measure_hop_counts
    monkeypatch.setattr(
        network, "measure_hop_counts", lambda items: searches.append(items) or measure_hop_counts(items)
    )
    assert len(place_programs(network, ShardAffinity(network, 4), [0])[0]) == 4
    assert len(searches) <= 10


def test_wide_program_builds_one_table_of_routes_in_each_step(monkeypatch):
    network, built_counts, build_layer = build_network(LARGE), [0], Region._add_block

    def count_layer(*arguments):
        built_counts[-1] += 1
        return build_layer(*arguments)

    monkeypatch.setattr(Region, "_add_block", count_layer)
    demand = build_demand(list_chain_edges(120))
    for _ in plan_program(load_policy("load-aware"), network, demand, Load(network), network.data_qubits):
        built_counts.append(0)
    assert (sum(built_counts), max(built_counts)) == (8, 1)


def test_region_grows_until_enough_processors_have_capacity():
    network = build_network(LARGE)
    fits = np.arange(network.processor_count) % 20 == 0
    region = select_region(network, 8, fits, np.zeros(network.link_count), None)
    assert fits[region.processors].sum() >= 8 and REGION_SIZE < len(region.processors) < network.processor_count


def test_kept_solution_of_a_large_testbed_prices_a_link_that_has_just_been_taken():
    network, policy = build_network(LARGE), load_policy("load-aware")
    load, plans = Load(network), []
    for remote_count in [600_000] + [600] * 10:
        demand = build_demand(remote_count=remote_count)
        plans.append(run_steps(plan_program(policy, network, demand, load, network.data_qubits)))
        load.add_footprint(plans[-1].footprint, 1.0)
    assert len({frozenset(plan.placement.processors) for plan in plans}) == 11
