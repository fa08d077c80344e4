"""A replica that restarts may have an old or empty disk, and cannot tell."""

import pytest

from qlease.protocol.node import Kind, encode_payload
from qlease.raft.messages import Append, AppendReply, VoteReply, VoteRequest
from qlease.storage.memory_storage import MemoryDisk
from tests.expected_failures import expect_failure
from tests.raft.harness import Group
from tests.raft.test_random_faults import VotesBeforeCatchUp


def start_group(size=3, **options):
    group = Group(size, **options).start()
    assert group.wait_for_convergence().name == "a"
    return group


def lose_second_copy(group, is_disk_empty):
    """Commit on a and b while c is down, kill both, and start c and b, the latter without that command."""
    group.crash("c")
    old_disk = MemoryDisk() if is_disk_empty else group.disks["b"].clone()
    command = group.commit()
    group.crash("a", "b")
    group.start("b", disk=old_disk).start("c")
    return command


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_two_stale_replicas_wait_for_the_only_copy(is_disk_empty):
    group = start_group()
    command = lose_second_copy(group, is_disk_empty)
    assert not group.run_until(group.find_leader, 5000)
    group.start("a").check_final_state()
    assert command in group["c"].machine.commands


def test_two_stale_replicas_lose_the_command_without_the_rule():
    group = start_group(replica_class=VotesBeforeCatchUp)
    lose_second_copy(group, is_disk_empty=False)
    with pytest.raises(AssertionError, match="different entries"):
        group.commit()


def test_replica_that_forgot_its_vote_cannot_help_the_old_leader_commit():
    group, held_replies = start_group(), []
    old_disk = group.disks["c"].clone()

    def hold_vote(sender, destination, message):
        if isinstance(message, VoteReply) and message.is_granted and message.term == 2:
            held_replies.append(message)
            group["b"].is_paused = True
        return bool(held_replies)

    group["a"].is_paused, group.drop_filter = True, hold_vote
    group.isolate("a")
    group.wait_until(lambda: held_replies)
    group.crash("c")
    group.drop_filter, group.cut_links = None, set()
    group.start("c", disk=old_disk)
    group["a"].resume()
    command = group.propose(group["a"])
    group.run_for(200)
    assert command in group["a"].replica.log.get_entry(2).commands
    assert group["c"].replica.log.last_index >= 2
    assert command not in group.acknowledged and not group["c"].replica.is_voter

    group.deliver("c", "b", encode_payload(Kind.CONSENSUS, held_replies[0]))
    group["b"].resume()
    group.wait_until(lambda: group["b"].replica.is_leader)
    group.commit()
    group.check_final_state()


@pytest.mark.parametrize("stale_name", "abcde")
def test_all_five_restart_one_with_an_old_disk(stale_name):
    group = start_group(5)
    old_disk = group.disks[stale_name].clone()
    group.isolate(*[name for name in "edc" if name != stale_name][:2])
    command = group.commit(3)
    group.crash()
    group.cut_links.clear()
    group.disks[stale_name] = old_disk
    group.start().check_final_state()
    assert all(command in process.machine.commands for process in group.processes.values())


def test_restarted_replica_does_not_count_toward_a_quorum():
    group = start_group()
    group.crash("b", "c")
    group.start("b")
    command = group.propose(group["a"])
    group.run_for(3000)
    assert command not in group.acknowledged
    assert not group["b"].replica.is_voter and group.find_leader() is None


def test_group_recovers_when_restarts_take_the_leaders_quorum():
    group = start_group(5)
    group.commit()
    group.crash("b", "c", "d")
    group.start("b", "c", "d").run_for(100)
    group.check_final_state()
    group.crash(group.find_leader().name)
    assert group.commit() in group.acknowledged


def test_rolling_restart_keeps_a_majority():
    group = start_group()
    for name in "abcabc":
        group.crash(name)
        group.commit()
        group.start(name).wait_for_convergence()
    group.check_final_state()


def test_messages_of_an_earlier_incarnation_neither_promote_nor_block_a_replica():
    group, messages = start_group(), []
    group.drop_filter = lambda *message: messages.append(message)
    group.crash("c")
    group.start("c").commit(3)
    group.wait_for_convergence()
    old_messages = [item for item in messages if "c" in item[:2] and isinstance(item[2], Append | AppendReply)]
    group.crash("c")
    group["b"].is_paused = True
    group.start("c", disk=MemoryDisk())
    for sender, destination, message in old_messages:
        group.deliver(sender, destination, encode_payload(Kind.CONSENSUS, message))
        group.run_for(2)
    assert not group["c"].replica.is_voter
    group["b"].resume()
    group.check_final_state()


def test_recovered_replica_does_not_vote_again_in_the_leaders_term():
    group, replies = start_group(), []
    group.crash("c")
    group.start("c", disk=MemoryDisk()).wait_for_convergence()
    group.drop_filter = lambda _, __, message: isinstance(message, VoteReply) and replies.append(message)
    group.deliver("b", "c", encode_payload(Kind.CONSENSUS, VoteRequest(1, 1, False, True, 1, 100)))
    group.run_for(20)
    assert [reply.is_granted for reply in replies] == [False]


@pytest.mark.parametrize(("full_disks", "has_leader"), [("a", True), ("d", True), ("ab", True), ("abc", False)])
def test_cold_start_needs_only_a_majority_of_disks_that_accept_writes(full_disks, has_leader):
    group = Group(5, preferred_leader="a").start()
    group.commit(3)
    group.check_final_state()
    group.crash()
    for name in full_disks:
        group.disks[name].is_full = True
    group.start()
    assert group.run_until(lambda: any(group[name].replica.leader for name in group.names), 3000) == has_leader
    if has_leader:
        group.commit()


@pytest.mark.parametrize(("size", "rebooted_names"), [(3, "ab"), (3, "a"), (5, "ab"), (5, "abde")])
def test_voter_with_a_full_disk_takes_part_in_a_unanimous_election(size, rebooted_names):
    group = start_group(size, preferred_leader="a")
    group.disks["c"].is_full = True
    command = group.commit(3)
    group.crash(*rebooted_names)
    assert group.start(*rebooted_names).run_until(group.find_leader, 3000)
    group.commit()
    assert command in group.find_leader().machine.commands


def test_vote_that_a_voter_cannot_store_counts_toward_no_majority():
    group = start_group(5)
    group.disks["c"].is_full = True
    group.commit(3)
    group.crash("a", "b")
    term = group["d"].replica.term
    group.start("b")

    def has_new_vote():
        """A replica that gets entries from a peer raises its term too, but votes for nobody."""
        votes = (process.replica.log.vote for process in group.processes.values())
        return any(vote.term > term and vote.candidate for vote in votes)

    assert not group.run_until(has_new_vote, 3000)


def test_cold_start_proceeds_when_the_longest_log_is_on_a_full_disk():
    group = Group(5).start()
    leader = group.wait_for_convergence()
    group.isolate(leader.name)
    group.propose(leader)
    group.run_for(20)
    group.crash()
    group.cut_links.clear()
    group.disks[leader.name].is_full = True
    group.start().wait_until(group.find_leader, 3000)
    group.commit()


@pytest.mark.parametrize("size", [3, 5])
def test_cold_start_elects_another_replica_if_the_preferred_leader_cannot_reach_one(size):
    group = start_group(size, preferred_leader="a")
    group.crash()
    group.cut_links = {("a", "c"), ("c", "a")}
    assert group.start().run_until(group.find_leader, 3000)
    group.commit()


@pytest.mark.parametrize("late_name", ["a", "c"])
def test_preferred_leader_wins_a_cold_start_however_late_the_last_replica_starts(late_name):
    for seed in range(10):
        group = Group(3, seed, preferred_leader="a").start(*"abc".replace(late_name, ""))
        group.run_for(3000 + 7 * seed)
        assert group.start(late_name).wait_for_leader().name == "a"


@expect_failure("only all logs together show that no disk is old", "run_until(group.find_leader, 3000)")
def test_cold_start_needs_only_a_majority_of_replicas():
    group = Group(5).start()
    group.commit(3)
    group.crash()
    assert group.start(*"abcd").run_until(group.find_leader, 3000)
