"""Elections that do not wait for the timeout of 150 ms. All times are virtual."""

from functools import partial

import pytest

from qlease.model.time_units import MILLISECOND
from qlease.raft.messages import VoteReply, VoteRequest
from tests.raft.harness import Group


def start_group(seed=0):
    group = Group(5, seed).start()
    return group, group.wait_for_convergence()


def report_disconnection(process, peer):
    process.run(partial(process.replica.handle_disconnection, peer))


@pytest.mark.parametrize("seed", range(5))
def test_leader_whose_connections_close_is_replaced_within_50_ms(seed):
    group, leader = start_group(seed)
    group.propose(leader)
    group.run_for(0.5 + seed)
    group.crash(leader.name)
    for process in group.processes.values():
        report_disconnection(process, leader.name)
    group.wait_until(group.find_leader, 50)


@pytest.mark.parametrize("names", ["b", "bc", "e"])
def test_minority_that_loses_its_connections_deposes_no_leader(names):
    group, leader = start_group()
    for name in names:
        group.cut_links.add((leader.name, name))
        report_disconnection(group[name], leader.name)
    group.run_for(1000)
    assert group.find_leader() is leader
    assert leader.replica.term == 1


def test_leader_that_hears_nobody_is_replaced_soon_after_it_steps_down():
    group, leader = start_group()
    group.cut_links |= {(name, leader.name) for name in group.names}
    group.wait_until(lambda: not leader.replica.is_leader)
    group.wait_until(group.find_leader, 60)


def test_split_vote_is_repeated_before_the_timeout():
    group, leader = start_group()
    group.crash(leader.name)
    supporters = {"b": "cd", "c": "be"}
    group.drop_filter = lambda sender, destination, message: (
        (isinstance(message, VoteRequest) and message.term == 2 and not message.is_pre_vote)
        and destination not in supporters[sender]
    )
    for name in supporters:
        group[name].run(group[name].replica._election.start_vote)
    group.wait_until(group.find_leader, 100)
    assert group.find_leader().replica.term == 3


def test_pre_votes_of_different_retries_elect_a_leader():
    group, leader = start_group()
    group.crash(leader.name, "e")

    def drop_alternate_replies(sender, _, message):
        """The pre-votes of `c` and `d` are over 50 ms apart, and only `b` campaigns."""
        is_in_turn = sender == "cd"[group.now_ns // (100 * MILLISECOND) % 2]
        is_quiet = group.now_ns % (100 * MILLISECOND) > 50 * MILLISECOND
        if isinstance(message, VoteRequest):
            return sender != "b"
        return isinstance(message, VoteReply) and message.term == 1 and (is_quiet or not is_in_turn)

    group.drop_filter = drop_alternate_replies
    group.wait_until(group.find_leader, 500)
