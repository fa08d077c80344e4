"""Marks, beside a deployment's cluster file, the groups that have had data. The markers outlive the data directories.

`cluster init` founds no marked group: its empty replicas are being restored, or have lost their disks.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

from qlease.cluster.config import ClusterConfig
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.identity import get_cluster_id
from qlease.protocol.layout import get_group_name, get_node_index, get_role
from qlease.storage.file_system import DiskFileSystem, sync_path
from qlease.storage.log_reader import SNAPSHOT_FILE, list_segments

MARKER_DIRECTORY: Final = "founded-groups"
# deploy.yml writes this marker once every replica has marked its group on its own host.
ALL_GROUPS_MARKER: Final = "all"
POLL_INTERVAL_S: Final = 0.1


def has_log(node_directory: Path) -> bool:
    return bool(list_segments(DiskFileSystem(node_directory))) or (node_directory / SNAPSHOT_FILE).exists()


def mark_group(directory: ClusterDirectory, config: ClusterConfig, replica_name: str) -> None:
    """Mark the group of `replica_name`, unless the directory of the cluster file is read-only."""
    path = _get_marker_path(directory, config, replica_name)
    with contextlib.suppress(OSError):
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            path.touch()
            for synced_path in (path, path.parent, path.parent.parent):
                sync_path(synced_path)


def is_group_marked(directory: ClusterDirectory, config: ClusterConfig, replica_name: str) -> bool:
    """Markers that another user has made unreadable count as present."""
    path = _get_marker_path(directory, config, replica_name)
    planned_count = (config.layout.origin or config.layout).shard_count
    is_planned = get_role(replica_name) == "catalog" or get_node_index(replica_name) < planned_count
    with contextlib.suppress(PermissionError):
        return path.exists() or (is_planned and path.with_name(ALL_GROUPS_MARKER).exists())
    return True


async def mark_group_after_first_write(directory: ClusterDirectory, config: ClusterConfig, replica_name: str) -> None:
    while not has_log(directory.get_node_directory(replica_name)):
        await asyncio.sleep(POLL_INTERVAL_S)
    await asyncio.to_thread(mark_group, directory, config, replica_name)


def _get_marker_path(directory: ClusterDirectory, config: ClusterConfig, replica_name: str) -> Path:
    # In a host's data directory, the cluster file is a symbolic link into the configuration directory.
    config_directory = directory.cluster_file.resolve().parent
    return config_directory / MARKER_DIRECTORY / f"{get_cluster_id(config)}-{get_group_name(replica_name)}"
