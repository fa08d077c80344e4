"""Disks and links that are slow or lossy, but not dead."""

import errno

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.messages import Append, VoteReply, VoteRequest
from tests.raft.harness import Group


def measure_commits(group, duration_ms):
    """Propose every 20 ms to whichever replica leads, and return the longest time without an acknowledgement."""
    longest_ns, last_ns, count = 0, group.now_ns, len(group.acknowledged)
    for _ in range(duration_ms // 20):
        if leader := group.find_leader():
            group.propose(leader)
        group.run_for(20)
        longest_ns = max(longest_ns, group.now_ns - last_ns)
        if len(group.acknowledged) > count:
            last_ns, count = group.now_ns, len(group.acknowledged)
    return longest_ns


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("write_ms", [45, 60, 100, 300, 600, 1200, 5000])
def test_slow_disk_of_the_preferred_leader_delays_commits_only_briefly(size, write_ms):
    group = Group(size, preferred_leader="a").start()
    term = group.wait_for_convergence().replica.term
    group.disk_delays_ns["a"] = write_ms * MILLISECOND
    assert measure_commits(group, 15_000) <= 100 * MILLISECOND
    assert group.find_leader().name != "a" and group.find_leader().replica.term == term + 1
    group.disk_delays_ns.clear()
    group.wait_until(lambda: group["a"].replica.is_leader)
    group.check_final_state()


@pytest.mark.parametrize("write_ms", [100, 400, 1200])
def test_equally_slow_disks_cause_no_election(write_ms):
    group = Group(5, preferred_leader="a").start()
    term = group.wait_for_convergence().replica.term
    group.disk_latency_ns = (write_ms * MILLISECOND * 3 // 4, write_ms * MILLISECOND)
    assert measure_commits(group, 20_000) <= 3 * write_ms * MILLISECOND
    assert group.find_leader().replica.term == term


@pytest.mark.parametrize("write_ms", [1200, 5000])
def test_slow_leader_that_reaches_one_follower_steps_down(write_ms):
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    group.cut_links |= {("a", "c"), ("c", "a")}
    group.disk_delays_ns["a"] = write_ms * MILLISECOND
    assert measure_commits(group, 10_000) <= 800 * MILLISECOND


@pytest.mark.parametrize("write_ms", [600, 900, 1500])
def test_slow_leader_steps_down_once_the_disk_of_its_only_follower_recovers(write_ms):
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    group.cut_links |= {("a", "c"), ("c", "a")}
    group.disk_delays_ns |= dict.fromkeys("ab", write_ms * MILLISECOND)
    measure_commits(group, 4000)
    del group.disk_delays_ns["b"]
    measure_commits(group, write_ms + 800)
    assert measure_commits(group, 5000) <= 100 * MILLISECOND


def test_slow_leader_that_hears_one_follower_steps_down():
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    group.cut_links.add(("c", "a"))
    group.disk_delays_ns["a"] = 3 * SECOND
    assert measure_commits(group, 10_000) <= 800 * MILLISECOND


def test_slow_disks_that_every_majority_needs_cause_no_election():
    group = Group(5, preferred_leader="a").start()
    term = group.wait_for_convergence().replica.term
    group.cut_links |= {link for name in "de" for peer in "abc" for link in ((name, peer), (peer, name))}
    group.disk_delays_ns |= dict.fromkeys("ab", 800 * MILLISECOND)
    assert measure_commits(group, 20_000) <= 3 * 800 * MILLISECOND
    assert group.find_leader().replica.term == term


def test_disks_that_fill_in_succession_cost_no_election_timeout():
    group = Group(5).start()
    for _ in range(2):
        group.disks[group.wait_for_leader().name].is_full = True
        assert measure_commits(group, 400) <= 60 * MILLISECOND
    assert not group.disks[group.find_leader().name].is_full


@pytest.mark.parametrize("lost_type", [VoteRequest, VoteReply])
def test_election_ends_soon_after_its_messages_arrive_again(lost_type):
    group = Group().start()
    group.crash(group.wait_for_convergence().name)
    pre_vote_ids = set()

    def drop_vote(_, __, message):
        if isinstance(message, VoteRequest) and message.is_pre_vote:
            pre_vote_ids.add(message.election_id)
        return isinstance(message, lost_type) and message.election_id not in pre_vote_ids

    group.drop_filter = drop_vote
    group.run_for(7000)
    group.drop_filter = None
    group.wait_until(group.find_leader, 100)


def test_long_message_that_is_arriving_counts_as_contact():
    group = Group().start()
    leader = group.wait_for_convergence()
    term, end_ns = leader.replica.term, group.now_ns + 2 * SECOND
    group.drop_filter = lambda _, __, message: isinstance(message, Append)
    while group.now_ns < end_ns:
        for name in "bc":
            group[name].run(lambda name=name: group[name].replica.handle_partial_message(leader.name))
        group.run_for(40)
    assert leader.replica.is_leader and leader.replica.term == term


@pytest.mark.parametrize("slow_names", ["bc", "bd", "be", "de"])
@pytest.mark.parametrize("cut_index", [0, 1])
def test_only_replica_that_reaches_a_majority_of_fast_disks_is_elected(slow_names, cut_index):
    group = Group(5, preferred_leader="a").start()
    group.wait_for_convergence()
    cut_name = sorted(set("bcde") - set(slow_names))[cut_index]
    group.cut_links |= {("a", cut_name), (cut_name, "a")}
    group.disk_delays_ns |= dict.fromkeys(slow_names, 3 * SECOND)
    assert measure_commits(group, 10_000) <= 800 * MILLISECOND


@pytest.mark.parametrize("write_ms", [300, 1000, 4000])
def test_election_that_needs_a_slow_disk_takes_one_term(write_ms):
    group = Group(3, preferred_leader="a").start()
    term = group.wait_for_convergence().replica.term
    group.run_for(100)
    group.disk_delays_ns["c"] = write_ms * MILLISECOND
    group.crash("a")
    group.wait_until(group.find_leader, 300 + 2 * write_ms)
    assert group.find_leader().replica.term == term + 1


def stall_until_deposed(group):
    group["a"].is_paused = True
    group.wait_for_leader()
    group["a"].resume()
    group.run_for(100)


def test_preferred_leader_that_stalls_only_while_it_leads_causes_few_elections():
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    stall_count, end_ns = 0, group.now_ns + 100 * SECOND
    while group.run_until(lambda: group["a"].replica.is_leader, (end_ns - group.now_ns) / MILLISECOND):
        stall_until_deposed(group)
        stall_count += 1
    assert 2 <= stall_count <= 7


def test_preferred_leader_that_kept_stalling_returns_only_after_a_long_backoff():
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    for _ in range(3):
        group["a"].replica.stalls.record_stall(group["a"].replica.environment.read_clock(), 80 * MILLISECOND)
    stall_until_deposed(group)
    assert not group.run_until(lambda: group["a"].replica.is_leader, 90_000)
    assert group.run_until(lambda: group["a"].replica.is_leader, 10_000)


def test_preferred_leader_that_has_led_for_long_returns_without_a_backoff():
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    for _ in range(3):
        stall_until_deposed(group)
        assert group.run_until(lambda: group["a"].replica.is_leader, 4000)
        group.run_for(61_000)


def fail_bulk_writes(group, name, is_hanging):
    def raise_error():
        raise OSError(errno.EIO, "Input/output error")

    jobs = group[name].storage.bulk_jobs
    if is_hanging:
        jobs._executor = lambda job, on_done: None
    jobs.submit(raise_error)


@pytest.mark.parametrize("is_hanging", [False, True])
@pytest.mark.parametrize(("names", "expected_leaders"), [("a", "bc"), ("ab", "c"), ("abc", "a")])
def test_leader_that_cannot_store_records_hands_over_once_to_one_that_can(names, expected_leaders, is_hanging):
    group = Group(3, preferred_leader="a").start()
    term = group.wait_for_convergence().replica.term
    for name in names:
        fail_bulk_writes(group, name, is_hanging)
    assert measure_commits(group, 15_000) < 200 * MILLISECOND
    assert group.find_leader().name in expected_leaders
    assert group.find_leader().replica.term <= term + 2


def test_group_with_a_long_election_timeout_elects_soon_after_its_last_start():
    group = Group(3, preferred_leader="a", election_timeout_ns=1500 * SECOND).start("a")
    group.run_for(500)
    assert group.start("b", "c").run_until(group.find_leader, 2000)


def keep_loaded(group):
    """Make every replica measure that a fifth of the time goes to applying entries."""
    for process in group.processes.values():
        process.replica.load.add_apply_time(process.read_clock(), 20 * MILLISECOND)
    group.load_count -= 1
    if group.load_count:
        group.schedule(100 * MILLISECOND, lambda: keep_loaded(group))


def test_deposed_preferred_leader_returns_only_after_the_load_has_ended():
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    group.load_count = 200
    keep_loaded(group)
    stall_until_deposed(group)
    assert not group.run_until(lambda: group["a"].replica.is_leader, 19_000)
    assert group.run_until(lambda: group["a"].replica.is_leader, 15_000)
    assert group["a"].replica.election_counts == {"start": 1, "preference": 1}
    assert group["b"].replica.election_counts == {"silence": 1}


def test_restarted_preferred_leader_returns_under_load():
    group = Group(3, preferred_leader="a").start()
    group.wait_for_convergence()
    group.crash("a")
    group.wait_for_leader()
    group.start("a")
    group.load_count = 200
    keep_loaded(group)
    assert group.run_until(lambda: group["a"].replica.is_leader, 10_000)
