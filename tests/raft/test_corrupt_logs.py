"""Corruption is told from a torn write, and an entry that is intact on any replica is recovered."""

from dataclasses import replace
from random import Random

import pytest

from qlease.model.errors import ConflictError
from qlease.protocol.copies import DiskCopy
from qlease.protocol.quorum import proves_complete
from qlease.storage.encoding import FILE_HEADER, Entry, LogFrame, encode_frame
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from tests.raft.disks import back_up_disks
from tests.raft.harness import SMALL_LIMITS, Group
from tests.raft.recovery_faults import iterate_payloads, list_named_commands

UNCOMPACTED = replace(SMALL_LIMITS, snapshot_interval_bytes=1 << 30)


@pytest.fixture(autouse=True)
def store_no_records(monkeypatch):
    """As in the catalog, only the log and the superblock then show what was committed."""
    monkeypatch.setattr("qlease.storage.records.store.RecordStore.put_rows", lambda *_: None)


def stop_after_commits(size=3, limits=UNCOMPACTED):
    group = Group(size, limits=limits).start()
    for _ in range(30):
        group.commit()
        group.wait_for_convergence()
    group.run_for(200)
    group.crash()
    return group


def corrupt_frame(disk, number, random):
    """Flip one bit anywhere in the frame that has the command `number`."""
    for name in disk.list_files():
        for span, payload in iterate_payloads(disk.files[name]) if name.startswith("log-") else ():
            if b"command-%d" % number in list_named_commands(payload):
                disk.files[name][random.randrange(span.start, span.stop)] ^= 1 << random.randrange(8)
                return
    raise AssertionError(f"no frame has command {number}")


@pytest.mark.parametrize("seed", range(20))
def test_entries_that_are_each_intact_on_some_replica_are_all_recovered(seed):
    random, group = Random(seed), stop_after_commits(3 + 2 * (seed % 2))
    for number in sorted(random.sample(range(30), 6), reverse=True):
        for name in random.sample(group.names, len(group.names) - 1):
            corrupt_frame(group.disks[name], number, random)
    assert group.start().wait_for_convergence().machine.commands == list(group.acknowledged)
    group.run_for(100)
    assert not [name for disk in group.disks.values() for name in disk.files if name.startswith("damaged-")]


@pytest.mark.parametrize("number", [3, 28, 29])
def test_entry_that_is_corrupt_on_every_replica_stops_the_group_and_its_backup(number):
    group = stop_after_commits()
    for disk in group.disks.values():
        corrupt_frame(disk, number, Random(number))
    assert back_up_disks(group.disks) is None
    for _ in range(2):
        assert not group.start().run_until(group.find_leader, 3000)
        group.crash()
    for disk in group.disks.values():
        assert len(list_named_commands(*disk.files.values()) & set(group.acknowledged)) >= 29


def test_forced_recovery_refuses_to_start_empty_until_the_directories_are_emptied():
    group = stop_after_commits(limits=SMALL_LIMITS)
    for disk in group.disks.values():
        disk.files.pop("log-000000000001", None)
        disk.corrupt_file(Random(0), "snapshot")
    for _ in range(2):
        with pytest.raises(ConflictError, match="would start empty"):
            group.start().force_recovery(may_become_empty=False)
        assert not group.run_until(group.find_leader, 1000)
        group.crash()
    group.disks, group.digests, group.leaders, group.marks_data = {}, {}, {}, True
    assert group.start().force_recovery(may_become_empty=False)
    assert not group.wait_for_convergence().machine.commands


def test_log_that_is_cut_short_on_every_replica_stops_the_group():
    group = stop_after_commits()
    for disk in group.disks.values():
        disk.remove_file(max(name for name in disk.files if name.startswith("log-")))
    assert not group.start().run_until(group.find_leader, 3000)


@pytest.mark.parametrize("tear", [lambda frame: frame[:-3], lambda frame: frame[:9] + bytes(len(frame) - 9)])
def test_write_that_is_torn_on_every_replica_needs_no_operator(tear):
    group = stop_after_commits()
    for disk in group.disks.values():
        disk.files[max(name for name in disk.files if name.startswith("log-"))] += tear(
            encode_frame(LogFrame(32, 31, [Entry(1, 0, [b"unacknowledged"])], 1))
        )
    assert group.start().wait_for_convergence().machine.commands == list(group.acknowledged)


def test_frame_inside_a_torn_command_is_no_entry():
    forged = encode_frame(LogFrame(2, 2, [Entry(1, 0, [b"forged"])], 1))
    frames = [LogFrame(1, 0, [Entry(1, 0, [])], 0, 77), LogFrame(2, 1, [Entry(1, 0, [forged + b"rest"])], 1, 77)]
    disk = MemoryDisk()
    disk.files["log-1"] = bytearray(FILE_HEADER + b"".join(map(encode_frame, frames))[:-4])
    storage = MemoryStorage([].append, disk)
    assert (storage.log.last_index, storage.fragments) == (1, [])


def test_corrupt_frame_that_the_snapshot_covers_costs_no_entry():
    group = stop_after_commits(limits=replace(SMALL_LIMITS, segment_bytes=1 << 20))
    last_index = MemoryStorage([].append, group.disks["a"].clone()).log.last_index
    corrupt_frame(group.disks["a"], 0, Random(0))
    assert group.start("a")["a"].replica.log.last_index == last_index


def test_commit_index_of_one_disk_and_lost_entry_of_another_refuse_a_deposed_leaders_longer_log():
    copies = {
        "a": DiskCopy((3, 43), committed=(3, 44), lost_end=(4, 46)),
        "b": DiskCopy((3, 50), committed=(3, 43)),
        "c": DiskCopy(committed=(1, 46)),
    }
    assert not proves_complete((3, 50), copies, "abc", "abc")
    assert proves_complete((3, 50), copies | {"c": DiskCopy((3, 44), committed=(3, 44))}, "abc", "abc")
