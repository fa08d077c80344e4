"""Writes a deployment's files, moves a host's nodes to another host, and starts a host."""

import contextlib
import os
import re
import socket
from collections.abc import Callable
from importlib import resources
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from qlease.cluster.changes import fetch_map, query_map
from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.config import (
    ClusterConfig,
    list_peers,
    list_replicas,
    read_cached_map,
    read_config,
    store_cached_map,
    write_config,
)
from qlease.cluster.credentials import create_secrets, load_credentials
from qlease.cluster.deployment.inventory import match_host_name, normalize_host_name
from qlease.cluster.deployment.placement import list_gateway_hosts, list_known_hosts
from qlease.cluster.directory import (
    ClusterDirectory,
    check_file_access,
    create_directory,
    prepare_output_directory,
    write_file_atomically,
)
from qlease.cluster.group_markers import has_log
from qlease.cluster.handle import ClusterHandle, is_writable_voter
from qlease.cluster.identity import IdentityChecker, check_data_directory, claim_host_directory
from qlease.cluster.layout_seal import check_seal, seal_config, store_host_seal
from qlease.cluster.map_copies import choose_map_copy, query_map_copies
from qlease.cluster.supervisor.control import SupervisorOptions, build_supervisor_command, lock_directory
from qlease.migrations.cluster.conversion_space import check_conversion_space
from qlease.model.errors import ConflictError, InvalidInputError, QleaseError, UnavailableError
from qlease.protocol.layout import DEVICE_ROLES, get_role
from qlease.runtime.processes.controls import build_child_environment
from qlease.storage.superblock import Status

TEMPLATE_NAMES: Final = ("qlease-node@.service", "deploy.yml", "restart.yml", "collect.yml")
REPLICA_QUERY_TIMEOUT_S: Final = 3.0
START_QUERY_TIMEOUT_S: Final = 1.0
ANSIBLE_INVENTORY_NAME: Final = "inventory.ini"
ANSIBLE_GROUPS: Final[dict[str, Callable[[str], bool]]] = {
    "coordinators": lambda role: role not in DEVICE_ROLES,
    "gateways": lambda role: role == "gateway",
    "workers": lambda role: role in DEVICE_ROLES,
}


def write_deployment(config: ClusterConfig, output_directory: Path) -> None:
    """Create `output_directory` with the cluster file, new credentials, the systemd unit and the Ansible files."""
    from qlease.cluster.certificates import issue_certificates

    directory = ClusterDirectory(output_directory)
    prepare_output_directory(directory.path)
    config = msgspec.structs.replace(config, admin_token_hash=create_secrets(directory))
    for name in TEMPLATE_NAMES:
        template = resources.files("qlease.cluster.deployment") / "templates" / name
        write_file_atomically(directory.path / name, template.read_bytes())
    write_file_atomically(directory.marker_support_file, b"")
    issue_certificates(directory, list_gateway_hosts(config.cluster_map))
    write_file_atomically(directory.path / ANSIBLE_INVENTORY_NAME, _build_ansible_inventory(config))
    write_config(seal_config(config), directory.cluster_file)


def check_plan_directory(directory: ClusterDirectory, config: ClusterConfig) -> None:
    if config.is_local or not directory.ca_key_file.exists():
        raise InvalidInputError(f"{directory.path} is not the output directory of `qlease cluster plan`")


def replace_host(plan_directory: Path, old_host: str, new_host: str) -> tuple[list[str], list[str]]:
    """Move every node of `old_host` to the unused `new_host` in the plan, and keep what the admin has changed there.

    Return the names of the nodes, and the steps that are left to the admin.
    """
    from qlease.cluster.certificates import update_gateway_certificate

    directory = ClusterDirectory(plan_directory)
    cluster = ClusterHandle(directory)
    old_host, new_host = normalize_host_name(old_host), normalize_host_name(new_host)
    check_plan_directory(directory, cluster.config)
    _update_plan_map(cluster)
    config = cluster.config
    nodes_by_host = config.group_nodes_by_host()
    if old_host not in nodes_by_host:
        raise InvalidInputError(f"host {old_host} has no node in this plan")
    if new_host in nodes_by_host:
        raise InvalidInputError(f"host {new_host} already has nodes; a replacement must be unused")
    moved = {
        name: msgspec.structs.replace(address, host=new_host, epoch=address.epoch + 1)
        for name, address in config.addresses.items()
        if address.host == old_host
    }
    steps = _check_majorities_remain(cluster, old_host)
    new_config = msgspec.structs.replace(config, addresses=config.addresses | moved)
    old_gateways, new_gateways = list_gateway_hosts(config.cluster_map), list_gateway_hosts(new_config.cluster_map)
    known_hosts = list_known_hosts(config.cluster_map)
    if old_gateways != new_gateways and not update_gateway_certificate(directory, known_hosts, new_gateways):
        steps.append(f"{directory.gateway_key_file} is your own and is unchanged; it must be valid for {new_host}")
    inventory_path = directory.path / ANSIBLE_INVENTORY_NAME
    if not inventory_path.exists():
        write_file_atomically(inventory_path, _build_ansible_inventory(new_config))
    elif not _rename_inventory_host(inventory_path, old_host, new_host):
        steps.append(f"{inventory_path} has your own entry for {old_host}; check that it now reaches {new_host}")
    write_config(new_config, directory.cluster_file)
    return list(moved), steps


def exec_host_supervisor(config_directory: Path, data_directory: Path, host: str | None, restart: bool) -> NoReturn:
    """Replace this process with the supervisor of a host's nodes, so that the command line's imports are freed."""
    source, directory = ClusterDirectory(config_directory), ClusterDirectory(data_directory)
    config = read_config(source.cluster_file)
    if config.is_local:
        raise InvalidInputError(f"{source.path} holds a single-machine cluster; start it with `qlease cluster up`")
    check_seal(config, source.cluster_file, directory)
    host, host_config = _find_host_config(config, source, directory, host)
    load_credentials(source, config.use_tls)
    create_directory(directory.path)
    check_data_directory(directory)
    check_file_access(directory)
    is_plan_directory = directory.path.samefile(source.path)
    links = {directory.cluster_file: source.cluster_file, directory.credentials: source.credentials}
    if not is_plan_directory and (own_files := [link for link in links if link.exists() and not link.is_symlink()]):
        raise InvalidInputError(f"{own_files[0]} belongs to another cluster; use a new data directory")
    with lock_directory(directory) as lock:
        checker = IdentityChecker(directory, config)
        # The directories of replicas that ran here before are checked too: they show whose data this is.
        for name in list_replicas(config.layout):
            checker.check_replica(name)
        _check_replicas_are_assigned(directory, config, host, is_plan_directory)
        check_conversion_space(map(directory.get_node_directory, host_config.group_nodes_by_host()[host]))
        claim_host_directory(directory, config)
        store_host_seal(directory, config)
        if not is_plan_directory:
            for link, target in links.items():
                if not link.is_symlink() or link.readlink() != target:
                    link.unlink(missing_ok=True)
                    link.symlink_to(target)
        if host_config is not config and host_config.cached_map is not None:
            store_cached_map(directory, host_config.cached_map)
        _replace_cached_map(directory)
        os.set_inheritable(lock.fileno(), True)
        command = build_supervisor_command(SupervisorOptions(str(directory.path), restart=restart, host=host))
        os.execve(command[0], command, build_child_environment())


def _update_plan_map(cluster: ClusterHandle) -> None:
    """A repair, or a command on another host, changes the map without the plan. The catalog may have no leader."""
    if (cluster_map := choose_map_copy(copies := query_map_copies(cluster), cluster.config.cached_map)) is not None:
        cluster.cache_map(cluster_map)
    if copies:
        with contextlib.suppress(UnavailableError):
            fetch_map(cluster, REPLICA_QUERY_TIMEOUT_S)


def _replace_cached_map(directory: ClusterDirectory) -> None:
    """Start no node from a map of an abandoned history. If the catalog does not answer now, it corrects them later.

    A catalog with an earlier map of the same history runs on old disks. This host's replicas must start to show that.
    """
    if (cached_map := (cluster := ClusterHandle(directory)).config.cached_map) is None:
        return
    with contextlib.suppress(QleaseError, OSError):
        cluster_map = query_map(cluster, START_QUERY_TIMEOUT_S)
        if cluster_map.version < cached_map.version:
            statuses = cluster.query_recovery_statuses(cluster_map.list_replica_groups()[0]).values()
            if any(status.has_leader and status.history_id == cached_map.history_id for status in statuses):
                return
        store_cached_map(directory, cluster_map, "any")


def _check_majorities_remain(cluster: ClusterHandle, old_host: str) -> list[str]:
    """Refuse to replace a running replica that its group needs. Return the admin's steps for one that is silent.

    Replaced hosts get no new cluster file, so a majority of them would go on serving beside their successors.
    """
    addresses, steps = cluster.config.addresses, []
    peers_by_name = {
        name: list_peers(cluster.layout, name)
        for name in list_replicas(cluster.layout)
        if addresses[name].host == old_host
    }
    names = {member for name, peers in peers_by_name.items() for member in (name, *peers)}
    statuses = cluster.query_replicas(names, REPLICA_QUERY_TIMEOUT_S)
    for name, peers in peers_by_name.items():
        non_voters = [peer for peer in peers if peer not in statuses or not is_writable_voter(statuses[peer])]
        if 2 * (len(peers) - len(non_voters)) > len(peers) + 1:
            continue
        if name in statuses and statuses[name].term:
            raise ConflictError(
                f"{name} runs on {old_host}, and its group has no majority without it, because {', '.join(non_voters)} "
                "do not vote. Deploy each replacement, and wait until `cluster status` shows its replicas as followers"
            )
        if any(addresses[peer].epoch for peer in non_voters):
            steps = ["keep the replaced hosts off, because a majority of them would serve as a second cluster"]
    return steps


def _check_replicas_are_assigned(
    directory: ClusterDirectory, config: ClusterConfig, host: str, is_plan_directory: bool
) -> None:
    """Refuse data that no process would open, because the group could then start empty.

    A replica that `replace-host` has moved leaves its directory behind, and `collect.yml` copies all to the plan.
    """
    for name in list_replicas(config.layout):
        address, path = config.addresses[name], directory.get_node_directory(name)
        if address.host == host or not path.is_dir() or not has_log(path):
            continue
        if load_replica_superblock(path).status == Status.RESTORED or not (address.epoch or is_plan_directory):
            raise InvalidInputError(
                f"{path} holds the data of a replica that the plan runs on {address.host}, not on {host}. Move this "
                "data directory there, or to the host that `cluster replace-host` puts in its place"
            )


def _build_ansible_inventory(config: ClusterConfig) -> bytes:
    lines = []
    for group, includes_role in ANSIBLE_GROUPS.items():
        hosts = (address.host for name, address in config.addresses.items() if includes_role(get_role(name)))
        lines += [f"[{group}]", *dict.fromkeys(hosts), ""]
    return "\n".join(lines).encode()


def _rename_inventory_host(path: Path, old_host: str, new_host: str) -> bool:
    """Rename a host and keep the admin's variables and comments. Return whether the new one needs no further edit."""
    content = path.read_bytes()
    pattern = re.compile(rb"(?im)^([ \t]*)%s(?=[\s:]|\Z)(.*)" % re.escape(old_host.encode()))
    write_file_atomically(path, pattern.sub(rb"\g<1>%s\2" % new_host.encode(), content), path.stat().st_mode & 0o777)
    variables = [rest for _, rest in pattern.findall(content)]
    return bool(variables) and not any(b"_host" in rest for rest in variables)


def _find_host_config(
    config: ClusterConfig, source: ClusterDirectory, directory: ClusterDirectory, requested_host: str | None
) -> tuple[str, ClusterConfig]:
    """Return this host's name, and a configuration in which it has nodes. Only the map has those of later changes."""
    with contextlib.suppress(InvalidInputError):
        return _find_host(config, requested_host), config
    with contextlib.suppress(InvalidInputError):
        cached_config = config.with_map(read_cached_map(directory) or config.cluster_map)
        return _find_host(cached_config, requested_host), cached_config
    config = config.with_map(choose_map_copy(query_map_copies(ClusterHandle(source)), None) or config.cluster_map)
    return _find_host(config, requested_host), config


def _find_host(config: ClusterConfig, requested_host: str | None) -> str:
    hosts = config.group_nodes_by_host()
    name = (requested_host or socket.gethostname()).lower()
    if name in hosts:
        return name
    if requested_host is None and (match := match_host_name(hosts)):
        return match
    raise InvalidInputError(f"the plan has no node for host {name!r}; --host takes a name such as {next(iter(hosts))}")
