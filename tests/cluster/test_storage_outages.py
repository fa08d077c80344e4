"""The operator's commands name a disk's failure, and its remedy works."""

import errno
import os
import re
import resource
import signal
import threading
from pathlib import Path
from unittest.mock import patch

import httpx
import pytest

from qlease.cli.maintenance import force_cluster_recovery
from qlease.cluster.admin_recovery import reset_admin_token
from qlease.cluster.checked_records import update_replica_superblock
from qlease.cluster.diagnostics.doctor import examine_cluster
from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.cluster.maintenance import restart_cluster
from qlease.cluster.voter_records import get_record_path
from qlease.gateway.backend import Backend
from qlease.model.errors import ConflictError, InvalidInputError, UnavailableError
from qlease.protocol.copies import UNKNOWN_END, DiskCopy
from qlease.protocol.outage import StorageStatus, describe_group_outage, describe_storage_outage
from tests.cluster.harness import OPTIONS, read_counts, read_error_message, run_circuit, run_qlease, wait_until


def build_status(last_index=9, known_commit_index=5, lost_end=(0, 0), is_empty=False, **fields):
    copy = DiskCopy((1, last_index), (0, known_commit_index), lost_end, is_empty)
    return StorageStatus(last_index=last_index, last_term=1, known_commit_index=known_commit_index, copy=copy, **fields)


@pytest.mark.parametrize(
    ("failed", "remedy"),
    [
        (build_status(0, 0, UNKNOWN_END, has_unread_log=True), "restart them"),
        (build_status(rejects_writes=True), "free disk space"),
        (build_status(0, 0, is_empty=True), "have lost their disks"),
        (build_status(0, 0, (1, 10)), "no log reaches entry 10"),
    ],
)
def test_only_a_majority_of_failed_disks_is_an_outage(failed, remedy):
    intact = build_status()
    assert describe_storage_outage("abc", {"a": failed, "b": intact, "c": intact}) is None
    assert remedy in describe_storage_outage("abc", {"a": failed, "b": failed, "c": intact})


def test_forced_majority_that_waits_for_a_log_says_so():
    disks, voter_flags = (
        dict.fromkeys("ab", build_status(0, 69)) | {"c": build_status(69, 69)},
        dict.fromkeys("ab", True),
    )
    assert "no voter has committed entry 69" in describe_group_outage("abc", voter_flags, "DIR", disks)
    assert describe_group_outage("abc", voter_flags | {"c": True}, "DIR", disks) is None


@pytest.mark.cluster
def test_start_with_every_copy_damaged_ends_and_allows_forced_recovery(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        program_id = run_circuit(cluster)
    for name in cluster.layout.list_catalog_replicas():
        update_replica_superblock(cluster.directory.get_node_directory(name), committed=(1, 1000))
    with open_cluster(tmp_path):
        assert "force-recovery" in run_qlease("cluster", "up", "--data-dir", tmp_path, expected_status=1).stderr
        assert "every copy is damaged" in run_qlease("cluster", "status", "--data-dir", tmp_path).stdout
        cluster = open_cluster(tmp_path)
        assert "every copy is damaged" in read_error_message(cluster, "/readyz", 503)
        run_qlease("cluster", "force-recovery", "--accept-data-loss", "--data-dir", tmp_path)
        cluster.wait_until_ready()
        assert read_counts(cluster, program_id) == {"11": 10}


@pytest.mark.cluster
def test_forced_recovery_waits_for_a_replica_that_is_slow_to_start(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        group = cluster.layout.list_ledger_replicas(0)
        for name in group:
            cluster.stop_node(name)
            get_record_path(cluster.directory, cluster.config, name).unlink()
        for name in group[:2]:
            cluster.start_node(name)
        os.kill(pid := cluster.get_processes()[group[1]].pid, signal.SIGSTOP)
        threading.Timer(3, os.kill, (pid, signal.SIGCONT)).start()
        force_cluster_recovery(tmp_path, accepts_data_loss=True)
        cluster.wait_until_ready(group[:2], timeout_s=30)
        run_circuit(cluster)


@pytest.mark.cluster
def test_outage_names_the_forced_recovery_beside_a_voter_that_is_behind(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        run_circuit(cluster)
        *names, _ = cluster.layout.list_catalog_replicas()
        for name in names:
            cluster.stop_node(name)
            get_record_path(cluster.directory, cluster.config, name).unlink()
            update_replica_superblock(cluster.directory.get_node_directory(name), committed=(1, 1000))
        for name in names:
            cluster.start_node(name)
        wait_until(lambda: len(cluster.query_replicas(names)) == len(names))
        wait_until(lambda: "force-recovery" in run_qlease("cluster", "status", "--data-dir", tmp_path).stdout)


@pytest.mark.cluster
def test_admin_token_stays_valid_if_the_new_one_cannot_be_stored(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        with patch.object(os, "fsync", side_effect=OSError(errno.ENOSPC, "full")), pytest.raises(OSError, match="full"):
            reset_admin_token(cluster)
        run_circuit(cluster)


@pytest.mark.cluster
def test_doctor_names_a_disk_that_rejects_writes(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        resource.prlimit(cluster.get_processes()["worker-0"].pid, resource.RLIMIT_FSIZE, (1 << 16, 1 << 16))
        problems = "; ".join(examine_cluster(cluster).problems)
    assert "the disk rejects writes on worker-0" in problems and "no answer" not in problems


def test_voters_that_cannot_write_are_named_as_the_cause_of_an_outage():
    full = build_status(rejects_writes=True)
    assert describe_group_outage("abc", dict.fromkeys("abc", True), storage_statuses={"a": full}) is None
    for voters, unwritable in (("abc", "ab"), ("ab", "a")):
        statuses = dict.fromkeys(unwritable, full)
        outage = describe_group_outage("abc", dict.fromkeys(voters, True), storage_statuses=statuses)
        assert f"the disks of {', '.join(unwritable)} reject writes" in outage


@pytest.mark.cluster
def test_cluster_starts_and_serves_beside_a_replica_that_cannot_write(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        program_id = run_circuit(cluster)
    # Each write of the vote then fails with EISDIR.
    (obstacle := tmp_path / "nodes/ledger-0-c1/vote.tmp").mkdir()
    with open_cluster(tmp_path):
        assert "ledger-0-c1 reject writes" in run_qlease("cluster", "up", "--data-dir", tmp_path).stderr
        cluster = open_cluster(tmp_path)
        assert read_counts(cluster, program_id) == {"11": 10}
        obstacle.rmdir()
        cluster.wait_until_ready()


@pytest.mark.cluster
def test_voter_that_cannot_write_is_shown_and_stops_a_rolling_restart(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        processes = cluster.get_processes()
        # The catalog is idle, so only the restart's own entry reveals the failure.
        resource.prlimit(processes["catalog-c1"].pid, resource.RLIMIT_FSIZE, (1, 1))
        with pytest.raises(ConflictError, match="catalog-c1 reject writes"):
            restart_cluster(cluster)
        assert cluster.get_processes() == processes
        assert re.search("catalog-c1 .* cannot write", run_qlease("cluster", "status", "--data-dir", tmp_path).stdout)
        assert [node.name for node in cluster.list_nodes() if node.is_voter is False] == ["catalog-c1"]
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        replicas = httpx.get(f"{cluster.urls[0]}/v1/cluster", headers=headers, trust_env=False).json()["replicas"]
        assert [(item["name"], item["is_voter"]) for item in replicas if item["storage"]] == [("catalog-c1", False)]


@pytest.mark.cluster
def test_unknown_outcome_of_a_token_reset_names_the_file_with_the_new_token(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        call_catalog = Backend.call_catalog

        async def lose_response(*arguments):
            await call_catalog(*arguments)
            raise UnavailableError("timed out")

        with patch.object(Backend, "call_catalog", lose_response), pytest.raises(UnavailableError) as caught:
            reset_admin_token(cluster)
        Path(re.search(r"the one in (\S+),", caught.value.message)[1]).replace(cluster.directory.admin_token_file)
        run_circuit(cluster)


def test_start_names_the_owner_of_a_file_that_it_cannot_read(tmp_path, monkeypatch):
    (vote_file := tmp_path / "nodes/catalog-c0/vote").parent.mkdir(parents=True)
    vote_file.touch()
    monkeypatch.setattr(os, "geteuid", lambda: 54321)
    monkeypatch.setattr(os, "access", lambda path, _: path != vote_file)
    with pytest.raises(InvalidInputError, match=r"vote, which belongs to user \d+.*chown -R 54321"):
        start_cluster(tmp_path, OPTIONS)
