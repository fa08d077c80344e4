"""Seeded runs under random faults, and planted defects that show that these runs can fail."""

import pytest
from msgspec.structs import replace

from qlease.raft.replica import Replica
from tests.raft.random_faults import FaultRun, SlowReplayRun, SlowTransferRun, find_safety_violation


class CommitsWithoutQuorum(Replica):
    def has_quorum(self, names):
        return 2 * len(names) + 1 >= len(self.voters)


class VotesBeforeCatchUp(Replica):
    def may_vote(self):
        return True


class VotesAfterHearingALeader(Replica):
    def may_vote(self):
        return self.clock.read_time() is not None


class IgnoresDetachedEntries(Replica):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        describe_copy = self.storage.describe_copy
        self.storage.describe_copy = lambda: replace(describe_copy(), stored_end=self.log.end)
        self.log.detached.list_extensions = lambda _: []


@pytest.mark.parametrize("first_seed", range(0, 60, 10))
def test_no_acknowledged_command_is_lost(first_seed):
    for seed in range(first_seed, first_seed + 10):
        assert FaultRun(seed).run().acknowledged


def test_no_acknowledged_command_is_lost_when_snapshots_replace_replay():
    for seed in range(15):
        assert SlowReplayRun(seed).run().acknowledged


def test_no_acknowledged_command_is_lost_when_voters_store_detached_entries():
    for seed in range(30):
        assert SlowTransferRun(seed).run().acknowledged


def test_vote_that_ignores_detached_entries_is_detected():
    def create_run(seed):
        run = SlowTransferRun(seed)
        run.group.replica_class = IgnoresDetachedEntries
        return run

    assert find_safety_violation(map(create_run, range(200)))


@pytest.mark.parametrize("replica_class", [CommitsWithoutQuorum, VotesBeforeCatchUp, VotesAfterHearingALeader])
def test_planted_defect_is_detected(replica_class):
    assert find_safety_violation(FaultRun(seed, replica_class) for seed in range(200))


def test_seed_replays_exactly():
    assert FaultRun(7).run().digests == FaultRun(7).run().digests
