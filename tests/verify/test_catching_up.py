"""The audit of a replica that was stopped while it caught up."""

import contextlib

import pytest

from qlease.storage.detached_log import DetachedLog
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.encoding import Entry, EntryRun
from qlease.storage.end_marker import EndMarker
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.job_queue import JobQueue
from qlease.storage.log_reader import SNAPSHOT_FILE, list_segments
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.audit.replica_checks import read_replica
from qlease.verify.simulated_cluster import build_layout
from tests.raft.harness import Group
from tests.verify.harness import build_line_testbed, write_disk

LAYOUT = build_layout(build_line_testbed(2))


def test_detached_entries_count_as_stored(tmp_path):
    DiskStorage(directory := tmp_path / "ledger-0-c0", lambda _: None).close()
    with contextlib.closing(DiskFileSystem(directory)) as files:
        detached = DetachedLog(files, JobQueue(lambda job, _: job()), [], lambda: None, EndMarker(files, 0))
        detached.append(EntryRun((1, 10), [Entry(1, 0, [])] * 2, 10), 1, 1000, lambda: None)
    export = read_replica(directory, LAYOUT, False, False, tmp_path).export
    assert [index for index in range(1, 20) if export.has_entry(index)] == [11, 12]


@pytest.mark.parametrize("has_restart", [False, True])
def test_unfinished_transfer_is_no_damage_but_a_lost_log_is(tmp_path, has_restart):
    group, readings = Group().start(), []
    name = next(name for name in group.names if name != group.wait_for_convergence().name)
    group.crash(name)
    group.commit(60, size=500)
    group.start(name, disk=MemoryDisk())

    def read_disk():
        write_disk(group.disks[name], directory := tmp_path / str(len(readings)) / "catalog-c0")
        readings.append(read_replica(directory, LAYOUT, False, False, tmp_path))
        return readings[-1]

    group.wait_until(lambda: group[name].replica.transferred_index)
    if has_restart:
        group.crash(name)
        group.start(name)
    while not read_disk().is_intact_catalog:
        assert readings[-1].damage is None
        group.run_for(2)
    assert len(readings) > 1
    group.wait_for_convergence()
    group.run_for(100)
    for file_name in [*list_segments(group.disks[name]), SNAPSHOT_FILE]:
        group.disks[name].remove_file(file_name)
    assert "inconsistent" in read_disk().damage
