"""A leader with a slow link is replaced, but only by a replica with a faster one."""

import pytest

from qlease.model.time_units import MILLISECOND
from qlease.storage.replica_storage import DEFAULT_LIMITS
from tests.raft.harness import Group


def run_load(group, duration_ms):
    """Propose 100 kB/s, and return the last command."""
    command = None
    for _ in range(duration_ms // 10):
        if leader := group.find_leader():
            command = group.propose(leader, 1000)
        group.run_for(10)
    return command


def raise_delay(group, names):
    """A sudden delay would look like silence, and cause an election."""
    for delay_ms in range(0, 350, 10):
        group.link_delays_ns = dict.fromkeys(names, delay_ms * MILLISECOND)
        run_load(group, 100)


def limit_bandwidth(group, names):
    group.link_bytes_per_second = dict.fromkeys(names, 70_000 * (len(group.names) - 1))


def start_group(size):
    group = Group(size, limits=DEFAULT_LIMITS, preferred_leader="a").start()
    group.network_latency_ns = (200_000, 200_000)
    run_load(group, 3000)
    assert group.find_leader().name == "a"
    return group


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("slow_down", [raise_delay, limit_bandwidth])
def test_leader_with_a_slow_link_hands_over_once(size, slow_down):
    group = start_group(size)
    slow_down(group, "a")
    run_load(group, 1500)
    assert group.find_leader().name != "a"
    command = run_load(group, 10_000)
    assert group.run_until(lambda: command in group.acknowledged, 50)
    assert len(group.leaders) == 2
    group.link_delays_ns, group.link_bytes_per_second = {}, {}
    group.wait_until(lambda: group["a"].replica.is_leader, 70_000)
    group.check_final_state()


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("bytes_per_second", [15_000, 40_000])
def test_sudden_loss_of_bandwidth_delays_commits_like_a_failover(size, bytes_per_second):
    group = start_group(size)
    group.link_bytes_per_second = {"a": bytes_per_second * (size - 1)}
    command = run_load(group, 500)
    assert group.run_until(lambda: command in group.acknowledged, 20)


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("slow_down", [raise_delay, limit_bandwidth])
def test_equally_slow_links_cause_no_election(size, slow_down):
    group = start_group(size)
    slow_down(group, group.names)
    run_load(group, 10_000)
    assert len(group.leaders) == 1


@pytest.mark.parametrize("delay_ms", [30, 40])
def test_equally_saturated_links_with_a_queueing_delay_cause_no_election(delay_ms):
    """The reply to an earlier query then arrives after the padded one was sent."""
    group = start_group(5)
    group.link_delays_ns = dict.fromkeys(group.names, delay_ms * MILLISECOND)
    limit_bandwidth(group, group.names)
    run_load(group, 10_000)
    assert len(group.leaders) == 1


def test_follower_whose_own_appends_are_on_time_also_tests_its_bandwidth():
    group = start_group(5)
    group.link_bytes_per_second = dict.fromkeys(group.names, 70_000 * 3)
    compute_delay = group.compute_link_delay
    group.compute_link_delay = lambda *arguments: 0 if arguments[:2] == ("a", "b") else compute_delay(*arguments)
    run_load(group, 10_000)
    assert len(group.leaders) == 1


@pytest.mark.parametrize("stall_ms", [400, 700])
def test_connections_that_congestion_delays_unequally_cause_no_election(stall_ms):
    group = start_group(5)
    delays_ns = {}
    group.compute_link_delay = lambda sender, destination, _: delays_ns.get(destination, 0) if sender == "a" else 0
    for delay_ms in range(0, 1000, 10):
        delays_ns["c"] = delay_ms * MILLISECOND
        run_load(group, 20)
    # During each stall, `d` and `e` receive only parts of a message, which they answer like a heartbeat.
    for _ in range(20):
        group.drop_filter = lambda sender, destination, _: sender == "a" and destination in "de"
        for _ in range(stall_ms // 20):
            for process in (group["d"], group["e"]):
                process.run(lambda process=process: process.replica.handle_partial_message("a"))
            run_load(group, 20)
        group.drop_filter = None
        run_load(group, 200)
    assert len(group.leaders) == 1


def test_leader_with_two_slow_links_hands_over_while_one_of_five_replicas_is_down():
    group = start_group(5)
    group.crash("c")
    delays_ns = {}
    group.compute_link_delay = lambda sender, destination, _: delays_ns.get(sender + destination, 0)
    for delay_ms in range(0, 510, 10):
        delays_ns.update(dict.fromkeys(("ad", "da", "ae", "ea"), delay_ms * MILLISECOND))
        run_load(group, 100)
    command = run_load(group, 10_000)
    assert group.run_until(lambda: command in group.acknowledged, 50), "b, d and e are a majority with fast links"
