"""Starts that are refused before any process runs."""

import dataclasses
import subprocess

import pytest
from msgspec.structs import replace

from qlease.cluster.config import LOOPBACK_HOST, Address, store_cached_map, write_config
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import build_local_config
from qlease.model.errors import InvalidInputError
from qlease.protocol.versions import MAX_PROTOCOL_VERSION
from tests.cluster.harness import OPTIONS, read_files


@pytest.mark.parametrize("overrides", [{}, {"max_backlog_s": 7}])
def test_directory_that_a_later_release_has_upgraded_is_refused_unchanged(tmp_path, monkeypatch, overrides):
    config, directory = build_local_config(OPTIONS, 2), ClusterDirectory(tmp_path)
    addresses = {name: Address(LOOPBACK_HOST, 0) for name in config.layout.list_node_names()}
    write_config(config := replace(config, addresses=addresses), directory.cluster_file)
    layout = replace(config.layout, protocol_version=MAX_PROTOCOL_VERSION + 1)
    store_cached_map(directory, replace(config.cluster_map, version=1, layout=layout))
    directory.lock_file.touch()
    files = read_files(tmp_path)
    monkeypatch.setattr(subprocess, "Popen", lambda *arguments, **options: pytest.fail("a process was started"))
    with pytest.raises(InvalidInputError, match=f"install a release that supports {MAX_PROTOCOL_VERSION + 1}"):
        start_cluster(tmp_path, dataclasses.replace(OPTIONS, setting_overrides=overrides))
    assert read_files(tmp_path) == files
