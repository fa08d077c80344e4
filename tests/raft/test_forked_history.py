"""A restore or a forced recovery abandons a history, of which a replica may return later."""

import contextlib
from unittest.mock import patch

import msgspec
import pytest

from qlease.protocol.node import Kind, encode_payload
from qlease.raft.messages import Append, VoteRequest
from qlease.storage.encoding import ForeignHistoryError, StorageError
from tests.raft.harness import Group


def restart_group(group):
    group.crash()
    group.run_for(1000)
    group.start().wait_for_convergence()


def fork_history(size, abandoned_count, new_count, restart_count):
    """Return a restored group, its last command, and a disk of `a` from between the backup and the restore."""
    group = Group(size, preferred_leader="a").start()
    group.commit(5)
    group.wait_for_convergence()
    backup = {name: disk.clone() for name, disk in group.disks.items()}
    for _ in range(restart_count):
        restart_group(group)
    group.commit(abandoned_count, 200)
    group.run_for(100)
    group.crash()
    abandoned_disk, group.disks = group.disks["a"], backup
    group.digests, group.leaders, group.acknowledged = {}, {}, {}
    group.run_for(60_000)
    command = group.start().commit(new_count, 200)
    group.wait_for_convergence()
    return group, command, abandoned_disk


@pytest.mark.parametrize("is_cold_start", [False, True])
@pytest.mark.parametrize("restart_count", [0, 3])
@pytest.mark.parametrize(("abandoned_count", "new_count"), [(3, 3), (200, 3), (3, 200), (200, 200), (100, 400)])
@pytest.mark.parametrize("size", [3, 5])
def test_replica_from_before_a_restore_stops_and_changes_nothing(
    size, abandoned_count, new_count, restart_count, is_cold_start
):
    group, command, abandoned_disk = fork_history(size, abandoned_count, new_count, restart_count)
    group.crash("a")
    group.commit(2)
    if is_cold_start:
        group.crash()
        group.start(*group.names[1:])
    # That replica replays its own entries, which differ from the group's.
    with patch.object(group, "check_entry"), pytest.raises(StorageError, match=r"^a has committed other entries than"):
        group.start("a", disk=abandoned_disk).run_for(3000)
    group.crash("a")
    del group.disks["a"]
    group.start("a").check_final_state()
    assert command in group["a"].machine.commands


def test_replica_of_an_abandoned_history_rejoins_a_running_leader_once_it_is_emptied():
    group, command, abandoned_disk = fork_history(3, 3, 3, 0)
    group.crash("a")
    group.commit()
    with patch.object(group, "check_entry"), pytest.raises(StorageError):
        group.start("a", disk=abandoned_disk).run_for(3000)
    group.crash("a")
    del group.disks["a"]
    # A replica that hears the leader does not campaign.
    group.drop_filter = lambda sender, _, message: sender == "a" and isinstance(message, VoteRequest)
    assert group.start("a").run_until(lambda: command in group["a"].machine.commands, 3000)


def test_replica_from_before_the_backup_catches_up():
    group = Group(3).start()
    group.commit(3)
    old_disk = group.disks["c"].clone()
    group.commit(200, 200)
    restart_group(group)
    command = group.commit(200, 200)
    group.crash("c")
    group.start("c", disk=old_disk).check_final_state()
    assert command in group["c"].machine.commands


def write_uncommitted_entries(group, restart_count, entry_count):
    """Let `a` lead `restart_count` terms without a commit, and store `entry_count` entries in the last."""
    group.drop_filter = lambda sender, _, message: isinstance(message, Append)
    for _ in range(restart_count):
        group.crash()
        log = group.start()["a"].replica.log
        group.wait_until(lambda log=log, index=log.last_index: log.durable_index > index)
    for _ in range(entry_count):
        log.append(log.get_entry(log.last_index))
    group["a"].run(log.write)
    group.run_for(20)
    group.crash()
    group.drop_filter = lambda *_: False


@pytest.mark.parametrize("is_cold_start", [False, True])
@pytest.mark.parametrize("is_abandoned_log_newer", [False, True])
@pytest.mark.parametrize(("abandoned_term_count", "new_term_count"), [(1, 1), (3, 1), (1, 3), (3, 2)])
@pytest.mark.parametrize("entry_count", [2, 50])
def test_abandoned_log_without_a_later_commit_changes_nothing(
    entry_count, abandoned_term_count, new_term_count, is_abandoned_log_newer, is_cold_start
):
    group = Group(3, preferred_leader="a").start()
    group.commit(2)
    group.wait_for_convergence()
    group.crash()
    backup, branches = group.disks, {}
    for is_abandoned in (not is_abandoned_log_newer, is_abandoned_log_newer):
        group.disks, group.leaders = {name: disk.clone() for name, disk in backup.items()}, {}
        group.run_for(60_000)
        if is_abandoned:
            write_uncommitted_entries(group, abandoned_term_count, entry_count)
        for _ in range(0 if is_abandoned else new_term_count):
            command = group.start().commit(3)
            group.wait_for_convergence()
            group.crash()
        branches[is_abandoned] = group.disks
    group.disks, group.leaders = branches[False], {}
    if is_cold_start:
        group.start("b", "c")
    else:
        group.start().wait_for_convergence()
        group.crash("a")
    with contextlib.suppress(ForeignHistoryError):
        group.start("a", disk=branches[True]["a"]).run_for(3000)
    group.crash("a")
    del group.disks["a"]
    group.start("a").check_final_state()
    assert command in group["a"].machine.commands


@pytest.mark.parametrize("time_offset_ns", [-1, 1])
@pytest.mark.parametrize(
    ("start_offset", "last_offset", "has_conflict"),
    [(None, -1, True), (None, 0, True), (-1, 1, True), (0, 1, True), (1, 1, False)],
)
def test_candidate_of_a_later_term_conflicts_only_if_it_lacks_the_last_commit(
    start_offset, last_offset, has_conflict, time_offset_ns
):
    """The offsets of that term's first and last entry are relative to the voter's commit index."""
    group = Group(3).start()
    group.commit()
    group.wait_for_convergence()
    history = group["a"].replica.history.summarize()
    group.commit(5)
    group.run_for(200)
    replica = group["b"].replica
    term, commit = replica.term + 2, replica.log.get_position(replica.log.commit_index)
    if start_offset is not None:
        start = (commit.index + start_offset, commit.time_ns + time_offset_ns, term)
        starts = msgspec.msgpack.encode([*msgspec.msgpack.decode(history.term_starts), start])
        history = msgspec.structs.replace(history, term_starts=starts)
    request = VoteRequest(term, 1, True, False, term, commit.index + last_offset, False, history)
    replica.handle_message("a", encode_payload(Kind.CONSENSUS, request))
    assert replica.list_conflicting_peers() == ["a"] * has_conflict
