"""A restored replica tells the replicas of its own restore from those of an earlier one."""

import asyncio
import shutil

import pytest

from qlease.cluster.backup.partial_restore import confirm_restore, mark_restore_pending, read_origin_report
from qlease.cluster.config import list_replicas
from qlease.cluster.options import build_local_config
from qlease.model.errors import UnavailableError
from tests.cluster.harness import OPTIONS

LAYOUT = build_local_config(OPTIONS, 2).layout


class SecondQueryError(Exception):
    pass


class ReplicaDirectories:
    """The client of `confirm_restore`. It answers from the directories under `root`."""

    def __init__(self, root):
        self.root, self.stopped_names, self._queried_names = root, set(), set()

    async def call(self, names, *_):
        (name,) = names
        if name in self._queried_names:
            raise SecondQueryError
        self._queried_names.add(name)
        if name in self.stopped_names:
            raise UnavailableError(f"{name} is stopped")
        return read_origin_report(self.root / name, has_voted=False)

    def restore_replicas(self, names, kept_names=()):
        for name in set(list_replicas(LAYOUT)).difference(kept_names):
            shutil.rmtree(self.root / name, ignore_errors=True)
            (self.root / name).mkdir()
        for name in names:
            mark_restore_pending(self.root / name)

    def try_confirm(self, name):
        self._queried_names.clear()
        try:
            asyncio.run(confirm_restore(self, LAYOUT, name, self.root / name, print))
        except SecondQueryError:
            return False
        return True


@pytest.mark.parametrize(
    ("restored_names", "kept_names", "is_confirmed"),
    [
        (["ledger-0-c1", "catalog-c1"], [], True),
        (["ledger-0-c1", "catalog-c1"], ["ledger-0-c0"], False),
        (["ledger-0-c1"], ["catalog-c0"], False),
    ],
)
def test_replica_of_an_earlier_restore_does_not_count_as_restored(tmp_path, restored_names, kept_names, is_confirmed):
    directories = ReplicaDirectories(tmp_path)
    directories.restore_replicas(first_names := ["ledger-0-c0", "catalog-c0"])
    assert all(map(directories.try_confirm, first_names))
    directories.restore_replicas(restored_names, kept_names)
    assert directories.try_confirm("ledger-0-c1") == is_confirmed


def test_replica_that_starts_late_joins_a_restore_of_two_coordinators(tmp_path):
    directories = ReplicaDirectories(tmp_path)
    directories.restore_replicas(["ledger-0-c0", "ledger-0-c1", "catalog-c0", "catalog-c1"])
    directories.stopped_names = {"ledger-0-c1"}
    assert list(map(directories.try_confirm, ["catalog-c0", "catalog-c1", "ledger-0-c0"])) == [True, True, False]
    directories.stopped_names = set()
    assert all(map(directories.try_confirm, ["ledger-0-c0", "ledger-0-c1"]))
