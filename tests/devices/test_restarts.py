"""A restart of a worker neither creates nor loses a slot, and costs one rollback."""

from random import Random

import pytest

from qlease.devices import backpressure
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import Layout
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.harness import assert_testbed_is_idle
from tests.verify.harness import create_cluster, submit_mirror_program, wait_for_results

LINKS = ((0, 1), (0, 2), (0, 3), (1, 2))
HUB_WORKER, LEAF_WORKER = "worker-0", "worker-1"


def start_busy_hub(slot_count, seed):
    """Return a cluster in which `HUB_WORKER` is also the controller."""
    testbed = TestbedSpec(processor_count=4, links=LINKS, communication_qubits=slot_count)
    layout = Layout(testbed, (0, 1, 1, 0), (0, 0, 0, 0), coordinator_count=1, settings=Settings(trace=True))
    cluster = SimulatedCluster(layout, seed)
    auditor = SimulatedAuditor(cluster)
    for pair in [(0, 1), (0, 2), (0, 3), (1, 3), (2, 3)][: 3 if slot_count == 1 else 5]:
        submit_mirror_program(cluster, pair * 4, 120)
    assert cluster.simulator.wait_until(lambda: cluster.traces, 5 * SECOND)
    cluster.simulator.run_for(Random(seed).randrange(100 * MILLISECOND))
    return cluster, auditor


def check_slot_accounts(cluster, auditor):
    assert auditor.audit_after_recovery().violations == []
    assert_testbed_is_idle(cluster)


@pytest.mark.parametrize("worker", [HUB_WORKER, LEAF_WORKER])
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("slot_count", [1, 2, 7])
def test_restart_of_a_busy_worker(slot_count, seed, worker):
    cluster, auditor = start_busy_hub(slot_count, seed)
    cluster.crash_node(worker)
    cluster.start_node(worker)
    check_slot_accounts(cluster, auditor)


@pytest.mark.parametrize("slot_count", [2, 4, 7])
@pytest.mark.parametrize("worker", [HUB_WORKER, LEAF_WORKER])
def test_lease_that_arrives_before_the_first_contact_with_the_peer(slot_count, worker):
    cluster, auditor = start_busy_hub(slot_count, 0)
    heal_partition = cluster.simulator.partition_network([HUB_WORKER], [LEAF_WORKER])
    cluster.crash_node(worker)
    cluster.start_node(worker)
    assert cluster.simulator.wait_until(lambda: cluster.simulator.get_node(worker)._host.runs, SECOND)
    cluster.simulator.run_for(100 * MILLISECOND)
    heal_partition()
    check_slot_accounts(cluster, auditor)


@pytest.mark.parametrize("worker", [HUB_WORKER, LEAF_WORKER])
def test_rollback_between_the_shortest_turns_of_the_controller(monkeypatch, worker):
    monkeypatch.setattr(backpressure, "MAX_EVENTS_PER_TURN", 3)
    cluster, auditor = start_busy_hub(2, 0)
    cluster.simulator.pause_node(worker, 600 * MILLISECOND)
    check_slot_accounts(cluster, auditor)
    assert any(job.status.rollback_count for job in cluster.jobs)


@pytest.mark.parametrize("downtime_ms", [0, 100, 300, 1500])
@pytest.mark.parametrize("worker", ["worker-0", "worker-1"])
def test_restart_of_a_worker_counts_as_one_rollback(worker, downtime_ms):
    cluster = create_cluster(worker_count=4)
    wait_for_results(cluster, job := submit_mirror_program(cluster, gate_count=200), 5 * SECOND)
    cluster.crash_node(worker)
    cluster.simulator.run_for(downtime_ms * MILLISECOND)
    cluster.start_node(worker)
    assert cluster.run_until_done()
    assert (list(job.status.counts), job.status.rollback_count) == ([job.expected], 1)
