"""Handlers that read the versions of the testbed, and add one."""

import asyncio
import contextlib
import re
import time
from types import NoneType
from typing import Any

from aiohttp import web
from msgspec.structs import replace

from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.bodies import decode_body
from qlease.gateway.middleware.responses import build_json_response
from qlease.model.errors import ConflictError, NotFoundError, SupersededError, UnavailableError
from qlease.model.testbed_file import parse_testbed
from qlease.protocol.catalog_api import ChangeMap, GetMap, GetTestbed
from qlease.protocol.cluster_map import decode_map, encode_map
from qlease.protocol.layout_changes import replace_testbed
from qlease.protocol.layout_history import TestbedVersion

MAX_TESTBED_BYTES = 8 << 20
POLL_INTERVAL_S = 0.1
UPDATE_DESCRIPTION = "testbed update"


async def get_testbed(call: Call) -> web.Response:
    """Return the present testbed."""
    return build_json_response(call.gateway.backend.layout.public_testbed)


async def get_testbed_version(call: Call) -> web.Response:
    """Return `version` and `testbed` for a version number, or for `latest`."""
    name = call.request.match_info["version"]
    if not re.fullmatch("latest|[0-9]{1,9}", name):
        raise NotFoundError(f"testbed version {name[:64]!r} does not exist; a version is a number or `latest`")
    request = GetTestbed(None if name == "latest" else int(name))
    async with call.hold_slot():
        stored = await call.gateway.backend.call_catalog(request, TestbedVersion)
    return build_json_response({"version": stored.version, "testbed": stored.declared or stored.testbed})


async def update_testbed(call: Call) -> web.Response:
    """Take the keys of a testbed file as the next version, and return its `version`. Needs an admin.

    The response waits until every gateway compiles for it. The present testbed adds no version, so a retry is safe.
    """
    call.require_admin()
    spec = parse_testbed(decode_body(await call.read_body(MAX_TESTBED_BYTES), dict[str, Any]), "request body")
    backend, deadline = call.gateway.backend, time.monotonic() + call.gateway.limits.backend_timeout_s / 2
    while time.monotonic() < deadline:
        current = decode_map(await backend.call_catalog(GetMap(), bytes))
        if current.change is None and current.layout.public_testbed == spec:
            return build_json_response({"version": current.layout.testbed_version, "testbed": spec})
        if current.change is None:
            desired = replace(current, layout=await asyncio.to_thread(replace_testbed, current.layout, spec))
            with contextlib.suppress(SupersededError):
                await backend.call_catalog(
                    ChangeMap(UPDATE_DESCRIPTION, encode_map(desired), call.identity.token_hash), NoneType
                )
        elif current.change.phase == "starting" and current.change.description != UPDATE_DESCRIPTION:
            raise ConflictError(f"the change `{current.change.description}` is in progress; wait until it has finished")
        await asyncio.sleep(POLL_INTERVAL_S)
    raise UnavailableError("a change of the cluster is still in progress; `map` in /v1/cluster says what it waits for")


ROUTES: list[Route] = [
    ("GET", "/v1/testbed", get_testbed),
    ("PUT", "/v1/testbed", update_testbed),
    ("GET", "/v1/testbeds/{version}", get_testbed_version),
]
