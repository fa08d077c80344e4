"""How long the disks of a running cluster last, and what keeps its archive from freeing them."""

import contextlib
from collections.abc import Sequence

from qlease.catalog.status import ClusterStatus
from qlease.cluster.deployment.cost_model import compute_link_goodput
from qlease.cluster.deployment.disk_forecast import DiskForecast, StorageCost, forecast_disk, measure_storage_cost
from qlease.cluster.handle import QUERY_TIMEOUT_S, ClusterHandle, NodeStatus
from qlease.cluster.queries import query_leader, query_nodes
from qlease.model.errors import QleaseError
from qlease.protocol.archive import TAKE_OVER_ADVICE, ArchivePolicy, ArchiveStatus
from qlease.protocol.catalog_api import GetArchivePolicy, GetClusterStatus
from qlease.protocol.ledger_api import GetArchiveStatus
from qlease.protocol.low_disk import collect_free_bytes


def forecast_cluster_disks(cluster: ClusterHandle, nodes: Sequence[NodeStatus]) -> dict[str, DiskForecast]:
    """Return the forecasts at the `present` goodput, unless it is unknown or 0, and at the links' `peak`."""
    sizes = sorted(collect_free_bytes(nodes).items(), key=lambda item: -item[1])
    free_bytes_by_host = {cluster.config.addresses[name].host: free_bytes for name, free_bytes in sizes}
    goodputs = {"present": 0.0, "peak": compute_link_goodput(cluster.layout.testbed)}
    cost, policy = StorageCost(), ArchivePolicy()
    if leaders := [node.name for node in nodes if node.role == "catalog" and node.is_leader]:
        with contextlib.suppress(QleaseError):
            status = query_leader(cluster.directory, leaders, GetClusterStatus(), ClusterStatus, QUERY_TIMEOUT_S)
            goodputs["present"], cost = status.goodput, measure_storage_cost(status.counters)
            policy = query_leader(cluster.directory, leaders, GetArchivePolicy(), ArchivePolicy, QUERY_TIMEOUT_S)
    return {
        load: forecast_disk(cluster.config, free_bytes_by_host, goodput, cost, policy)
        for load, goodput in goodputs.items()
        if goodput >= 1
    }


def list_archive_errors(cluster: ClusterHandle, nodes: Sequence[NodeStatus]) -> list[str]:
    statuses = _query_archive_statuses(cluster, nodes)
    return [f"{name}: {status.error}" for name, status in sorted(statuses.items()) if status.error]


def list_archive_warnings(cluster: ClusterHandle, nodes: Sequence[NodeStatus]) -> list[str]:
    has_foreign_objects = any(status.has_foreign_objects for status in _query_archive_statuses(cluster, nodes).values())
    return [f"some {TAKE_OVER_ADVICE}"] if has_foreign_objects else []


def _query_archive_statuses(cluster: ClusterHandle, nodes: Sequence[NodeStatus]) -> dict[str, ArchiveStatus]:
    requests = {node.name: GetArchiveStatus() for node in nodes if node.role == "ledger" and node.is_leader}
    return query_nodes(cluster.directory, requests, ArchiveStatus, QUERY_TIMEOUT_S)
