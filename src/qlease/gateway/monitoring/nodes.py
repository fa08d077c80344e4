"""Which of the cluster's processes answer. It needs no leader, so it also describes an outage."""

import asyncio

import msgspec

from qlease.gateway.monitoring.health import MAX_AGE_PER_REPLICA_S, PROBE_TIMEOUT_S, HealthMonitor, SharedFetch
from qlease.model.errors import QleaseError
from qlease.protocol.layout import Layout, get_coordinator, get_role
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.runtime.step_meter import GetLongestStep, LongestStep

# A dashboard asks once a second, and each new answer takes a request to every process.
_MIN_AGE_S = 0.5


class NodeHealth(msgspec.Struct, frozen=True):
    """`state` is `leader`, `follower` or `recovering` for a replica, `up` for another node, or `unreachable`."""

    name: str
    role: str
    coordinator: int | None
    state: str


class NodeMonitor:
    """Without a `probe_client`, only the replicas are listed."""

    def __init__(self, layout: Layout, health: HealthMonitor, probe_client: AsyncRequestClient | None) -> None:
        self._health = health
        self._client = probe_client
        self.services = self._share_pings(
            [*layout.list_gateways(), *layout.list_relays(), *layout.list_samplers(), *layout.list_schedulers()]
        )
        self._workers = self._share_pings([*layout.list_workers(), *layout.list_spares()])
        self.encoded_health = SharedFetch(self._encode_health, _MIN_AGE_S)

    async def _encode_health(self) -> bytes:
        nodes = await self._list_nodes()
        problems = await self._health.describe_problems(await self._health.list_leaderless_groups())
        return msgspec.json.encode({"nodes": nodes, **problems})

    async def _list_nodes(self) -> list[NodeHealth]:
        replicas, services, workers = await asyncio.gather(
            self._health.replicas.get_value(), self.services.get_value(), self._workers.get_value()
        )
        states = {
            item.name: "leader" if item.is_leader else "follower" if item.is_voter else "recovering"
            for item in replicas
            if item.is_reachable
        }
        replica_nodes = [_describe_node(item.name, states.get(item.name, "unreachable")) for item in replicas]
        return [*replica_nodes, *services, *workers]

    def _share_pings(self, names: list[str]) -> SharedFetch[list[NodeHealth]]:
        async def ping_nodes() -> list[NodeHealth]:
            client = self._client
            return await asyncio.gather(*(_ping_node(client, name) for name in names)) if client else []

        return SharedFetch(ping_nodes, max(MAX_AGE_PER_REPLICA_S * len(names), _MIN_AGE_S))


async def _ping_node(client: AsyncRequestClient, name: str) -> NodeHealth:
    try:
        await client.call([name], GetLongestStep(0.0), LongestStep, PROBE_TIMEOUT_S)
    except QleaseError:
        return _describe_node(name, "unreachable")
    return _describe_node(name, "up")


def _describe_node(name: str, state: str) -> NodeHealth:
    return NodeHealth(name, get_role(name), get_coordinator(name), state)
