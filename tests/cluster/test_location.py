"""A data directory notices that it is a copy, or on a clone of its machine."""

import os
import shutil
import time

import pytest

from qlease.cluster import location
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.location import record_location


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(location, "MACHINE_ID_FILE", tmp_path / "machine-id")
    monkeypatch.setattr(location, "NETWORK_DEVICE_DIRECTORY", tmp_path / "net")
    location.MACHINE_ID_FILE.write_text("original")
    set_adapter("eth0", "02:00:00:00:00:01")
    (tmp_path / "data").mkdir()
    directory = ClusterDirectory(tmp_path / "data")
    assert record_location(directory) == 0
    return directory


def set_adapter(name, address, has_device=True):
    path = location.NETWORK_DEVICE_DIRECTORY / name
    (path / "device" if has_device else path).mkdir(parents=True, exist_ok=True)
    (path / "address").write_text(address)
    (path / "addr_assign_type").write_text("0\n")


def replace_by_copy(directory):
    shutil.copytree(directory.path.rename(directory.path.with_name("original")), directory.path)


@pytest.mark.parametrize(
    "make_copy",
    [
        replace_by_copy,
        lambda _: location.MACHINE_ID_FILE.write_text("clone"),
        lambda _: set_adapter("eth0", "02:00:00:00:00:02"),
        lambda directory: directory.location_file.write_text("{"),
    ],
    ids=["files", "machine ID", "adapter", "corrupt record"],
)
def test_copy_keeps_the_time_of_its_first_start(directory, make_copy):
    make_copy(directory)
    assert 0 < record_location(directory) == record_location(directory)


def test_added_adapter_and_that_of_a_container_make_no_copy(directory):
    set_adapter("eth1", "02:00:00:00:00:02")
    assert record_location(directory) == 0
    shutil.rmtree(location.NETWORK_DEVICE_DIRECTORY)
    for address in ("02:00:00:00:00:03", "02:00:00:00:00:04"):
        set_adapter("eth0", address, has_device=False)
        assert record_location(directory) == 0


def test_directory_of_release_0_7_is_known_to_be_here_only_since_its_upgrade(directory):
    os.utime(directory.location_file, (1, 1))
    assert (record_location(directory), location.read_location_time_us(directory)) == (0, 1_000_000)
    directory.location_file.unlink()
    record_location(directory)
    assert location.read_location_time_us(directory) > (time.time() - 60) * 1e6
