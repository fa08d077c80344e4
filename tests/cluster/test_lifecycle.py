"""Real clusters on one machine: start, crash, restart, back up and stop."""

import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from unittest.mock import patch

import psutil
import pytest

from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.cluster.maintenance import restart_cluster
from qlease.cluster.voter_records import get_record_path
from qlease.model.errors import ConflictError, InvalidInputError
from qlease.model.testbed_file import write_testbed
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.audit.evidence import Outage
from tests.cluster.harness import (
    CIRCUIT,
    OPTIONS,
    SLOW_TESTBED,
    connect,
    is_alive,
    list_cluster_processes,
    read_counts,
    read_error_message,
    run_circuit,
    run_qlease,
    wait_until,
)

pytestmark = pytest.mark.cluster


def test_commands_start_inspect_and_stop_a_cluster(tmp_path):
    data_directory = tmp_path / ("long-path-" * 12)
    write_testbed(SLOW_TESTBED, tmp_path / "testbed.toml")
    location = ("--data-dir", data_directory)
    run_qlease("cluster", "up", *location, "--testbed", tmp_path / "testbed.toml", "--coordinators", 3, "--no-restart")
    with open_cluster(data_directory) as cluster:
        assert (data_directory / "admin.token").stat().st_mode & 0o777 == 0o600
        assert "already running" in run_qlease("cluster", "up", *location, expected_status=1).stderr
        status = json.loads(run_qlease("cluster", "status", *location, "--json").stdout)
        nodes = {node["name"]: node for node in status["nodes"]}
        assert len(status["urls"]) == 3
        assert sorted(node["role"] for node in nodes.values() if node["is_leader"]) == ["catalog", "ledger"]
        assert (nodes["worker-0"]["coordinator"], nodes["worker-0"]["is_leader"]) == (None, None)
        program_id = run_circuit(cluster)

        os.kill(nodes["ledger-0-c1"]["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_processes()["ledger-0-c1"].crash_count)
        assert not cluster.get_processes()["ledger-0-c1"].is_restarting
        shutil.rmtree(nodes["ledger-0-c1"]["data_directory"])
        run_qlease("cluster", "start-node", "ledger-0-c1", *location)
        cluster.wait_until_ready(["ledger-0-c1"])
        assert read_counts(cluster, program_id) == {"11": 10}
        run_qlease("cluster", "start-node", "ledger-9-c1", *location, expected_status=2)

        processes = list_cluster_processes(cluster)
        secrets = (cluster.admin_token, cluster.directory.secret_file.read_text().strip())
        visible_text = " ".join(argument for process in processes for argument in process.cmdline())
        visible_text += "".join(path.read_text() for path in cluster.directory.logs.iterdir())
        assert not any(secret in visible_text for secret in secrets)
        for process in processes[1::2]:
            process.suspend()
        run_qlease("cluster", "down", *location)
        assert not any(map(is_alive, processes))
    run_qlease("cluster", "status", *location, expected_status=1)
    run_qlease("cluster", "up", *location, "--coordinators", 5, expected_status=2)


def test_start_succeeds_without_the_nodes_that_keep_crashing_unless_it_needs_them(tmp_path):
    write_testbed(SLOW_TESTBED, tmp_path / "testbed.toml")
    command = ("cluster", "up", "--data-dir", tmp_path / "data")
    run_qlease(*command, "--testbed", tmp_path / "testbed.toml", "--coordinators", 3, "--workers", 2, "--shards", 1)
    with open_cluster(tmp_path / "data") as cluster:
        program_id = run_circuit(cluster)
    for name in (broken_names := ["ledger-0-c0", "gateway-0-c0", "relay-0-c1", "worker-0"]):
        cluster.directory.get_log_file(name).unlink()
        cluster.directory.get_log_file(name).mkdir()
    warnings = run_qlease(*command).stderr
    with open_cluster(tmp_path / "data") as cluster:
        assert all(f"node {name} exited" in warnings for name in broken_names)
        assert read_counts(cluster, program_id) == {"11": 10}
        run_circuit(cluster)
    for name in cluster.layout.list_replicas():
        get_record_path(cluster.directory, cluster.config, name).unlink(missing_ok=True)
    assert "ledger-0 cannot elect a leader without it" in run_qlease(*command, expected_status=1).stderr


def test_programs_survive_a_crash_a_rolling_restart_and_a_restore(tmp_path):
    with start_cluster(tmp_path / "original", OPTIONS) as cluster:
        os.kill(cluster.get_processes()["worker-1"].pid, signal.SIGKILL)
        wait_until(lambda: cluster.get_processes()["worker-1"].crash_count)
        cluster.wait_until_ready()
        old_pids = {process.pid for process in cluster.get_processes().values()}
        with (
            patch.multiple("qlease.protocol.versions", MIN_PROTOCOL_VERSION=99, MAX_PROTOCOL_VERSION=99),
            pytest.raises(ConflictError, match="uses 99"),
        ):
            restart_cluster(cluster)
        assert {process.pid for process in cluster.get_processes().values()} == old_pids
        with connect(cluster) as client:
            jobs = []
            restart_cluster(cluster, report_batch=lambda _: jobs.append(client.submit(CIRCUIT, shots=10, ideal=True)))
            assert [job.result().counts for job in jobs] == [{"11": 10}] * 5
        assert old_pids.isdisjoint(process.pid for process in cluster.get_processes().values())
        program_id = run_circuit(cluster)
        run_qlease("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.data_directory)
        run_qlease("cluster", "restore", tmp_path / "backup", "--data-dir", tmp_path / "restored")
        with start_cluster(tmp_path / "restored", OPTIONS) as restored:
            assert set(restored.urls).isdisjoint(cluster.urls)
            assert read_counts(restored, program_id) == {"11": 10}
            run_circuit(restored)

    assert len(create_backup(cluster, tmp_path / "offline")) == 2
    next((tmp_path / "offline").rglob("log-*")).write_bytes(b"corrupt")
    with pytest.raises(InvalidInputError, match="backup is corrupt"):
        restore_backup(tmp_path / "offline", tmp_path / "unused")


@pytest.mark.parametrize("has_worker_crash", [False, True])
def test_cluster_that_stops_under_load_has_listed_every_herald(tmp_path, has_worker_crash):
    options = dataclasses.replace(OPTIONS, setting_overrides={"trace": True})
    with start_cluster(tmp_path, options) as cluster, connect(cluster) as client:
        job = client.submit("qreg q[2];" + "cx q[0], q[1]; t q[1];" * 3000, partition=[0, 1])
        wait_until(lambda: job.get_status().acknowledged_remote_operation_count)
        if has_worker_crash:
            for name in cluster.layout.list_workers():
                psutil.Process(cluster.get_processes()[name].pid).kill()
    report = audit_cluster(tmp_path, process_count=1)
    assert report.violations == [] and 0 < report.counts["pairs"] < 3000
    assert report.counts["unreported_heralds"] == 0


def test_restored_cluster_audits_clean_without_the_earlier_traces(tmp_path):
    options = dataclasses.replace(OPTIONS, setting_overrides={"trace": True})
    with start_cluster(tmp_path / "original", options) as cluster, connect(cluster) as client:
        job = client.submit("qreg q[2];" + "cx q[0], q[1]; t q[1];" * 300, partition=[0, 1])
        wait_until(lambda: job.get_status().acknowledged_operation_count)
        create_backup(cluster, tmp_path / "backup")
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    with start_cluster(tmp_path / "restored", options) as restored, connect(restored) as client:
        client.get_job(job.id).result()
    report = audit_cluster(tmp_path / "restored", outages=[Outage(0, time.time())], process_count=1)
    assert report.violations == []
    assert 0 < report.counts["pairs_with_lost_traces"] < 300


def test_reopened_cluster_keeps_results_and_can_be_forced_to_recover(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        program_id, urls = run_circuit(cluster), cluster.urls
    with start_cluster(tmp_path, dataclasses.replace(OPTIONS, use_tls=True)) as cluster:
        assert len(cluster.urls) == len(urls) and cluster.urls[0].startswith("https://")
        for name in cluster.layout.list_ledger_replicas(0):
            cluster.stop_node(name)
        survivors = ["ledger-0-c0", "ledger-0-c1"]
        for name in survivors:
            cluster.start_node(name)
        cluster.wait_until_ready(survivors)
        assert read_counts(cluster, program_id) == {"11": 10}

        for name in survivors:
            cluster.stop_node(name)
            # A reboot has the same effect.
            get_record_path(cluster.directory, cluster.config, name).unlink()
            cluster.start_node(name)
        wait_until(lambda: len(cluster.query_replicas(survivors)) == 2)
        assert cluster.find_unready_nodes(survivors) == survivors
        command = "qlease cluster start-node ledger-0-c2 --data-dir"
        assert f"{command} {tmp_path}" in run_qlease("cluster", "status", "--data-dir", tmp_path).stdout
        assert command in read_error_message(cluster, "/readyz", 503)
        assert command in read_error_message(cluster, f"/v1/programs/{program_id}", 503)
        wait_until(lambda: command in cluster.directory.get_log_file("ledger-0-c0").read_text())
        run_qlease("cluster", "force-recovery", "--data-dir", tmp_path, expected_status=2)
        worker_pid = cluster.get_processes()["worker-1"].pid
        run_qlease("cluster", "force-recovery", "--data-dir", tmp_path, "--accept-data-loss")
        # A worker that remembers entries which the recovery has lost would ignore the shard's grants.
        wait_until(lambda: cluster.get_processes()["worker-1"].pid not in (None, worker_pid))
        assert cluster.get_processes()["worker-1"].crash_count == 0
        cluster.wait_until_ready(survivors)
        assert read_counts(cluster, program_id) == {"11": 10}
    assert not get_record_path(cluster.directory, cluster.config, survivors[0]).exists()


def test_embedded_cluster_ends_with_its_killed_owner(tmp_path):
    script = """
import dataclasses, sys
from qlease.cluster.launcher import start_cluster
from tests.cluster.harness import OPTIONS
start_cluster(sys.argv[1], dataclasses.replace(OPTIONS, is_owned=False, is_embedded=True))
print(flush=True)
sys.stdin.read()
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", script, tmp_path / "data"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as owner:
        assert owner.stdout.readline()
        processes = list_cluster_processes(open_cluster(tmp_path / "data"))
        owner.kill()
    wait_until(lambda: not any(map(is_alive, processes)))
    assert not (tmp_path / "data").exists()


def test_no_restart_is_stored_and_an_interrupted_restart_leaves_no_node_down(tmp_path):
    with start_cluster(tmp_path, dataclasses.replace(OPTIONS, restart=False)):
        pass
    with start_cluster(tmp_path, OPTIONS) as cluster:
        os.kill(cluster.get_processes()["relay-0-c0"].pid, signal.SIGKILL)
        process = wait_until(lambda: (item := cluster.get_processes()["relay-0-c0"]).crash_count and item)
        assert (process.pid, process.is_restarting) == (None, False)

        script = """
import os, sys
from qlease.cluster import handle, launcher, maintenance
send_command = handle.send_command
def send_and_exit(directory, command):
    status = send_command(directory, command)
    return status if command.action == "status" else os._exit(9)
handle.send_command = send_and_exit
maintenance.restart_cluster(launcher.open_cluster(sys.argv[1]))
"""
        assert subprocess.run([sys.executable, "-c", script, tmp_path]).returncode == 9
        assert [name for name, item in cluster.get_processes().items() if not item.pid] == ["relay-0-c0"]
