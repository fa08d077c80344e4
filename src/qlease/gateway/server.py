"""The entry point of a gateway node."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

# NumPy would import this in the event loop, when the first results are formatted.
import numpy.ma  # noqa: F401
from aiohttp import web

from qlease.compiler.payload import COMPILE_TARGET
from qlease.gateway.aggregators import AggregatedRead
from qlease.gateway.application import build_application
from qlease.gateway.context import Gateway
from qlease.gateway.map_refresh import MapRefresher
from qlease.gateway.middleware.connection import HttpConnection
from qlease.gateway.middleware.connection_table import ConnectionTable
from qlease.gateway.options import GatewayOptions
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.processes.pool import ProcessPool
from qlease.runtime.rpc.client import AsyncRequestClient

__all__ = ["GatewayOptions", "run_gateway", "serve_http"]

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 4096

# Requests that are still running after this time are aborted, and their clients retry on another gateway.
SHUTDOWN_TIMEOUT_S = 0.25
# Compilers must keep up on a saturated machine, or the backlog forms here, where admission cannot see it.
COMPILER_NICENESS = 1


async def run_gateway(
    maps: MapFollower, client: AsyncRequestClient, options: GatewayOptions, list_urls: Callable[[], list[str]]
) -> None:
    """Serve the HTTP API until cancelled. The port opens after the compilers, so clients try another until then."""
    pool = ProcessPool(
        COMPILE_TARGET, options.compiler_process_count, options.limits.compiler_memory_bytes, COMPILER_NICENESS
    )
    gateway = Gateway(maps.current.layout, client, pool, options)
    gateway.apply_map(maps.current, tuple(list_urls()))
    maps.subscribe(lambda cluster_map: gateway.apply_map(cluster_map, tuple(list_urls())))
    gateway.authenticator.refresh_map = MapRefresher(gateway.backend, maps).refresh_map
    client.serve_requests(AggregatedRead, gateway.answer_read)
    try:
        await gateway.start_compilers()
        async with serve_http(gateway) as port:
            logger.info("serving on %s port %d", options.host, port)
            await asyncio.Event().wait()
    finally:
        await pool.close()
        await gateway.submitter.digester.close()


@asynccontextmanager
async def serve_http(gateway: Gateway) -> AsyncIterator[int]:
    """Listen for the duration of the block, and yield the port."""
    options = gateway.options
    # A handler outlives its connection, so a disconnect never interrupts a compiler process or a half-done submission.
    runner = web.AppRunner(build_application(gateway), handler_cancellation=False, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    server = runner.server
    assert server is not None
    connections: ConnectionTable[HttpConnection] = ConnectionTable(options.limits.max_connections)
    monitor = asyncio.create_task(gateway.stalls.run())
    try:
        listener = await asyncio.get_running_loop().create_server(
            lambda: HttpConnection(server, options.limits, connections, gateway.stalls),
            options.host,
            options.port,
            ssl=options.ssl_context,
            backlog=LISTEN_BACKLOG,
        )
        try:
            yield listener.sockets[0].getsockname()[1]
        finally:
            listener.close()
    finally:
        monitor.cancel()
        await runner.cleanup()
