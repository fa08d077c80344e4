"""Starts, recoveries and audits of a deployment after faults of several hosts."""

import contextlib
import shutil
import time

import pytest

from qlease.cluster.admin_recovery import reset_admin_token
from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.backup.forced_recovery import force_recovery
from qlease.cluster.config import list_replicas
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.launcher import open_cluster
from qlease.cluster.supervisor.control import SOCKET_NAME
from qlease.cluster.voter_records import get_record_path
from qlease.verify.audit.audit_records import read_outages
from tests.cluster.harness import read_counts, read_data_files, run_circuit, run_qlease, wait_until
from tests.cluster.test_deployment import (  # noqa: F401
    check_init_founds_no_group,
    remove_voter_records,
    run_host,
    simulate_reboot,
    write_plan,
)

pytestmark = pytest.mark.cluster

# While the file `read-only` exists, the processes cannot create or remove the entries of the data directory itself.
READ_ONLY_HOOK = """
import errno, os, sys

def reject_change(event, arguments):
    index = {"os.remove": 0, "os.symlink": 1, "socket.bind": 1}.get(event)
    if index is not None and str(arguments[index]).endswith(("cluster.json", "supervisor.sock")):
        if os.path.exists(os.path.join(os.path.dirname(__file__), "read-only")):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))

sys.addaudithook(reject_change)
"""


@contextlib.contextmanager
def run_hosts(directory, hosts):
    with contextlib.ExitStack() as stack:
        yield {host: stack.enter_context(run_host(directory, host)) for host in hosts}


def test_host_with_a_read_only_data_directory_takes_part_in_a_cold_start(tmp_path, monkeypatch):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    with run_hosts(tmp_path, hosts):
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
    simulate_reboot(cluster)
    (tmp_path / "sitecustomize.py").write_text(READ_ONLY_HOOK)
    (tmp_path / "read-only").touch()
    with run_hosts(tmp_path, hosts[1:]):
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        with run_host(tmp_path, hosts[0]) as process:
            wait_until(lambda: process.poll() is not None or cluster.query_replicas(["catalog-c0"]))
            assert process.poll() is None and not (tmp_path / hosts[0] / SOCKET_NAME).exists()
            cluster.wait_until_ready()
            assert read_counts(cluster, program_id) == {"11": 10}
            (tmp_path / "read-only").unlink()
            wait_until((tmp_path / hosts[0] / SOCKET_NAME).exists)


def test_init_without_any_evidence_needs_a_declaration_and_the_restored_replicas_report_the_conflict(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    cluster = open_cluster(tmp_path / "plan")
    shutil.copytree(tmp_path / "plan", tmp_path / "old/plan")
    with run_hosts(tmp_path / "old", hosts):
        open_cluster(tmp_path / "old/plan").wait_until_ready(list_replicas(cluster.layout))
        create_backup(open_cluster(tmp_path / "old" / hosts[0]), tmp_path / "backup")
    simulate_reboot(cluster)
    restore_backup(tmp_path / "backup", tmp_path / hosts[0])
    files, arguments = read_data_files(tmp_path / hosts[0] / "nodes"), ["--data-dir", tmp_path / "plan"]
    with run_hosts(tmp_path, hosts[1:]):
        assert f"no answer from {hosts[0]}" in run_qlease("cluster", "init", *arguments, expected_status=1).stderr
        run_qlease("cluster", "init", "--assume-new", *arguments)
        with run_host(tmp_path, hosts[0]):
            wait_until(lambda: "back them up" in run_qlease("cluster", "status", *arguments).stdout)
    assert read_data_files(tmp_path / hosts[0] / "nodes") == files


def test_second_forced_recovery_refuses_beside_a_replica_of_the_abandoned_history(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    replicas = list_replicas(cluster.layout)

    @contextlib.contextmanager
    def reboot_hosts(running_hosts):
        for name in replicas:
            get_record_path(cluster.directory, cluster.config, name).unlink(missing_ok=True)
        with run_hosts(tmp_path, running_hosts):
            wait_until(lambda: len(cluster.query_replicas(replicas)) == 2 * (len(running_hosts) - 1))
            yield

    with reboot_hosts(hosts):
        cluster.wait_until_ready()
    for host in hosts[1:3]:
        shutil.copytree(tmp_path / host / "nodes", tmp_path / "copies" / host)
    # The history that is abandoned below gets the higher term.
    for _ in range(2):
        with reboot_hosts(hosts):
            cluster.wait_until_ready(replicas)
    for host in hosts[1:3]:
        shutil.rmtree(tmp_path / host / "nodes")
        (tmp_path / "copies" / host).rename(tmp_path / host / "nodes")
    with reboot_hosts(hosts[1:]):
        for host in hosts[1:3]:
            force_recovery(open_cluster(tmp_path / host), [])
        cluster.wait_until_ready(["gateway-0-c1", "worker-0"])
        program_id = run_circuit(cluster)
        reset_admin_token(cluster)
    shutil.rmtree(tmp_path / hosts[2])
    with reboot_hosts(hosts):
        wait_until(lambda: str(cluster.list_outages(cluster.list_nodes())).count("two histories") == 2)
        for host in hosts[:3]:
            assert not force_recovery(open_cluster(tmp_path / host), problems := [])
            assert str(problems).count("two histories") == 2
    shutil.rmtree(tmp_path / hosts[0])
    with reboot_hosts(hosts):
        wait_until(lambda: str(cluster.list_outages(cluster.list_nodes())).count("have lost their disks") == 2)
        assert len(force_recovery(cluster, [])) == 6
        cluster.wait_until_ready()
        assert read_counts(cluster, program_id) == {"11": 10}


def test_backups_show_the_outages_of_a_majority_and_no_other(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    cluster = open_cluster(tmp_path / "plan")
    replicas, group = list_replicas(cluster.layout), cluster.layout.list_ledger_replicas(0)
    commit_times, fault_times = [], []

    def list_exempt_faults(backup_name):
        outages = read_outages(ClusterDirectory(tmp_path / backup_name), 0, group, lambda: commit_times)
        return [any(start < fault_time < end for start, end in outages) for fault_time in fault_times]

    with run_hosts(tmp_path, hosts):
        cluster.wait_until_ready(replicas)
        for coordinators in ([0], [1, 2]):
            commit_times.append(time.time())
            for coordinator in coordinators:
                open_cluster(tmp_path / hosts[coordinator]).stop_node(group[coordinator])
            fault_times.append(time.time())
            for coordinator in coordinators:
                open_cluster(tmp_path / hosts[coordinator]).start_node(group[coordinator])
            cluster.wait_until_ready(replicas)
        create_backup(open_cluster(tmp_path / hosts[0]), tmp_path / "first")
    assert list_exempt_faults("first") == [False, True]
    for host in hosts:
        shutil.rmtree(tmp_path / host)
    restore_backup(tmp_path / "first", tmp_path / hosts[0])
    with run_hosts(tmp_path, hosts):
        cluster.wait_until_ready(replicas)
        create_backup(open_cluster(tmp_path / hosts[1]), tmp_path / "second")
    assert list_exempt_faults("second") == [False, True]
