"""A restarted process votes at once if, and only if, its host's voter record proves that its disk is current."""

import logging
from dataclasses import replace

import pytest

from qlease.storage.encoding import Vote
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.voter_record import VoterRecord
from tests.raft.disks import back_up_disks
from tests.raft.harness import SMALL_LIMITS, Group
from tests.raft.random_faults import VoterRecordRun, find_safety_violation
from tests.raft.test_restart_rule import lose_second_copy


class TrustsAnyDisk(VoterRecord):
    def is_contained_in(self, history_id, log):
        return self._load_state() is not None


class IgnoresEntries(VoterRecord):
    def is_contained_in(self, history_id, log):
        return (state := self._load_state()) is not None and log.vote.term >= state.vote.term


def start_group(size=3):
    group = Group(size).keep_voter_records().start()
    group.commit()
    assert group.wait_for_convergence().name == "a"
    return group


def restart(group, name, disk=None):
    group.crash(name)
    return group.start(name, disk=disk)[name].replica


@pytest.mark.parametrize(("missing", "restarted"), [("e", "ab"), ("a", "bc"), ("de", "a"), ("ab", "c"), ("de", "abc")])
def test_restarts_on_intact_disks_need_no_missing_replica(missing, restarted):
    group = start_group(5)
    group.crash(*missing)
    group.commit(20, size=400)
    group.crash(*restarted)
    group.start(*restarted).run_for(1000)
    assert group.find_leader()
    group.commit()
    group.start(*missing).check_final_state()


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_old_disk_waits_for_the_only_copy_through_repeated_restarts(is_disk_empty):
    group = start_group()
    command = lose_second_copy(group, is_disk_empty)
    assert group["c"].replica.is_voter and not group["b"].replica.is_voter
    assert not group.run_until(group.find_leader, 3000)
    restart(group, "b")
    assert not group.run_until(group.find_leader, 3000)
    group.start("a").check_final_state()
    assert command in group["c"].machine.commands


def test_rejected_record_is_deleted():
    group = start_group()
    group.isolate("c")
    current_disk = group.disks["c"]
    assert not restart(group, "c", MemoryDisk()).is_voter
    assert not restart(group, "c", current_disk).is_voter


@pytest.mark.parametrize("forgotten_vote", [Vote(7), Vote(6, "b")])
def test_disk_that_lacks_only_the_vote_is_rejected(forgotten_vote):
    group = start_group()
    group.isolate("c")
    group["c"].replica.log.save_vote(forgotten_vote)
    group.run_for(10)
    old_disk = group.disks["c"].clone()
    group["c"].replica.log.save_vote(Vote(7, "b"))
    group.run_for(10)
    assert restart(group, "c").is_voter
    assert not restart(group, "c", old_disk).is_voter


def test_diverged_disk_with_a_longer_log_and_the_current_vote_is_rejected():
    group = start_group()
    group.isolate("a")
    for _ in range(10):
        group.propose(group["a"])
        group.run_for(10)
    diverged_disk, diverged_index = group.disks["a"].clone(), group["a"].replica.log.durable_index
    group.wait_until(lambda: group.find_leader() not in (None, group["a"]))
    group.commit()
    group.cut_links.clear()
    group.wait_for_convergence()
    assert group["a"].replica.log.last_index < diverged_index
    diverged_disk.files["vote"] = group.disks["a"].files["vote"]
    assert not restart(group, "a", diverged_disk).is_voter
    group.check_final_state()


@pytest.mark.parametrize("command_count", [1, 5])
@pytest.mark.parametrize("damaged_names", ["abc", "ab"])
def test_log_tail_that_a_majority_has_lost_stops_the_group_until_it_is_forced(damaged_names, command_count):
    group = Group(3, limits=replace(SMALL_LIMITS, snapshot_interval_bytes=1 << 30)).keep_voter_records().start()
    group.commit()
    group.run_for(1000)
    if "c" not in damaged_names:
        group.crash("c")
    sizes = {name: {file: len(content) for file, content in group.disks[name].files.items()} for name in damaged_names}
    for name in damaged_names:
        group[name].storage.records.write = lambda _: None
    group.commit(command_count)
    group.run_for(10)
    group.crash()
    for name in damaged_names:
        for file, content in group.disks[name].files.items():
            if file.startswith("log-"):
                size = sizes[name].get(file, 0)
                content[size:] = bytes(len(content) - size)
    # The second start has no records, so the superblocks must show the loss.
    for _ in range(2):
        assert not group.start().run_until(group.find_leader, 3000)
        group.crash()
        group.keep_voter_records()
    assert back_up_disks(group.disks) is None
    group.digests.clear()
    assert group.start().force_recovery()
    assert group.wait_for_convergence().machine.commands == list(group.acknowledged)[:1]


def test_half_filled_disk_has_no_record():
    group = start_group()
    group.commit(40, size=400)
    restart(group, "c", MemoryDisk())
    group.wait_until(lambda: group["c"].replica.transferred_index)
    assert not restart(group, "c").is_voter
    group.check_final_state()
    assert restart(group, "c").is_voter


def test_log_names_the_remedy_when_reboots_have_taken_the_majority(caplog):
    group = start_group()
    group.crash("a", "b")
    group.voter_records["b"].clear()
    with caplog.at_level(logging.WARNING):
        group.start("b").run_for(8000)
    (message,) = [message for message in caplog.messages if message.startswith("c has no leader")]
    assert "1 of the 2 voters" in message and "b cannot vote" in message and "qlease cluster start-node a" in message


def test_no_acknowledged_command_is_lost():
    runs = [VoterRecordRun(seed) for seed in range(40)]
    assert all(run.run().acknowledged for run in runs)
    assert sum(run.resumed_count for run in runs) > 24 and sum(run.rejected_count for run in runs) > 24


@pytest.mark.parametrize("record_class", [TrustsAnyDisk, IgnoresEntries])
def test_planted_defect_is_detected(record_class):
    assert find_safety_violation(VoterRecordRun(seed, record_class) for seed in range(200))
