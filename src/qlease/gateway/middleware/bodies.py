"""Reads and decodes request bodies and query values, within the gateway's limits."""

import asyncio
import codecs
import zlib
from collections.abc import Awaitable, Callable, Iterator, Mapping
from typing import TypeVar

import msgspec
from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError

from qlease.gateway.options import MIB
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.schema import convert_document
from qlease.runtime.chunks import join_chunks

T = TypeVar("T")

# Lets zlib detect a gzip or a zlib header.
_DETECT_HEADER = zlib.MAX_WBITS | 32
# Fewer bytes do not restart the timeout, so a client cannot hold its buffer by sending single bytes.
_MIN_PROGRESS_BYTES = 64 * 1024


async def read_body(
    request: web.Request, max_bytes: int, timeout_s: float, charge: Callable[[int], Awaitable[None]]
) -> bytes:
    """Return the decompressed body. `charge` is awaited with the size of each chunk before it is kept.

    `max_bytes` applies before and after decompression. `timeout_s` restarts after each `_MIN_PROGRESS_BYTES`.
    """
    _check_size(request.content_length or 0, max_bytes)
    inflater = _create_inflater(request)
    chunks = []
    received_bytes = decoded_bytes = restart_offset = 0
    try:
        async with asyncio.timeout(timeout_s) as timeout:
            async for received in request.content.iter_any():
                received_bytes += len(received)
                for chunk in inflater.inflate(received) if inflater else [received]:
                    decoded_bytes += len(chunk)
                    _check_size(max(received_bytes, decoded_bytes), max_bytes)
                    await charge(len(chunk))
                    chunks.append(chunk)
                if received_bytes - restart_offset >= _MIN_PROGRESS_BYTES:
                    restart_offset = received_bytes
                    timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
    except TimeoutError:
        reason = f"the request body stalled: fewer than {_MIN_PROGRESS_BYTES:,} bytes arrived in {timeout_s:g} s"
        raise web.HTTPRequestTimeout(reason=reason) from None
    except (web.RequestPayloadError, HttpProcessingError, zlib.error) as error:
        raise InvalidInputError(f"the request body is corrupt ({type(error).__name__})") from None
    if inflater and not inflater.is_finished:
        raise InvalidInputError("the compressed request body is truncated")
    return await join_chunks(chunks)


def decode_body(body: bytes, body_type: type[T]) -> T:
    """Return the JSON document `body` as `body_type`."""
    try:
        document = msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"the request body is not valid JSON: {error}") from None
    return convert_document(document, body_type, "request body")


def decode_query(query: Mapping[str, str], query_type: type[T]) -> T:
    """Return the query string's values as `query_type`. An empty value counts as absent."""
    values = {key: value for key, value in query.items() if value}
    return convert_document(values, query_type, "query", strict=False) if values else query_type()


class _Inflater:
    """Decompresses one gzip or zlib stream in bounded steps."""

    def __init__(self) -> None:
        self._stream = zlib.decompressobj(_DETECT_HEADER)

    @property
    def is_finished(self) -> bool:
        return self._stream.eof

    def inflate(self, data: bytes) -> Iterator[bytes]:
        while chunk := self._stream.decompress(data, MIB):
            yield chunk
            data = self._stream.unconsumed_tail
        if self._stream.unused_data:
            raise InvalidInputError("the compressed request body has trailing bytes")


def _create_inflater(request: web.Request) -> _Inflater | None:
    encoding = request.headers.get(hdrs.CONTENT_ENCODING, "identity").lower()
    if encoding not in ("identity", "gzip", "deflate"):
        raise InvalidInputError(f"Content-Encoding must be gzip, deflate or identity, not {encoding[:40]!r}")
    return None if encoding == "identity" else _Inflater()


def _check_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise LimitExceededError(f"the request body exceeds the limit of {max_bytes:,} bytes")
