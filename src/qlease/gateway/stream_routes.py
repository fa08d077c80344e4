"""Handlers that stream a program's results and pairs as NDJSON."""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Annotated

import msgspec
from aiohttp import HttpVersion11, web
from msgspec import Meta

from qlease.gateway.bodies import decode_query
from qlease.gateway.context import WAIT_SLICE_MS, Call, Route
from qlease.gateway.program_routes import fetch_program
from qlease.ledger.pages import PAGE_ROW_COUNT, PairPage, ResultPage, format_pairs, format_results
from qlease.model.errors import InvalidInputError, QleaseError, UnavailableError
from qlease.model.ledger_api import ReadPairs, ReadResults

logger = logging.getLogger(__name__)

# The write timeout applies to each slice, so a slow reader is kept as long as it makes progress.
WRITE_SLICE_BYTES = 128 * 1024

# The least time between the reads of a stream that has caught up. Without it every commit would cost a read per stream.
FOLLOW_INTERVAL_S = 0.05

Start = Annotated[int, Meta(ge=0, lt=2**62)]


class ResultsQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    start: Start = 0
    follow: bool = False


class PairsQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    start: Start = 0


async def stream_results(call: Call) -> web.StreamResponse:
    query = decode_query(call.request.query, ResultsQuery)
    read_pages = _follow_results if query.follow else _read_acknowledged_results
    return await _send_stream(call, read_pages(call, query.start))


async def stream_pairs(call: Call) -> web.StreamResponse:
    return await _send_stream(call, _read_pairs(call, decode_query(call.request.query, PairsQuery).start))


async def _read_acknowledged_results(call: Call, start: int) -> AsyncGenerator[bytes, None]:
    """Yield at least the results that were acknowledged when the request arrived."""
    page = await _fetch_results(call, start)
    end = 0 if page.is_last else (await fetch_program(call)).acknowledged_operation_count
    yield format_results(page)
    while not page.is_last and page.next_start < end:
        page = await _fetch_results(call, page.next_start, is_continuation=True)
        yield format_results(page)


async def _follow_results(call: Call, start: int) -> AsyncGenerator[bytes, None]:
    """Yield results until the last one, and outlast a shard that has no leader for up to `follow_timeout_s`."""
    page = await _fetch_results(call, start)
    yield format_results(page)
    while not page.is_last:
        start, requested_at = page.next_start, time.monotonic()
        page = await _wait_for_results(call, start)
        yield format_results(page)
        if not page.is_last and page.next_start - start < PAGE_ROW_COUNT // 2:
            await asyncio.sleep(requested_at + FOLLOW_INTERVAL_S - time.monotonic())


async def _wait_for_results(call: Call, start: int) -> ResultPage:
    deadline = time.monotonic() + call.gateway.limits.follow_timeout_s
    while True:
        try:
            return await _fetch_results(call, start, WAIT_SLICE_MS, is_continuation=True)
        except UnavailableError:
            if time.monotonic() >= deadline:
                raise
        await asyncio.sleep(FOLLOW_INTERVAL_S)
        await call.revalidate()


async def _fetch_results(call: Call, start: int, wait_ms: int = 0, is_continuation: bool = False) -> ResultPage:
    request = ReadResults(call.get_program_id(), call.owner_filter, start, wait_ms, is_continuation)
    return await call.gateway.backend.call_shard(request.program_id, request, ResultPage)


async def _read_pairs(call: Call, start: int) -> AsyncGenerator[bytes, None]:
    while True:
        request = ReadPairs(call.get_program_id(), call.owner_filter, start)
        page = await call.gateway.backend.call_shard(request.program_id, request, PairPage)
        yield format_pairs(page)
        if page.is_last:
            return
        start = page.next_start


async def _send_stream(call: Call, pages: AsyncGenerator[bytes, None]) -> web.StreamResponse:
    """Send `pages`, reading each only after the previous one was sent.

    An error before the first page gets an error response. A later one aborts the connection without the final chunk,
    so that no client can take a part for the whole.
    """
    if call.request.version < HttpVersion11:
        raise InvalidInputError("streams need HTTP/1.1, because HTTP/1.0 cannot signal an incomplete transfer")
    call.hold_quota(call.gateway.streams)
    response = web.StreamResponse(headers={"Content-Type": "application/x-ndjson", "X-Accel-Buffering": "no"})
    try:
        async with aclosing(pages):
            async for lines in pages:
                await call.revalidate()
                await _send_page(call, response, lines)
    except Exception as error:
        if not response.prepared:
            raise
        _abort_stream(call, error)
    return response


async def _send_page(call: Call, response: web.StreamResponse, lines: bytes) -> None:
    with call.gateway.buffers.hold(call.user.name, len(lines)):
        await response.prepare(call.request)
        for offset in range(0, len(lines), WRITE_SLICE_BYTES):
            await response.write(lines[offset : offset + WRITE_SLICE_BYTES])


def _abort_stream(call: Call, error: Exception) -> None:
    call.gateway.metrics.broken_streams.inc()
    if not isinstance(error, ConnectionError):
        is_expected = isinstance(error, QleaseError)
        logger.warning("aborted %s: %s", call.request.path, error, exc_info=None if is_expected else error)
    if call.request.transport is not None:
        call.request.transport.abort()


ROUTES: list[Route] = [
    ("GET", "/v1/programs/{program_id}/results", stream_results),
    ("GET", "/v1/programs/{program_id}/pairs", stream_pairs),
]
