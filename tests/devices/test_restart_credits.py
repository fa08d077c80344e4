"""A restart of a worker neither creates nor loses a slot of its neighbors or of its own processors."""

from random import Random

import pytest

from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import Layout
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify.harness import submit_mirror_program

LINKS = ((0, 1), (0, 2), (0, 3), (1, 2))
HUB_WORKER, LEAF_WORKER = "worker-0", "worker-1"


def start_busy_hub(slot_count, seed):
    """Return a cluster in which `LEAF_WORKER` has the generators of two of the links of processor 0."""
    testbed = TestbedSpec(processor_count=4, links=LINKS, communication_qubits=slot_count)
    layout = Layout(testbed, (0, 1, 1, 0), (1, 1, 0, 1), coordinator_count=1, settings=Settings(trace=True))
    cluster = SimulatedCluster(layout, seed)
    auditor = SimulatedAuditor(cluster)
    for pair in [(0, 1), (0, 2), (0, 3), (1, 3), (2, 3)][: 3 if slot_count == 1 else 5]:
        submit_mirror_program(cluster, pair * 4, 120)
    assert cluster.simulator.wait_until(lambda: cluster.traces, 5 * SECOND)
    cluster.simulator.run_for(Random(seed).randrange(100 * MILLISECOND))
    return cluster, auditor


def check_credit_accounts(cluster, auditor):
    assert auditor.audit_after_recovery().violations == []
    wirings = [cluster.simulator.get_node(name)._wiring for name in cluster.layout.list_workers()]
    for processor in (processor for wiring in wirings for processor in wiring.processors.values()):
        for link, port in processor.table.ports.items():
            generator = wirings[cluster.layout.link_workers[link]].generators[link]
            assert (len(generator._slots[port.side]), port.held_count) == (port.lent_count, 0)
            if generator._offer_side == port.side:
                assert generator._matcher.credit_count == port.matcher.credit_count


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("slot_count", [1, 2, 7])
def test_restart_of_a_worker_with_two_generators_of_one_processor(slot_count, seed):
    cluster, auditor = start_busy_hub(slot_count, seed)
    cluster.crash_node(LEAF_WORKER)
    cluster.start_node(LEAF_WORKER)
    check_credit_accounts(cluster, auditor)


@pytest.mark.parametrize("slot_count", [2, 4, 7])
def test_lease_that_arrives_before_the_first_contact_with_a_generator(slot_count):
    cluster, auditor = start_busy_hub(slot_count, 0)
    heal_partition = cluster.simulator.partition_network([HUB_WORKER], [LEAF_WORKER])
    cluster.crash_node(HUB_WORKER)
    cluster.start_node(HUB_WORKER)
    assert cluster.simulator.wait_until(lambda: cluster.simulator.get_node(HUB_WORKER)._host.runs, SECOND)
    cluster.simulator.run_for(100 * MILLISECOND)
    heal_partition()
    check_credit_accounts(cluster, auditor)
