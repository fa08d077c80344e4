"""The one request with which a dashboard refreshes while the cluster is healthy. See journal/dashboard-refresh.md."""

import asyncio
import zlib

import msgspec
from aiohttp import web

from qlease.gateway.aggregators import ReadNodeHealth, ReadSummary
from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.bodies import decode_query
from qlease.gateway.middleware.responses import join_json_objects
from qlease.gateway.monitoring.poll_interval import MIN_POLL_INTERVAL_S, POLL_INTERVAL_HEADER, TAG_HEADER
from qlease.gateway.monitoring.summary import Summary, build_devices_response
from qlease.gateway.program_index import MAX_INDEXED_LIMIT
from qlease.gateway.routes.program_routes import ListQuery, encode_listing

_LISTING_QUERIES = (ListQuery(MAX_INDEXED_LIMIT, partial=True), ListQuery(2000, unfinished=True, partial=True))


class DashboardQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    tag: str = ""
    unfinished: bool = False


async def get_dashboard(call: Call) -> web.Response:
    """Return `health`, `cluster`, its `links` and `processors`, and `listings`, for the dashboard of this release.

    The devices and the listings are omitted if `tag` is the last response's `Qlease-Tag`, and they have not changed.
    `Qlease-Poll-Interval` has the seconds until the next request, which grow with the gateway's open dashboards.
    """
    gateway, query = call.gateway, decode_query(call.request.query, DashboardQuery)
    interval_s, known_tags = gateway.poll_interval.count_poll(), query.tag.partition("-")
    is_crowded = interval_s > MIN_POLL_INTERVAL_S
    queries = _LISTING_QUERIES[: 1 + query.unfinished]
    listings = b",".join(await asyncio.gather(*(encode_listing(call, item, is_crowded) for item in queries)))
    max_age_s = interval_s if is_crowded else None
    health = await gateway.aggregators.read(ReadNodeHealth(max_age_s), bytes)
    summary = await gateway.aggregators.read(ReadSummary(call.owner_filter, False, max_age_s), Summary)
    devices_tag, listings_tag = f"{summary.devices.checksum:x}", f"{zlib.crc32(listings):x}"
    own_fields = gateway.encode_own_fields()
    body = b'{"health":%b,"cluster":%b%b}' % (
        join_json_objects(own_fields, health),
        join_json_objects(own_fields, summary.fields),
        b"" if listings_tag == known_tags[2] else b',"listings":[%b]' % listings,
    )
    if devices_tag == known_tags[0]:
        response = web.Response(body=body, content_type="application/json")
    else:
        response = build_devices_response(call.request, summary.devices, body)
    response.headers.update({POLL_INTERVAL_HEADER: f"{interval_s:.2f}", TAG_HEADER: f"{devices_tag}-{listings_tag}"})
    return response


ROUTES: list[Route] = [("GET", "/v1/dashboard", get_dashboard)]
