"""Seeded runs under random faults, and planted defects that show that these runs can fail."""

import pytest

from qlease.consensus.encoding import StorageError
from qlease.consensus.replica import Replica
from tests.consensus.random_faults import FaultRun, SlowReplayRun


class CommitsWithoutQuorum(Replica):
    def has_quorum(self, names):
        return 2 * len(names) + 1 >= len(self.members)


class VotesBeforeCatchUp(Replica):
    def may_vote(self):
        return True


class VotesAfterHearingALeader(Replica):
    def may_vote(self):
        return self.clock.read_time() is not None


@pytest.mark.parametrize("first_seed", range(0, 60, 10))
def test_no_acknowledged_command_is_lost(first_seed):
    for seed in range(first_seed, first_seed + 10):
        assert FaultRun(seed).run().acknowledged


def test_no_acknowledged_command_is_lost_when_snapshots_replace_replay():
    for seed in range(15):
        assert SlowReplayRun(seed).run().acknowledged


@pytest.mark.parametrize("replica_class", [CommitsWithoutQuorum, VotesBeforeCatchUp, VotesAfterHearingALeader])
def test_planted_defect_is_detected(replica_class):
    with pytest.raises((AssertionError, StorageError), match=r"different entries|lacks entry|missed|lost|two leaders"):
        for seed in range(200):
            FaultRun(seed, replica_class).run()


def test_seed_replays_exactly():
    assert FaultRun(7).run().digests == FaultRun(7).run().digests
