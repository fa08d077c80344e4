"""Sends the reads of dashboards to one gateway of each coordinator, their *aggregator*.

Those reads ask every node, every shard or the catalog's leader. If each gateway did that, the cluster's connections and
requests would grow with the square of its size. See journal/aggregators.md.
"""

import asyncio
import logging
import math
import zlib
from collections.abc import Awaitable, Callable
from functools import partial
from types import NoneType
from typing import Any, Final

import msgspec

from qlease.gateway.backend import Backend, mark_exception_retrieved
from qlease.gateway.monitoring.health import SharedFetch
from qlease.model.errors import UnavailableError
from qlease.protocol.catalog_api import User
from qlease.protocol.layout import get_coordinator
from qlease.protocol.ledger_api import ListPrograms

# An aggregator that has not answered a read is pinged at this interval.
PING_INTERVAL_S: Final = 0.5
PING_TIMEOUT_S: Final = 1.0
# The next aggregator would have to fill the index of each user from every shard, so a busy one gets longer.
INDEX_PING_TIMEOUT_S: Final = 3.0
# After a failed ping, reads go to the next coordinator's aggregator for this long.
SUSPENSION_S: Final = 30.0
# Longer than any read's own timeout.
READ_TIMEOUT_S: Final = 60.0

logger = logging.getLogger(__name__)


class ReadNodeHealth(msgspec.Struct, frozen=True, tag=True):
    """-> bytes, the JSON object of `/statusz` without the gateway's own fields."""


class ReadSummary(msgspec.Struct, frozen=True, tag=True):
    """-> Summary, with the accounts and refusals of `user`, or of all."""

    user: str | None
    has_replicas: bool


class ReadListing(msgspec.Struct, frozen=True, tag=True):
    """-> EncodedListing | None, as `ProgramIndex.find_programs`."""

    request: ListPrograms


class ReadOverview(msgspec.Struct, frozen=True, tag=True):
    """-> Overview, for a dashboard whose last one had `tag`. It may take `wait_ms`, so it is not resent before that."""

    user: User
    owner_filter: str | None
    tag: str
    has_unfinished: bool
    wait_ms: int = 1000


class Ping(msgspec.Struct, frozen=True, tag=True):
    """-> None."""


AggregatedRead = ReadNodeHealth | ReadSummary | ReadListing | ReadOverview | Ping
# Each kind of read has other aggregators, as far as there are gateways.
_GATEWAY_INDEXES: Final = {ReadNodeHealth: 0, ReadSummary: 1, ReadListing: 2, ReadOverview: 2}


class AggregatorClient:
    """`answer_read` is this gateway's own answer. With one gateway per coordinator, no read is forwarded."""

    def __init__(self, name: str, backend: Backend, answer_read: Callable[[AggregatedRead], Awaitable[Any]]) -> None:
        self._name = name
        self._backend = backend
        self._answer_read = answer_read
        self._suspended_until: dict[str, float] = {}
        self._pings: dict[tuple[str, float], SharedFetch[None]] = {}

    async def read(self, request: AggregatedRead, response_type: Any) -> Any:
        loop = asyncio.get_running_loop()
        ping_timeout_s = INDEX_PING_TIMEOUT_S if isinstance(request, ReadListing | ReadOverview) else PING_TIMEOUT_S
        for name in self._list_aggregators(request):
            if name == self._name:
                break
            if self._suspended_until.get(name, -math.inf) > loop.time():
                continue
            call = loop.create_task(self._backend.client.call([name], request, response_type, timeout_s=READ_TIMEOUT_S))
            call.add_done_callback(mark_exception_retrieved)
            try:
                if await self._wait_while_alive(name, call, ping_timeout_s):
                    return call.result()
            finally:
                call.cancel()
            if self._suspended_until.get(name, -math.inf) <= loop.time():
                logger.warning("%s does not answer, and gets no reads for %g s", name, SUSPENSION_S)
            self._suspended_until[name] = loop.time() + SUSPENSION_S
        return await self._answer_read(request)

    def _list_aggregators(self, request: AggregatedRead) -> list[str]:
        """All gateways order them alike for one user's listings, so a single index has that user."""
        layout = self._backend.layout
        if layout.gateway_count == 1:
            return []
        count = layout.coordinator_count
        start = _GATEWAY_INDEXES[type(request)] % layout.gateway_count * count
        names = layout.list_gateways()[start : start + count]
        key = get_coordinator(self._name) or 0
        match request:
            case ReadListing(ListPrograms(user=user)) | ReadOverview(owner_filter=user):
                key = zlib.crc32((user or "").encode())
        return names[key % count :] + names[: key % count]

    async def _wait_while_alive(self, name: str, call: asyncio.Task[Any], ping_timeout_s: float) -> bool:
        """Return whether `call` has ended. It may be slow because a shard is, so only a failed ping gives it up."""
        while not (await asyncio.wait([call], timeout=PING_INTERVAL_S))[0]:
            send_ping = partial(self._backend.client.call, [name], Ping(), NoneType, ping_timeout_s)
            try:
                await self._pings.setdefault(
                    (name, ping_timeout_s), SharedFetch(send_ping, PING_INTERVAL_S)
                ).get_value()
            except UnavailableError:
                return call.done()
        return True
