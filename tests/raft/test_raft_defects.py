"""One regression test for each defect that other Raft implementations have had."""

from random import Random

import pytest

from qlease.protocol.node import Kind, encode_payload
from qlease.raft.messages import Append, AppendReply, BeginHistory, VoteReply, VoteRequest
from qlease.raft.replica import Replica
from qlease.storage.encoding import Entry, Vote
from qlease.storage.log_reader import read_vote
from tests.raft.harness import Group


class ScriptedPeers:
    """Runs replica a alone, as a voter. The test plays b and c, and `sent` holds what a sends."""

    def __init__(self, replica_class=Replica):
        self.group, self.sent = Group(3, replica_class=replica_class), []
        self.group.drop_filter = lambda _, __, message: self.sent.append(message)
        self.start_voter()

    @property
    def replica(self):
        return self.group["a"].replica

    def deliver(self, sender, message, milliseconds=10):
        self.group.deliver(sender, "a", encode_payload(Kind.CONSENSUS, message))
        self.group.run_for(milliseconds)

    def append(self, term, previous, entry_terms, commit_index=0, milliseconds=10):
        entries = [Entry(entry_term, 0, [b"term-%d" % entry_term]) for entry_term in entry_terms]
        self.deliver("b", Append(term, *previous, entries, commit_index, 0, 0, 0, 0, 0), milliseconds)

    def acknowledge(self, match_index, term=None):
        self.deliver("b", AppendReply(term or self.replica.term, 1, True, 0, match_index, 0, None))

    def elect(self):
        self.sent.clear()
        self.group.wait_until(lambda: self.list_sent(VoteRequest))
        for _ in ("pre-vote", "vote"):
            request = self.list_sent(VoteRequest)[-1]
            self.deliver("b", VoteReply(request.term, request.election_id, True, True, 1, None, 0))

    def start_voter(self):
        self.group.start("a")
        self.replica.found_history(BeginHistory(2, 0, (0, 0), self.replica.voters))

    def restart(self, tear=False):
        self.group.crash(tear=tear)
        self.start_voter()

    def list_sent(self, message_type):
        return [message for message in self.sent if isinstance(message, message_type)]


def test_vote_survives_a_restart():
    peers = ScriptedPeers()
    peers.deliver("b", VoteRequest(5, 1, False, True, 0, 0))
    peers.restart()
    peers.deliver("c", VoteRequest(5, 2, False, True, 0, 0))
    assert [(reply.term, reply.is_granted) for reply in peers.list_sent(VoteReply)] == [(5, True), (5, False)]


def test_term_and_vote_are_written_atomically_and_before_the_reply():
    votes = set()
    for seed in range(40):
        peers = ScriptedPeers()
        peers.deliver("b", VoteRequest(4, 1, False, True, 0, 0))
        peers.deliver("c", VoteRequest(5, 2, False, True, 0, 0), milliseconds=0)
        assert len(peers.list_sent(VoteReply)) == 1
        votes.add(read_vote(peers.group["a"].storage.crash(Random(seed))))
    assert votes == {Vote(4, "b"), Vote(5, "c")}


@pytest.mark.parametrize("size", [1, 3])
def test_command_is_not_acknowledged_before_a_majority_has_synced_it(size):
    group = Group(size).start()
    leader = group.wait_for_convergence()
    group.stalled_disks = set(group.names[-2:])
    command = group.propose(leader)
    group.run_for(1000)
    assert command not in group.acknowledged
    group.stalled_disks.clear()
    group.wait_until(lambda: command in group.acknowledged)
    group.crash()
    group.start().check_final_state()


class CommitsEarlierTerms(Replica):
    def may_commit(self, index):
        return True


@pytest.mark.parametrize(("replica_class", "expected_index"), [(Replica, 0), (CommitsEarlierTerms, 1)])
def test_entry_of_an_earlier_term_is_not_committed_by_counting_copies(replica_class, expected_index):
    peers = ScriptedPeers(replica_class)
    peers.append(1, (0, 0), [1])
    peers.elect()
    peers.acknowledge(1)
    assert peers.replica.applied_index == expected_index
    peers.acknowledge(2)
    assert peers.replica.applied_index == 2


def test_delayed_messages_do_not_lower_the_commit_or_match_index():
    peers = ScriptedPeers()
    peers.append(1, (0, 0), [1, 1], commit_index=2)
    peers.append(2, (2, 1), [], commit_index=1)
    assert peers.replica.log.commit_index == 2
    peers.elect()
    peers.acknowledge(3)
    peers.sent.clear()
    peers.deliver("b", AppendReply(3, 1, True, 0, 1, 0, 1), milliseconds=40)
    assert {(append.previous_index, append.commit_index) for append in peers.list_sent(Append)} == {(3, 3)}


def test_acknowledgement_from_an_earlier_term_is_ignored():
    peers = ScriptedPeers()
    peers.append(1, (0, 0), [1])
    peers.elect()
    peers.acknowledge(2, term=1)
    assert peers.replica.log.commit_index == 0


def test_repeated_append_does_not_truncate():
    peers = ScriptedPeers()
    peers.append(1, (0, 0), [1, 1, 1])
    peers.append(1, (0, 0), [1])
    assert peers.replica.log.last_index == peers.list_sent(AppendReply)[-1].match_index == 3


def test_append_before_the_compacted_prefix_does_not_truncate():
    peers = ScriptedPeers()
    peers.append(1, (0, 0), [1] * 60, commit_index=50, milliseconds=30)
    assert peers.replica.log.base.index > 5
    peers.append(1, (2, 1), [1, 1])
    assert peers.replica.log.last_index == 60


def test_follower_commits_only_the_prefix_that_it_has_verified():
    peers = ScriptedPeers()
    peers.append(1, (0, 0), [1, 1, 1])
    peers.append(2, (1, 1), [], commit_index=3)
    assert peers.replica.applied_index == 1
    peers.append(2, (1, 1), [2, 2], commit_index=3)
    assert peers.group["a"].machine.commands == [b"term-1", b"term-2", b"term-2"]


def test_new_leader_serves_no_read_before_committing_in_its_term():
    peers, outcomes = ScriptedPeers(), []
    peers.append(1, (0, 0), [1])
    peers.elect()
    peers.replica.read(lambda: outcomes.append("ready"), lambda: outcomes.append("aborted"))
    assert outcomes == ["aborted"] and peers.replica.leader == "a" and not peers.replica.is_leader


def test_paused_leader_serves_no_stale_read():
    group, outcomes = Group().start(), []
    old_leader = group.wait_for_convergence()
    old_leader.is_paused = True
    group.commit()
    old_leader.replica.read(lambda: outcomes.append("ready"), lambda: outcomes.append("aborted"))
    old_leader.resume()
    group.run_for(500)
    assert outcomes == ["aborted"]


@pytest.mark.parametrize("storing_count", [1, 2])
def test_leader_stalled_in_fsync_is_replaced_and_applies_only_what_a_majority_has_stored(storing_count):
    group = Group().start()
    old_leader = group.wait_for_convergence()
    applied_index = old_leader.replica.applied_index
    group.stalled_disks |= {*group.names[: 3 - storing_count]}
    command = group.propose(old_leader)
    group.run_for(1000)
    assert (command in group.acknowledged) == (storing_count == 2)
    assert old_leader.replica.applied_index == applied_index + (storing_count == 2)
    group.stalled_disks = {old_leader.name}
    group.wait_until(lambda: group.find_leader() not in (None, old_leader))
    group.commit()
    assert not old_leader.replica.is_leader and old_leader.replica.applied_index == applied_index + 1
    assert old_leader.storage.bulk_jobs.is_idle and old_leader.storage.records.reader.get_max_version() == 0
    group.crash(old_leader.name)
    group.stalled_disks.clear()
    group.start(old_leader.name).check_final_state()


@pytest.mark.parametrize("seed", range(20))
def test_crash_during_a_snapshot_neither_skips_nor_repeats_entries(seed):
    group = Group(1, seed).start()
    process = group.wait_for_leader()
    group.commit(20)
    snapshot_position = process.storage.snapshot_position
    while not process.replica._snapshotter._save_count:
        group.propose(process)
        group.run_until(lambda: process.replica._snapshotter._save_count, 10)
    group.run_for(seed / 3)
    group.crash(tear=True)
    group.start().check_final_state()
    assert group["a"].storage.snapshot_position.index >= snapshot_position.index


@pytest.mark.parametrize("seed", range(10))
def test_torn_tail_does_not_prevent_startup(seed):
    group = Group(1, seed).start()
    group.commit(2)
    group.run_for(10)
    group.propose(group["a"], 300)
    group.crash(tear=True)
    group.start().commit()
    group.crash()
    group.start().check_final_state()


@pytest.mark.parametrize("prefix", ["log", "snapshot", "vote"])
@pytest.mark.parametrize("seed", range(3))
def test_corrupt_file_on_a_minority_loses_nothing(prefix, seed):
    group = Group(3, seed).start()
    group.commit(40)
    group.crash()
    assert group.disks["a"].corrupt_file(Random(seed), prefix)
    group.start().check_final_state()


def test_completed_write_does_not_mark_an_overwritten_entry_durable():
    peers = ScriptedPeers()
    peers.append(1, (0, 0), [1])
    peers.group.stalled_disks.add("a")
    peers.append(1, (1, 1), [1])
    peers.append(2, (1, 1), [2])
    peers.append(3, (1, 1), [1])
    peers.group.stalled_disks.clear()
    write_count = peers.group.disks["a"].write_count
    peers.group.wait_until(lambda: peers.group.disks["a"].write_count > write_count)
    assert peers.replica.log.durable_index == 1
    peers.group.wait_until(lambda: peers.list_sent(AppendReply)[-1].match_index == 2)
    peers.restart()
    assert peers.replica.log.get_term(2) == 1


def test_follower_aborts_a_proposal_instead_of_forwarding_it():
    group, outcomes = Group().start(), []
    group.wait_for_convergence()
    group["b"].replica.propose(b"command", outcomes.append, lambda: outcomes.append("aborted"))
    group.run_for(100)
    assert outcomes == ["aborted"] and group["a"].machine.commands == []


def test_message_from_a_replica_of_another_group_is_ignored():
    peers = ScriptedPeers()
    peers.deliver("ledger-0-c1", VoteRequest(9, 1, False, True, 9, 9))
    assert peers.replica.term == 0


def test_late_grant_does_not_let_a_former_leader_lead_its_term_again():
    peers = ScriptedPeers()
    peers.group.run_for(1000)
    pre_vote = peers.list_sent(VoteRequest)[-1]
    peers.deliver("b", VoteReply(pre_vote.term, pre_vote.election_id, True, True, 1, None, 0))
    vote = peers.list_sent(VoteRequest)[-1]
    peers.group.wait_until(lambda: peers.list_sent(VoteRequest)[-1].is_pre_vote)
    grant = VoteReply(vote.term, vote.election_id, True, True, 1, None, 0)
    peers.deliver("b", grant)
    assert peers.replica.leader == "a"
    peers.group.wait_until(lambda: peers.replica.leader is None)
    peers.group.run_for(100)
    peers.deliver("c", grant)
    assert peers.replica.leader is None
