"""After a power failure under load, only the end marker tells a damaged log tail from a torn write."""

from dataclasses import replace
from random import Random

import pytest

from qlease.storage.encoding import Entry, EntryRun, Position
from qlease.storage.end_marker import END_MARKER_FILE
from qlease.storage.log_reader import list_segments
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from qlease.storage.superblock import Status
from tests.raft.disks import back_up_disks, change_superblock, survey_disk
from tests.raft.harness import Group
from tests.raft.recovery_faults import iterate_payloads
from tests.raft.test_corrupt_logs import UNCOMPACTED, store_no_records  # noqa: F401

LIMITS = replace(UNCOMPACTED, segment_bytes=1 << 20)
DAMAGES = {
    "flipped bit": lambda tail: tail[:-1] + bytes([tail[-1] ^ 1]),
    "zeros": lambda tail: bytes(len(tail)),
    "truncation": lambda tail: b"",
}


def cut_power_after_commit(size):
    """The last entry is acknowledged, and no file shows its commit."""
    group = Group(size, limits=LIMITS).start()
    group.commit(10)
    group.wait_for_convergence()
    group.commit()
    group.crash()
    return group


def damage_tail(disk, damage, frame_count):
    content = disk.files[list_segments(disk)[-1]]
    start = list(iterate_payloads(content))[-frame_count][0].start
    content[start:] = DAMAGES[damage](content[start:])


@pytest.mark.parametrize("frame_count", [1, 4])
@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("size", [3, 5])
def test_tail_that_every_replica_has_lost_stops_the_group_and_its_backup(size, damage, frame_count):
    group = cut_power_after_commit(size)
    for disk in group.disks.values():
        damage_tail(disk, damage, frame_count)
    assert back_up_disks(group.disks) is None
    for _ in range(2):
        assert not group.start().run_until(group.find_leader, 3000)
        group.crash()
    group.digests, group.acknowledged = {}, {}
    assert group.start().force_recovery()
    group.commit()
    group.crash()
    assert group.start().wait_for_convergence()


@pytest.mark.parametrize("damage", DAMAGES)
def test_tail_that_one_replica_still_has_is_recovered(damage):
    group = cut_power_after_commit(3)
    for name in sorted(group.names, key=lambda name: survey_disk(group.disks[name]).log_end)[:-1]:
        damage_tail(group.disks[name], damage, 2)
    assert group.start().wait_for_convergence().machine.commands == list(group.acknowledged)


class StorageDriver:
    def __init__(self, disk=None):
        if disk is None:
            change_superblock(disk := MemoryDisk(), status=Status.MEMBER, history_id=7)
        self.disk, self.callbacks = disk, []
        self.storage = MemoryStorage(self.callbacks.append, disk)
        self.log = self.storage.log

    def append_entries(self, *terms):
        for term in terms:
            self.log.append(Entry(term, 0, [b"command"]))
        self.log.write()

    def run_jobs(self):
        while self.callbacks:
            self.callbacks.pop(0)()
            self.storage.advance(0)


def test_lost_detached_entries_are_shown():
    driver = StorageDriver()
    driver.log.detached.append(EntryRun((1, 50), [Entry(1, 0, [b"command"])], 50), 1, 1 << 20, lambda: None)
    driver.run_jobs()
    driver.disk.remove_file("detached-000000000000000")
    assert survey_disk(driver.disk).copy.lost_end == (1, 51)


def test_start_marks_an_entry_whose_write_had_ended_before_the_crash():
    driver = StorageDriver()
    driver.append_entries(1)
    driver.run_jobs()
    driver.disk.remove_file(END_MARKER_FILE)
    StorageDriver(driver.disk)
    damage_tail(driver.disk, "truncation", 1)
    assert survey_disk(driver.disk).copy.lost_end == (1, 1)


@pytest.mark.parametrize("seed", range(30))
def test_crash_while_entries_of_an_earlier_term_replace_the_tail_shows_no_loss(seed):
    driver = StorageDriver()
    driver.append_entries(1, 3)
    driver.run_jobs()
    driver.log.truncate(1)
    driver.append_entries(2)
    assert survey_disk(driver.storage.crash(Random(seed))).copy.lost_end == (0, 0)


def test_log_that_a_snapshot_of_an_earlier_term_replaces_shows_no_loss():
    driver = StorageDriver()
    driver.append_entries(1, 3)
    driver.run_jobs()
    driver.log.adopt_snapshot(Position(2, 2))
    driver.run_jobs()
    assert survey_disk(driver.disk).copy.lost_end == (0, 0)
