"""Marks, beside a deployment's cluster file, the groups that have had data. The markers outlive the data directories.

`cluster init` founds no marked group: its empty replicas are being restored, or have lost their disks.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.backup.partial_restore import query_origins, read_data_origin
from qlease.cluster.config import ClusterConfig, get_group_name, list_replicas
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.identity import get_cluster_id
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.storage.file_system import sync_path

MARKER_DIRECTORY: Final = "founded-groups"
# deploy.yml writes this marker once every replica has marked its group on its own host.
ALL_GROUPS_MARKER: Final = "all"
POLL_INTERVAL_S: Final = 0.1
WITNESS_POLL_INTERVAL_S: Final = 1.0


class GetCatalogMarker(msgspec.Struct, frozen=True, tag=True):
    """A probe of a witness -> bool: whether its host has ever seen a catalog replica with data."""


def list_witnesses(config: ClusterConfig) -> list[str]:
    """Return one node of each host without a catalog replica. Those hosts may outlive all of the catalog's."""
    replicas, catalog = set(list_replicas(config.layout)), set(config.layout.list_catalog_replicas())
    hosts = (names for names in config.group_nodes_by_host().values() if catalog.isdisjoint(names))
    return [min(names, key=replicas.__contains__) for names in hosts]


async def wait_for_catalog_data(client: AsyncRequestClient, config: ClusterConfig) -> None:
    while True:
        reports = await query_origins(client, config.layout.list_catalog_replicas())
        if any(report.origin in ("backup", "other") for report in reports.values()):
            return
        await asyncio.sleep(WITNESS_POLL_INTERVAL_S)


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
    with contextlib.suppress(PermissionError):
        return path.exists() or path.with_name(ALL_GROUPS_MARKER).exists()
    return True


async def mark_group_after_first_write(directory: ClusterDirectory, config: ClusterConfig, replica_name: str) -> None:
    while read_data_origin(directory.get_node_directory(replica_name), has_voted=False) == "empty":
        await asyncio.sleep(POLL_INTERVAL_S)
    await asyncio.to_thread(mark_group, directory, config, replica_name)


def _get_marker_path(directory: ClusterDirectory, config: ClusterConfig, replica_name: str) -> Path:
    # In a host's data directory, the cluster file is a symbolic link into the configuration directory.
    config_directory = directory.cluster_file.resolve().parent
    return config_directory / MARKER_DIRECTORY / f"{get_cluster_id(config)}-{get_group_name(replica_name)}"
