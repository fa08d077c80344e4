"""The entry point of a gateway node."""

import asyncio

from aiohttp import web

from qlease.gateway.options import GatewayOptions
from qlease.model.layout import Layout
from qlease.transport.client import AsyncRequestClient

__all__ = ["GatewayOptions", "run_gateway"]


async def run_gateway(layout: Layout, client: AsyncRequestClient, options: GatewayOptions) -> None:
    """Serve the HTTP API until cancelled."""
    runner = web.AppRunner(web.Application(), access_log=None)
    await runner.setup()
    try:
        await web.TCPSite(runner, options.host, options.port, ssl_context=options.ssl_context).start()
        await asyncio.Event().wait()
    finally:
        await runner.cleanup()
