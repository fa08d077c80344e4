"""Handlers that submit, estimate, read, list, cancel and delete programs."""

import time
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from qlease.gateway.aggregators import ReadListing
from qlease.gateway.context import WAIT_SLICE_MS, Call, Route
from qlease.gateway.middleware.bodies import decode_query
from qlease.gateway.middleware.responses import build_json_response
from qlease.gateway.program_index import EncodedListing
from qlease.gateway.routes.downloads import send_program
from qlease.gateway.submission.refusals import convert_refusal
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.protocol.ledger_api import CancelProgram, DeleteProgram, GetProgram, ListPrograms

# Each wait costs a shard a read barrier, so the waits of one long poll double up to this. If the connection to the
# shard breaks, a wait is repeated only after its end.
MAX_WAIT_SLICE_MS = 4000


class ProgramQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    wait_s: Annotated[float, Meta(ge=0)] = 0.0


class ListQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 100
    before: Annotated[float, Meta(ge=0, le=1e10)] | None = None
    unfinished: bool = False
    partial: bool = False


async def submit_program(call: Call) -> web.StreamResponse:
    """Take a submission, and return 201 and the program once a majority has stored it."""
    status = await call.gateway.submitter.submit_program(await call.read_submission())
    with call.report_acceptance(f"program {status.id}"):
        return await send_program(call, status, 201)


async def estimate_program(call: Call) -> web.Response:
    """Take a submission, and return its placement, executions, pairs, wait, duration and fidelity at this load.

    `as_written` repeats them without rewriting.
    """
    body = await call.read_submission_body()
    estimate = await call.gateway.estimator.estimate_program(call.user, body)
    await call.revalidate()
    return build_json_response(estimate)


async def get_program(call: Call) -> web.StreamResponse:
    """Return the program, after waiting up to `wait_s` for a final state."""
    wait_s = min(decode_query(call.request.query, ProgramQuery).wait_s, call.gateway.limits.max_wait_s)
    if not wait_s:
        return await send_program(call, await fetch_program(call))
    deadline, slice_ms = time.monotonic() + wait_s, WAIT_SLICE_MS
    with call.gateway.streams.hold(call.user.name):
        while True:
            remaining_ms = max(0, round((deadline - time.monotonic()) * 1000))
            fetch = fetch_program(call, min(remaining_ms, slice_ms))
            status = await (fetch if slice_ms == WAIT_SLICE_MS else call.await_with_revalidation(fetch))
            await call.revalidate()
            if status.state in FINAL_STATES or remaining_ms <= slice_ms:
                break
            slice_ms = min(2 * slice_ms, MAX_WAIT_SLICE_MS)
    return await send_program(call, status)


async def fetch_program(call: Call, wait_ms: int = 0) -> ProgramStatus:
    """Return the program that the request's path names."""
    request = GetProgram(call.get_program_id(), call.owner_filter, wait_ms)
    return await call.program_backend.call_shard(request.program_id, request, ProgramStatus)


async def list_programs(call: Call) -> web.Response:
    """Return `programs` without counts, newest first. `before` takes the last `submitted_at` of the previous page.

    While a shard is down, return 503, or with `partial` the other shards' programs and its index in `missing_shards`.
    A page exceeds `limit` only to include programs from before 0.6.0 that have the same time.
    """
    query = decode_query(call.request.query, ListQuery)
    request = ListPrograms(call.owner_filter, query.limit, query.before, query.unfinished)
    # While a shard is down, complete listings hold their slots until the timeout.
    async with call.hold_slot("partial listing" if query.partial else "listing"):
        listing = await call.gateway.aggregators.read(ReadListing(request), EncodedListing | None)
        if listing is None or (listing.missing_shards and not query.partial):
            listing = await call.gateway.list_shards(call.user, request, query.partial)
    return web.Response(body=listing.encode_json(), content_type="application/json")


async def cancel_program(call: Call) -> web.StreamResponse:
    """Cancel the program and return it. Acknowledged results stay."""
    await call.verify_identity()
    request = CancelProgram(call.get_program_id(), call.owner_filter, call.identity.caller)
    with convert_refusal("the program may be cancelled: "):
        status = await call.program_backend.cancel_program(request)
        return await send_program(call, status)


async def delete_program(call: Call) -> web.Response:
    """Delete a finished program and return 204. After an attempt with an unknown outcome, 404 also means success."""
    await call.verify_identity()
    request = DeleteProgram(call.get_program_id(), call.owner_filter, call.identity.caller)
    await call.program_backend.delete_program(request)
    return web.Response(status=204)


ROUTES: list[Route] = [
    ("POST", "/v1/programs", submit_program),
    ("GET", "/v1/programs", list_programs),
    ("GET", "/v1/programs/{program_id}", get_program),
    ("DELETE", "/v1/programs/{program_id}", delete_program),
    ("POST", "/v1/programs/{program_id}/cancel", cancel_program),
    ("POST", "/v1/estimates", estimate_program),
]
