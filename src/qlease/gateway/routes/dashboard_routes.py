"""The one request with which a dashboard refreshes while the cluster is healthy. See journal/dashboard-refresh.md."""

import msgspec
from aiohttp import web

from qlease.gateway.aggregators import ReadOverview
from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.bodies import decode_query
from qlease.gateway.middleware.responses import join_json_objects
from qlease.gateway.monitoring.poll_interval import POLL_INTERVAL_HEADER, TAG_HEADER
from qlease.gateway.monitoring.summary import build_devices_response
from qlease.gateway.overview import Overview


class DashboardQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    tag: str = ""
    unfinished: bool = False


async def get_dashboard(call: Call) -> web.Response:
    """Return `health`, `cluster`, its `links` and `processors`, and `listings`, for the dashboard of this release.

    If `tag` is the last response's `Qlease-Tag`, the health, the devices and the listings are omitted unless they have
    changed, and an unchanged program may be its index in the last listings.
    `Qlease-Poll-Interval` has the seconds until the next request, which grow with the open dashboards.
    """
    query, own_fields = decode_query(call.request.query, DashboardQuery), call.gateway.encode_own_fields()
    request = ReadOverview(call.user, call.owner_filter, query.tag, query.unfinished)
    async with call.hold_slot("summary"):
        overview: Overview = await call.gateway.aggregators.read(request, Overview)
    parts = {
        b"cluster": join_json_objects(own_fields, overview.cluster),
        b"health": overview.health and join_json_objects(own_fields, overview.health),
        b"listings": overview.listings,
    }
    body = b"{%b}" % b",".join(b'"%b":%b' % (name, value) for name, value in parts.items() if value)
    if overview.devices is None:
        response = web.Response(body=body, content_type="application/json")
    else:
        response = build_devices_response(call.request, overview.devices, body)
    response.headers.update({POLL_INTERVAL_HEADER: f"{overview.interval_s:.2f}", TAG_HEADER: overview.tag})
    return response


ROUTES: list[Route] = [("GET", "/v1/dashboard", get_dashboard)]
