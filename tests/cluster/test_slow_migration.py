"""A start that converts a large database of an earlier release."""

import shutil
from types import SimpleNamespace

import pytest

from qlease.cluster.handle import ClusterHandle
from qlease.model.errors import QleaseError
from qlease.storage.disk_storage import DiskStorage
from tests.storage.test_disk_storage import FIXTURE_DIRECTORY
from tests.verify.harness import create_cluster, write_data_directory


def test_start_times_out_only_after_the_migration_has_ended(tmp_path, monkeypatch):
    cluster = ClusterHandle(write_data_directory(create_cluster(), tmp_path))
    shutil.rmtree(directory := cluster.directory.get_node_directory("ledger-0-c0"))
    shutil.copytree(FIXTURE_DIRECTORY, directory)
    polls = []

    def find_unready_nodes(names, skips_unwritable):
        polls.append(names)
        if len(polls) == 5:
            DiskStorage(directory, [].append).close()
        return ["ledger-0-c0"]

    process = SimpleNamespace(pid=1, crash_count=0)
    monkeypatch.setattr(cluster, "find_unready_nodes", find_unready_nodes)
    monkeypatch.setattr(cluster, "query_replicas", lambda names: {})
    monkeypatch.setattr(cluster, "get_processes", lambda: {"ledger-0-c0": process})
    with pytest.raises(QleaseError, match="not ready"):
        cluster.wait_until_ready(["ledger-0-c0"], timeout_s=0)
    assert len(polls) == 5
