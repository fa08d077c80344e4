"""Followers that pass a loaded leader's appends on. All times are virtual."""

from collections import Counter

import pytest

from qlease.model.time_units import MILLISECOND
from qlease.raft.health.load import LoadMeter
from qlease.raft.messages import Append, SharedMessage
from qlease.raft.replica import Replica
from tests.raft.harness import Group
from tests.raft.random_faults import FaultRun


class SharingReplica(Replica):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.may_share_messages = True


@pytest.fixture(autouse=True)
def keep_loaded(monkeypatch):
    monkeypatch.setattr(LoadMeter, "is_loaded", lambda *_: True)


def start_group():
    group = Group(5, replica_class=SharingReplica, preferred_leader="a").start()
    group.wait_for_convergence()
    group.commit()
    return group


def test_leader_sends_each_entry_to_two_of_four_followers():
    group, entry_counts = start_group(), Counter()

    def count_entries(sender, destination, message):
        if isinstance(append := message.message if isinstance(message, SharedMessage) else message, Append):
            entry_counts[sender + destination] += len(append.entries)

    group.drop_filter = count_entries
    for _ in range(20):
        group.commit()
    group.wait_for_convergence()
    assert +entry_counts == dict.fromkeys(["ab", "ac", "bd", "ce"], 20)


@pytest.mark.parametrize(("names", "max_ms"), [("b", 10), ("bc", 100), ("be", 100)])
def test_lost_forwarders_delay_a_commit_briefly_and_cause_no_election(names, max_ms):
    group = start_group()
    term, start_ns = group["a"].replica.term, group.now_ns
    group.crash(*names)
    group.commit()
    assert group.now_ns - start_ns < max_ms * MILLISECOND
    group.run_for(1000)
    assert group["a"].replica.term == term and group["d"].replica.applied_index == group["a"].replica.applied_index


def test_recipient_that_its_forwarder_cannot_reach_stays_current():
    group = start_group()
    term, group.drop_filter = group["a"].replica.term, lambda sender, destination, _: sender + destination == "bd"
    for _ in range(20):
        group.commit()
        group.run_for(50)
    assert group["a"].replica.term == term and group["d"].replica.log.last_index >= group["a"].replica.applied_index - 3


def test_no_acknowledged_command_is_lost():
    for seed in range(0, 20, 2):
        assert FaultRun(seed, SharingReplica).run().acknowledged
