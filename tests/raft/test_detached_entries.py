"""Voters that are far behind count toward a majority, and what they acknowledge is as safe as any other entry."""

from dataclasses import replace

import pytest

from qlease.raft.messages import DetachedAppend
from qlease.storage.memory_storage import MemoryDisk
from tests.raft.harness import SMALL_LIMITS, Group


def start_lagging_voters(seed=0):
    """Return a group in which a leads, and d and e need a transfer of several seconds."""
    group = Group(5, seed, replace(SMALL_LIMITS, transfer_bytes_per_second=10_000)).keep_voter_records().start()
    assert group.wait_for_convergence().name == "a"
    group.crash("d", "e")
    group.commit(300, 200)
    return group.start("d", "e")


def commit_detached_entries(seed=0):
    group = start_lagging_voters(seed)
    group.crash("b", "c")
    group.commit(20, 200)
    assert all(list_detached_files(group, name) for name in "de")
    return group


def list_detached_files(group, name):
    return [file_name for file_name in group.disks[name].list_files() if file_name.startswith("detached-")]


def test_majority_that_includes_voters_far_behind_commits_within_a_second():
    group = Group(5, limits=replace(SMALL_LIMITS, transfer_bytes_per_second=20_000)).keep_voter_records().start()
    group.wait_for_convergence()
    group.crash("d", "e")
    group.commit(300, 200)
    group.start("d", "e").crash("b", "c")
    command = group.propose(group["a"])
    assert group.run_until(lambda: command in group.acknowledged, 1000)


def test_detached_entries_are_removed_when_the_log_has_reached_them():
    group = commit_detached_entries()
    group.check_final_state()
    group.run_for(500)
    assert not list_detached_files(group, "d") + list_detached_files(group, "e")


def test_nothing_is_detached_while_a_current_majority_commits():
    group, sent_messages = start_lagging_voters(), []
    group.drop_filter = lambda sender, destination, message: sent_messages.append(message)
    group.commit(100)
    group.check_final_state()
    assert not any(isinstance(message, DetachedAppend) for message in sent_messages)


@pytest.mark.parametrize("seed", range(5))
def test_entries_survive_the_only_log_that_holds_them(seed):
    group = commit_detached_entries(seed)
    group.crash()
    group.start("b", "c", "d")
    group.wait_until(group.find_leader, 1000)
    group.start("e").start("a", disk=MemoryDisk())
    group.check_final_state()


def test_failover_does_not_detach_committed_entries_again():
    group = commit_detached_entries()
    byte_count = group["d"].replica.log.detached.durable_bytes
    group.crash("a")
    group.start("b").commit()
    assert byte_count < group["d"].replica.log.detached.durable_bytes < 1.2 * byte_count


@pytest.mark.parametrize("file_index", [0, 3, -1])
def test_replica_that_lost_detached_entries_does_not_vote(file_index):
    group = commit_detached_entries()
    group.crash()
    del group.disks["d"].files[list_detached_files(group, "d")[file_index]]
    group.start("b", "c", "d")
    assert not group.run_until(group.find_leader, 3000)
    group.start("e").check_final_state()


def test_forced_recovery_keeps_detached_entries_that_a_log_reaches():
    group = commit_detached_entries()
    group.crash()
    assert group.start("b", "d", "e").force_recovery()
    group.check_final_state()


def test_forced_recovery_is_not_blocked_by_detached_entries_that_no_log_reaches():
    group = commit_detached_entries()
    group.crash()
    assert group.start("d", "e").start("a", disk=MemoryDisk()).force_recovery()
    group.digests.clear()
    group.leaders.clear()
    assert group.run_until(group.find_leader, 3000)
