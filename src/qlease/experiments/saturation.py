"""Closed-loop requests that keep shard leaders, gateways and compilers busy. Each kind runs in its own process."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
import uvloop

from qlease.benchmark.gateways import Endpoint, cancel_tasks, open_gateways
from qlease.cluster.launcher import open_cluster
from qlease.experiments.probe import open_node_client
from qlease.model.errors import QleaseError
from qlease.model.program import Submission
from qlease.protocol.ledger_api import ListPrograms

LISTING_SIZE: Final = 200
REQUESTS_PER_SHARD: Final = 24
LISTINGS_PER_GATEWAY: Final = 8
ESTIMATES_PER_GATEWAY: Final = 4


def saturate_ledgers(data_directory: Path, end: float) -> None:
    """List programs at every shard's leader until monotonic time `end`. A gateway would saturate before they do."""
    cluster = open_cluster(data_directory)
    shards = map(cluster.layout.list_ledger_replicas, range(cluster.layout.shard_count))

    async def send_requests() -> None:
        async with open_node_client(cluster.directory) as client:
            calls = [partial(client.call, group, ListPrograms(None, LISTING_SIZE), msgspec.Raw) for group in shards]
            await _repeat_requests(calls * REQUESTS_PER_SHARD, end)

    uvloop.run(send_requests())


def saturate_gateways(endpoint: Endpoint, tokens: list[str], submission: Submission, end: float) -> None:
    """List programs, and request estimates of `submission` with each of `tokens`, until monotonic time `end`."""

    async def send_requests() -> None:
        async with open_gateways(endpoint) as gateways:
            listing = partial(gateways.call, "GET", f"/v1/programs?limit={LISTING_SIZE}", endpoint.token, msgspec.Raw)
            estimates = [partial(gateways.call, "POST", "/v1/estimates", t, msgspec.Raw, submission) for t in tokens]
            calls = [listing] * LISTINGS_PER_GATEWAY + estimates * ESTIMATES_PER_GATEWAY
            await _repeat_requests(calls * len(endpoint.urls), end)

    uvloop.run(send_requests())


async def _repeat_requests(calls: Iterable[Callable[[], Awaitable[object]]], end: float) -> None:
    async def repeat_request(call: Callable[[], Awaitable[object]]) -> None:
        while True:
            with contextlib.suppress(QleaseError):
                await call()

    tasks = [asyncio.create_task(repeat_request(call)) for call in calls]
    await asyncio.sleep(end - time.monotonic())
    await cancel_tasks(tasks)
