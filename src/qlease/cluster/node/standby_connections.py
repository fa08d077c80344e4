"""Keeps open the connections that a node needs as soon as it takes over from another.

On a one-core host, the TLS handshakes with a hundred peers would stall it for longer than an election timeout.
"""

import asyncio
from collections.abc import Callable
from typing import Final

from qlease.protocol.layout import Layout, get_role
from qlease.protocol.relay_choice import list_candidates
from qlease.runtime.network.peers import PeerNetwork

# Below the idle timeouts of connections, and of firewalls and tunnels, which can be 30 s.
KEEPALIVE_INTERVAL_S: Final = 20.0
# The preferred leader of a shard, and the replica that campaigns first after its failure.
_CANDIDATE_COUNT: Final = 2


def list_standby_peers(layout: Layout, name: str) -> list[str]:
    """Return the nodes that `name` would talk to as a leader, an active scheduler or a worker.

    After the failure of the controller that all shards share, every replica may exchange heralds with its relays, and
    get a heartbeat from its spare.
    """
    shards = range(layout.shard_count)
    candidates = [replica for shard in shards for replica in layout.rank_ledger_replicas(shard)[:_CANDIDATE_COUNT]]
    replicas = [replica for shard in shards for replica in layout.list_ledger_replicas(shard)]
    workers = [*layout.list_workers(), *layout.list_spares()]
    match get_role(name):
        case "spare":
            return [peer for peer in (*workers, *layout.list_relays(), *replicas) if peer != name]
        case "relay" if name in list_candidates(layout, layout.controller):
            return replicas
        case "ledger" if name in candidates:
            schedulers = [*layout.list_schedulers(), *layout.list_catalog_replicas()]
            return [*workers, *schedulers, *layout.list_gateways(), *layout.list_samplers()]
        case "catalog":
            return [*workers, *layout.list_schedulers(), *layout.list_gateways()]
        case "scheduler":
            return layout.list_gateways()
        case _:
            return []


async def keep_standby_connections(network: PeerNetwork, name: str, get_layout: Callable[[], Layout]) -> None:
    """Send one keepalive to each standby peer per `KEEPALIVE_INTERVAL_S`, evenly spaced."""
    while True:
        peers = list_standby_peers(get_layout(), name)
        for peer in peers:
            await asyncio.sleep(KEEPALIVE_INTERVAL_S / len(peers))
            network.send_keepalive(peer)
        if not peers:
            await asyncio.sleep(KEEPALIVE_INTERVAL_S)
