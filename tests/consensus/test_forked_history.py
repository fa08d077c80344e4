"""A restore or a forced recovery abandons a history, of which a replica may return later."""

from unittest.mock import patch

import pytest

from qlease.consensus.encoding import StorageError
from qlease.consensus.messages import VoteRequest
from qlease.model.node import Kind, encode_payload
from tests.consensus.harness import Group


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


NEWER_ABANDONED_LOG = pytest.mark.xfail(
    reason="its request equals that of a candidate of this history", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    ("index_offset", "time_offset_ns"), [(-1, 1), (0, 1), (1, -1), pytest.param(1, 1, marks=NEWER_ABANDONED_LOG)]
)
def test_abandoned_candidate_is_recognized_although_it_has_stored_no_later_commit(index_offset, time_offset_ns):
    group = Group(3).start()
    group.commit()
    group.wait_for_convergence()
    shared_history = group["a"].replica.history.summarize()
    group.commit(5)
    group.run_for(200)
    replica = group["b"].replica
    term, index = replica.term + 2, replica.log.commit_index + index_offset
    time_ns = replica.history.summarize().commit_time_ns + time_offset_ns
    request = VoteRequest(term, 1, True, False, term, index, False, shared_history, time_ns)
    replica.handle_message("a", encode_payload(Kind.CONSENSUS, request))
    assert replica.list_conflicting_peers() == ["a"]
