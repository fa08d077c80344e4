"""Handlers that submit, read, cancel and delete batches. `model.batch` says how a batch maps to programs."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Iterable
from types import NoneType

import msgspec
from aiohttp import hdrs, web

from qlease.gateway.context import WAIT_SLICE_MS, Call, Route
from qlease.gateway.middleware.bodies import decode_query
from qlease.gateway.middleware.responses import build_json_response
from qlease.gateway.routes.downloads import Chunk, Chunks, read_output, send_chunks
from qlease.gateway.routes.program_routes import ProgramQuery, fetch_program
from qlease.gateway.submission.batch_members import BatchMembers
from qlease.gateway.submission.refusals import convert_refusal
from qlease.model.batch import (
    MAX_PROGRAMS,
    build_batch_status,
    derive_member_id,
    find_member_ids,
    list_earlier_batch_ids,
    list_member_ids,
    list_point_counts,
)
from qlease.model.errors import ConflictError, NotFoundError
from qlease.model.program import FINAL_STATES, ProgramStatus
from qlease.protocol.ledger_api import AbandonProgram, CancelProgram, DeleteProgram, GetProgram, HasTombstone

_COUNTS_OUTPUT = "point_counts"
# A wait for a batch holds a long poll for at most this many of its programs.
MAX_AWAITED_COUNT = 4


async def submit_batch(call: Call) -> web.StreamResponse:
    """Take a submission with `bindings` or `sources`, and return 201 and the batch."""
    members = await call.gateway.batch_submitter.submit_batch(await call.read_submission())
    with call.report_acceptance(f"batch {members.ids[0]}"):
        return await _send_batch(call, members, 201)


async def get_batch(call: Call) -> web.StreamResponse:
    """Return the batch, after waiting up to `wait_s` until all of its programs are final."""
    wait_s = min(decode_query(call.request.query, ProgramQuery).wait_s, call.gateway.limits.max_wait_s)
    deadline = time.monotonic() + wait_s
    with call.gateway.streams.hold(call.user.name):
        members = await _find_members(call)
        await _fetch_members(call, members, members.list_uncreated_ids())
        while time.monotonic() < deadline and (
            open_ids := members.list_unfinished_ids() + members.list_uncreated_ids()
        ):
            # Most of the others end before a few random ones, so each program is read only a few times in all.
            awaited_ids = random.sample(open_ids, min(len(open_ids), MAX_AWAITED_COUNT))
            await asyncio.gather(*(_wait_for_member(call, members, member_id, deadline) for member_id in awaited_ids))
            await _fetch_members(call, members, members.list_unfinished_ids() + members.list_uncreated_ids())
    await call.revalidate()
    return await _send_batch(call, members)


async def cancel_batch(call: Call) -> web.StreamResponse:
    """Cancel every program of the batch, and return it."""
    await call.verify_identity()
    members = await _find_members(call)

    async def cancel_member(program_id: str) -> bool:
        request = CancelProgram(program_id, call.owner_filter, call.identity.caller)
        with contextlib.suppress(NotFoundError):
            members.programs[program_id] = await call.gateway.backend.cancel_program(request)
            return True
        members.programs.pop(program_id, None)
        return False

    async def stop_member(program_id: str) -> None:
        if not await cancel_member(program_id):
            await _abandon_member(call, program_id)
            if not await cancel_member(program_id):
                members.deleted_ids.add(program_id)

    with convert_refusal("the batch may be cancelled: "):
        await asyncio.gather(*map(stop_member, members.ids))
        return await _send_batch(call, members)


async def delete_batch(call: Call) -> web.Response:
    """Delete every program of a finished batch."""
    await call.verify_identity()
    members = await _find_members(call)
    await _fetch_members(call, members, members.list_uncreated_ids())

    async def delete_member(program_id: str) -> None:
        with contextlib.suppress(NotFoundError):
            request = DeleteProgram(program_id, call.owner_filter, call.identity.caller)
            await call.gateway.backend.delete_program(request)

    with convert_refusal("the batch may be partly deleted: "):
        if not members.list_unfinished_ids():
            await asyncio.gather(*(_abandon_member(call, program_id) for program_id in members.list_uncreated_ids()))
            await _fetch_members(call, members, members.list_uncreated_ids())
        if unfinished_ids := members.list_unfinished_ids():
            raise ConflictError(
                f"batch {members.ids[0]} has {len(unfinished_ids)} unfinished programs; cancel it first"
            )
        # While the first program exists, a retry need not search for the others.
        await asyncio.gather(*map(delete_member, members.ids[1:]))
        await delete_member(members.ids[0])
    return web.Response(status=204)


async def _find_members(call: Call) -> BatchMembers:
    """Return the batch that the path names, with at least one program. Each ID counts toward the user's rate."""
    try:
        first_program = await fetch_program(call)
    except NotFoundError:
        if (members := await _search_members(call)) is None:
            raise
        return members
    members = BatchMembers(list_member_ids(first_program), {first_program.id: first_program})
    call.gateway.rate_limiter.count_request(call.user.name, len(members.ids) - 1)
    return members


async def _search_members(call: Call) -> BatchMembers | None:
    """Return the rest of a batch whose first program was deleted."""
    batch_id = call.get_program_id()
    if not await _has_tombstone(call, batch_id):
        return None
    call.gateway.rate_limiter.count_request(call.user.name, MAX_PROGRAMS - 1)
    programs = await asyncio.gather(
        *(_find_program(call, derive_member_id(batch_id, index)) for index in range(1, MAX_PROGRAMS))
    )
    for index, program in enumerate(programs, 1):
        if program is not None and (member_ids := find_member_ids(batch_id, index, program.points)):
            # A batch's first program is created first, so its true ID has a program or a tombstone.
            for earlier_id in list_earlier_batch_ids(program, index):
                if await _find_program(call, earlier_id) or await _has_tombstone(call, earlier_id):
                    return None
            return BatchMembers(member_ids, {item.id: item for item in programs if item is not None}, {batch_id})
    return None


async def _fetch_members(call: Call, members: BatchMembers, program_ids: Iterable[str]) -> None:
    async def fetch_member(program_id: str) -> None:
        if (program := await _find_program(call, program_id)) is not None:
            members.programs[program_id] = program
        elif members.programs.pop(program_id, None) is not None or await _has_tombstone(call, program_id):
            members.deleted_ids.add(program_id)

    await asyncio.gather(*map(fetch_member, program_ids))


async def _wait_for_member(call: Call, members: BatchMembers, program_id: str, deadline: float) -> None:
    """Return at the monotonic time `deadline`, or once the program is final or has a tombstone."""
    while (remaining_ms := math.ceil((deadline - time.monotonic()) * 1000)) > 0:
        wait_ms = min(remaining_ms, WAIT_SLICE_MS)
        program = await _find_program(call, program_id, wait_ms)
        await call.revalidate()
        if program is None and not await _has_tombstone(call, program_id):
            await asyncio.sleep(wait_ms / 1000)
        elif program is None:
            return
        elif program.state in FINAL_STATES:
            members.programs[program_id] = program
            return


async def _find_program(call: Call, program_id: str, wait_ms: int = 0) -> ProgramStatus | None:
    with contextlib.suppress(NotFoundError):
        request = GetProgram(program_id, call.owner_filter, wait_ms)
        return await call.gateway.backend.call_shard(program_id, request, ProgramStatus)
    return None


async def _has_tombstone(call: Call, program_id: str) -> bool:
    return await call.gateway.backend.call_shard(program_id, HasTombstone(program_id, call.owner_filter), bool)


async def _abandon_member(call: Call, program_id: str) -> None:
    await call.gateway.backend.call_shard(program_id, AbandonProgram(program_id, call.identity.caller), NoneType)


async def _send_batch(call: Call, members: BatchMembers, http_status: int = 200) -> web.StreamResponse:
    """Send the batch object. Its counts are the programs' lists end to end, which are not decoded here."""
    await call.gateway.turns.wait_for_turn(call.user)
    if not (programs := members.list_programs()):
        raise NotFoundError(f"batch {members.ids[0]} does not exist")
    summaries = [msgspec.structs.replace(program, point_counts=None) for program in programs]
    status = build_batch_status(summaries, members.ids[0], len(members.list_uncreated_ids()))
    headers = {hdrs.LOCATION: f"/v1/batches/{status.id}"} if http_status == 201 else {}
    has_counts = any(program.point_counts or _COUNTS_OUTPUT in (program.outputs or ()) for program in programs)
    if status.state != "completed" or not has_counts:
        response = build_json_response(status, http_status)
        response.headers.update(headers)
        return response
    head = msgspec.json.encode(status).removesuffix(b"null}") + b"["

    async def read_chunks() -> Chunks:
        for index, program in enumerate(programs):
            yield _build_chunk(b"," if index else head)
            async for chunk in _read_point_counts(call, program):
                yield chunk
        yield _build_chunk(b"]}")

    headers[hdrs.CONTENT_TYPE] = "application/json"
    return await send_chunks(call, read_chunks(), web.StreamResponse(status=http_status, headers=headers))


async def _read_point_counts(call: Call, program: ProgramStatus) -> Chunks:
    """Yield the elements of a program's `point_counts` in JSON, without the brackets of their list."""
    if program.point_counts or _COUNTS_OUTPUT not in (program.outputs or ()):
        counts = list_point_counts(program)
        yield Chunk(f"{program.id}/{_COUNTS_OUTPUT}".encode(), lambda: msgspec.json.encode(counts)[1:-1])
        return
    previous = None
    async for chunk in read_output(call, program.id, _COUNTS_OUTPUT):
        if previous is not None:
            yield previous
        previous = chunk if previous else _trim_chunk(chunk, slice(1, None))
    assert previous is not None
    yield _trim_chunk(previous, slice(None, -1))


def _build_chunk(content: bytes) -> Chunk:
    return Chunk(content, lambda: content)


def _trim_chunk(chunk: Chunk, kept: slice) -> Chunk:
    return Chunk(chunk.key + repr(kept).encode(), lambda: chunk.produce()[kept])


ROUTES: list[Route] = [
    ("POST", "/v1/batches", submit_batch),
    ("GET", "/v1/batches/{program_id}", get_batch),
    ("DELETE", "/v1/batches/{program_id}", delete_batch),
    ("POST", "/v1/batches/{program_id}/cancel", cancel_batch),
]
