"""A replica whose files need a repair that its disk rejects still takes part in a cold start."""

import contextlib
import errno
import os
from unittest.mock import patch

import pytest

from qlease.cluster.checked_records import update_replica_superblock
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.encoding import StorageError
from qlease.storage.records import database
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.superblock import StartAction
from tests.cluster.harness import read_files
from tests.storage.damage_sweep import DiskGroup


def tear_log(directory):
    with max(directory.glob("log-*")).open("ab") as file:
        file.write(b"\xff" * 7)


def remove_database(directory):
    for path in directory.glob(f"{RECORDS_FILE}*"):
        path.unlink()


def corrupt_database(directory):
    remove_database(directory)
    (directory / RECORDS_FILE).write_bytes(b"not a database" * 100)


DAMAGE = {
    "torn log": tear_log,
    "torn segment": lambda directory: (directory / "log-000000999999").write_bytes(b"\xff"),
    "torn detached segment": lambda directory: (directory / "detached-000000000000000").write_bytes(b"\xff"),
    "corrupt snapshot": lambda directory: (directory / "snapshot").write_bytes(b"corrupt"),
    "corrupt database": corrupt_database,
    "marked database": lambda directory: update_replica_superblock(directory, has_corrupt_records=True),
    "missing database": remove_database,
    "missing index": lambda directory: (directory / f"{RECORDS_FILE}-shm").unlink(),
}


@contextlib.contextmanager
def reject_writes(directory):
    def guard_function(function, is_write=lambda *_: True):
        def call_function(path, *arguments, **options):
            if str(path).startswith(str(directory)) and is_write(*arguments):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return function(path, *arguments, **options)

        return call_function

    with contextlib.ExitStack() as stack:
        for module, name in ((os, "truncate"), (os, "replace"), (os, "unlink"), (database, "connect_database")):
            stack.enter_context(patch.object(module, name, guard_function(getattr(module, name))))
        open_file = guard_function(os.open, lambda flags, *_: flags & os.O_ACCMODE != os.O_RDONLY)
        stack.enter_context(patch.object(os, "open", open_file))
        yield


@pytest.mark.parametrize("damage", DAMAGE)
def test_cold_start_beside_an_unwritable_replica_that_needs_a_repair(tmp_path, damage):
    with DiskGroup(tmp_path) as group:
        group.start().commit(60)
        group.reboot()
        DAMAGE[damage](tmp_path / "a")
        files = read_files(tmp_path / "a")
        with reject_writes(tmp_path / "a"):
            group.start().commit(3)
            group.run_for(2000)
        assert len(group.acknowledged) == 63 and read_files(tmp_path / "a") == files
        with pytest.raises(StorageError, match="writable again"):
            group.run_for(2000)
        group.crash("a")
        group.start("a").check_final_state()


@pytest.mark.parametrize("damage", ["torn log", "corrupt database"])
def test_unwritable_replica_supports_no_leader_that_lacks_its_entries(tmp_path, damage):
    with DiskGroup(tmp_path) as group:
        group.start().commit(60)
        group.crash("b", "c")
        old_files = read_files(tmp_path / "b")
        group.start("b").commit(5)
        group.reboot()
        for path in (tmp_path / "b").iterdir():
            path.unlink()
        for path, content in old_files.items():
            path.write_bytes(content)
        DAMAGE[damage](tmp_path / "a")
        with reject_writes(tmp_path / "a"):
            assert len(group.start().wait_for_leader().machine.commands) == 65


def test_forced_start_on_an_unwritable_disk_fails(tmp_path):
    update_replica_superblock(tmp_path, start_action=StartAction.SALVAGE)
    with reject_writes(tmp_path), pytest.raises(StorageError, match="which a forced recovery needs"):
        DiskStorage(tmp_path, [].append)
