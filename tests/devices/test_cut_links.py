"""A link whose workers cannot reach each other keeps no slot that its processors' other links need."""

import itertools
from random import Random

import pytest

from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.test_restart_credits import check_credit_accounts
from tests.devices.test_unequal_workers import create_cluster
from tests.verify.harness import build_line_testbed, delay_paths, submit_mirror_program, wait_for_results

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


def list_borrowing_ports(cluster, links):
    workers = [cluster.simulator.get_node(name) for name in cluster.layout.list_workers()]
    return [
        (index, link)
        for worker in workers
        for index, processor in worker._processors.items()
        for link, port in processor.table.ports.items()
        if link in links and port.lent_count > port.dedicated_count
    ]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("step", "is_one_way"), [(1, False), (1, True), (-1, True)])
def test_links_within_each_worker_serve_during_a_partition(step, is_one_way, seed):
    cluster = create_cluster(COMPLETE_GRAPH, 2)
    auditor, sides = SimulatedAuditor(cluster), [["worker-0"], ["worker-1"]][::step]
    heal_partition = cut_busy_links(cluster, [(0, 3), (1, 3), (0, 2)], sides, seed, is_one_way)
    assert list_borrowing_ports(cluster, range(1, 5)) == []
    jobs = [submit_mirror_program(cluster, pair * 2, 20) for pair in [(0, 1), (2, 3)]]
    assert cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 3 * SECOND)
    assert [job.status.state for job in jobs] == ["completed"] * 2
    heal_partition()
    check_credit_accounts(cluster, auditor)


@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_restart_during_a_recall_leaves_equal_accounts(worker):
    cluster = create_cluster(COMPLETE_GRAPH, 2)
    auditor = SimulatedAuditor(cluster)
    heal_partition = cut_busy_links(cluster, [(0, 3), (1, 3), (0, 2)], [["worker-0"], ["worker-1"]], 0)
    cluster.crash_node(worker)
    cluster.start_node(worker)
    heal_partition()
    check_credit_accounts(cluster, auditor)


@pytest.mark.parametrize("seed", range(3))
def test_unanswered_offers_return_their_slots(seed):
    cluster = create_cluster(build_line_testbed(6, communication_qubits=4), 2)
    auditor, sides = SimulatedAuditor(cluster), [["worker-0"], ["worker-1"]]
    workers = cluster.layout.list_workers()
    delay_paths(cluster, workers, [*workers, *cluster.layout.list_relays()], 7)
    cluster.run_until(2 * SECOND)
    heal_partition = cut_busy_links(cluster, [(1, 3), (2, 4)], sides, seed)
    assert list_borrowing_ports(cluster, [2]) == []
    heal_partition()
    check_credit_accounts(cluster, auditor)
