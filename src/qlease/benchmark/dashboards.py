"""Sends the requests of an open dashboard, as `gateway/static/main.js` does for a user with several pages."""

import asyncio
import math
from collections.abc import Callable
from typing import Final

from qlease.benchmark.gateways import GatewayGroup
from qlease.gateway.monitoring.poll_interval import POLL_INTERVAL_HEADER, TAG_HEADER

POLL_INTERVAL_S: Final = 1.0
OPENING_PATHS: Final = ("/v1/me", "/v1/testbed")
# The page sends these when it opens, and after a failure until all succeed.
SEPARATE_PATHS: Final = (
    "/statusz",
    "/v1/cluster?replicas=false",
    "/v1/programs?limit=128&partial=true",
    "/v1/programs?limit=2000&unfinished=true&partial=true",
)


async def poll_dashboard(
    gateways: GatewayGroup, token: str, delay_s: float, record_refresh: Callable[[float], None]
) -> None:
    """Open after `delay_s`, and poll until cancelled. A refresh with a failed request takes infinite time."""
    loop, tag, has_succeeded = asyncio.get_running_loop(), "", False
    await asyncio.sleep(delay_s)
    for path in OPENING_PATHS:
        await gateways.download(path, token)
    while True:
        start_s, paths = loop.time(), [f"/v1/dashboard?tag={tag}&unfinished=true"] if has_succeeded else SEPARATE_PATHS
        downloads = await asyncio.gather(*(gateways.download(path, token) for path in paths))
        has_succeeded, headers = all(downloads), downloads[0].headers if downloads[0] else {}
        record_refresh(loop.time() - start_s if has_succeeded else math.inf)
        tag = headers.get(TAG_HEADER, tag)
        await asyncio.sleep(start_s + float(headers.get(POLL_INTERVAL_HEADER, POLL_INTERVAL_S)) - loop.time())
