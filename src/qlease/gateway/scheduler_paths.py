"""Calls a region's scheduler directly, or through the catalog's leader while none of the region's nodes answers."""

import asyncio
from collections.abc import Callable
from typing import Any, Final

import msgspec

from qlease.model.errors import UnavailableError
from qlease.protocol.catalog_api import CallScheduler, SchedulerRequest
from qlease.protocol.layout import Layout, get_node_index
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.service import GetReplicaStatus
from qlease.runtime.rpc.client import AsyncRequestClient

# A call that is older is followed by a probe with this timeout, which tells a cut from a slow decision.
PROBE_TIMEOUT_S: Final = 1.0


class SchedulerPaths:
    """Every call raises `UnavailableError` after about `timeout_s`."""

    def __init__(self, client: AsyncRequestClient, timeout_s: float, read_clock: Callable[[], float]) -> None:
        self._client = client
        self._timeout_s = timeout_s
        self._read_clock = read_clock
        self._cut_regions: set[int] = set()
        self._probes: dict[int, asyncio.Task[None]] = {}
        # By region, the timeouts with which a failed probe ends the direct calls.
        self._direct_calls: dict[int, set[asyncio.Timeout]] = {}

    async def call_nodes(self, layout: Layout, request: SchedulerRequest, response_type: Any, nodes: list[str]) -> Any:
        """`nodes` are the schedulers of one region, or the catalog's replicas."""
        if not layout.has_regional_schedulers or layout.protocol_version < RELEASE_0_8_VERSION:
            return await self._client.call(nodes, request, response_type, timeout_s=self._timeout_s)
        region, deadline = get_node_index(nodes[0]), self._read_clock() + self._timeout_s
        if region in self._cut_regions:
            self._start_probe(region, nodes)
        else:
            timer = asyncio.get_running_loop().call_later(PROBE_TIMEOUT_S, self._start_probe, region, nodes)
            calls = self._direct_calls.setdefault(region, set())
            calls.add(timeout := asyncio.timeout(None))
            try:
                async with timeout:
                    return await self._client.call(nodes, request, response_type, timeout_s=self._timeout_s)
            except TimeoutError:
                pass
            finally:
                timer.cancel()
                calls.discard(timeout)
        call = CallScheduler(region, msgspec.Raw(msgspec.msgpack.encode(request)))
        timeout_s = max(deadline - self._read_clock(), PROBE_TIMEOUT_S)
        return await self._client.call(layout.list_catalog_replicas(), call, response_type, timeout_s=timeout_s)

    def _start_probe(self, region: int, nodes: list[str]) -> None:
        if region not in self._probes or self._probes[region].done():
            self._probes[region] = asyncio.create_task(self._probe_region(region, nodes))

    async def _probe_region(self, region: int, nodes: list[str]) -> None:
        try:
            await self._client.call(nodes, GetReplicaStatus(), object, timeout_s=PROBE_TIMEOUT_S)
        except UnavailableError:
            self._cut_regions.add(region)
            for timeout in self._direct_calls.pop(region, ()):
                timeout.reschedule(0)
        else:
            self._cut_regions.discard(region)
