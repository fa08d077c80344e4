"""A planned deployment whose hosts are loopback addresses of this machine."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
from unittest.mock import patch

import msgspec
import pytest

from qlease.cli.cluster import print_cluster_status
from qlease.cluster.backup import replica_copy
from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.backup.forced_recovery import force_recovery
from qlease.cluster.checked_records import update_replica_superblock
from qlease.cluster.config import Address, list_replicas, write_config
from qlease.cluster.deployment import files as deployment
from qlease.cluster.deployment import initialization, inventory
from qlease.cluster.deployment.files import replace_host, write_deployment
from qlease.cluster.diagnostics.doctor import examine_cluster
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.group_markers import MARKER_DIRECTORY
from qlease.cluster.launcher import open_cluster
from qlease.cluster.node.host_epochs import EPOCHS_FILE, MEMORY_COPY_SUFFIX
from qlease.cluster.voter_records import get_record_path
from qlease.model.errors import QleaseError
from qlease.model.testbed_file import write_testbed
from qlease.storage.superblock import SUPERBLOCK_FILES, Status
from qlease.verify.audit.directory_audit import audit_cluster
from tests.cluster.harness import (
    QLEASE_COMMAND,
    SLOW_TESTBED,
    read_counts,
    read_data_files,
    read_error_message,
    read_files,
    run_circuit,
    run_qlease,
    wait_until,
)
from tests.cluster.test_identity import replace_directory
from tests.migrations.test_histories import ARCHIVES, History

pytestmark = pytest.mark.cluster

HOSTS = [f"127.0.0.{number}" for number in range(11, 16)]


def find_free_base_port():
    # Parallel test processes start in different ranges, because a range is not reserved until its nodes listen.
    first_port = 12_000 + 100 * (int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % 32)
    for base_port in range(first_port, 16_000, 20):
        with contextlib.suppress(OSError):
            for host in HOSTS:
                for port in range(base_port, base_port + 20):
                    socket.create_server((host, port)).close()
            return base_port
    raise AssertionError("no range of 20 free ports")


@pytest.fixture(autouse=True)
def remove_voter_records(tmp_path):
    """A deployment's records otherwise stay until the next boot."""
    yield
    plan = open_cluster(tmp_path / "plan")
    for name in list_replicas(plan.layout):
        for epoch in range(3):
            addresses = {name: msgspec.structs.replace(plan.config.addresses[name], epoch=epoch)}
            config = msgspec.structs.replace(plan.config, addresses=addresses)
            for suffix in ("", MEMORY_COPY_SUFFIX):
                get_record_path(plan.directory, config, name).with_suffix(suffix).unlink(missing_ok=True)


@contextlib.contextmanager
def run_host(tmp_path, host, log=None):
    arguments = ["node", "--config-dir", tmp_path / "plan", "--data-dir", tmp_path / host, "--host", host]
    with subprocess.Popen([*QLEASE_COMMAND, *arguments], stderr=log) as process:
        try:
            yield process
        finally:
            process.terminate()


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex((address.host, address.http_port)) == 0


def write_plan(tmp_path, *options, host_count=4):
    (tmp_path / "hosts.toml").write_text(f"hosts = {HOSTS[:host_count]}\ncores = 2\nmemory_gib = 8\n")
    write_testbed(SLOW_TESTBED, tmp_path / "testbed.toml")
    arguments = ["--inventory", tmp_path / "hosts.toml", "--testbed", tmp_path / "testbed.toml", "--compilers", 1]
    arguments += ["--output", tmp_path / "plan", "--base-port", find_free_base_port(), "--json"]
    return json.loads(run_qlease("cluster", "plan", *arguments, *options).stdout)


@pytest.mark.parametrize(
    ("command", "remedy"),
    [("cluster down", "restart.yml"), ("cluster restart", "restart.yml"), ("audit", "collect.yml")],
)
def test_command_that_needs_a_host_directory_refuses_the_plan(tmp_path, command, remedy):
    write_plan(tmp_path)
    assert remedy in run_qlease(*command.split(), "--data-dir", tmp_path / "plan", expected_status=2).stderr


def test_status_shows_which_nodes_of_other_hosts_answer(tmp_path):
    write_plan(tmp_path, "--no-tls")
    cluster = open_cluster(tmp_path / "plan")
    with run_host(tmp_path, cluster.config.addresses["relay-0-c0"].host):
        wait_until(lambda: cluster.query_statistics(["relay-0-c0"]))
        status = run_qlease("cluster", "status", "--data-dir", tmp_path / "plan").stdout
    assert re.search(r"relay-0-c0 .* running", status)
    assert re.search(r"relay-0-c1 .* no answer", status) and re.search(r"catalog-c1 .* no answer", status)


def test_init_elects_leaders_without_a_missing_host_only_once(tmp_path):
    hosts, command = (
        list(write_plan(tmp_path)["hosts"]),
        ["cluster", "init", "--assume-new", "--data-dir", tmp_path / "plan"],
    )
    cluster = open_cluster(tmp_path / "plan")
    replicas = [name for name in list_replicas(cluster.layout) if cluster.config.addresses[name].host != hosts[0]]
    with contextlib.ExitStack() as stack:
        for host in hosts[1:]:
            stack.enter_context(run_host(tmp_path, host))
        run_qlease(*command)
        cluster.wait_until_ready(replicas)
    with contextlib.ExitStack() as stack:
        (tmp_path / "erased").mkdir()
        (tmp_path / "erased" / "plan").symlink_to(tmp_path / "plan")
        for host in hosts[1:]:
            stack.enter_context(run_host(tmp_path / "erased", host))
        wait_until(lambda: len(cluster.query_statistics(replicas)) == len(replicas))
        assert "no leader" in run_qlease(*command, "--timeout", 0, expected_status=1).stderr


def simulate_reboot(cluster):
    for name in list_replicas(cluster.layout):
        get_record_path(cluster.directory, cluster.config, name).unlink()


def check_init_founds_no_group(cluster, hosts_directory, hosts, message, is_declared_new=True):
    replicas = [name for name in list_replicas(cluster.layout) if cluster.config.addresses[name].host in hosts]
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(hosts_directory, host))
        wait_until(lambda: len(cluster.query_statistics(replicas)) == len(replicas))
        with patch.object(initialization, "QUERY_TIMEOUT_S", 1), pytest.raises(QleaseError, match=message):
            initialization.initialize_cluster(cluster, 5, is_declared_new)
    assert not cluster.directory.founders_file.exists()


@pytest.mark.parametrize(("has_new_hosts", "is_plan_used"), [(False, False), (True, True), (True, False)])
def test_init_founds_no_group_while_the_restored_host_is_down(tmp_path, has_new_hosts, is_plan_used):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    cluster = open_cluster(tmp_path / "plan")
    for name in ("old", "new"):
        shutil.copytree(tmp_path / "plan", tmp_path / name / "plan")
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path / "old", host))
        wait_until(lambda: len(list(tmp_path.glob(f"old/plan/{MARKER_DIRECTORY}/*"))) == 2)
        if is_plan_used:
            open_cluster(tmp_path / "old/plan").wait_until_ready(list_replicas(cluster.layout))
            run_qlease("cluster", "status", "--data-dir", tmp_path / "plan")
    for host in hosts:
        shutil.rmtree(tmp_path / "old" / host)
    simulate_reboot(cluster)
    if has_new_hosts and not is_plan_used:
        # Nothing tells these hosts from a new deployment.
        check_init_founds_no_group(cluster, tmp_path / "new", hosts[1:], "no answer from .*--assume-new", False)
    else:
        check_init_founds_no_group(cluster, tmp_path / ("new" if has_new_hosts else "old"), hosts[1:], "is not new")


def test_init_founds_no_group_beside_a_restored_replica_that_waits(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    cluster = open_cluster(tmp_path / "plan")
    # It waits because no replica of the shard was restored.
    (restored_directory := tmp_path / hosts[0] / "nodes/catalog-c0").mkdir(parents=True)
    update_replica_superblock(restored_directory, status=Status.RESTORED, member_id=7)
    with run_host(tmp_path, hosts[0]):
        wait_until(lambda: cluster.query_replicas(["ledger-0-c0"]))
        open_cluster(tmp_path / hosts[0]).stop_node("ledger-0-c0")
        check_init_founds_no_group(cluster, tmp_path, hosts[1:], "catalog-c0 was restored")


def test_deployment_serves_over_tls_and_a_dead_host_is_replaced(tmp_path):
    plan = write_plan(tmp_path)
    assert plan["hosts_suffice"] and plan["urls"][0].startswith("https://127.0.0.11:")
    with contextlib.ExitStack() as stack:
        processes = {host: stack.enter_context(run_host(tmp_path, host)) for host in reversed(plan["hosts"])}
        cluster = open_cluster(tmp_path / "plan")
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)

        processes[HOSTS[0]].kill()
        run_qlease("cluster", "replace-host", HOSTS[0], HOSTS[4], "--data-dir", tmp_path / "plan")
        stack.enter_context(run_host(tmp_path, HOSTS[4]))
        cluster = open_cluster(tmp_path / "plan")
        cluster.wait_until_ready()
        report = examine_cluster(cluster)
        assert {cluster.config.addresses[name].host for name in report.measurements} == set(HOSTS[1:])
        assert all(all(measured.round_trips.values()) for measured in report.measurements.values())

        processes[HOSTS[1]].kill()
        assert read_counts(cluster, program_id) == {"11": 10}
        run_circuit(cluster)


def test_each_shard_is_audited_from_copies_of_its_own_replicas(tmp_path):
    hosts = write_plan(tmp_path, "--shards", 2)["hosts"]
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        cluster = open_cluster(tmp_path / "plan")
        cluster.wait_until_ready()
        shard = cluster.layout.get_shard(run_circuit(cluster))
    for replica in tmp_path.glob(f"127.*/nodes/ledger-{shard}-*"):
        shutil.copytree(replica, cluster.directory.nodes / replica.name)
    report = audit_cluster(tmp_path / "plan", shards=[shard])
    assert report.is_clean and (report.counts["programs"], report.counts["replicas"]) == (1, 3)
    assert not audit_cluster(tmp_path / "plan").is_clean
    assert "shard 2" in run_qlease("audit", "--data-dir", tmp_path / "plan", "--shard", 2, expected_status=2).stderr


def test_deployment_serves_only_after_every_host_of_a_coordinator_is_restored(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    # The catalog replica of coordinator 0 moves to the workers' host, so that the coordinator has two hosts.
    ledger_host, catalog_host = (cluster.config.addresses[name].host for name in ("ledger-0-c0", "worker-0"))
    port = 1 + max(address.port for address in cluster.config.addresses.values())
    addresses = cluster.config.addresses | {"catalog-c0": Address(catalog_host, port)}
    write_config(msgspec.structs.replace(cluster.config, addresses=addresses), cluster.directory.cluster_file)
    cluster = open_cluster(tmp_path / "plan")

    @contextlib.contextmanager
    def run_hosts():
        with contextlib.ExitStack() as stack:
            for host in hosts:
                stack.enter_context(run_host(tmp_path, host))
            yield

    def restore_hosts(*restored_hosts):
        for host in hosts:
            shutil.rmtree(tmp_path / host)
        for host in restored_hosts:
            restore_backup(tmp_path / f"backup-{host}", tmp_path / host)

    with run_hosts():
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
        for host in (ledger_host, catalog_host):
            create_backup(open_cluster(tmp_path / host), tmp_path / f"backup-{host}")
        (host_handle := open_cluster(tmp_path / catalog_host)).stop_node("catalog-c0")
        shutil.rmtree(host_handle.directory.nodes / "catalog-c0")
        with patch.object(replica_copy, "CATCH_UP_TIMEOUT_S", 3), pytest.raises(QleaseError, match="of catalog"):
            create_backup(host_handle, tmp_path / "unused")

    restore_hosts(catalog_host)
    with run_hosts():
        wait_until(lambda: "was restored, but" in cluster.query_wait_reasons(["catalog-c0"]).get("catalog-c0", ""))
        wait_until(lambda: is_listening(cluster.config.addresses["gateway-0-c0"]))
        read_error_message(cluster, f"/v1/programs/{program_id}", 503)

    # While the restored hosts are down, the emptied peers found the groups again only without any record of them.
    restore_hosts(ledger_host, catalog_host)
    files = read_data_files(tmp_path / ledger_host / "nodes" / "ledger-0-c0")
    with contextlib.ExitStack() as stack:
        for host in set(hosts) - {ledger_host, catalog_host}:
            stack.enter_context(run_host(tmp_path, host))
        wait_until(lambda: len(cluster.query_statistics(list_replicas(cluster.layout))) == 4)
        run_qlease(
            "cluster", "init", "--assume-new", "--data-dir", tmp_path / "plan", "--timeout", 3, expected_status=1
        )
    simulate_reboot(cluster)
    shutil.rmtree(tmp_path / "plan" / MARKER_DIRECTORY)
    with contextlib.ExitStack() as stack:
        for host in set(hosts) - {ledger_host, catalog_host}:
            stack.enter_context(run_host(tmp_path, host))
        run_qlease("cluster", "init", "--assume-new", "--data-dir", tmp_path / "plan")
        with (log_path := tmp_path / "restored.log").open("wb") as log:
            for host in (ledger_host, catalog_host):
                stack.enter_context(run_host(tmp_path, host, log))
        wait_until(lambda: "ledger-0-c1, ledger-0-c2 hold data that was not restored" in log_path.read_text())
    assert read_data_files(tmp_path / ledger_host / "nodes" / "ledger-0-c0") == files

    restore_hosts(ledger_host, catalog_host)
    other_plan = ClusterDirectory(tmp_path / "other-plan")
    write_deployment(cluster.config, other_plan.path)
    arguments = ["--config-dir", other_plan.path, "--data-dir", tmp_path / ledger_host, "--host", ledger_host]
    assert "another cluster or plan" in run_qlease("node", *arguments, expected_status=2).stderr
    with run_hosts():
        cluster.wait_until_ready()
        assert read_counts(cluster, program_id) == {"11": 10}


def test_replica_without_an_identity_joins_only_with_a_log_of_its_group(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
    for path in tmp_path.glob("127.*/nodes/*/superblock*"):
        path.unlink()
    (directory,) = tmp_path.glob("127.*/nodes/ledger-0-c0")
    replace_directory(History(ARCHIVES[0], tmp_path / "other").directory / "nodes/ledger-0-c0", directory)

    def read_unindexed_files():
        """The check of the conversion's disk space opens the database, and SQLite then rebuilds this index."""
        return {path: content for path, content in read_files(directory).items() if not path.name.endswith("-shm")}

    files = read_unindexed_files()
    with contextlib.ExitStack() as stack:
        with (log_path := tmp_path / "hosts.log").open("wb") as log:
            for host in hosts:
                stack.enter_context(run_host(tmp_path, host, log))
        cluster.wait_until_ready(cluster.layout.list_catalog_replicas())
        wait_until(lambda: re.search("waits: ledger-0-c0 (and|has no)", log_path.read_text()), 60)
        assert read_unindexed_files() == files
        (host_handle := open_cluster(directory.parent.parent)).stop_node(directory.name)
        shutil.rmtree(directory)
        host_handle.start_node(directory.name)
        cluster.wait_until_ready()
        assert read_counts(cluster, program_id) == {"11": 10}


@pytest.mark.parametrize("file_name", ["snapshot", "log-000000000001"])
def test_data_directory_of_another_host_is_refused(tmp_path, file_name):
    write_plan(tmp_path, "--no-tls")
    addresses = open_cluster(tmp_path / "plan").config.addresses
    host = addresses["catalog-c0"].host
    (directory := tmp_path / host / "nodes/ledger-0-c2").mkdir(parents=True)
    (directory / file_name).touch()
    with (log_path := tmp_path / "host.log").open("wb") as log, run_host(tmp_path, host, log) as process:
        assert process.wait(30) == 2
    assert f"the plan runs on {addresses['ledger-0-c2'].host}" in log_path.read_text()


@pytest.mark.parametrize("evidence", ["marker", "voter record"])
def test_erased_groups_start_empty_only_if_forced(tmp_path, evidence):
    """A backup that went to a worker's host or to the wrong directory leaves every coordinator empty."""
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
    for host in hosts:
        shutil.rmtree(tmp_path / host)
    simulate_reboot(cluster) if evidence == "marker" else shutil.rmtree(tmp_path / "plan" / MARKER_DIRECTORY)
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        wait_until(lambda: len(cluster.query_statistics(list_replicas(cluster.layout))) == 6)
        wait_until(lambda: is_listening(cluster.config.addresses["gateway-0-c0"]))
        assert "Restore a backup" in read_error_message(cluster, f"/v1/programs/{program_id}", 503)
        assert "catalog has had data" in run_qlease("cluster", "status", "--data-dir", tmp_path / "plan").stdout
        if evidence == "marker":
            assert any("ledger-0 is unavailable" in problem for problem in examine_cluster(cluster).problems)
        for host in hosts[:2]:
            run_qlease("cluster", "force-recovery", "--accept-data-loss", "--data-dir", tmp_path / host)
        cluster.wait_until_ready()
        run_circuit(cluster)


def test_replica_from_before_a_restore_stays_out_until_it_is_emptied(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    # The preferred leader of the shard, which a higher term would also elect.
    directory = tmp_path / hosts[0] / "nodes/ledger-0-c0"

    @contextlib.contextmanager
    def run_hosts():
        with contextlib.ExitStack() as stack:
            for host in hosts:
                stack.enter_context(run_host(tmp_path, host))
            cluster.wait_until_ready(timeout_s=60)
            yield

    with run_hosts():
        program_ids = [run_circuit(cluster)]
        create_backup(open_cluster(tmp_path / hosts[1]), tmp_path / "backup")
        abandoned_id = run_circuit(cluster)
    directory.rename(tmp_path / "old")
    for host in hosts:
        shutil.rmtree(tmp_path / host)
    restore_backup(tmp_path / "backup", tmp_path / hosts[1])
    with run_hosts():
        program_ids.append(run_circuit(cluster))
        (host_handle := open_cluster(tmp_path / hosts[0])).stop_node(directory.name)
        replace_directory(tmp_path / "old", directory)
        segments = {path: path.read_bytes() for path in directory.glob("log-*")}
        host_handle.start_node(directory.name)
        wait_until(lambda: any("other entries" in (node.wait_reason or "") for node in cluster.list_nodes()), 30)
        host_handle.stop_node(directory.name)
        assert {path: path.read_bytes() for path in directory.glob("log-*")} == segments
        shutil.rmtree(directory)
        host_handle.start_node(directory.name)
        cluster.wait_until_ready()
        wait_until(lambda: any(status.is_leader for status in cluster.query_replicas([directory.name]).values()))
        assert [read_counts(cluster, program_id) for program_id in program_ids] == [{"11": 10}] * 2
        read_error_message(cluster, f"/v1/programs/{abandoned_id}", 404)


@pytest.mark.parametrize("origin", ["restore", "upgrade"])
def test_forced_recovery_does_not_abandon_a_replica_that_waits_for_a_dead_host(tmp_path, origin):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        (cluster := open_cluster(tmp_path / "plan")).wait_until_ready(list_replicas(cluster.layout))
        create_backup(open_cluster(tmp_path / hosts[0]), tmp_path / "backup")
    for host in hosts:
        shutil.rmtree(tmp_path / host)
    restore_backup(tmp_path / "backup", tmp_path / hosts[0])
    for name in SUPERBLOCK_FILES if origin == "upgrade" else ():
        for path in (tmp_path / hosts[0]).glob(f"nodes/*/{name}"):
            path.unlink()
    with run_host(tmp_path, hosts[0]), run_host(tmp_path, hosts[1]):
        wait_until(lambda: len(cluster.query_recovery_statuses(["catalog-c1", "ledger-0-c1"])) == 2)
        wait_until(lambda: len(cluster.query_wait_reasons(["catalog-c0", "ledger-0-c0"])) == 2)
        if origin == "upgrade":
            assert force_recovery(open_cluster(tmp_path / hosts[1]), problems := []) == []
            assert str(problems).count("run this command on its host first") == 2
        assert len(force_recovery(open_cluster(tmp_path / hosts[origin == "restore"]), [])) == 4
        assert cluster.query_recovery_statuses(["catalog-c1"])["catalog-c1"].copy.committed[1]
        wait_until(lambda: any(status.is_leader for status in cluster.query_replicas(["catalog-c0"]).values()))


def test_backup_refuses_the_copies_that_were_collected_in_a_plan(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        (cluster := open_cluster(tmp_path / "plan")).wait_until_ready(list_replicas(cluster.layout))
    for host in hosts:
        shutil.copytree(tmp_path / host / "nodes", cluster.directory.nodes, dirs_exist_ok=True)
    with pytest.raises(QleaseError, match="may be out of date"):
        create_backup(cluster, tmp_path / "backup")


def test_restore_refuses_another_host_of_the_plan(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    with contextlib.ExitStack() as stack:
        for host in hosts[:3]:
            stack.enter_context(run_host(tmp_path, host))
        (cluster := open_cluster(tmp_path / "plan")).wait_until_ready(list_replicas(cluster.layout))
        create_backup(open_cluster(tmp_path / hosts[0]), tmp_path / "backup")
    with patch.object(inventory, "_is_own_address", hosts[3].__eq__):
        with pytest.raises(QleaseError, match=f"of host {hosts[0]}, but this machine is {hosts[3]}"):
            restore_backup(tmp_path / "backup", tmp_path / "restored")
        assert not (tmp_path / "restored").exists()
        assert restore_backup(tmp_path / "backup", tmp_path / "restored", hosts[0])
    with patch.object(inventory, "_is_own_address", HOSTS[4].__eq__):
        assert restore_backup(tmp_path / "backup", tmp_path / "replacement")


def test_doctor_fails_if_one_worker_cannot_reach_another(tmp_path):
    hosts = write_plan(tmp_path, "--no-tls", "--workers", 2, "--coordinators", 3, host_count=5)["hosts"]
    cluster = open_cluster(tmp_path / "plan")
    host = cluster.config.addresses["worker-0"].host
    assert "worker-1" not in hosts[host]
    # The host of worker-0 has an address for worker-1 at which connections are refused.
    shutil.copytree(tmp_path / "plan", tmp_path / "wrong" / "plan")
    with contextlib.ExitStack() as stack:
        for name in hosts:
            stack.enter_context(run_host(tmp_path / "wrong" if name == host else tmp_path, name))
        cluster.wait_until_ready()
        stack.enter_context(unused := socket.socket()).bind(("127.0.0.1", 0))
        addresses = cluster.config.addresses | {"worker-1": Address(*unused.getsockname())}
        write_config(msgspec.structs.replace(cluster.config, addresses=addresses), tmp_path / "wrong/plan/cluster.json")
        report = examine_cluster(cluster)
    assert any("worker-0 to worker-1" in problem for problem in report.problems)
    assert report.routes.usable_link_count <= 8 and report.routes.link_count == 12


def test_running_host_that_was_replaced_loses_its_connections(tmp_path):
    hosts = write_plan(tmp_path, "--no-tls")["hosts"]
    cluster = open_cluster(tmp_path / "plan")
    old_host = cluster.config.addresses["catalog-c0"].host
    shutil.copytree(tmp_path / "plan", tmp_path / "old" / "plan")
    with contextlib.ExitStack() as stack:
        for name in hosts:
            stack.enter_context(run_host(tmp_path / "old" if name == old_host else tmp_path, name))
        cluster.wait_until_ready()
        run_circuit(cluster)
        run_qlease("cluster", "replace-host", old_host, HOSTS[4], "--data-dir", tmp_path / "plan")
        old_cluster = open_cluster(tmp_path / "old" / "plan")
        names = ["catalog-c0", "ledger-0-c0"]
        wait_until(lambda: [item.leader for item in old_cluster.query_replicas(names).values()] == [None, None], 60)


def test_majority_of_hosts_is_not_replaced_while_it_runs_and_its_successors_start_no_empty_group(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    shutil.copytree(tmp_path / "plan", tmp_path / "old/plan")
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path / "old", host))
        (cluster := open_cluster(tmp_path / "plan")).wait_until_ready(replicas := list_replicas(cluster.layout))
        replace_host(tmp_path / "plan", hosts[0], HOSTS[4])
        with pytest.raises(QleaseError, match="no majority without it"):
            replace_host(tmp_path / "plan", hosts[1], hosts[0])
    with patch.object(deployment, "REPLICA_QUERY_TIMEOUT_S", 0.1):
        assert "keep the replaced hosts off" in replace_host(tmp_path / "plan", hosts[1], hosts[0])[1][0]
        replace_host(tmp_path / "plan", hosts[2], hosts[1])
    shutil.rmtree(tmp_path / "plan" / MARKER_DIRECTORY)
    with contextlib.ExitStack() as stack:
        for host in (HOSTS[4], *hosts[:2]):
            stack.enter_context(run_host(tmp_path, host))
        query_wait_reasons = open_cluster(tmp_path / "plan").query_wait_reasons
        wait_until(lambda: sum("Restore a backup" in text for text in query_wait_reasons(replicas).values()) == 6, 30)


def test_nodes_of_another_release_are_not_reported_as_an_outage(tmp_path):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])[:3]
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        open_cluster(tmp_path / "plan").wait_until_ready(["gateway-0-c0"])
        with patch.multiple("qlease.protocol.versions", MIN_PROTOCOL_VERSION=99, MAX_PROTOCOL_VERSION=99):
            for name, message in (("plan", "the cluster serves"), (hosts[0], "the installed release uses 99")):
                with pytest.raises(QleaseError, match=message):
                    print_cluster_status(tmp_path / name)


def test_node_of_a_replaced_host_does_not_restart_with_the_new_epoch(tmp_path):
    write_plan(tmp_path, "--no-tls")
    cluster = open_cluster(tmp_path / "plan")
    old_host = cluster.config.addresses["worker-0"].host
    with run_host(tmp_path, old_host):
        wait_until(lambda: cluster.query_statistics(["worker-0"]))
        run_qlease("cluster", "replace-host", old_host, HOSTS[4], "--data-dir", tmp_path / "plan")
        wait_until(lambda: not open_cluster(tmp_path / old_host).get_processes())
        command = [sys.executable, "-m", "qlease.cluster.node", "worker-0", tmp_path / old_host, old_host]
        assert b"worker-0 has moved" in subprocess.run(command, capture_output=True, timeout=120).stderr
        assert not cluster.query_statistics(["worker-0"])


EPOCH_FILE_FAULTS = {
    "truncated": lambda path: os.truncate(path, 5),
    "flipped bit": lambda path: path.write_bytes(path.read_bytes().replace(b'-c0":1', b'-c0":0')),
    "deleted": lambda path: path.unlink(),
}


@pytest.mark.parametrize("fault", EPOCH_FILE_FAULTS)
def test_replica_with_a_stale_cluster_file_refuses_the_replaced_host(tmp_path, fault):
    write_plan(tmp_path, "--no-tls")
    cluster = open_cluster(tmp_path / "plan")
    old_host, stale_host, informed_host = (cluster.config.addresses[f"catalog-c{index}"].host for index in range(3))
    shutil.copytree(tmp_path / "plan", tmp_path / "old/plan")
    stale_cluster = open_cluster(tmp_path / "old/plan")

    def list_leaders():
        statuses = stale_cluster.query_replicas([f"{group}-c{index}" for group in groups for index in (0, 1)])
        return [status.leader for status in statuses.values()]

    groups = ("catalog", "ledger-0")
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(run_host(tmp_path / "old", host)) for host in (old_host, stale_host)]
        with run_host(tmp_path, informed_host):
            cluster.wait_until_ready(list_replicas(cluster.layout))
            processes[0].terminate()
            processes[0].wait()
            run_qlease("cluster", "replace-host", old_host, HOSTS[4], "--data-dir", tmp_path / "plan")
            # The new host never runs, so only the informed peer can tell the stale one.
            wait_until(lambda: len(list(tmp_path.glob(f"old/{stale_host}/nodes/*/{EPOCHS_FILE}"))) == 2, 30)
        for group in groups:
            EPOCH_FILE_FAULTS[fault](tmp_path / f"old/{stale_host}/nodes/{group}-c1/{EPOCHS_FILE}")
            open_cluster(tmp_path / "old" / stale_host).restart_node(f"{group}-c1")
        stack.enter_context(run_host(tmp_path / "old", old_host))
        wait_until(lambda: len(list_leaders()) == 4)
        with pytest.raises(AssertionError):
            wait_until(lambda: any(list_leaders()), 5)


@pytest.mark.parametrize("coordinator", [0, 1], ids=["same nodes", "other nodes"])
def test_replaced_host_that_still_runs_takes_over_with_new_processes(tmp_path, coordinator):
    hosts = write_plan(tmp_path, "--no-tls")["hosts"]
    cluster = open_cluster(tmp_path / "plan")
    host = cluster.config.addresses["catalog-c0"].host
    with contextlib.ExitStack() as stack:
        processes = {name: stack.enter_context(run_host(tmp_path, name)) for name in hosts}
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
        old_pids = {process.pid for process in open_cluster(tmp_path / host).get_processes().values()}
        replace_host(tmp_path / "plan", host, HOSTS[4])
        if coordinator:
            stack.enter_context(run_host(tmp_path, HOSTS[4]))
            open_cluster(tmp_path / "plan").wait_until_ready()
        old_host = open_cluster(tmp_path / "plan").config.addresses[f"catalog-c{coordinator}"].host
        if coordinator:
            processes[old_host].terminate()
        names, _ = replace_host(tmp_path / "plan", old_host, host)
        get_processes = open_cluster(tmp_path / host).get_processes
        wait_until(lambda: old_pids.isdisjoint(process.pid for process in get_processes().values()), 30)
        (cluster := open_cluster(tmp_path / "plan")).wait_until_ready()
        assert set(get_processes()) == set(names) and read_counts(cluster, program_id) == {"11": 10}


def test_lost_host_is_removed_after_a_power_failure_and_a_later_spare_replaces_it(tmp_path):
    hosts, options = list(write_plan(tmp_path, "--no-tls")["hosts"]), ["--data-dir", tmp_path / "plan"]
    cluster = open_cluster(tmp_path / "plan")
    lost_host = cluster.config.addresses["catalog-c2"].host
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path, host))
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
        assert (
            "is not lost"
            in run_qlease("cluster", "remove-host", lost_host, "--lost", *options, expected_status=1).stderr
        )
    simulate_reboot(cluster)
    with contextlib.ExitStack() as stack:
        for host in set(hosts) - {lost_host}:
            stack.enter_context(run_host(tmp_path, host))
        wait_until(lambda: len(cluster.query_replicas(list_replicas(cluster.layout))) == 4)
        wait_until(lambda: "remove-host HOST --lost" in "".join(cluster.list_outages(cluster.list_nodes())))
        assert "falls from 1 to 0" in run_qlease("cluster", "remove-host", lost_host, "--lost", *options).stdout
        cluster.wait_until_ready(cluster.layout.list_gateways()[:2])
        assert read_counts(cluster, program_id) == {"11": 10}
        run_qlease("cluster", "add-host", HOSTS[4], "--coordinator", 2, *options)
        stack.enter_context(run_host(tmp_path, HOSTS[4]))
        wait_until(lambda: cluster.check_connection() or "catalog-c2r1" in list_replicas(cluster.layout))
        cluster.wait_until_ready(list_replicas(cluster.layout))
        assert cluster.config.addresses["ledger-0-c2r1"].host == HOSTS[4]
