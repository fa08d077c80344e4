"""The operator's commands name a disk's failure, and its remedy works."""

import errno
import os
import re
import resource
import signal
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock, patch

import httpx
import pytest

from qlease.cli.maintenance import force_cluster_recovery
from qlease.cluster import maintenance
from qlease.cluster.admin_recovery import reset_admin_token
from qlease.cluster.backup.recovery_order import RecoveryOrder, can_recover_without, order_group_recovery
from qlease.cluster.diagnostics.doctor import examine_cluster
from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.cluster.maintenance import restart_cluster
from qlease.cluster.voter_records import get_record_path
from qlease.gateway.backend import Backend
from qlease.model.errors import ConflictError, InvalidInputError, UnavailableError
from qlease.protocol.outage import StorageStatus, describe_group_outage, describe_storage_outage
from qlease.storage.damage import write_lost_index
from qlease.storage.disk_storage import request_force_recovery
from qlease.storage.file_system import DiskFileSystem
from tests.cluster.harness import OPTIONS, read_counts, read_error_message, run_circuit, run_qlease, wait_until


@pytest.mark.parametrize(
    ("failed", "remedy"),
    [(StorageStatus(0, 0, True, False), "restart them"), (StorageStatus(9, 5, False, True), "free disk space")],
)
def test_only_a_majority_of_failed_disks_is_an_outage(failed, remedy):
    intact = StorageStatus(9, 5, False, False)
    assert describe_storage_outage("abc", {"a": failed, "b": intact, "c": intact}) is None
    assert remedy in describe_storage_outage("abc", {"a": failed, "b": failed, "c": intact})


def build_status(end, last_index=0):
    storage = StorageStatus(last_index, 0, False, False, best_end=end)
    return SimpleNamespace(is_leader=False, is_voter=False, storage=storage, free_disk_bytes=1 << 30)


def test_forced_recovery_keeps_the_commits_of_a_truncated_log_beside_unusable_longer_ones():
    statuses = {name: build_status((1, 90)) for name in "abc"}
    statuses["c"].storage = StorageStatus(70, 80, False, False, best_end=(1, 80), commit_index=69)
    assert order_group_recovery(statuses, [], "abc").commit_index == 69
    assert not can_recover_without(statuses, ["c"], 1)


def test_voter_is_forced_again_only_if_no_running_log_has_its_peer_commit_index():
    statuses = {"a": build_status((0, 0)), "c": build_status((1, 70), 70)}
    statuses["a"].is_voter, statuses["a"].storage = True, StorageStatus(0, 0, False, False, peer_commit_index=69)
    assert order_group_recovery(statuses, [], "ac")[:2] == (["c"], [])
    assert order_group_recovery({"a": statuses["a"]}, [], "ac") == RecoveryOrder(["a"], [])


def test_forced_majority_that_waits_for_a_log_names_its_replica():
    disks = dict.fromkeys("ab", StorageStatus(0, 0, False, False, peer_commit_index=69))
    disks["c"], voter_flags = StorageStatus(70, 69, False, False), {"a": True, "b": True}
    assert "No running replica has it" in describe_group_outage("abc", voter_flags, "DIR", disks)
    assert "on the host of c" in describe_group_outage("abc", voter_flags | {"c": False}, "DIR", disks)
    assert describe_group_outage("abc", voter_flags | {"c": True}, "DIR", disks) is None


def test_forced_recovery_begins_with_the_most_recent_log():
    statuses = {name: build_status(end) for name, end in {"a": (1, 90), "b": (2, 50), "c": (2, 50)}.items()}
    assert order_group_recovery(statuses, [], "ac") == RecoveryOrder(["c"], ["a"])
    assert order_group_recovery(statuses, [], "a") == RecoveryOrder([], [], preceding_name="b")
    statuses["b"].is_voter = statuses["c"].is_voter = True
    assert order_group_recovery(statuses, [], "a") == RecoveryOrder(["a"], [])
    assert order_group_recovery(statuses, ["d"], "a") == RecoveryOrder([], [], preceding_name="d")
    assert order_group_recovery(statuses, ["d"], "ad") == RecoveryOrder(["d"], ["a"])


def build_cluster(monkeypatch, directory, groups, statuses, local_names):
    cluster = Mock()
    cluster.directory.get_node_directory = lambda name: directory / name
    for name in local_names:
        (directory / name).mkdir()
    cluster.get_processes.return_value = dict.fromkeys(local_names)
    cluster.query_replicas = lambda names: {name: statuses[name] for name in names if name in statuses}
    monkeypatch.setattr(maintenance, "list_replica_groups", lambda _: groups)
    monkeypatch.setattr(maintenance, "wait_for_local_replicas", lambda *_: None)
    monkeypatch.setattr(maintenance, "query_nodes", lambda *_: {})
    return cluster


@pytest.mark.parametrize(
    ("last_indices", "expected"), [((9, 9, 5), (["b", "c"], [])), ((9, 5, 5), ([], ["a"])), ((5, 9), ([], ["a"]))]
)
def test_forced_recovery_skips_an_unwritable_replica_unless_its_group_needs_it(
    monkeypatch, tmp_path, last_indices, expected
):
    statuses = {name: build_status((1, index)) for name, index in zip("abc", last_indices, strict=False)}
    cluster, unwritable_names = build_cluster(monkeypatch, tmp_path, [list("abc")], statuses, "abc"), []
    (tmp_path / "a").rmdir()
    forced_names = maintenance.force_recovery(cluster, report_unwritable=unwritable_names.extend)
    assert (forced_names, unwritable_names) == expected


@pytest.mark.parametrize(("local_names", "rejects_writes", "free_disk_bytes"), [("abc", True, 1), ("bc", False, 0)])
def test_forced_recovery_believes_the_status_of_a_full_disk(
    monkeypatch, tmp_path, local_names, rejects_writes, free_disk_bytes
):
    statuses = {"a": build_status((1, 9)), "b": build_status((1, 9)), "c": build_status((1, 5))}
    statuses["a"].storage = StorageStatus(0, 0, False, rejects_writes, best_end=(1, 9))
    statuses["a"].free_disk_bytes = free_disk_bytes
    cluster = build_cluster(monkeypatch, tmp_path, [list("abc")], statuses, local_names)
    assert maintenance.force_recovery(cluster) == ["b", "c"]
    del statuses["b"]
    monkeypatch.setattr("qlease.cli.maintenance.open_handle", lambda _: cluster)
    with pytest.raises(ConflictError, match=r"groups of a were skipped.*disks reject writes"):
        force_cluster_recovery(tmp_path, accepts_data_loss=True)


def test_failed_request_of_a_forced_recovery_leaves_no_marker(tmp_path, monkeypatch):
    def create_empty_file(path, _text):
        path.touch()
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)

    monkeypatch.setattr(Path, "write_text", create_empty_file)
    with pytest.raises(OSError, match="No space") as error:
        request_force_recovery(tmp_path, 7)
    assert not error.value.filename.exists()


def test_forced_recovery_forces_the_groups_that_this_host_may_begin(monkeypatch, tmp_path):
    ends = {"catalog-c0": (1, 9), "catalog-c1": (1, 5), "ledger-0-c0": (1, 5), "ledger-0-c1": (1, 9)}
    statuses = {name: build_status(end, end[1]) for name, end in ends.items()}
    groups, preceding_names = [list(ends)[:2], list(ends)[2:]], []
    cluster = build_cluster(monkeypatch, tmp_path, groups, statuses, ["catalog-c0", "ledger-0-c0"])
    assert maintenance.force_recovery(cluster, preceding_names.append) == ["catalog-c0"]
    assert preceding_names == ["ledger-0-c1"]
    cluster.restart_node.assert_called_once_with("catalog-c0", True, 9, 0)


@pytest.mark.cluster
def test_start_with_every_copy_damaged_ends_and_allows_forced_recovery(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        program_id = run_circuit(cluster)
    for name in cluster.layout.list_catalog_replicas():
        write_lost_index(DiskFileSystem(cluster.directory.get_node_directory(name)), 1000)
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
            write_lost_index(DiskFileSystem(cluster.directory.get_node_directory(name)), 1000)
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
    full = StorageStatus(9, 5, False, True)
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


@pytest.mark.parametrize(("origin", "expected"), [("erased", (["b", "c"], [])), ("backup", ([], ["a"]))])
def test_forced_recovery_probes_the_disk_of_a_waiting_replica(monkeypatch, tmp_path, origin, expected):
    statuses, unwritable_names = dict.fromkeys("bc", build_status((0, 0))), []
    cluster = build_cluster(monkeypatch, tmp_path, [list("abc")], statuses, "abc")
    waiting_names = (["a"], []) if origin == "backup" else ([], ["a"])
    monkeypatch.setattr(maintenance, "_list_waiting_replicas", lambda *_: waiting_names)
    monkeypatch.setattr(maintenance, "IdentityChecker", Mock())
    (tmp_path / "a").rmdir()
    forced_names = maintenance.force_recovery(cluster, report_unwritable=unwritable_names.extend)
    assert (forced_names, unwritable_names) == expected


def test_start_names_the_owner_of_a_file_that_it_cannot_read(tmp_path, monkeypatch):
    (vote_file := tmp_path / "nodes/catalog-c0/vote").parent.mkdir(parents=True)
    vote_file.touch()
    monkeypatch.setattr(os, "geteuid", lambda: 54321)
    monkeypatch.setattr(os, "access", lambda path, _: path != vote_file)
    with pytest.raises(InvalidInputError, match=r"vote, which belongs to user \d+.*chown -R 54321"):
        start_cluster(tmp_path, OPTIONS)
