"""Handlers that stream a program's results and pairs as NDJSON or Arrow, and its stored outputs."""

import asyncio
import importlib
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing
from functools import partial
from typing import Annotated, Literal, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta

from qlease.gateway.context import WAIT_SLICE_MS, Call, Route
from qlease.gateway.middleware.bodies import decode_query
from qlease.gateway.routes.downloads import Chunk, Chunks, read_output, send_chunks
from qlease.gateway.routes.program_routes import fetch_program
from qlease.ledger.stored.pages import (
    PAGE_ROW_COUNT,
    PairPage,
    ResultPage,
    format_pairs,
    format_results,
    split_results,
)
from qlease.ledger.stored.pair_lookup import list_revocations
from qlease.model.errors import InvalidInputError, NotFoundError, UnavailableError
from qlease.model.results import resolve_result_columns
from qlease.protocol.ledger_api import ReadPairs, ReadResults

# The least time between the reads of a stream that has caught up. Without it every commit would cost a read per stream.
FOLLOW_INTERVAL_S = 0.05
# Encoding this many rows as Arrow takes less time than formatting one page as NDJSON.
MAX_BATCH_ROW_COUNT = 4 * PAGE_ROW_COUNT

Start = Annotated[int, Meta(ge=0, lt=2**62)]
PageType = TypeVar("PageType", ResultPage, PairPage)
# Each page, with the sequence that was requested.
ResultPages = AsyncGenerator[tuple[ResultPage, int], None]


class StreamQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    start: Start = 0
    format: Literal["ndjson", "arrow"] = "ndjson"
    compression: Literal["zstd"] | None = None

    def check_format(self, field: str, required_format: str) -> None:
        if getattr(self, field) and self.format != required_format:
            raise InvalidInputError(f"{field} requires format={required_format}")


class ResultsQuery(StreamQuery, frozen=True):
    end: Start | None = None
    follow: bool = False
    columns: str | None = None


class PairsQuery(StreamQuery, frozen=True):
    revocations: bool = False


async def stream_results(call: Call) -> web.StreamResponse:
    """Stream the result lines from sequence `start` to before `end`. With `follow`, continue until the program ends."""
    query = decode_query(call.request.query, ResultsQuery)
    query.check_format("columns", "arrow")
    query.check_format("compression", "arrow")
    pages = (_follow_results if query.follow else _read_acknowledged_results)(call, query.start)
    if query.end is not None:
        pages = _limit_pages(pages, query.end)
    if query.format == "ndjson":
        return await _send_lines(call, _encode_lines(pages))
    columns = resolve_result_columns(None if query.columns is None else query.columns.split(","))
    return await _send_batches(call, _encode_batches(pages, columns, query.compression), columns)


async def stream_pairs(call: Call) -> web.StreamResponse:
    """Stream the pair lines, and with `revocations` a line for the end of each epoch."""
    query = decode_query(call.request.query, PairsQuery)
    query.check_format("revocations", "ndjson")
    query.check_format("compression", "arrow")
    chunks = _read_pairs(call, query)
    return await (_send_lines(call, chunks) if query.format == "ndjson" else _send_batches(call, chunks, None))


async def stream_output(call: Call) -> web.StreamResponse:
    """Return one of the program's `outputs`."""
    name, status = call.request.match_info["name"], await fetch_program(call)
    if status.outputs is None or name not in status.outputs:
        raise NotFoundError(f"program {status.id} has no output named {name[:64]!r}")
    if not status.outputs[name]:
        return web.Response(content_type="application/octet-stream")
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    response.content_length = status.outputs[name]
    return await send_chunks(call, read_output(call, status.id, name), response)


async def _read_acknowledged_results(call: Call, start: int) -> ResultPages:
    """Yield at least the results that were acknowledged when the request arrived."""
    page = await _fetch_results(call, start)
    end = 0 if page.is_last else (await fetch_program(call)).acknowledged_operation_count
    while not page.is_last and page.next_start < end:
        # The shard reads the next page while this one is encoded and sent.
        next_page = asyncio.create_task(_fetch_results(call, page.next_start, is_continuation=True))
        try:
            yield page, start
            start, page = page.next_start, await next_page
        finally:
            # If the read has failed already, this marks its exception as handled.
            next_page.cancel()
    yield page, start


async def _follow_results(call: Call, start: int) -> ResultPages:
    """Yield results until the last one, and outlast a shard that has no leader for up to `follow_timeout_s`."""
    page = await _fetch_results(call, start)
    yield page, start
    while not page.is_last:
        start, requested_at = page.next_start, time.monotonic()
        page = await _wait_for_results(call, start)
        yield page, start
        if not page.is_last and page.next_start - start < PAGE_ROW_COUNT // 2:
            await asyncio.sleep(requested_at + FOLLOW_INTERVAL_S - time.monotonic())


async def _limit_pages(pages: ResultPages, end: int) -> ResultPages:
    """Yield the results of `pages` before sequence `end`."""
    async with aclosing(pages):
        async for page, start in pages:
            yield msgspec.structs.replace(page, next_start=min(page.next_start, max(end, start))), start
            if page.next_start >= end:
                return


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
    return await call.program_backend.call_shard(request.program_id, request, ResultPage)


async def _read_pairs(call: Call, query: PairsQuery) -> Chunks:
    start = query.start
    while True:
        request = ReadPairs(call.get_program_id(), call.owner_filter, start)
        page = await call.program_backend.call_shard(request.program_id, request, PairPage)
        if query.format == "ndjson":
            yield _build_chunk(page, format_pairs)
        else:
            from qlease.gateway.routes.arrow_results import encode_pair_batch

            key = msgspec.msgpack.encode((query.compression, page))
            yield Chunk(key, partial(encode_pair_batch, page, query.compression))
        if page.is_last:
            if query.revocations:
                yield _build_revocation_chunk(page)
            return
        start = page.next_start


def _build_revocation_chunk(last_page: PairPage) -> Chunk:
    lines = msgspec.json.Encoder().encode_lines(list_revocations(last_page))
    return Chunk(lines, lambda: lines)


async def _encode_lines(pages: ResultPages) -> Chunks:
    async with aclosing(pages):
        async for page, start in pages:
            for chunk in _split_results(page, start):
                yield chunk


def _split_results(page: ResultPage, start: int) -> Iterator[Chunk]:
    for part in split_results(page, start):
        yield _build_chunk(part, format_results)


async def _encode_batches(pages: ResultPages, columns: tuple[str, ...], compression: str | None) -> Chunks:
    from qlease.gateway.routes.arrow_results import encode_batch

    async with aclosing(pages):
        async for page, start in pages:
            for part in split_results(page, start, MAX_BATCH_ROW_COUNT):
                key = msgspec.msgpack.encode((columns, compression, part))
                yield Chunk(key, partial(encode_batch, part, columns, compression))


async def _send_batches(call: Call, batches: Chunks, columns: tuple[str, ...] | None) -> web.StreamResponse:
    """Send an Arrow IPC stream. Its schema waits for the first batch, so that a failed read gets an error response."""
    # Loading pyarrow takes too long for the event loop, and memory that a gateway may never need.
    await asyncio.to_thread(importlib.import_module, "qlease.gateway.routes.arrow_results")
    from qlease.gateway.routes.arrow_results import END_OF_STREAM, encode_schema

    async def read_chunks() -> Chunks:
        async with aclosing(batches):
            first_batch, schema = await anext(batches), encode_schema(columns)
            yield Chunk(schema, lambda: schema)
            yield first_batch
            async for batch in batches:
                yield batch
        yield Chunk(END_OF_STREAM, lambda: END_OF_STREAM)

    response = web.StreamResponse(headers={"Content-Type": "application/vnd.apache.arrow.stream"})
    return await send_chunks(call, read_chunks(), response)


def _build_chunk(page: PageType, format_page: Callable[[PageType], bytes]) -> Chunk:
    return Chunk(msgspec.msgpack.encode(page), partial(format_page, page))


async def _send_lines(call: Call, chunks: Chunks) -> web.StreamResponse:
    return await send_chunks(call, chunks, web.StreamResponse(headers={"Content-Type": "application/x-ndjson"}))


ROUTES: list[Route] = [
    ("GET", "/v1/programs/{program_id}/results", stream_results),
    ("GET", "/v1/programs/{program_id}/pairs", stream_pairs),
    ("GET", "/v1/programs/{program_id}/outputs/{name}", stream_output),
]
