"""The simulator's model of one-core hosts."""

from statistics import median

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.host_costs import NETWORK_COSTS, assign_cores
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import Simulator
from tests.verify.harness import create_cluster, submit_mirror_program
from tests.verify.test_simulator import Ticker

FRAME_NS, WAKEUP_NS = NETWORK_COSTS.packet_ns + NETWORK_COSTS.socket_call_ns, NETWORK_COSTS.wakeup_ns


class Receiver:
    """Sleeps for `sleep_ns` after each turn, and records how many payloads each turn had."""

    def __init__(self, process, sleep_ns):
        self.process, self.sleep_ns, self.payload_counts = process, sleep_ns, [0]

    def handle_message(self, sender, payload):
        self.payload_counts[-1] += 1

    def advance(self):
        self.payload_counts.append(0)
        return self.process.read_clock() + self.sleep_ns


def start_receiver(sleep_ns):
    """Return a simulator in which a `Ticker` sends to a `Receiver` on another host, that receiver, and its core."""
    simulator = Simulator()
    simulator.add_node("relay-0-c0", lambda process: Ticker(process, "relay-0-c1"))
    receiver = simulator.add_node("relay-0-c1", lambda process: Receiver(process, sleep_ns)).node
    return simulator, receiver, assign_cores(simulator, {name: name for name in simulator.hosts})["relay-0-c1"]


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


def test_backlog_of_one_peer_takes_one_read():
    simulator, receiver, core = start_receiver(SECOND)
    simulator.pause_node("relay-0-c1", 50 * MILLISECOND)
    simulator.run_until(50 * MILLISECOND)
    count, costs = receiver.payload_counts[0], NETWORK_COSTS
    assert count > 40
    assert core.busy_ns == WAKEUP_NS + count * costs.packet_ns + costs.socket_call_ns + (count - 1) * costs.payload_ns


def test_payloads_of_one_turn_to_one_peer_are_one_frame():
    simulator, receiver, _ = start_receiver(SECOND)
    receiver.process.enqueue(None, lambda: [receiver.process.send(peer, b"x") for peer in "aaab"])
    simulator.run_until(MILLISECOND)
    assert (receiver.process.host.sent_frame_count, receiver.process.host.sent_counts.total()) == (2, 4)


@pytest.mark.parametrize(("coalescing_ms", "expected_count"), [(4, 1), (5, 5)])
def test_messages_do_not_interrupt_a_sleep_within_the_coalescing_time(coalescing_ms, expected_count):
    simulator, receiver, _ = start_receiver(5 * MILLISECOND)
    receiver.process.set_coalescing(coalescing_ms * MILLISECOND + 1)
    simulator.run_until(100 * MILLISECOND)
    assert median(receiver.payload_counts) == expected_count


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
