"""The simulator kernel: clocks, timers, crashes, pauses and network faults."""

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.simulator import NetworkFaults, Simulator


class Ticker:
    """Sends a numbered payload to `peer` every millisecond, and records what it receives."""

    def __init__(self, environment, peer):
        self.environment = environment
        self.peer = peer
        self.received = []
        self.read_gaps = []
        self.next_tick = environment.read_clock()

    def handle_message(self, sender, payload):
        self.received.append(int(payload))

    def advance(self):
        now = self.environment.read_clock()
        if now >= self.next_tick:
            self.environment.send(self.peer, b"%d" % len(self.read_gaps))
            self.read_gaps.append(self.environment.read_clock() - now)
            self.next_tick = now + MILLISECOND
        return self.next_tick


def create_simulator(seed=0):
    simulator = Simulator(seed)
    simulator.add_node("a", lambda environment: Ticker(environment, "b"))
    simulator.add_node("b", lambda environment: Ticker(environment, "a"))
    return simulator


def test_messages_arrive_in_order_without_faults():
    simulator = create_simulator()
    simulator.run_for(10 * MILLISECOND)
    assert simulator.get_node("b").received == list(range(10))


def test_network_faults_lose_duplicate_and_reorder_reproducibly():
    def run_seed(seed):
        simulator = create_simulator(seed)
        simulator.network_faults = NetworkFaults(0.2, 0.2, 0.2)
        simulator.run_for(SECOND)
        return simulator.get_node("b").received

    received = run_seed(1)
    assert received == run_seed(1) != run_seed(2)
    assert 750 < len(set(received)) < 850 < len(received)
    assert received != sorted(received)


def test_one_way_partition_blocks_one_direction_until_healed():
    simulator = create_simulator()
    heal_partition = simulator.partition_network(["a"], ["b"], is_one_way=True)
    simulator.run_for(5 * MILLISECOND)
    heal_partition()
    simulator.run_for(3 * MILLISECOND)
    assert simulator.get_node("a").received == list(range(8))
    assert simulator.get_node("b").received == [6, 7]


def test_paused_node_receives_its_backlog():
    simulator = create_simulator()
    simulator.pause_node("b", 10 * MILLISECOND)
    simulator.run_for(9 * MILLISECOND)
    assert simulator.get_node("b").received == []
    simulator.run_for(MILLISECOND)
    assert simulator.get_node("b").received == list(range(10))


def test_pause_between_two_clock_reads():
    simulator = create_simulator()
    simulator.pause_node("a", 50 * MILLISECOND, after_clock_reads=2)
    simulator.run_for(60 * MILLISECOND)
    assert simulator.get_node("a").read_gaps[:2] == [50 * MILLISECOND, 0]


def test_crash_drops_state_and_pending_callbacks():
    simulator = create_simulator()
    calls = []
    simulator.hosts["b"].process.call_later(6 * MILLISECOND, lambda: calls.append(1))
    simulator.run_for(5 * MILLISECOND)
    simulator.crash_node("b")
    simulator.start_node("b")
    simulator.run_for(2 * MILLISECOND)
    assert (simulator.get_node("b").received, calls) == ([5, 6], [])


@pytest.mark.parametrize("drift_ppm", [-500, 500])
def test_drift_changes_the_timer_rate(drift_ppm):
    simulator = create_simulator()
    simulator.crash_node("a")
    simulator.hosts["a"].drift_ppm = drift_ppm
    simulator.start_node("a")
    simulator.run_for(10 * SECOND)
    assert len(simulator.get_node("a").read_gaps) == pytest.approx(10_000 + drift_ppm / 100, abs=1)


def test_process_that_crashes_while_paused_in_a_turn_sends_nothing_more():
    simulator = create_simulator()
    simulator.pause_node("a", 50 * MILLISECOND, after_clock_reads=1)
    simulator.run_for(10 * MILLISECOND)
    simulator.crash_node("a")
    simulator.run_for(SECOND)
    assert simulator.get_node("b").received == []
