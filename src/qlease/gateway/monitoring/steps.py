"""The longest event loop step of every node, which a gateway collects on demand."""

import asyncio
import contextlib
from collections.abc import Iterator

from qlease.gateway.monitoring.health import SharedFetch
from qlease.model.errors import QleaseError
from qlease.protocol.layout import Layout, get_role
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.runtime.step_meter import GetLongestStep, LongestStep

# The window of `/metrics`. It covers the usual intervals between scrapes.
METRICS_WINDOW_S = 60.0
METRICS_MAX_AGE_S = 5.0
NODE_TIMEOUT_S = 0.5
# Each node needs a connection, and a TLS handshake takes a millisecond of this loop.
CONCURRENT_NODE_COUNT = 16


class StepCollector:
    """Without a `probe_client`, no node is asked."""

    def __init__(self, layout: Layout, probe_client: AsyncRequestClient | None) -> None:
        self._client = probe_client
        replicas = [name for shard in range(layout.shard_count) for name in layout.list_ledger_replicas(shard)]
        others = (layout.list_gateways(), layout.list_samplers(), layout.list_relays(), layout.list_workers())
        self._nodes = [
            *layout.list_catalog_replicas(),
            *layout.list_schedulers(),
            *replicas,
            *(name for names in others for name in names),
        ]
        self.recent_steps = SharedFetch(lambda: self.fetch_steps(METRICS_WINDOW_S), METRICS_MAX_AGE_S)

    async def fetch_steps(self, window_s: float) -> dict[str, LongestStep]:
        """Return the maxima of the last `window_s` by role, over the nodes that answer."""
        steps: dict[str, LongestStep] = {}
        nodes = iter(self._nodes)
        await asyncio.gather(*(self._ask_nodes(nodes, window_s, steps) for _ in range(CONCURRENT_NODE_COUNT)))
        return dict(sorted(steps.items()))

    async def _ask_nodes(self, nodes: Iterator[str], window_s: float, steps: dict[str, LongestStep]) -> None:
        if self._client is None:
            return
        for node in nodes:
            with contextlib.suppress(QleaseError):
                step = await self._client.call([node], GetLongestStep(window_s), LongestStep, NODE_TIMEOUT_S)
                other = steps.get(get_role(node), step)
                steps[get_role(node)] = LongestStep(max(step.cpu_s, other.cpu_s), max(step.delay_s, other.delay_s))
