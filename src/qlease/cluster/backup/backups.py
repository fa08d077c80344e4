"""Backups: a directory with one copy of each replica group, and a manifest of checksums."""

import contextlib
import fcntl
import hashlib
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.backup.replica_copy import (
    CATCH_UP_TIMEOUT_S,
    copy_running_group,
    copy_stopped_group,
    remove_reader_files,
    verify_copy,
)
from qlease.cluster.changes import fetch_map
from qlease.cluster.checked_records import load_replica_superblock, update_replica_superblock
from qlease.cluster.config import (
    ClusterConfig,
    list_peers,
    list_replica_groups,
    list_replicas,
    read_cached_map,
    read_config,
    store_cached_map,
)
from qlease.cluster.credentials import create_cluster_secret
from qlease.cluster.deployment.inventory import list_own_hosts, normalize_host_name
from qlease.cluster.directory import LOST_AND_FOUND, ClusterDirectory, prepare_output_directory
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.identity import IdentityChecker, claim_host_directory
from qlease.cluster.node.process_events import GetProcessEvents, ProcessEvent, encode_events, store_restored_events
from qlease.cluster.node.trace_file import mark_lost_trace
from qlease.cluster.queries import query_nodes
from qlease.cluster.stored_map import find_later_map, read_stored_map
from qlease.cluster.supervisor.control import NotRunningError, lock_directory
from qlease.model.errors import ConflictError, InvalidInputError, QleaseError
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import get_group_name
from qlease.raft.backup import list_restored_fields
from qlease.runtime.runner import PROBE_PREFIX
from qlease.storage.encoding import StorageError
from qlease.storage.file_system import sync_path
from qlease.storage.superblock import draw_id

# Version 2 adds the superblocks.
BACKUP_VERSION: Final = 2
EVENTS_TIMEOUT_S: Final = 3.0


class Manifest(msgspec.Struct, frozen=True):
    """`checksums` maps each file's relative path to its SHA-256."""

    version: int
    created_at: float
    checksums: dict[str, str]


def create_backup(cluster: ClusterHandle, output_path: Path) -> list[str]:
    """Copy one intact replica of each group that has one on this machine, and return their names.

    The backup contains everything that was acknowledged before the call. The cluster may be running or stopped.
    """
    with _build_directory(output_path) as backup, contextlib.ExitStack() as stack:
        try:
            cluster.check_protocol_version()
            supervised_names = set(cluster.get_processes())
        except NotRunningError:
            if not cluster.config.is_local:
                raise ConflictError(
                    f"no node runs in {cluster.data_directory}, so its data may be out of date; back up a deployment "
                    "from the data directories of one coordinator's running hosts"
                ) from None
            # No cluster can start in a read-only directory that has no lock file.
            if cluster.directory.lock_file.exists() or os.access(cluster.data_directory, os.W_OK):
                stack.enter_context(lock_directory(cluster.directory))
            supervised_names = None
        cluster = ClusterHandle(cluster.directory)
        if supervised_names is not None:
            _fetch_catalog_map(cluster)
        elif (cluster_map := find_later_map(cluster.directory, cluster.config)) is not None:
            cluster.use_map(cluster_map)
        names, groups = [], list_replica_groups(cluster.layout)
        # The catalog is last, so it knows the owner of every program in the shards.
        for group in reversed(groups):
            if supervised_names is None:
                names.append(copy_stopped_group(cluster, group, backup))
            elif local_names := _list_local_members(cluster.config, group, supervised_names):
                names.append(copy_running_group(cluster, group, local_names, backup))
        if not names:
            raise InvalidInputError(f"{cluster.data_directory} holds no replica; back up a coordinator's hosts")
        _copy_cluster_files(cluster.directory, backup)
        if not _cache_copied_map(backup):
            store_cached_map(backup, _fetch_catalog_map(cluster))
        _check_groups_are_unchanged(groups, read_config(backup.cluster_file))
        if cluster.config.is_local:
            _copy_node_logs(cluster, backup)
        else:
            _fetch_process_events(cluster, names, backup)
        files = (path for path in sorted(backup.path.rglob("*")) if path.is_file())
        checksums = {str(path.relative_to(backup.path)): _compute_checksum(path) for path in files}
        backup.manifest_file.write_bytes(msgspec.json.encode(Manifest(BACKUP_VERSION, time.time(), checksums)))
    return names


def restore_backup(backup_path: Path, data_directory: Path, host: str | None = None) -> list[str]:
    """Verify a backup and create `data_directory` from it. Return the replicas, if a deployment's host must run them.

    A single-machine cluster gets every replica. A deployment's host gets the replicas that were copied; the others
    receive the data from them. `host` is this machine's name in the plan, which is otherwise inferred.
    """
    backup = ClusterDirectory(backup_path)
    manifest = _read_manifest(backup)
    with _build_directory(data_directory) as restored:
        _copy_listed_files(backup, manifest, restored)
        for path in sorted(restored.nodes.glob("*")):
            try:
                verify_copy(path)
            except StorageError as error:
                reason = str(error).replace(str(restored.path), str(backup.path))
                raise InvalidInputError(
                    f"the backup is corrupt: {path.name} was copied with damage: {reason}"
                ) from None
        _cache_copied_map(restored)
        if (cluster_map := read_cached_map(restored)) is not None:
            # Until the restored catalog has a leader, this host takes no map from one that has missed the restore.
            store_cached_map(restored, msgspec.structs.replace(cluster_map, history_id=draw_id()), "any")
        config = read_config(restored.cluster_file)
        sources = [name for name in list_replicas(config.layout) if restored.get_node_directory(name).is_dir()]
        _check_groups_are_present(config, sources)
        if not config.is_local:
            _check_restore_host(config, sources, host)
        checker = IdentityChecker(restored, config)
        for source in sources:
            checker.claim_replica(source)
        if not config.is_local:
            # A host gets these from its plan.
            restored.cluster_file.unlink()
            restored.admin_token_file.unlink(missing_ok=True)
            claim_host_directory(restored, config)
            for source in sources:
                _mark_restored(restored.get_node_directory(source), None)
                store_restored_events(restored.get_node_directory(source))
            return sources
        for group in list_replica_groups(config.layout):
            source = next(name for name in group if name in sources)
            for name in set(group).difference(sources):
                shutil.copytree(restored.get_node_directory(source), restored.get_node_directory(name))
            history_id = draw_id()
            for name in group:
                _mark_restored(restored.get_node_directory(name), history_id)
        create_cluster_secret(restored)
        checker.record_start()
        if config.layout.settings.trace:
            for worker in config.layout.list_workers():
                mark_lost_trace(restored.get_node_directory(worker))
    return []


def _fetch_catalog_map(cluster: ClusterHandle) -> ClusterMap:
    try:
        return fetch_map(cluster, CATCH_UP_TIMEOUT_S)
    except QleaseError as error:
        raise QleaseError(f"no majority of catalog confirmed its log: {error.message}") from None


def _list_local_members(config: ClusterConfig, group: list[str], supervised_names: set[str]) -> list[str]:
    """Return the replicas of `group` that the map puts on this machine, whether or not its supervisor has that map."""
    if config.is_local:
        return group
    hosts = {config.addresses[name].host for name in supervised_names.intersection(list_replicas(config.layout))}
    return [name for name in group if config.addresses[name].host in hosts]


def _cache_copied_map(directory: ClusterDirectory) -> bool:
    """Replace the cached map by that of the catalog's copy. Return False if `directory` has no such copy."""
    if (path := next(directory.nodes.glob("catalog-*"), None)) is None:
        return False
    if (cluster_map := read_stored_map(path)) is None:
        directory.map_file.unlink(missing_ok=True)
    else:
        store_cached_map(directory, cluster_map, "any")
    remove_reader_files(path)
    return True


def _check_groups_are_unchanged(groups: list[list[str]], copied: ClusterConfig) -> None:
    """`groups` were copied, and a restored catalog would continue a change without the others."""
    if any(list_replica_groups(layout) != groups for layout in copied.cluster_map.list_layouts()):
        raise ConflictError("the shards or their replicas are changing; repeat the backup when the change has finished")


def _mark_restored(directory: Path, history_id: int | None) -> None:
    fields = list_restored_fields(load_replica_superblock(directory), draw_id(), history_id)
    update_replica_superblock(directory, **fields)


def _check_groups_are_present(config: ClusterConfig, sources: list[str]) -> None:
    """Refuse a backup without one of its machine's groups, which releases up to 0.7.0 could write."""
    hosts = {config.addresses[name].host for name in sources}
    for group in list_replica_groups(config.layout):
        is_expected = len(hosts) != 1 or any(config.addresses[name].host in hosts for name in group)
        if is_expected and set(group).isdisjoint(sources):
            raise InvalidInputError(f"the backup is incomplete: it has no replica of {get_group_name(group[0])}")


def _check_restore_host(config: ClusterConfig, sources: list[str], host: str | None) -> None:
    """Refuse another host of the plan. A machine that the backup's cluster file lacks may be a later replacement."""
    source_hosts = {config.addresses[name].host for name in sources}
    if host is None and list_own_hosts(source_hosts):
        return
    own_hosts = [normalize_host_name(host)] if host else list_own_hosts(config.group_nodes_by_host())
    if own_hosts and own_hosts[0] not in source_hosts:
        source_host = min(source_hosts)
        raise InvalidInputError(
            f"this backup holds {', '.join(sources)} of host {source_host}, but this machine is {own_hosts[0]}. "
            f"Restore it on {source_host}; if this machine has replaced that host, pass --host {source_host}"
        )


def _copy_cluster_files(source: ClusterDirectory, destination: ClusterDirectory) -> None:
    shutil.copy(source.cluster_file, destination.cluster_file)
    if source.admin_token_file.exists():
        shutil.copy(source.admin_token_file, destination.admin_token_file)
        destination.admin_token_file.chmod(0o600)
    if read_config(source.cluster_file).is_local:
        # Clients trust these, and the gateways' may be the admin's own. A deployment keeps them in its plan.
        for path in (source.ca_certificate_file, source.ca_key_file, source.node_key_file, source.gateway_key_file):
            if path.exists():
                destination.credentials.mkdir(mode=0o700, exist_ok=True)
                shutil.copy(path, destination.path / path.relative_to(source.path))


def _copy_node_logs(cluster: ClusterHandle, backup: ClusterDirectory) -> None:
    """The audit infers outages from these logs, and would report pairs that an outage delayed without them."""
    for name in ("supervisor", *list_replicas(cluster.layout)):
        if (path := cluster.directory.get_log_file(name)).is_file():
            backup.logs.mkdir(mode=0o700, exist_ok=True)
            shutil.copy(path, backup.get_log_file(name))


def _fetch_process_events(cluster: ClusterHandle, names: list[str], backup: ClusterDirectory) -> None:
    """Write a log for each member of the groups of the replicas `names`. One log shows no outage of a majority."""
    members = [member for name in names for member in (name, *list_peers(cluster.layout, name))]
    requests = dict.fromkeys(members, GetProcessEvents())
    responses = query_nodes(cluster.directory, requests, dict[str, list[ProcessEvent]], EVENTS_TIMEOUT_S, PROBE_PREFIX)
    for name in members:
        if events := [event for response in responses.values() for event in response.get(name, ())]:
            backup.logs.mkdir(mode=0o700, exist_ok=True)
            backup.get_log_file(name).write_bytes(encode_events(events))


def _read_manifest(backup: ClusterDirectory) -> Manifest:
    try:
        manifest = msgspec.json.decode(backup.manifest_file.read_bytes(), type=Manifest)
    except (OSError, msgspec.DecodeError):
        raise InvalidInputError(f"{backup.path} is not a backup: it has no valid {backup.manifest_file.name}") from None
    if not 1 <= manifest.version <= BACKUP_VERSION:
        raise InvalidInputError(
            f"the backup has format version {manifest.version}; this release reads up to {BACKUP_VERSION}"
        )
    return manifest


def _copy_listed_files(backup: ClusterDirectory, manifest: Manifest, restored: ClusterDirectory) -> None:
    """Copy the files of the manifest and verify the copies. Other files, such as an audit's, are not the backup's."""
    # Only files found inside the backup are candidates, so that no name in the manifest leads outside it.
    sources = {str(path.relative_to(backup.path)): path for path in backup.path.rglob("*") if path.is_file()}
    for name, checksum in sorted(manifest.checksums.items()):
        if name not in sources:
            raise InvalidInputError(f"the backup is corrupt: {name} is missing")
        (destination := restored.path / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        shutil.copyfile(sources[name], destination)
        destination.chmod(0o644 if destination in (restored.cluster_file, restored.ca_certificate_file) else 0o600)
        if _compute_checksum(destination) != checksum:
            raise InvalidInputError(f"the backup is corrupt: {name} does not match {backup.manifest_file.name}")


def _compute_checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


@contextlib.contextmanager
def _build_directory(path: Path) -> Iterator[ClusterDirectory]:
    """Yield a temporary directory whose entries are synced, given to the owner of `path` and moved there on success.

    It is inside `path`, which may be a mount point. The files that mark a complete directory move last.
    """
    path = path.resolve()
    is_new, staging = not path.exists(), ClusterDirectory(ClusterDirectory(path).staging_directory)
    prepare_output_directory(path, ignored_name=staging.path.name)
    with _lock_output_directory(path):
        # An interrupted command left this. It is emptied, not removed, so that `path` never looks like a new directory.
        staging.path.mkdir(mode=0o700, exist_ok=True)
        for entry in staging.path.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        sync_path(path)
        try:
            yield staging
            _move_entries(staging, path)
        finally:
            moved_names = {entry.name for entry in path.iterdir()} - {staging.path.name, LOST_AND_FOUND}
            # After a partial move, the staging directory keeps nodes from starting.
            if not moved_names or not any(staging.path.iterdir()):
                shutil.rmtree(staging.path, ignore_errors=True)
            if is_new and not any(path.iterdir()):
                path.rmdir()


def _move_entries(staging: ClusterDirectory, path: Path) -> None:
    owner = path.stat()
    for entry in staging.path.rglob("*"):
        if os.geteuid() == 0 and owner.st_uid != 0:
            os.chown(entry, owner.st_uid, owner.st_gid)
        sync_path(entry)
    ranks = {staging.nodes: 0, staging.cluster_file: 2, staging.cluster_id_file: 2, staging.manifest_file: 3}
    for entry in sorted(staging.path.iterdir(), key=lambda entry: ranks.get(entry, 1)):
        if entry.is_dir():
            entry.chmod(0o700)
        entry.rename(path / entry.name)
        sync_path(path)


@contextlib.contextmanager
def _lock_output_directory(path: Path) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"another backup or restore is writing to {path}") from None
        yield
    finally:
        os.close(descriptor)
