"""Placement keeps a program inside one region whenever it fits, and balances the regions."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from qlease.model.errors import ProgramRefusedError
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.scheduler.performance.load import Load
from qlease.scheduler.placement.affinity import ShardAffinity
from qlease.scheduler.placement.planner import load_policy, plan_program
from tests.scheduler.demands import (
    build_demand,
    build_line_spec,
    build_network,
    list_chain_edges,
    list_complete_edges,
    list_ring_edges,
)
from tests.scheduler.steps import run_steps

GRID = TestbedSpec(processor_count=256, links=build_grid_links(16, 16))
QUADRANTS = [2 * (index // 128) + index % 16 // 8 for index in range(256)]


def plan(network, demand, load=None, free=None, affinity=None):
    free = network.data_qubits if free is None else free
    return run_steps(plan_program(load_policy("load-aware"), network, demand, load or Load(network), free, affinity))


def list_regions(network, result):
    return sorted({network.model.processor_regions[index] for index in result.placement.collect_processors()})


def test_unpinned_programs_stay_in_one_region_and_load_all_regions_equally():
    network, random = build_network(GRID, regions=QUADRANTS), Random(1)
    shard_affinity, load, works_s = ShardAffinity(network, 7), Load(network), Counter()
    for _ in range(300):
        edges = random.choice([list_chain_edges(2), list_chain_edges(6), list_complete_edges(4)])
        demand, affinity = build_demand(edges, qubit_count=4), shard_affinity.get_hop_counts(random.randrange(7))
        result = plan(network, demand, load, network.data_qubits - load.data_qubits, affinity)
        load.add_footprint(result.footprint, 1.0)
        (region,) = list_regions(network, result)
        works_s[region] += result.footprint.link_work_s / result.footprint.duration_s
    assert max(works_s.values()) < 1.2 * min(works_s[region] for region in range(4))


def test_program_waits_for_the_data_qubits_of_a_region_instead_of_spanning_two():
    network, demand = build_network(build_line_spec(4), regions=(0, 0, 1, 1)), build_demand()
    with pytest.raises(ProgramRefusedError):
        plan(network, demand, free=np.array([0, 12, 12, 0]))
    assert list_regions(network, plan(network, demand, free=np.array([0, 12, 12, 12]))) == [1]


def test_program_spans_regions_if_none_is_large_enough():
    network = build_network(build_line_spec(4), regions=(0, 0, 1, 1))
    assert list_regions(network, plan(network, build_demand(list_chain_edges(3)))) == [0, 1]
    network = build_network(build_line_spec(4), regions=(0, 0, 1, 1), excluded_processors={0, 3})
    assert sorted(plan(network, build_demand()).placement.processors) == [1, 2]


def test_program_spans_regions_if_no_region_joins_its_parts():
    network = build_network(build_line_spec(4), regions=(0, 1, 0, 1))
    assert list_regions(network, plan(network, build_demand())) == [0, 1]


def test_pinned_routes_leave_their_region_only_to_save_hops():
    ring = TestbedSpec(processor_count=6, links=tuple(list_ring_edges(6)))
    for regions, expected_route in [((0, 1, 1, 0, 0, 0), (0, 5, 4, 3)), ((0, 0, 0, 0, 1, 1), (0, 1, 2, 3))]:
        assert plan(build_network(ring, regions=regions), build_demand(pinned=(0, 3))).placement.routes == (
            (expected_route,),
        )
    network = build_network(ring, regions=(0, 1, 0, 0, 0, 0))
    assert plan(network, build_demand(pinned=(0, 2), remote_count=1)).placement.routes == (((0, 1, 2),),)
