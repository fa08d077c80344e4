"""A read error says nothing about a file's content, so it must neither destroy nor shorten a log."""

import errno

import pytest

from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.quarantine import preserve_quarantined_files, quarantine_files
from tests.raft.harness import Group


def stop_after_commits(command_count):
    group = Group().start()
    group.commit(command_count)
    group.wait_for_convergence()
    group.crash()
    return group


def fail_reads(monkeypatch, disk, name_part):
    def read_file(name):
        if name_part in name and name in disk.files:
            raise OSError(errno.EIO, "Input/output error")
        return MemoryDisk.read_file(disk, name)

    monkeypatch.setattr(disk, "read_file", read_file)


@pytest.mark.parametrize("force_recovery", [False, True])
@pytest.mark.parametrize(("command_count", "name_part"), [(2, "log-"), (60, "log-"), (60, "snapshot")])
def test_group_whose_files_were_unreadable_loses_nothing(monkeypatch, command_count, name_part, force_recovery):
    # Without records, as in the catalog, nothing else shows how long the log was.
    monkeypatch.setattr("qlease.storage.records.store.RecordStore.put_rows", lambda *_: None)
    group = stop_after_commits(command_count)
    with monkeypatch.context() as patch:
        for disk in group.disks.values():
            fail_reads(patch, disk, name_part)
        for _ in range(2):
            assert not group.start().run_until(group.find_leader, 2000)
            group.crash()
    group.start()
    assert not force_recovery or group.force_recovery()
    leader = group.wait_for_convergence()
    assert leader.machine.commands == list(group.acknowledged)


def test_minority_whose_log_is_unreadable_is_rebuilt_after_a_cold_start(monkeypatch):
    group = stop_after_commits(60)
    fail_reads(monkeypatch, group.disks["a"], "log-")
    group.start().check_final_state()
    group.run_for(100)
    assert not [name for name in group.disks["a"].files if name.startswith("damaged-")]


def lose_databases(group, names):
    for name in names:
        assert "log-000000000001" not in group.disks[name].files
        group.disks[name].database = MemoryDisk().database


@pytest.mark.parametrize("missed_count", [1, 2, 5])
def test_replica_that_is_behind_gets_the_entries_that_a_majority_has_quarantined(missed_count):
    group = stop_after_commits(60).start()
    group.wait_for_convergence()
    group.crash("c")
    command = group.commit(missed_count)
    group.crash()
    lose_databases(group, "ab")
    group.start().check_final_state()
    assert command in group["c"].machine.commands


def test_replica_that_is_too_far_behind_does_not_replace_the_logs_that_a_majority_has_quarantined():
    group = stop_after_commits(60).start()
    group.wait_for_convergence()
    group.crash("c")
    command = group.commit(100)
    group.crash()
    lose_databases(group, "ab")
    for _ in range(2):
        assert not group.start().run_until(group.find_leader, 3000)
        group.crash()
    for name in "ab":
        assert any(command in content for file, content in group.disks[name].files.items() if "damaged-" in file)


@pytest.mark.parametrize("names", ["a", "ab"])
def test_group_recovers_if_no_acknowledged_entry_is_only_in_logs_that_were_quarantined(names):
    group = stop_after_commits(60).start()
    leader = group.wait_for_convergence()
    assert leader.name == "a"
    group.isolate("a")
    group.propose(leader)
    group.run_for(20)
    group.crash()
    group.cut_links.clear()
    lose_databases(group, names)
    group.start().check_final_state()
    group.run_for(100)
    assert not [name for name in group.disks["a"].files if name.startswith("damaged-")]


def test_second_failure_does_not_replace_the_files_that_were_quarantined():
    disk = MemoryDisk()
    for content in (b"last copy", b"empty"):
        disk.write_file("records.sqlite", 0, content)
        quarantine_files(disk, ["records.sqlite"])
    assert disk.files == {"damaged-records.sqlite": b"last copy", "damaged-1-records.sqlite": b"empty"}
    disk.files["salvaged-records.sqlite"] = b"earlier recovery"
    preserve_quarantined_files(disk)
    assert sorted(map(bytes, disk.files.values())) == [b"earlier recovery", b"empty", b"last copy"]
