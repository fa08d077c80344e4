"""Cluster files of earlier releases open, whichever settings have been removed since."""

import json
from pathlib import Path

import pytest

from qlease.cluster.config import read_config, write_config
from qlease.migrations.cluster import cluster_file as migration
from qlease.model.errors import InvalidInputError

RELEASED_FILE = Path(__file__).parent / "released_files" / "cluster-0.3.0.json"


def write_released_file(path, **settings):
    document = json.loads(RELEASED_FILE.read_text())
    document["layout"]["settings"] |= settings
    path.write_text(json.dumps(document))
    return path


def test_released_file_keeps_its_remaining_settings(tmp_path):
    config = read_config(RELEASED_FILE)
    assert config.layout.settings.election_timeout_ms == 333
    assert config.layout.worker_count == 2 and config.admin_token_hash == b"x" * 32
    write_config(config, tmp_path / "cluster.json")
    assert read_config(tmp_path / "cluster.json") == config


def test_every_released_setting_is_listed():
    assert set(json.loads(RELEASED_FILE.read_text())["layout"]["settings"]) == migration.VERSION_1_SETTING_NAMES


def test_removed_setting_is_dropped_and_a_removed_value_is_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(migration, "VERSION_1_SETTING_NAMES", migration.VERSION_1_SETTING_NAMES | {"removed_us"})
    monkeypatch.setitem(migration.REPLACED_SETTING_VALUES, "policy", {"removed-policy": "greedy"})
    path = write_released_file(tmp_path / "cluster.json", removed_us=5.0, policy="removed-policy")
    assert read_config(path).layout.settings.policy == "greedy"


def test_released_values_outside_their_ranges_move_to_the_bounds(tmp_path):
    values = {"worker_timeout_ms": 20.0, "lease_duration_ms": 1.0, "max_late_share": 5.0, "relay_copy_count": 9}
    settings = read_config(write_released_file(tmp_path / "cluster.json", **values)).layout.settings
    assert [getattr(settings, name) for name in values] == [300, 1000, 1, 7]


def test_setting_that_no_release_had_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="unknown field `lease_windo`"):
        read_config(write_released_file(tmp_path / "cluster.json", lease_windo=5))
