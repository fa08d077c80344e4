"""Changes of a group's members: scripted cases, seeded runs, and planted defects that show that those can fail."""

from dataclasses import replace

import msgspec
import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.quorum import is_majority
from qlease.raft.membership import Membership
from qlease.raft.messages import Append, TransferChunk, VoteRequest
from qlease.raft.replica import Replica
from qlease.storage.memory_storage import MemoryDisk
from tests.expected_failures import expect_failure
from tests.raft.changing_group import ChangingGroup
from tests.raft.disks import back_up_disks, restore_disk
from tests.raft.harness import SMALL_LIMITS
from tests.raft.membership_faults import FIRST_LEARNER_PARTITION_SEED, create_run
from tests.raft.random_faults import find_safety_violation


def start_group(size=3, command_count=3, **options):
    group = ChangingGroup(size, preferred_leader="a", **options).keep_voter_records().start()
    group.commit(command_count, size=300)
    group.wait_for_convergence()
    return group


def finish_change(group):
    group.wait_until(group.is_settled)
    group.retire_members()
    group.commit()
    group.check_final_state()


def reboot(group, *names):
    """Cut the power of every host, and start those of `names`."""
    group.crash(tear=True)
    group.keep_voter_records().run_for(100)
    return group.start(*names)


def drop_appends_to(*names):
    return lambda _, destination, message: destination in names and isinstance(message, Append)


def test_member_and_its_replacement_share_one_vote():
    voters = ["a", "b", "c", "cr1"]
    assert is_majority(["a", "b"], voters) and is_majority(["a", "c", "cr1"], voters)
    assert not any(is_majority(names, voters) for names in (["a", "c"], ["a", "cr1"], ["c", "cr1"], ["a", "z"]))


@pytest.mark.parametrize("sizes", [(3, 5, 3), (5, 3, 7, 5)])
def test_group_grows_and_shrinks_with_short_gaps_between_commits(sizes):
    group = start_group(sizes[0], command_count=40)
    for size in sizes[1:]:
        group.change_members(size)
        while not group.is_settled():
            start_ns = group.now_ns
            group.commit()
            assert group.now_ns - start_ns < 50 * MILLISECOND
        finish_change(group)
        assert len(group.names) == size


def test_every_member_is_replaced_including_the_leader():
    group = start_group()
    group.change_members(replaced="abc")
    finish_change(group)
    assert set(reboot(group).wait_for_convergence().replica.voters) == {"ar1", "br1", "cr1"}


def test_outgoing_leader_hands_over_before_its_replacement_runs():
    group = start_group()
    group.add_target(group.build_target(replaced="a"))
    group.publish_target()
    group.run_for(10_000)
    assert group.find_leader().name != "a" and len(group.leaders) == 2
    assert group.find_leader().replica.describe_membership().unreachable == ("ar1",)


def test_learner_counts_toward_no_majority():
    group = start_group()
    group.drop_filter = drop_appends_to("e")
    group.change_members(5)
    group.wait_until(lambda: "d" in group["a"].replica.voters)
    group.crash("b", "c")
    group.drop_filter = None
    command = group.propose(group["a"])
    group.run_for(2000)
    assert command not in group.acknowledged and "e" not in group["a"].replica.voters


def test_voter_stays_until_its_replacement_has_caught_up():
    group = start_group()
    group.add_target(group.build_target(replaced="c"))
    group.publish_target()
    group.run_for(2000)
    status = group["a"].replica.describe_membership()
    assert (status.voters, status.learners, status.is_settled) == (("a", "b", "c"), ("cr1",), False)
    finish_change(group.start("cr1"))


def test_removal_that_would_leave_no_running_majority_waits():
    group = start_group(5)
    group.crash("b", "c")
    group.run_for(1000)
    group.change_members(3)
    group.run_for(2000)
    group.commit()
    assert len(group["a"].replica.voters) == 5
    finish_change(group.start("b", "c"))


def test_next_leader_finishes_a_change_of_which_only_the_log_tells_it():
    group = start_group()
    group.add_target(group.build_target(5))
    group.publish_target("a")
    group.wait_until(lambda: group["b"].replica.membership.committed_configuration.learners)
    group.crash("a")
    group.start("d", "e").wait_until(group.is_settled)
    assert group.versions["b"] == group.versions["c"] == 0


def test_transfer_to_a_learner_is_throttled():
    group = start_group(command_count=200, limits=replace(SMALL_LIMITS, transfer_bytes_per_second=400_000))
    chunks = []

    def record_chunk(_, destination, message):
        if isinstance(message, TransferChunk):
            chunks.append((group.now_ns, len(message.content)))

    group.drop_filter = record_chunk
    group.change_members(replaced="c")
    finish_change(group)
    byte_count = sum(size for _, size in chunks[:-1])
    assert byte_count > 50_000 and byte_count * SECOND / (chunks[-1][0] - chunks[0][0]) <= 50_000


def test_removed_member_that_returns_with_its_old_disk_is_fenced():
    group = start_group()
    group.crash("c")
    group.change_members(replaced="c")
    group.wait_until(group.is_settled)
    term = group.find_leader().replica.term
    group.start("c").run_for(2000)
    assert group.find_leader().replica.term == term
    assert "removed from its group" in group["c"].replica.recovery.find_wait_reason()
    assert not reboot(group, "c")["c"].replica.may_lead(group["c"].replica.log.end)


def test_old_configuration_elects_nobody_while_hosts_know_the_new_members():
    group = start_group()
    old_disks = {name: group.disks[name].clone() for name in "ab"}
    group.crash("c")
    group.change_members(5)
    group.wait_until(group.is_settled)
    group.commit()
    group.crash()
    group.disks |= old_disks
    group.keep_voter_records().start("a", "b", "c")
    assert not group.run_until(group.find_leader, 3000)
    finish_change(group.start("d", "e"))


def roll_back_founders():
    """Grow from three to seven, cut the power, and give the founders their earlier disks and maps."""
    group = start_group()
    old_disks = {name: group.disks[name].clone() for name in "abc"}
    digests = dict(group.digests)
    group.change_members(7)
    finish_change(group)
    group.commit(20)
    reboot(group).wait_for_convergence()
    group.crash()
    group.disks |= old_disks
    group.versions |= dict.fromkeys("abc", 0)
    # The founders reuse terms and indices.
    group.digests, group.leaders = digests, {}
    return group.keep_voter_records()


@expect_failure("their disks and maps equal those of a group that never grew", "not group.run_until")
def test_founders_that_are_rolled_back_with_their_maps_elect_nobody():
    group = roll_back_founders().start(*"abc")
    assert not group.run_until(group.find_leader, 3000)


@pytest.mark.parametrize("command_count", [1, 100])
def test_founders_that_are_rolled_back_with_their_maps_stop_when_a_later_member_campaigns(command_count):
    group = roll_back_founders()
    acknowledged = dict(group.acknowledged)
    group.start(*"abc").commit(command_count)
    group.wait_for_convergence()
    group.digests, group.acknowledged = {}, acknowledged
    group.unchecked_disks = [group.disks[name] for name in "abc"]
    group.start(*"defg").wait_until(lambda: not group.find_leader(), 1000)
    for _ in range(2):
        assert not group.run_until(group.find_leader, 3000)
        assert "empty directory" in group["a"].replica.recovery.find_wait_reason()
        group.crash(*"abc")
        group.start(*"abc")
    group.crash(*"abc")
    group.leaders = {}
    group.publish_target()
    for name in "abc":
        group.start(name, disk=MemoryDisk())
    group.check_final_state()


@pytest.mark.parametrize("has_later_snapshots", [False, True])
def test_founders_that_are_rolled_back_with_their_maps_stop_when_a_later_member_leads(has_later_snapshots):
    group = start_group()
    old_disks = {name: group.disks[name].clone() for name in "abc"}
    group.change_members(7)
    finish_change(group)
    group.crash(*"abc")
    group.commit(20)
    group.isolate(*"abc")
    group.disks |= old_disks
    group.versions |= dict.fromkeys("abc", 0)
    # The founders reuse terms and indices.
    group.unchecked_disks, group.check_leader = list(old_disks.values()), lambda _: None
    later_records = {name: group.voter_records[name] for name in "defg"}
    group.keep_voter_records().voter_records |= later_records
    group.start(*"abc")
    group.wait_until(lambda: any(group[name].replica.is_leader for name in "abc"))
    group.run_for(100)
    if has_later_snapshots:
        group.crash(*"abc")
        group.run_for(10_000)
        group.commit(60, size=300)
        for name in "defg":
            group.crash(name)
            group.start(name).run_for(1000)
        group.commit()
        group.start(*"abc")
    group.cut_links.clear()
    group.run_for(1000)
    for name in "abc":
        assert "empty directory" in (group[name].replica.recovery.find_wait_reason() or "")


def test_member_that_has_missed_the_growth_votes_for_a_later_member():
    group = start_group()
    group.crash("c")
    group.change_members(7)
    group.wait_until(group.is_settled)
    group.commit()
    group.versions["c"] = 0
    reboot(group, *"cdefg").run_for(1000)
    group.publish_target()
    finish_change(group.start("a", "b"))


def test_vote_request_keeps_the_field_positions_of_release_0_7_0():
    request = VoteRequest(1, 2, True, False, 3, 4, history_id=9, member_commit_ns=5)
    assert msgspec.to_builtins(request) == [0, 1, 2, True, False, 3, 4, False, 0, None, 9, 5]


def test_group_that_has_stored_no_commit_elects_a_leader_with_an_empty_replacement():
    group = ChangingGroup(3).start()
    group.wait_for_leader()
    group.crash()
    group.change_members(replaced="c")
    finish_change(group.start("a", "b", "c"))


def test_empty_replacements_found_no_new_group():
    group = start_group()
    group.crash()
    group.change_members(replaced="abc")
    assert not group.run_until(group.find_leader, 3000)
    finish_change(group.start("a", "b", "c"))


@pytest.mark.parametrize(("size", "lost_names"), [(3, "a"), (5, "e"), (5, "ab")])
def test_declaring_members_lost_restores_service_after_a_power_failure(size, lost_names):
    group = start_group(size)
    history_id = group["a"].storage.superblock.history_id
    group.retire_members(*lost_names)
    assert not reboot(group).run_until(group.find_leader, 3000)
    group.declare_lost(*lost_names)
    finish_change(group)
    # The removal is in the log, so the next start needs no declaration.
    assert reboot(group).wait_for_convergence().storage.superblock.history_id == history_id


def test_lost_member_counts_as_a_damaged_disk():
    group = start_group()
    group.retire_members("a")
    group.crash("b")
    group.disks["b"] = MemoryDisk()
    reboot(group).declare_lost("a")
    assert not group.run_until(group.find_leader, 3000)


def test_backup_during_a_change_is_complete_and_restores_to_other_members():
    group = start_group()
    group.add_target(group.build_target(7))
    group.publish_target()
    group.commit(3)
    group.crash()
    backup, commands = back_up_disks(group.disks)
    assert set(commands) == set(group.acknowledged)
    restored = ChangingGroup(5)
    for index, name in enumerate(restored.names):
        restored.start(name, disk=restore_disk(backup, 10 + index, history_id=9))
    restored.wait_until(restored.is_settled)
    assert restored.wait_for_convergence().machine.commands == commands


def test_forced_recovery_during_a_change_begins_with_the_named_members():
    group = start_group(5)
    group.change_members(3)
    group.wait_until(lambda: len(group["b"].replica.voters) == 4)
    group.retire_members("d", "e")
    reboot(group, "a", "b")
    assert group.force_recovery()
    finish_change(group.start("c", disk=MemoryDisk()))


def test_target_with_two_members_in_one_failure_domain_is_refused():
    with pytest.raises(ValueError, match="distinct failure domains"):
        Membership(None, ["a", "b", "br1"], None)


@pytest.mark.parametrize("first_seed", range(0, 28, 7))
def test_no_acknowledged_command_is_lost_while_members_change(first_seed):
    for seed in range(first_seed, first_seed + 7):
        assert create_run(seed).run().acknowledged


def commit_beside_learners():
    """Cut the leader and its learners off from the voters. Return whether it still acknowledges a command."""
    group = start_group()
    group.change_members(5)
    group.wait_until(lambda: group["d"].replica.is_voter and group["e"].replica.is_voter)
    assert group["a"].replica.membership.configuration.learners
    group.isolate("b", "c")
    command = group.propose(group["a"])
    return group.run_until(lambda: command in group.acknowledged, 100)


def test_learners_complete_no_majority(monkeypatch):
    assert not commit_beside_learners()
    monkeypatch.setattr(Replica, "has_quorum", lambda self, names: 2 * len(names) > len(self.voters))
    assert commit_beside_learners()


def test_random_runs_detect_a_majority_that_includes_learners(monkeypatch):
    seeds = range(FIRST_LEARNER_PARTITION_SEED, FIRST_LEARNER_PARTITION_SEED + 40)
    assert all(create_run(seed).run().acknowledged for seed in seeds[:4])
    monkeypatch.setattr(Replica, "has_quorum", lambda self, names: 2 * len(names) > len(self.voters))
    assert find_safety_violation(map(create_run, seeds))
