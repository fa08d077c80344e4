"""A restore or a forced recovery begins a history, which no replica of another one can join or change."""

import re
from dataclasses import replace
from random import Random

import msgspec
import pytest

from qlease.model.errors import ConflictError
from qlease.model.time_units import SECOND
from qlease.raft.messages import Append
from qlease.raft.recovery import find_restore_problem
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.superblock import SUPERBLOCK_FILES, Status
from tests.raft.disks import IS_OLDEST_ROW, back_up_disks, change_superblock, corrupt_database, restore_disk
from tests.raft.harness import SMALL_LIMITS, Group
from tests.raft.recovery_faults import RecoveryRun, list_named_commands


def back_up_group(group):
    group.wait_for_convergence()
    group.crash()
    return back_up_disks(group.disks)[0]


def restore_group(group, backup, names="abcde"):
    """With every member in `names`, do what a single machine does."""
    history_id = group.random.getrandbits(62) if set(names) >= set(group.names) else None
    group.disks = {name: restore_disk(backup, group.random.getrandbits(62), history_id) for name in names}
    group.digests, group.leaders, group.acknowledged = {}, {}, {}


def list_data_files(disk):
    return {name: content for name, content in disk.files.items() if name.startswith(("log-", "snapshot"))}


@pytest.mark.parametrize("wall_clock_step_s", [60, -3600])
@pytest.mark.parametrize("is_cold_start", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize(
    ("term_count", "abandoned_count", "new_count"), [(0, 3, 3), (3, 100, 3), (0, 3, 100), (3, 50, 50)]
)
@pytest.mark.parametrize("size", [3, 5])
def test_replica_from_before_a_restore_waits_and_changes_nothing(
    size, term_count, abandoned_count, new_count, is_committed, is_cold_start, wall_clock_step_s
):
    group = Group(size, preferred_leader="a").start()
    group.commit(5)
    backup = back_up_group(group)
    for _ in range(term_count):
        back_up_group(group.start())
    leader = group.start().wait_for_convergence()
    group.drop_filter = lambda _, __, message: not is_committed and isinstance(message, Append)
    for _ in range(abandoned_count):
        group.propose(leader, 200)
        group.run_for(5)
    group.crash()
    abandoned_disk, group.drop_filter = group.disks["a"], None
    restore_group(group, backup)
    group.wall_offsets_ns = dict.fromkeys(group.names, wall_clock_step_s * SECOND)
    command = group.start().commit(new_count, 200)
    group.wait_for_convergence()
    group.crash("a")
    if is_cold_start:
        group.crash()
        group.start(*group.names[1:])
    group.unchecked_disks = [abandoned_disk]
    files = list_data_files(group.start("a", disk=abandoned_disk).disks["a"].clone())
    group.run_for(3000)
    assert "has committed other entries than" in group["a"].replica.recovery.find_wait_reason()
    assert list_named_commands(*files.values()) <= list_named_commands(*abandoned_disk.files.values())
    assert command not in group["a"].machine.commands
    group.crash("a")
    group.start("a", disk=MemoryDisk()).check_final_state()
    assert command in group["a"].machine.commands


def test_copy_that_had_lost_an_uncommitted_entry_serves_after_a_restore():
    group = Group(3).start()
    command = group.commit()
    change_superblock(backup := back_up_group(group), lost_end=(1, 50))
    restore_group(group, backup)
    assert command in group.start().wait_for_convergence().machine.commands


def test_replica_from_before_a_backup_catches_up():
    group = Group(3).start()
    group.commit(3)
    old_disk = group.disks["c"].clone()
    group.commit(100, 200)
    back_up_group(group)
    group.start().commit()
    group.crash("c")
    group.start("c", disk=old_disk).check_final_state()


@pytest.mark.parametrize("name", SUPERBLOCK_FILES)
def test_one_lost_superblock_is_written_again(name):
    group = Group(3).start()
    group.commit(3)
    group.crash("c")
    del group.disks["c"].files[name]
    group.start("c").check_final_state()
    assert len({bytes(group.disks["c"].files[name]) for name in SUPERBLOCK_FILES}) == 1


@pytest.mark.parametrize("names", ["c", "bc"])
def test_restored_replicas_wait_for_every_peer_and_then_fill_the_empty_ones(names):
    group = Group(3).start()
    command = group.commit(40)
    restore_group(group, back_up_group(group), names)
    assert not group.start("b", "c").run_until(group.find_leader, 3000)
    assert "a do not answer" in group["c"].replica.recovery.find_wait_reason()
    assert command in group.start("a").wait_for_convergence().machine.commands


@pytest.mark.parametrize("kept_from", ["the backup's history", "an earlier restore"])
def test_restored_replica_waits_beside_data_that_was_not_restored_with_it(kept_from):
    group = Group(3).start()
    group.commit(3)
    backup = back_up_group(group)
    if kept_from == "an earlier restore":
        restore_group(group, backup, "a")
        back_up_group(group.start())
    kept_disk = group.disks["a"]
    restore_group(group, backup, "b")
    assert not group.start("a", disk=kept_disk).start("b", "c").run_until(group.find_leader, 3000)
    assert "a hold data that was not restored" in group["b"].replica.recovery.find_wait_reason()


def test_restored_replica_waits_for_a_group_that_was_left_out():
    group = Group(3).start()
    group.commit()
    restore_group(group, back_up_group(group), "a")
    restored, empty = group.start("a", "b").query_recovery_statuses().values()
    groups = [["ledger-0-c0"], ["catalog-c0"]]
    problem = find_restore_problem("ledger-0-c0", groups, {"ledger-0-c0": restored, "catalog-c0": empty})
    assert "no running replica of catalog was restored" in problem
    assert find_restore_problem("ledger-0-c0", groups, {"ledger-0-c0": restored, "catalog-c0": restored}) is None


@pytest.mark.parametrize(
    ("shard_versions", "is_refused"),
    [((1, 2), False), ((0, 1), False), ((), False), ((2, 2), True), ((1, 3), True), ((0, 3), True)],
)
def test_restored_catalog_waits_if_the_backup_of_a_shard_has_a_later_layout(shard_versions, is_refused):
    group = Group(3).start()
    group.commit()
    restore_group(group, back_up_group(group), "a")
    restored = group.start("a").query_recovery_statuses()["a"]
    reports = {
        "catalog-c0": msgspec.structs.replace(restored, layout_versions=(1, 2)),
        "ledger-0-c0": msgspec.structs.replace(restored, layout_versions=shard_versions),
    }
    groups = [[name] for name in reports]
    assert (find_restore_problem("catalog-c0", groups, reports) is not None) == is_refused
    assert find_restore_problem("ledger-0-c0", groups, reports) is None


@pytest.mark.parametrize("is_same_restore", [False, True])
def test_restored_replica_that_starts_late_counts_only_the_groups_of_its_own_restore(is_same_restore):
    group = Group(3).start()
    group.commit()
    restore_group(group, back_up_group(group), "a")
    restored = group.start("a").query_recovery_statuses()["a"]
    member_ids = (7, restored.member_id if is_same_restore else 8)
    serving = msgspec.structs.replace(restored, status=Status.MEMBER, member_id=7, restored_member_ids=member_ids)
    reports = {"ledger-0-c0": restored, "catalog-c0": serving}
    assert (find_restore_problem("ledger-0-c0", [[name] for name in reports], reports) is None) == is_same_restore


def test_single_disk_beside_empty_ones_serves_only_if_forced():
    group = Group(3).start()
    command = group.commit(3)
    back_up_group(group)
    group.disks = {"a": group.disks["a"]}
    assert not group.start().run_until(group.find_leader, 3000)
    assert group.force_recovery()
    assert command in group.wait_for_convergence().machine.commands


@pytest.mark.parametrize("best_name", "abd")
def test_forced_recovery_continues_from_the_most_recent_running_log(best_name):
    group = Group(5, preferred_leader="a").start()
    group.commit()
    group.wait_for_convergence()
    old_disks = {name: disk.clone() for name, disk in group.disks.items()}
    command = group.commit(40)
    back_up_group(group)
    group.disks = old_disks | {best_name: group.disks[best_name]}
    assert group.keep_voter_records().start(*"abcd").force_recovery()
    # Its successor must have the same log.
    group.crash(best_name)
    assert not group.run_until(
        lambda: group.find_leader() and command not in group.find_leader().machine.commands, 2000
    )
    assert command in group.start(best_name).wait_for_convergence().machine.commands


def test_forced_recovery_needs_a_majority():
    group = Group(5).start()
    back_up_group(group)
    with pytest.raises(ConflictError, match="needs a majority: start c or d or e"):
        group.start("a", "b").force_recovery()


@pytest.mark.parametrize(("is_most_recent", "running_names"), [(False, "abcd"), (True, "abcd"), (False, "abc")])
def test_forced_recovery_skips_a_full_disk_unless_it_needs_its_log_or_its_vote(is_most_recent, running_names):
    group = Group(5, preferred_leader="a").start()
    group.commit()
    leader = group.wait_for_convergence()
    if is_most_recent:
        group.isolate("a")
        group.propose(leader)
    group.run_for(20)
    group.crash()
    group.cut_links = {("a", name) for name in group.names}
    group.disks["a"].is_full = True
    group.start(*running_names)
    if is_most_recent or running_names == "abc":
        with pytest.raises(ConflictError, match="the disks of a reject writes"):
            group.force_recovery()
    else:
        assert group.force_recovery() and group.commit()


def test_forced_recovery_refuses_replicas_of_two_histories():
    group = Group(5).start()
    group.commit()
    backup, abandoned_disk = back_up_group(group), group.disks["a"]
    restore_group(group, backup)
    back_up_group(group.start())
    group.unchecked_disks = [abandoned_disk]
    with pytest.raises(ConflictError, match="are of two histories"):
        group.start("a", disk=abandoned_disk).start("b", "c").force_recovery()


def test_forced_recovery_serves_the_records_beyond_an_entry_that_every_log_has_lost():
    group = Group(3, limits=replace(SMALL_LIMITS, snapshot_interval_bytes=1 << 30)).start()
    group.commit(20)
    group.run_for(100)
    expected = {key: value for key, _, value in group["a"].storage.records.scan("item/", None, None, 100)}
    back_up_group(group)
    for disk in group.disks.values():
        disk.files["log-000000000001"][200] ^= 1
    group.unchecked_disks = list(group.disks.values())
    assert group.start().force_recovery()
    group.wait_for_convergence()
    for name in group.names:
        assert {key: value for key, _, value in group[name].storage.records.scan("item/", None, None, 100)} == expected
        kept_names = {re.sub(r"^salvaged-\d+-", "salvaged-", file) for file in group.disks[name].files}
        assert {"salvaged-records.sqlite", "salvaged-log-000000000001"} <= kept_names


@pytest.mark.parametrize("round_count", range(76, 84))
def test_interrupted_forced_recovery_is_finished_by_repeating_it(round_count):
    group = Group(3).start()
    command = group.commit(60)
    back_up_group(group)
    for disk in group.disks.values():
        corrupt_database(disk, Random(round_count))
    group.start().force_recovery(round_count)
    if not group.run_until(group.find_leader, 2000):
        assert group.force_recovery()
    assert command in group.wait_for_leader().machine.commands
    assert group.find_leader().storage.superblock.status == Status.MEMBER


def test_backup_is_refused_if_only_detached_entries_and_an_old_disk_would_vouch_for_it():
    group = Group(3, limits=replace(SMALL_LIMITS, transfer_bytes_per_second=10_000)).keep_voter_records().start()
    group.wait_for_convergence()
    old_disk = group.disks["a"].clone()
    group.crash("b")
    group.commit(300, 200)
    group.crash("c")
    command = group.start("b").commit()
    group.crash()
    assert command in back_up_disks(group.disks)[1]
    assert back_up_disks(group.disks | {"a": old_disk}) is None
    assert command in group.start("a", disk=old_disk).start("b", "c").wait_for_leader().machine.commands


@pytest.mark.parametrize("first_seed", range(0, 40, 5))
def test_random_damage_backups_restores_and_forced_recoveries_lose_nothing_unnoticed(first_seed):
    for seed in range(first_seed, first_seed + 5):
        assert RecoveryRun(seed).run().acknowledged


@pytest.mark.parametrize("is_forced", [False, True])
def test_new_history_acknowledges_nothing_while_one_disk_has_its_first_log(is_forced):
    group = Group(3, limits=replace(SMALL_LIMITS, transfer_bytes_per_second=10_000)).keep_voter_records().start()
    group.commit(200, 200)
    restore_group(group, back_up_group(group), "a")
    if is_forced:
        assert group.start("a", "b").force_recovery()
    group.start(*sorted(set(group.names) - set(group.processes)))
    command = group.commit()
    group.crash()
    assert command in group.start("a", disk=MemoryDisk()).start("b", "c").wait_for_leader().machine.commands


def test_forced_recovery_replicates_a_survivor_whose_record_is_corrupt():
    group = Group(3).keep_voter_records().start()
    group.commit(200, 200)
    group.crash()
    with (database := group.disks["a"].database):
        query = f"UPDATE records SET value = x'00' WHERE {IS_OLDEST_ROW} RETURNING key"
        [(key,)] = database.execute(query).fetchall()
    group.start("a").start("b", disk=MemoryDisk()).start("c", disk=MemoryDisk())
    assert group.force_recovery()
    group.commit()
    group.wait_until(lambda: all(group[name].replica.is_voter for name in group.names))
    assert all(list(group[name].storage.records.corrupt_versions) == [key] for name in group.names)


def test_deposed_leaders_longer_log_is_refused_if_only_a_damaged_file_shows_the_term_of_a_commit():
    assert RecoveryRun(2455).run().acknowledged


def test_restored_copies_of_a_group_without_a_history_join_no_other():
    group = Group(3).start()
    command = group.commit()
    group.wait_for_convergence()
    group.crash()
    abandoned_disk, backup = group.disks["a"], MemoryDisk()
    change_superblock(backup, status=Status.MEMBER)
    restore_group(group, backup)
    group.unchecked_disks = [abandoned_disk]
    group.start("a", disk=abandoned_disk).start("b", "c").run_for(3000)
    assert command not in group["b"].machine.commands + group["c"].machine.commands
