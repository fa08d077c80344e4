"""Sends the requests of an open dashboard, as `gateway/static/main.js` does for a user with several pages."""

import asyncio
import math
from collections.abc import Callable
from typing import Final

from qlease.benchmark.gateways import GatewayGroup

POLL_INTERVAL_S: Final = 1.0
OPENING_PATHS: Final = ("/v1/me", "/v1/testbed")
POLLED_PATHS: Final = (
    "/statusz",
    "/v1/cluster?replicas=false",
    "/v1/programs?limit=128&partial=true",
    "/v1/programs?limit=2000&unfinished=true&partial=true",
)


async def poll_dashboard(
    gateways: GatewayGroup, token: str, delay_s: float, record_refresh: Callable[[float], None]
) -> None:
    """Open after `delay_s`, and poll until cancelled. A refresh with a failed request takes infinite time."""
    loop = asyncio.get_running_loop()
    await asyncio.sleep(delay_s)
    for path in OPENING_PATHS:
        await gateways.download(path, token)
    while True:
        start_s = loop.time()
        downloads = await asyncio.gather(*(gateways.download(path, token) for path in POLLED_PATHS))
        record_refresh(loop.time() - start_s if all(downloads) else math.inf)
        await asyncio.sleep(start_s + POLL_INTERVAL_S - loop.time())
