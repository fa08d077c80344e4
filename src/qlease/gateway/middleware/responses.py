"""JSON responses, including the one error form."""

import math

import msgspec
from aiohttp import hdrs, web

from qlease.model.errors import QleaseError


def build_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def build_error_response(error: QleaseError, status: int | None = None) -> web.Response:
    """Return `error` as JSON, with `status` instead of its own if that is given."""
    detail = msgspec.structs.replace(error.to_detail(), backlog_scope=None)
    response = build_json_response({"error": detail}, status or error.http_status)
    if response.status in (429, 503):
        response.headers[hdrs.RETRY_AFTER] = str(max(1, math.ceil(error.retry_after_s or 1)))
    elif response.status == 401:
        response.headers[hdrs.WWW_AUTHENTICATE] = "Bearer"
    return response


def join_json_objects(first: bytes, second: bytes) -> bytes:
    """Return one encoded object with the fields of two, of which neither is empty."""
    return b"%b,%b" % (first[:-1], second[1:])
