"""Sends response bodies of any size: pages of results and pairs, stored outputs, and programs with large counts."""

import logging
import time
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from functools import partial
from typing import NamedTuple

import msgspec
from aiohttp import HttpVersion11, web

from qlease.gateway.context import Call
from qlease.gateway.middleware.responses import build_json_response
from qlease.ledger.blob_client import iterate_batches
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.program import ProgramStatus
from qlease.protocol.blobs import expand_piece
from qlease.protocol.ledger_api import ReadBlob

logger = logging.getLogger(__name__)

# The write timeout applies to each slice, so a slow reader is kept as long as it makes progress.
WRITE_SLICE_BYTES = 128 * 1024
# A stream starts no further slice after this much of its turn.
MAX_TURN_S = 0.001
# A larger response counts toward its user's buffered bytes until it is sent.
MAX_UNCHARGED_BYTES = 16 * 1024
# The fields of a program object that may be stored as outputs of the same name.
COUNTS_FIELDS = ("counts", "point_counts")


class Chunk(NamedTuple):
    """A part of a body, which `produce` returns each time that it is called. Equal keys mean equal content."""

    key: bytes
    produce: Callable[[], bytes]


Chunks = AsyncGenerator[Chunk, None]


async def send_chunks(call: Call, chunks: Chunks, response: web.StreamResponse) -> web.StreamResponse:
    """Send `chunks` as the body of `response`, reading each only after the previous one was sent.

    An error before the first chunk gets an error response. A later one aborts the connection without the final chunk,
    so that no client can take a part for the whole.
    """
    if call.request.version < HttpVersion11 and response.content_length is None:
        raise InvalidInputError("streams need HTTP/1.1, because HTTP/1.0 cannot signal an incomplete transfer")
    call.hold_quota(call.gateway.streams)
    response.headers["X-Accel-Buffering"] = "no"
    try:
        async with aclosing(chunks):
            async for chunk in chunks:
                await call.revalidate()
                await _send_chunk(call, response, chunk)
    except Exception as error:
        if not response.prepared:
            raise
        _abort_stream(call, error)
    return response


async def send_large_response(call: Call, response: web.StreamResponse) -> web.StreamResponse:
    """Send a `response` that has a large body in memory, and return any other one unsent.

    Only a read raises `OverloadedError`, because a change has taken effect by now.
    """
    body = response.body if isinstance(response, web.Response) else None
    if not isinstance(body, bytes) or len(body) <= MAX_UNCHARGED_BYTES:
        return response
    buffers = call.gateway.buffers
    hold = buffers.hold if call.request.method == "GET" else buffers.hold_unchecked
    call.resources.enter_context(hold(call.user.name, len(body)))
    stream = web.StreamResponse(status=response.status, headers=response.headers)
    stream.content_length = len(body)
    await stream.prepare(call.request)
    # The transport would copy a single write.
    for offset in range(0, len(body), WRITE_SLICE_BYTES):
        await stream.write(body[offset : offset + WRITE_SLICE_BYTES])
    return stream


async def read_output(call: Call, program_id: str, name: str) -> Chunks:
    backend = call.program_backend
    request = ReadBlob(program_id, call.owner_filter, name)
    async for batch in iterate_batches(backend, await backend.locate_program(program_id, call.owner_filter), request):
        for index, piece in enumerate(batch.pieces, batch.first_index):
            yield Chunk(b"%b/%d" % (batch.blob.digest, index), partial(expand_piece, piece))


async def send_program(call: Call, status: ProgramStatus, http_status: int = 200) -> web.StreamResponse:
    """Send a program object, with its counts even if they are stored as an output."""
    field = next((name for name in COUNTS_FIELDS if name in (status.outputs or ())), None)
    headers = {"Location": f"/v1/programs/{status.id}"} if http_status == 201 else {}
    if field is None or status.outputs is None:
        whole_response = build_json_response(status, http_status)
        whole_response.headers.update(headers)
        return whole_response
    other_fields = msgspec.structs.replace(status, **{field: msgspec.UNSET})
    head = b'%b,"%b":' % (msgspec.json.encode(other_fields).removesuffix(b"}"), field.encode())

    async def read_chunks() -> Chunks:
        yield Chunk(head, lambda: head)
        async for chunk in read_output(call, status.id, field):
            yield chunk
        yield Chunk(b"}", lambda: b"}")

    response = web.StreamResponse(status=http_status, headers=headers | {"Content-Type": "application/json"})
    response.content_length = len(head) + status.outputs[field] + 1
    return await send_chunks(call, read_chunks(), response)


async def _send_chunk(call: Call, response: web.StreamResponse, chunk: Chunk) -> None:
    """Write `chunk` in slices. While a slow reader blocks the write, only the cache holds the rest."""
    gateway, offset, turn_ends_at = call.gateway, 0, 0.0

    def produce_content() -> bytes:
        if (content := gateway.contents.find_content(chunk.key)) is None:
            content = chunk.produce()
            if len(content) > WRITE_SLICE_BYTES:
                gateway.contents.add_content(chunk.key, content)
        return content

    while True:
        if time.monotonic() > turn_ends_at:
            await gateway.turns.wait_for_turn(call.user)
            turn_ends_at = time.monotonic() + MAX_TURN_S
        content = produce_content()
        size, content = len(content), content[offset : offset + WRITE_SLICE_BYTES]
        with gateway.buffers.hold(call.user.name, len(content)):
            await response.prepare(call.request)
            if content:
                await response.write(content)
        if (offset := offset + WRITE_SLICE_BYTES) >= size:
            return


def _abort_stream(call: Call, error: Exception) -> None:
    call.gateway.metrics.broken_streams.inc()
    if not isinstance(error, ConnectionError):
        is_expected = isinstance(error, QleaseError)
        logger.warning("aborted %s: %s", call.request.path, error, exc_info=None if is_expected else error)
    if call.request.transport is not None:
        call.request.transport.abort()
