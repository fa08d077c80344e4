"""A replica's directory belongs to one cluster, layout and group, and a copy of a data directory is another cluster."""

import contextlib
import dataclasses
import errno
import os
import shutil
import subprocess
from unittest.mock import patch

import msgspec
import pytest

from qlease.cluster import checked_records, identity, launcher
from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.config import list_replicas, read_config
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import build_local_config
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.storage.superblock import SUPERBLOCK_FILES
from tests.cluster.harness import OPTIONS, read_counts, read_error_message, read_files, run_circuit, run_qlease

TWO_SHARDS = dataclasses.replace(OPTIONS, shard_count=2)
CONFIG = msgspec.structs.replace(build_local_config(TWO_SHARDS, 2), admin_token_hash=b"a" * 32)


def simulate_start(path, config=CONFIG):
    """Do what the launcher and the replicas do with the identities."""
    directory = ClusterDirectory(path)
    directory.path.mkdir(exist_ok=True)
    IdentityChecker(directory, config).record_start()
    for name in list_replicas(config.layout):
        IdentityChecker(directory, config).claim_replica(name)
    return directory


def replace_directory(source, destination):
    shutil.rmtree(destination)
    shutil.copytree(source, destination)


def check_refusal(directory, message, config=CONFIG):
    files = read_files(directory.path)
    with pytest.raises(InvalidInputError, match=message):
        simulate_start(directory.path, config)
    assert read_files(directory.path) == files


@pytest.mark.parametrize("source", ["ledger-0-c2", "catalog-c2"])
def test_directory_of_another_group_is_refused(tmp_path, source):
    directory = simulate_start(tmp_path)
    replace_directory(directory.nodes / source, directory.nodes / "ledger-1-c2")
    check_refusal(directory, f"ledger-1-c2 holds the data of group {source[:-3]}, not ledger-1")


def test_directory_of_another_cluster_is_refused(tmp_path):
    directory = simulate_start(tmp_path / "own")
    other = simulate_start(tmp_path / "other", msgspec.structs.replace(CONFIG, admin_token_hash=b"b" * 32))
    replace_directory(other.nodes / "catalog-c1", directory.nodes / "catalog-c1")
    check_refusal(directory, "catalog-c1 holds the data of another cluster")


@pytest.mark.parametrize("change", [{"shard_count": 1}, {"coordinator_count": 5}, {"worker_count": 3}])
def test_edited_layout_is_refused(tmp_path, change):
    layout = build_local_config(dataclasses.replace(TWO_SHARDS, **change), 2).layout
    check_refusal(simulate_start(tmp_path), "other numbers", msgspec.structs.replace(CONFIG, layout=layout))


def test_layout_digest_is_the_stored_one():
    # Release 0.6.0 gave each worker processors and links.
    workers = {"processor_workers": (0,) * 4 + (1,) * 4, "link_workers": (0,) * 6 + (1,) * 6}
    config = msgspec.structs.replace(CONFIG, layout=msgspec.structs.replace(CONFIG.layout, **workers))
    assert identity.compute_layout_digest(config) == "ea55d496205754af"


def test_replica_of_a_copy_is_an_old_disk_until_the_copy_starts(tmp_path):
    original = simulate_start(tmp_path / "original")
    shutil.copytree(original.path, tmp_path / "copy")
    simulate_start(original.path)
    replace_directory(tmp_path / "copy/nodes/ledger-0-c0", original.nodes / "ledger-0-c0")
    simulate_start(original.path)
    replace_directory(simulate_start(tmp_path / "copy").nodes / "ledger-0-c0", original.nodes / "ledger-0-c0")
    check_refusal(original, "a copy of this cluster")


def test_damaged_superblock_is_written_again(tmp_path):
    directory = simulate_start(tmp_path)
    path, checker = directory.nodes / "ledger-0-c0", IdentityChecker(directory, CONFIG)
    owner, content = load_replica_superblock(path).owner, (path / SUPERBLOCK_FILES[0]).read_bytes()
    flips = [content[:offset] + bytes([byte ^ 1]) + content[offset + 1 :] for offset, byte in enumerate(content)]
    for damaged in (b"", content[:50], bytes(len(content)), *flips):
        for name in SUPERBLOCK_FILES:
            (path / name).write_bytes(damaged)
        checker.check_replica("ledger-0-c0")
    checker.claim_replica("ledger-0-c0")
    assert load_replica_superblock(path).owner == owner
    shutil.rmtree(path)
    checker.claim_replica("ledger-0-c0")
    assert load_replica_superblock(path).owner == owner


def test_damaged_history_is_replaced(tmp_path):
    directory = simulate_start(tmp_path)
    directory.start_history_file.write_bytes(b"\0" * 100)
    IdentityChecker(directory, CONFIG).record_start()
    simulate_start(tmp_path)
    replace_directory(directory.nodes / "ledger-0-c0", directory.nodes / "ledger-1-c0")
    check_refusal(directory, "group ledger-0")


def test_identity_that_root_writes_belongs_to_the_owner_of_the_directory(tmp_path):
    (path := tmp_path / "nodes/ledger-0-c0").mkdir(parents=True)
    with patch.object(os, "geteuid", lambda: 0), patch.object(os, "fchown") as change_owner:
        IdentityChecker(ClusterDirectory(tmp_path), CONFIG).claim_replica(path.name)
    assert change_owner.call_args.args[1:] == (path.stat().st_uid, path.stat().st_gid)


def test_replica_starts_on_a_full_disk(tmp_path, monkeypatch, caplog):
    def fail_write(*_arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(checked_records, "write_file_atomically", fail_write)
    IdentityChecker(ClusterDirectory(tmp_path), CONFIG).claim_replica("ledger-0-c0")
    assert "No space left" in caplog.text


def test_launcher_starts_the_supervisor_on_a_full_disk(tmp_path, monkeypatch):
    def fail_write(*_arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(subprocess, "Popen", lambda *_arguments, **_options: "supervisor")
    launcher._start_supervisor(directory := ClusterDirectory(tmp_path), OPTIONS)
    addresses = read_config(directory.cluster_file).addresses
    for module in ("identity", "config", "credentials"):
        monkeypatch.setattr(f"qlease.cluster.{module}.write_file_atomically", fail_write)
    monkeypatch.setattr(launcher.PortBindings, "reserve_addresses", lambda *_: addresses)
    assert launcher._start_supervisor(directory, OPTIONS) == "supervisor"
    with pytest.raises(OSError, match="No space"):
        launcher._start_supervisor(directory, dataclasses.replace(OPTIONS, setting_overrides={"trace": True}))


def test_group_without_any_replica_is_refused(tmp_path):
    directory = simulate_start(tmp_path)
    for coordinator in range(3):
        simulate_start(tmp_path)
        for lost in range(coordinator + 1):
            shutil.rmtree(directory.nodes / f"ledger-1-c{lost}")
    check_refusal(directory, "every replica of ledger-1 is missing")
    directory.start_history_file.unlink()
    simulate_start(tmp_path)


@pytest.mark.cluster
def test_copy_runs_beside_an_original_whose_nodes_are_down(tmp_path):
    with start_cluster(tmp_path / "original", OPTIONS) as original:
        shared_id = run_circuit(original)
    shutil.copytree(original.data_directory, tmp_path / "copy")
    with start_cluster(original.data_directory, OPTIONS) as original:
        later_id = run_circuit(original)
        original.stop_node("ledger-0-c2")
        original.stop_node("gateway-0-c2")
        with start_cluster(tmp_path / "copy", dataclasses.replace(OPTIONS, startup_timeout_s=120)) as copy:
            assert set(copy.urls).isdisjoint(original.urls)
            assert copy.directory.secret_file.read_bytes() != original.directory.secret_file.read_bytes()
            assert read_counts(copy, shared_id) == {"11": 10}
            read_error_message(copy, f"/v1/programs/{later_id}", 404)

        replace_directory(copy.directory.nodes / "ledger-0-c2", path := original.directory.nodes / "ledger-0-c2")
        files, location = read_files(path), ("--data-dir", original.data_directory)
        assert "a copy of" in run_qlease("cluster", "start-node", "ledger-0-c2", *location, expected_status=2).stderr
        # The supervisor's own restarts are refused by the replica's process.
        original.restart_node("ledger-0-c2")
        with pytest.raises(QleaseError, match=r"node ledger-0-c2 exited.*a copy of"):
            original.wait_until_ready(["ledger-0-c2"])
        original.stop_node("ledger-0-c2")
        assert read_files(path) == files
        shutil.rmtree(path)
        original.start_node("ledger-0-c2")
        original.wait_until_ready(["ledger-0-c2"])


@pytest.mark.cluster
@pytest.mark.parametrize("is_cold_start", [False, True])
def test_replica_without_a_superblock_and_a_usable_log_is_refilled(tmp_path, is_cold_start):
    with contextlib.ExitStack() as stack:
        program_id = run_circuit(cluster := stack.enter_context(start_cluster(tmp_path, OPTIONS)))
        stack.close() if is_cold_start else cluster.stop_node("ledger-0-c0")
        for name in (*SUPERBLOCK_FILES, "log-000000000001"):
            with (tmp_path / "nodes/ledger-0-c0" / name).open("r+b") as file:
                file.write(bytes(512))
        if is_cold_start:
            cluster = stack.enter_context(start_cluster(tmp_path, OPTIONS))
        else:
            cluster.start_node("ledger-0-c0")
            cluster.wait_until_ready(["ledger-0-c0"])
        cluster.stop_node("ledger-0-c1")
        assert read_counts(cluster, program_id) == {"11": 10}
    assert list(tmp_path.glob("nodes/ledger-0-c0/unverified-*/log-*"))
