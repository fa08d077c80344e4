"""Finds, for `qlease doctor`, the connections that workers need and lack, and the links that are down."""

import math
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Final

from qlease.catalog.status import ClusterStatus
from qlease.cluster.diagnostics.probe import CONCURRENT_PING_COUNT, CONNECTION_CHECK_TIMEOUT_S, FindUnreachable
from qlease.cluster.handle import ClusterHandle
from qlease.cluster.queries import query_leader, query_nodes
from qlease.model.errors import QleaseError
from qlease.model.testbed import Testbed
from qlease.protocol.catalog_api import GetClusterStatus
from qlease.protocol.layout import Layout, get_worker_name
from qlease.runtime.runner import PROBE_PREFIX

CATALOG_TIMEOUT_S: Final = 10.0
# Every worker pings the same replicas, which also serve programs.
CONCURRENT_WORKER_COUNT: Final = 16


@dataclass(frozen=True)
class Connectivity:
    """`broken_paths` pairs a worker with a running node that it cannot reach. `silent_names` did not answer."""

    broken_paths: list[tuple[str, str]] = field(default_factory=list)
    down_links: list[tuple[int, int]] = field(default_factory=list)
    silent_names: list[str] = field(default_factory=list)
    catalog_error: str | None = None


def check_connectivity(cluster: ClusterHandle, running_names: Collection[str]) -> Connectivity:
    """Have each worker connect to the workers of its links, to the relays and to the shards' replicas."""
    layout, link_paths = cluster.layout, _list_link_paths(cluster.layout)
    replicas = [name for shard in range(layout.shard_count) for name in layout.list_ledger_replicas(shard)]
    peers = {name: {*replicas, *layout.list_relays()} for name in layout.list_workers() if name in running_names}
    for name, peer in set().union(*link_paths.values()):
        if name in peers:
            peers[name].add(peer)
    requests = {name: FindUnreachable(tuple(sorted(peers[name].intersection(running_names)))) for name in peers}
    round_count = math.ceil(max(map(len, peers.values()), default=0) / CONCURRENT_PING_COUNT)
    timeout_s = (round_count + 2) * CONNECTION_CHECK_TIMEOUT_S
    responses = query_nodes(cluster.directory, requests, list[str], timeout_s, PROBE_PREFIX, CONCURRENT_WORKER_COUNT)
    broken_paths = [(name, peer) for name, unreachable in responses.items() for peer in unreachable]
    down_links = {ends for ends, paths in link_paths.items() if not paths.isdisjoint(broken_paths)}
    catalog_error, catalog = None, layout.list_catalog_replicas()
    try:
        status = query_leader(cluster.directory, catalog, GetClusterStatus(), ClusterStatus, CATALOG_TIMEOUT_S)
        down_links.update(status.down_links)
    except QleaseError as error:
        catalog_error = error.message
    silent_names = [name for name in requests if name not in responses]
    return Connectivity(broken_paths, sorted(down_links), silent_names, catalog_error)


def _list_link_paths(layout: Layout) -> dict[tuple[int, int], set[tuple[str, str]]]:
    """Return, for each link, the connections in both directions between its worker and those of its processors."""
    paths = {}
    for link, worker in zip(Testbed(layout.testbed).links, layout.generator_workers, strict=True):
        name = get_worker_name(worker)
        peers = {get_worker_name(layout.processor_workers[end]) for end in link.ends} - {name}
        paths[link.ends] = {path for peer in peers for path in ((name, peer), (peer, name))}
    return paths
