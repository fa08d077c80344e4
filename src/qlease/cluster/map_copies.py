"""Chooses among the nodes' copies of the cluster map, for an operator's command while the catalog has no leader."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Collection, Mapping
from typing import Final

import msgspec

from qlease.cluster.config import AddressBook
from qlease.cluster.credentials import load_credentials
from qlease.cluster.diagnostics.probe import GetLaterMap
from qlease.cluster.handle import CONNECTION_TIMEOUT_S, ClusterHandle
from qlease.cluster.queries import MAX_CONCURRENT_QUERIES, query_nodes, run_coroutine
from qlease.model.time_units import SECOND
from qlease.protocol.cluster_map import ClusterMap, MapProbe, MapStatus, decode_map, encode_map
from qlease.protocol.layout import get_coordinator
from qlease.protocol.node import Kind, encode_payload
from qlease.runtime.runner import PROBE_PREFIX, SocketRunner

# The nodes of a host share its cache.
_ASKED_NODES_PER_HOST: Final = 2
_RESEND_INTERVAL_S: Final = 0.1


def query_map_copies(cluster: ClusterHandle) -> dict[str, ClusterMap | None]:
    """Return the map of some nodes on each host that answers. None is version 0."""
    names = cluster.layout.list_catalog_replicas()
    names += [name for nodes in cluster.config.group_nodes_by_host().values() for name in nodes[:_ASKED_NODES_PER_HOST]]
    requests = dict.fromkeys(names, GetLaterMap(0))
    answers = query_nodes(cluster.directory, requests, bytes, CONNECTION_TIMEOUT_S, PROBE_PREFIX)
    decoded = {encoded: decode_map(encoded) for encoded in set(answers.values()) if encoded}
    return {name: decoded.get(encoded) for name, encoded in answers.items()}


def choose_map_copy(copies: Mapping[str, ClusterMap | None], cached_map: ClusterMap | None) -> ClusterMap | None:
    """Return the latest map of the history that most nodes have, of which a coordinator's count first."""

    def rank_map(cluster_map: ClusterMap) -> tuple[int, int, int]:
        names = [name for name, item in copies.items() if item and item.history_id == cluster_map.history_id]
        return sum(get_coordinator(name) is not None for name in names), len(names), cluster_map.version

    distinct_maps = {item.identity: item for item in (cached_map, *copies.values()) if item}
    return max(distinct_maps.values(), key=rank_map, default=None)


def impose_map(cluster: ClusterHandle, names: Collection[str], cluster_map: ClusterMap, timeout_s: float) -> set[str]:
    """Send `cluster_map` to the nodes `names` as the catalog's leader would. Return those that have not taken it."""
    addresses = AddressBook(cluster.directory.cluster_file)
    credentials = load_credentials(cluster.directory, addresses.config.use_tls)
    probe = MapProbe(cluster_map.version, encode_map(cluster_map), cluster_map.history_id, is_authoritative=True)
    collector, ordered_names = _StatusCollector(cluster_map.version), list(names)

    async def send_probes() -> None:
        for start in range(0, len(ordered_names), MAX_CONCURRENT_QUERIES):
            batch, deadline = set(ordered_names[start : start + MAX_CONCURRENT_QUERIES]), time.monotonic() + timeout_s
            runner = SocketRunner(f"client-{secrets.token_hex(8)}", credentials, addresses.resolve_address)
            with contextlib.closing(runner):
                runner.start(collector)
                while (batch := batch - collector.updated_names) and time.monotonic() < deadline:
                    for name in batch:
                        runner.send(name, encode_payload(Kind.MAP, probe))
                    await asyncio.sleep(_RESEND_INTERVAL_S)

    run_coroutine(send_probes())
    return set(names) - collector.updated_names


class _StatusCollector:
    """A `Node` that lists the senders which report `version`."""

    def __init__(self, version: int) -> None:
        self.updated_names: set[str] = set()
        self._version = version

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.MAP and msgspec.msgpack.decode(payload[1:], type=MapStatus).version == self._version:
            self.updated_names.add(sender)

    def advance(self) -> int:
        return time.monotonic_ns() + 60 * SECOND
