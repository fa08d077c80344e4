"""The runs of an executor that is cut off from the controller keep no slot that other runs need."""

import itertools
from random import Random

import pytest

from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.harness import assert_testbed_is_idle
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results

COMPLETE_GRAPH = TestbedSpec(
    processor_count=4, links=tuple(itertools.combinations(range(4), 2)), communication_qubits=2
)


def cut_busy_links(cluster, pairs, sides, seed, is_one_way=False):
    """Partition `sides` for 5 s while programs run between `pairs`, and return the function that heals it."""
    jobs = [submit_mirror_program(cluster, pair * 8, 300, executions=2) for pair in pairs]
    wait_for_results(cluster, jobs[0], 5 * SECOND)
    cluster.simulator.run_for(Random(seed).randrange(50 * MILLISECOND))
    heal_partition = cluster.simulator.partition_network(*sides, is_one_way=is_one_way)
    cluster.simulator.run_for(5 * SECOND)
    return heal_partition


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("step", "is_one_way"), [(1, False), (1, True), (-1, True)])
def test_processors_that_reach_the_controller_serve_during_a_partition(step, is_one_way, seed):
    cluster = create_cluster(COMPLETE_GRAPH, 2, 1, 1)
    auditor, sides = SimulatedAuditor(cluster), [["worker-0"], ["worker-1"]][::step]
    heal_partition = cut_busy_links(cluster, [(0, 3), (1, 3), (0, 2)], sides, seed, is_one_way)
    jobs = [submit_mirror_program(cluster, pair * 2, 20) for pair in [(0, 1), (1, 0)]]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 3 * SECOND)
    assert [job.status.state for job in jobs] == ["completed"] * 2
    heal_partition()
    assert auditor.audit_after_recovery().violations == []
    assert_testbed_is_idle(cluster)


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_restart_during_a_partition_leaves_equal_accounts(worker):
    cluster = create_cluster(COMPLETE_GRAPH, 2, 1, 1)
    auditor = SimulatedAuditor(cluster)
    heal_partition = cut_busy_links(cluster, [(0, 3), (1, 3), (0, 2)], [["worker-0"], ["worker-1"]], 0)
    cluster.crash_node(worker)
    cluster.start_node(worker)
    heal_partition()
    assert auditor.audit_after_recovery().violations == []
    assert_testbed_is_idle(cluster)
