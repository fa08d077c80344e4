"""The simulator's model of one-core hosts."""

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.host_costs import FRAME_NS, WAKEUP_NS, assign_cores
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import Simulator
from tests.verify.harness import create_cluster, submit_mirror_program
from tests.verify.test_simulator import Ticker


def run_senders(sender_count):
    """Run that many nodes on one host, each of which tries to send a frame every millisecond."""
    simulator, names = Simulator(), [f"relay-{index}-c0" for index in range(sender_count)]
    for name in names:
        simulator.add_node(name, lambda process: Ticker(process, "nobody"))
    (core,) = assign_cores(simulator, dict.fromkeys(names, "host")).values()
    simulator.run_until(SECOND)
    return core, sum(host.sent_counts.total() for host in simulator.hosts.values())


def test_frame_and_wakeup_take_their_time():
    core, frame_count = run_senders(1)
    assert frame_count == pytest.approx(SECOND / (MILLISECOND + WAKEUP_NS), abs=2)
    assert (core.busy_ns, core.stall_count) == (pytest.approx(frame_count * (FRAME_NS + WAKEUP_NS), rel=0.01), 0)


def test_nodes_share_a_core_that_stalls_when_it_is_busy():
    core, frame_count = run_senders(20)
    assert core.stall_count >= 9
    assert 0.7 * SECOND < frame_count * FRAME_NS < 0.9 * SECOND


def test_promises_hold_when_all_workers_share_one_core():
    cluster = create_cluster(worker_count=4)
    cores = assign_cores(cluster.simulator, {name: name.rpartition("-")[0] for name in cluster.simulator.hosts})
    auditor = SimulatedAuditor(cluster)
    for _ in range(4):
        submit_mirror_program(cluster, gate_count=100)
    assert auditor.audit_after_recovery().violations == []
    assert cores["worker"].stall_count
