"""Releases 0.4.0 and 0.5.0 explain a refusal only if the cluster file has a version above 2."""

import json

import pytest

from qlease.cluster.config import read_config, write_config
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from tests.migrations.test_histories import ARCHIVES, History


@pytest.mark.cluster
def test_only_the_start_that_converts_the_data_raises_the_version(tmp_path):
    path = History(ARCHIVES[0].with_name("0.5.0.tar.xz"), tmp_path / "data").directory / "cluster.json"
    write_config(read_config(path), path)
    assert json.loads(path.read_text())["version"] == 2
    start_cluster(path.parent, ClusterOptions(is_owned=True)).stop()
    assert json.loads(path.read_text())["version"] == 3
