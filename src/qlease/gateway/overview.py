"""Builds a dashboard's refresh, from the parts that have changed since its last. See journal/dashboard-refresh.md."""

import asyncio
import zlib
from array import array
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import Final

import msgspec

from qlease.gateway.aggregators import AggregatorClient, ReadNodeHealth, ReadOverview
from qlease.gateway.monitoring.health import HealthMonitor, SharedFetch
from qlease.gateway.monitoring.poll_interval import MIN_POLL_INTERVAL_S, PollInterval
from qlease.gateway.monitoring.summary import EncodedDevices, SummaryEncoder
from qlease.gateway.program_index import MAX_INDEXED_LIMIT, EncodedListing, ProgramIndex
from qlease.protocol.catalog_api import User
from qlease.protocol.ledger_api import ListPrograms

MAX_UNFINISHED_COUNT: Final = 2000
# A dashboard whose last listings are not among this many gets all programs again.
MAX_KNOWN_LISTINGS_COUNT: Final = 1024


class Overview(msgspec.Struct, frozen=True, array_like=True):
    """`cluster` and `health` are JSON objects and `listings` is an array. An unchanged part is None."""

    cluster: bytes
    health: bytes | None
    devices: EncodedDevices | None
    listings: bytes | None
    tag: str
    interval_s: float


class OverviewBuilder:
    """Runs in the aggregator of the user's listings. `list_shards` gives a partial listing without the index."""

    def __init__(
        self,
        aggregators: AggregatorClient,
        health: HealthMonitor,
        summaries: SummaryEncoder,
        index: ProgramIndex,
        list_shards: Callable[[User, ListPrograms, bool], Awaitable[EncodedListing]],
    ) -> None:
        self._health = health
        self._summaries = summaries
        self._index = index
        self._list_shards = list_shards
        self._poll_interval = PollInterval()
        self._node_health: SharedFetch[bytes] = SharedFetch(lambda: aggregators.read(ReadNodeHealth(), bytes))
        # By the tag of listings, the hash of each of their programs' JSON.
        self._sent_hashes: OrderedDict[str, array[int]] = OrderedDict()

    async def build_overview(self, request: ReadOverview) -> Overview:
        interval_s, owner = self._poll_interval.count_poll(), request.owner_filter
        is_throttled = interval_s > MIN_POLL_INTERVAL_S
        queries = [ListPrograms(owner, MAX_INDEXED_LIMIT), ListPrograms(owner, MAX_UNFINISHED_COUNT, None, True)]
        listings = await asyncio.gather(
            *(self._fetch_listing(request.user, item, is_throttled) for item in queries[: 1 + request.has_unfinished])
        )
        max_age_s = interval_s if is_throttled else None
        health = await self._node_health.get_value(max_age_s)
        summary = self._summaries.encode_summary(await self._health.cluster_status.get_value(max_age_s), [], [], owner)
        known_health, known_devices, known_listings = [*request.tag.split("-"), "", ""][:3]
        health_tag, devices_tag = f"{zlib.crc32(health):x}", f"{summary.devices.checksum:x}"
        listings_tag, encoded_listings = self._encode_listings(owner, listings, known_listings)
        return Overview(
            summary.fields,
            None if health_tag == known_health else health,
            None if devices_tag == known_devices else summary.devices,
            encoded_listings,
            f"{health_tag}-{devices_tag}-{listings_tag}",
            interval_s,
        )

    async def _fetch_listing(self, user: User, request: ListPrograms, is_background: bool) -> EncodedListing:
        return await self._index.find_programs(request, is_background) or await self._list_shards(user, request, True)

    def _encode_listings(
        self, owner: str | None, listings: list[EncodedListing], known_tag: str
    ) -> tuple[str, bytes | None]:
        """Replace each program that the listings of `known_tag` have by its index in their concatenation."""
        contents = tuple((tuple(listing.programs), tuple(listing.missing_shards)) for listing in listings)
        # The hash of `bytes` has a random key in each process, and an indexed program's is computed only once.
        tag = f"{hash((owner, contents)) % 2**64:x}"
        indices = {value: b"%d" % index for index, value in enumerate(self._sent_hashes.get(known_tag, ()))}
        self._sent_hashes[tag] = array("q", (hash(row) for listing in listings for row in listing.programs))
        self._sent_hashes.move_to_end(tag)
        if len(self._sent_hashes) > MAX_KNOWN_LISTINGS_COUNT:
            self._sent_hashes.popitem(last=False)
        if tag == known_tag:
            return tag, None
        return tag, b"[%b]" % b",".join(
            EncodedListing([indices.get(hash(row), row) for row in item.programs], item.missing_shards).encode_json()
            for item in listings
        )
