"""Commands keep what an admin has changed, create directories durably, and write into mount points."""

import dataclasses
import errno
import os
import shutil
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from qlease.cluster import certificates
from qlease.cluster import directory as directory_module
from qlease.cluster.backup.backups import create_backup, restore_backup
from qlease.cluster.config import AddressBook, read_config, store_cached_map
from qlease.cluster.credentials import load_credentials
from qlease.cluster.deployment.files import replace_host, write_deployment
from qlease.cluster.deployment.inventory import load_inventory
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.directory import ClusterDirectory, create_directory
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.cluster.voter_records import get_record_path
from qlease.runtime.network.framing import ProtocolError
from qlease.runtime.network.handshake import Handshake
from tests.cluster.harness import OPTIONS, SLOW_TESTBED, read_counts, run_circuit


def write_plan(tmp_path, name="plan"):
    (tmp_path / "hosts.toml").write_text('hosts = ["host[1-4]"]\ncores = 2\nmemory_gib = 8\n')
    config = plan_deployment(load_inventory(tmp_path / "hosts.toml"), ClusterOptions(testbed=SLOW_TESTBED), 100, 7400)
    write_deployment(config, tmp_path / name)
    return ClusterDirectory(tmp_path / name)


def list_certificate_hosts(path):
    certificate = x509.load_pem_x509_certificates(path.read_bytes())[0]
    return [name.value for name in certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value]


def test_replace_host_reissues_a_generated_certificate(tmp_path):
    plan = write_plan(tmp_path)
    for old_host, new_host in (("host1", "host9"), ("host9", "host8")):
        assert replace_host(plan.path, old_host, new_host)[1] == []
        hosts = list_certificate_hosts(plan.gateway_key_file)
        assert new_host in hosts and old_host not in hosts


def test_certificate_is_reissued_after_a_repair_has_moved_a_gateway(tmp_path):
    config = read_config((plan := write_plan(tmp_path)).cluster_file)
    first, second = (config.addresses[name] for name in config.layout.list_gateways()[:2])
    moved = {"gateway-0-c0": replace(first, host=second.host, epoch=1)}
    store_cached_map(plan, replace(config.cluster_map, version=1, addresses=config.addresses | moved))
    assert replace_host(plan.path, second.host, "host9")[1] == []
    assert "host9" in list_certificate_hosts(plan.gateway_key_file)


@pytest.mark.parametrize("issuer", ["another authority", "this authority"])
def test_replace_host_keeps_the_admins_certificate(tmp_path, issuer):
    plan = write_plan(tmp_path)
    if issuer == "another authority":
        shutil.copy(write_plan(tmp_path, "other").gateway_key_file, plan.gateway_key_file)
    else:
        certificates._issue_gateway_certificate(plan, [*list_certificate_hosts(plan.gateway_key_file), "balancer"])
    files = {path: path.read_bytes() for path in plan.credentials.iterdir()}
    (step,) = replace_host(plan.path, "host1", "host9")[1]
    assert "gateway.pem" in step and "host9" in step
    assert {path: path.read_bytes() for path in plan.credentials.iterdir()} == files


def test_replace_host_keeps_the_admins_inventory(tmp_path):
    path = write_plan(tmp_path).path / "inventory.ini"
    text = "# rack 1\r\n[coordinators]\r\n{} ansible_port=2222\r\nhost10\r\n[all:vars]\r\nansible_user=admin\r\n"
    path.write_bytes(text.format("host1").encode())
    assert replace_host(path.parent, "host1", "host9")[1] == []
    assert path.read_bytes() == text.format("host9").encode()
    path.write_text("[coordinators]\nhost9 ansible_host=192.0.2.1\n")
    assert "inventory.ini" in replace_host(path.parent, "host9", "host8")[1][0]


def test_replaced_host_is_refused_and_its_voter_record_is_not_reused(tmp_path):
    plan = write_plan(tmp_path)
    old_host, peer = (AddressBook(plan.cluster_file).build_epoch_getter(name) for name in ("catalog-c0", "catalog-c1"))
    old_config = read_config(plan.cluster_file)
    host = old_config.addresses["catalog-c0"].host

    def connect(get_epoch):
        hello = Handshake(b"secret", "catalog-c0", "catalog-c1", get_epoch).create_hello()
        return Handshake(b"secret", "catalog-c1", get_epoch=peer).handle_payload(hello)

    assert connect(old_host)
    replace_host(plan.path, host, "host9")
    with pytest.raises(ProtocolError, match="replaced"):
        connect(old_host)
    replace_host(plan.path, "host9", host)
    assert connect(AddressBook(plan.cluster_file).build_epoch_getter("catalog-c0"))
    paths = {get_record_path(plan, config, "catalog-c0") for config in (old_config, read_config(plan.cluster_file))}
    assert len(paths) == 2


def test_missing_certificates_are_added_to_the_admins_own(tmp_path):
    own, directory = write_plan(tmp_path), ClusterDirectory(tmp_path / "local")
    shutil.copytree(own.credentials, directory.credentials)
    directory.node_key_file.unlink()
    certificates.issue_certificates(directory, ["localhost"])
    assert directory.gateway_key_file.read_bytes() == own.gateway_key_file.read_bytes()
    assert directory.ca_certificate_file.read_bytes().startswith(own.ca_certificate_file.read_bytes())
    assert len(load_credentials(directory, use_tls=True).client_context.get_ca_certs()) == 2


def test_every_ancestor_of_a_directory_is_synced(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(directory_module, "sync_path", synced.append)
    (tmp_path / "disk" / "target").mkdir(parents=True)
    (tmp_path / "data").symlink_to(tmp_path / "disk" / "target")
    create_directory(tmp_path / "data" / "nodes" / "catalog-c0")
    expected = ["", "disk", "disk/target", "disk/target/nodes"]
    assert {tmp_path / name for name in expected} <= set(synced)


@pytest.mark.cluster
def test_plan_backup_and_restore_accept_an_empty_mount_point(tmp_path, monkeypatch):
    mount_points = [tmp_path / name for name in ("plan", "backup", "restored")]
    for path in mount_points:
        (path / "lost+found").mkdir(parents=True)
    rename = os.rename

    def rename_within_mount(source, destination):
        if any((path in Path(source).parents) != Path(destination).is_relative_to(path) for path in mount_points):
            raise OSError(errno.EXDEV, "Invalid cross-device link")
        rename(source, destination)

    monkeypatch.setattr(os, "rename", rename_within_mount)
    monkeypatch.setattr(os, "replace", rename_within_mount)
    write_plan(tmp_path)
    with start_cluster(tmp_path / "original", dataclasses.replace(OPTIONS, use_tls=True)) as cluster:
        program_id = run_circuit(cluster)
        create_backup(cluster, tmp_path / "backup")
    (tmp_path / "backup" / "lost+found" / "#12").touch()
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    with start_cluster(tmp_path / "restored", OPTIONS) as restored:
        assert restored.ca_file.read_bytes() == cluster.ca_file.read_bytes()
        assert read_counts(restored, program_id) == {"11": 10}


def test_failed_read_of_the_cluster_file_is_repeated(tmp_path, monkeypatch):
    def fail_read(*_arguments, **_options):
        raise OSError(errno.EMFILE, "Too many open files")

    plan = write_plan(tmp_path)
    addresses = AddressBook(plan.cluster_file)
    name = replace_host(plan.path, "host1", "host9")[0][0]
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_text", fail_read)
        assert addresses.resolve_address(name)[0] == "host1"
    assert addresses.resolve_address(name)[0] == "host9"


@pytest.mark.cluster
def test_cluster_starts_with_a_certificate_that_names_only_a_load_balancer(tmp_path):
    directory = ClusterDirectory(tmp_path)
    create_directory(directory.credentials)
    certificates.issue_certificates(directory, ["balancer.example.org"])
    with start_cluster(tmp_path, dataclasses.replace(OPTIONS, use_tls=True, startup_timeout_s=120)):
        assert "127.0.0.1" not in map(str, list_certificate_hosts(directory.gateway_key_file))


def test_creation_time_of_a_directory_survives_added_nodes_but_not_a_copy(tmp_path):
    (directory := ClusterDirectory(tmp_path / "original")).nodes.mkdir(parents=True)
    assert directory.read_creation_time_us() == directory.nodes.stat().st_ctime_ns // 1000
    directory.admin_token_file.touch()
    token_time_us = directory.admin_token_file.stat().st_ctime_ns // 1000
    while directory.nodes.stat().st_ctime_ns // 1000 <= token_time_us:
        directory.get_node_directory("worker-2").mkdir()
        directory.get_node_directory("worker-2").rmdir()
    assert directory.read_creation_time_us() == token_time_us
    assert ClusterDirectory(shutil.copytree(directory.path, tmp_path / "copy")).read_creation_time_us() > token_time_us
