import collections

import msgspec
import pytest

from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed, TestbedSpec
from qlease.protocol.assignment import assign_devices
from qlease.workloads.topologies import apply_topology


def build_testbed(topology, seed=1):
    return Testbed(apply_topology(msgspec.structs.replace(BUILT_IN_TESTBEDS["reference"], seed=seed), topology))


@pytest.mark.parametrize("topology", ["grid", "random", "hub-heavy"])
@pytest.mark.parametrize("worker_count", [1, 5, 16, 90, 96, 200])
def test_every_executor_has_a_processor_and_the_controller_has_every_link(topology, worker_count):
    testbed = build_testbed(topology)
    processor_workers, link_workers = assignment = assign_devices(testbed, worker_count)
    assert set(processor_workers) == (set(range(1, min(worker_count, 97))) or {0})
    assert link_workers == (0,) * len(testbed.links)
    assert assign_devices(testbed, worker_count) == assignment


@pytest.mark.parametrize("seed", range(4))
def test_executors_of_a_random_topology_have_similar_link_counts_and_keep_many_links_inside(seed):
    testbed = build_testbed("random", seed)
    workers, _ = assign_devices(testbed, 17)
    end_counts = collections.Counter(workers[end] for link in testbed.links for end in link.ends)
    assert max(end_counts.values()) <= 1.25 * end_counts.total() / 16
    assert sum(workers[link.ends[0]] == workers[link.ends[1]] for link in testbed.links) >= 0.4 * len(testbed.links)


@pytest.mark.parametrize(("links", "expected_workers"), [((), {0, 1, 2}), (((0, 1),), {1, 2})])
def test_processors_without_links_get_workers(links, expected_workers):
    workers, _ = assign_devices(Testbed(TestbedSpec(processor_count=6, links=links)), 3)
    assert set(workers) == expected_workers


def test_most_neighbors_of_one_processor_workers_are_in_the_same_run_of_eight():
    testbed = Testbed(BUILT_IN_TESTBEDS["large"])
    workers, _ = assign_devices(testbed, 320, has_own_controller=False)
    inner_count = sum(workers[link.ends[0]] // 8 == workers[link.ends[1]] // 8 for link in testbed.links)
    assert inner_count > len(testbed.links) / 2
