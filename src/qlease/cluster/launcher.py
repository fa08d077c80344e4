"""Creates or reopens a cluster on this machine, and starts its supervisor."""

import contextlib
import os
import shutil
import statistics
import subprocess
import threading

import msgspec

from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.config import (
    CLUSTER_FILE_VERSION,
    LOOPBACK_HOST,
    ClusterConfig,
    list_replica_groups,
    read_cached_map,
    read_config,
    store_cached_map,
    write_config,
)
from qlease.cluster.credentials import create_cluster_secret, create_secrets
from qlease.cluster.directory import ClusterDirectory, check_file_access, create_directory, tolerate_full_disk
from qlease.cluster.handle import ClusterHandle, NodeStatus, StorageOutageError
from qlease.cluster.identity import IdentityChecker, check_data_directory
from qlease.cluster.layout_seal import check_seal, seal_config
from qlease.cluster.options import ClusterOptions, build_local_config, count_usable_cores, update_local_config
from qlease.cluster.stored_map import find_later_map
from qlease.cluster.supervisor.control import SupervisorOptions, build_supervisor_command, lock_directory
from qlease.cluster.supervisor.ports import PortBindings
from qlease.cluster.voter_records import carry_local_records
from qlease.migrations.cluster.conversion_space import check_conversion_space
from qlease.migrations.cluster.row_comparison import request_rebuild_of_incomplete_replicas
from qlease.model.errors import InvalidInputError
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout
from qlease.protocol.versions import check_protocol_version
from qlease.runtime.processes.controls import build_child_environment
from qlease.storage.superblock import NO_HISTORY

__all__ = ["ClusterHandle", "ClusterOptions", "NodeStatus", "open_cluster", "start_cluster"]

_MIN_START_FREE_BYTES = 64 << 20


def open_cluster(data_directory: str | os.PathLike[str]) -> ClusterHandle:
    """Return the handle of an existing cluster, running or not."""
    return ClusterHandle(ClusterDirectory(data_directory))


def start_cluster(data_directory: str | os.PathLike[str], options: ClusterOptions | None = None) -> ClusterHandle:
    """Return when the cluster serves requests. If it fails to start, or on Ctrl-C, no process is left.

    A minority of replicas that cannot write does not delay the start, nor do the nodes in the handle's `exit_reasons`.
    Only a cluster without an owner keeps running after a `StorageOutageError`, because forced recovery needs its nodes.
    """
    options = options or ClusterOptions()
    directory = ClusterDirectory(data_directory)
    create_directory(directory.path)
    handle = ClusterHandle(directory, supervisor := _start_supervisor(directory, options))
    # A long-lived caller would otherwise keep a zombie after `qlease cluster down`.
    threading.Thread(target=supervisor.wait, daemon=True).start()
    try:
        handle.wait_until_ready(
            None, options.startup_timeout_s, skips_unwritable=True, skips_exited=not options.is_embedded
        )
    except BaseException as error:
        if isinstance(error, StorageOutageError) and not (options.is_owned or options.is_embedded):
            raise StorageOutageError(f"{error.message}. The nodes keep running until `qlease cluster down`") from None
        handle.stop()
        raise
    return handle


def _start_supervisor(directory: ClusterDirectory, options: ClusterOptions) -> subprocess.Popen[bytes]:
    """Write the cluster file and start the supervisor, which inherits the lock and the bound ports."""
    supervisor_options = SupervisorOptions(
        str(directory.path),
        restart=not directory.no_restart_file.exists() if options.restart is None else options.restart,
        owner_pid=os.getpid() if options.is_owned or options.is_embedded else None,
        is_temporary=options.is_embedded and not any(directory.path.iterdir()),
    )
    check_data_directory(directory)
    check_file_access(directory)
    with lock_directory(directory) as lock, contextlib.closing(PortBindings()) as bindings:
        _release_disk_space_if_low(directory)
        check_conversion_space(directory.nodes.glob("*"))
        config = _load_or_create_config(directory, options)
        names = [*config.cluster_map.list_node_names(), *(config.layout.origin or config.layout).list_node_names()]
        addresses = bindings.reserve_addresses(list(dict.fromkeys(names)), config.addresses)
        config = msgspec.structs.replace(config, addresses=addresses)
        if not directory.cluster_file.exists():
            # `record_start` creates the replicas' directories, which are refused without a cluster file.
            write_config(config, directory.cluster_file)
        IdentityChecker(directory, config).record_start()
        if config.cached_map is not None and config.cached_map != read_cached_map(directory):
            config = _store_offline_change(directory, config)
        for group in list_replica_groups(config.layout):
            request_rebuild_of_incomplete_replicas(map(directory.get_node_directory, group))
        _renew_credentials(directory, config)
        # An equal file is written too, because that of an earlier release lacks the defaults of later settings.
        is_unchanged = read_config(directory.cluster_file) == config
        with tolerate_full_disk(directory.cluster_file) if is_unchanged else contextlib.nullcontext():
            config = msgspec.structs.replace(seal_config(config), version=CLUSTER_FILE_VERSION)
            write_config(config, directory.cluster_file)
        if supervisor_options.restart:
            directory.no_restart_file.unlink(missing_ok=True)
        else:
            directory.no_restart_file.touch()
        directory.logs.mkdir(mode=0o700, exist_ok=True)
        with directory.get_log_file("supervisor").open("ab") as log:
            return subprocess.Popen(
                build_supervisor_command(supervisor_options),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=build_child_environment(),
                start_new_session=True,
                pass_fds=[lock.fileno(), *(bound_socket.fileno() for bound_socket in bindings.sockets)],
            )


def _release_disk_space_if_low(directory: ClusterDirectory) -> None:
    if shutil.disk_usage(directory.path).free < _MIN_START_FREE_BYTES:
        from qlease.storage.records.database import release_disk_space

        for node_directory in directory.nodes.glob("*"):
            release_disk_space(node_directory)


def _load_or_create_config(directory: ClusterDirectory, options: ClusterOptions) -> ClusterConfig:
    if directory.cluster_file.exists():
        check_seal(stored := read_config(directory.cluster_file), directory.cluster_file, directory)
        if stored.is_local and (cluster_map := find_later_map(directory, stored)) is not None:
            store_cached_map(directory, cluster_map)
            stored = stored.with_map(cluster_map)
        check_protocol_version(stored.layout.protocol_version)
        config = update_local_config(stored, options)
        if stored.cached_map is not None and config.layout != stored.layout:
            config = config.with_map(_build_offline_change(stored.cached_map, config.layout))
    elif directory.nodes.exists():
        raise InvalidInputError(f"{directory.nodes} exists without {directory.cluster_file.name}; restore that file")
    else:
        config = build_local_config(options, count_usable_cores())
        config = msgspec.structs.replace(config, admin_token_hash=create_secrets(directory))
        directory.start_history_file.unlink(missing_ok=True)
    return config


def _build_offline_change(cluster_map: ClusterMap, layout: Layout) -> ClusterMap:
    """Return a map with `layout`. Its version exceeds the catalog's, even if an unread replica has one more."""
    if cluster_map.change is not None:
        raise InvalidInputError(
            f"the change `{cluster_map.change.description}` is in progress; start the cluster without options first"
        )
    return msgspec.structs.replace(cluster_map, version=cluster_map.version + 2, layout=layout)


def _store_offline_change(directory: ClusterDirectory, config: ClusterConfig) -> ClusterConfig:
    """Cache the map of `config` in the catalog's history, which makes its leader commit it."""
    paths = map(directory.get_node_directory, config.layout.list_catalog_replicas())
    history_ids = [history_id for path in paths if (history_id := load_replica_superblock(path).history_id)]
    cluster_map = msgspec.structs.replace(config.cluster_map, history_id=statistics.mode(history_ids or [NO_HISTORY]))
    store_cached_map(directory, cluster_map)
    return config.with_map(cluster_map)


def _renew_credentials(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Each start has its own cluster secret, so that the nodes of a copied directory cannot join the original's."""
    if directory.secret_file.exists():
        with carry_local_records(directory, config), tolerate_full_disk(directory.secret_file):
            create_cluster_secret(directory)
    else:
        create_cluster_secret(directory)
    if config.use_tls:
        from qlease.cluster.certificates import issue_certificates

        issue_certificates(directory, [LOOPBACK_HOST, "localhost"])
