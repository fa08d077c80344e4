"""Encodes and compresses the devices of `GET /v1/cluster` once for all requests. They are most of a large response."""

import struct
import zlib

import msgspec
from aiohttp import hdrs, web

from qlease.catalog.status import ClusterStatus, LinkSummary

_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
# A compressor of the default size takes longer to initialize than a suffix takes to compress.
_SUFFIX_WINDOW_BITS = 10
_SUFFIX_MEMORY_LEVEL = 3
_COMPRESSION_LEVEL = 1
# A smaller response is sent as it is.
_MIN_COMPRESSED_BYTES = 16 << 10


class SummaryEncoder:
    """The devices come first in a body, so each response appends its own deflate blocks to theirs (RFC 1952)."""

    def __init__(self) -> None:
        self._links: list[LinkSummary] | None = None
        self._prefix = self._compressed_prefix = b""
        self._checksum = 0

    def build_response(self, request: web.Request, status: ClusterStatus, additions: dict[str, object]) -> web.Response:
        fields = msgspec.structs.asdict(status) | additions
        devices = {name: fields.pop(name) for name in ("links", "processors")}
        if status.links is not self._links:
            self._links, self._prefix = status.links, msgspec.json.encode(devices)[:-1] + b","
            self._checksum, compressor = (
                zlib.crc32(self._prefix),
                zlib.compressobj(_COMPRESSION_LEVEL, wbits=_GZIP_WINDOW_BITS),
            )
            self._compressed_prefix = compressor.compress(self._prefix) + compressor.flush(zlib.Z_SYNC_FLUSH)
        suffix = msgspec.json.encode(fields)[1:]
        if len(self._prefix) < _MIN_COMPRESSED_BYTES or not _accepts_gzip(request):
            return web.Response(body=self._prefix + suffix, content_type="application/json")
        compressor = zlib.compressobj(_COMPRESSION_LEVEL, wbits=-_SUFFIX_WINDOW_BITS, memLevel=_SUFFIX_MEMORY_LEVEL)
        trailer = struct.pack("<II", zlib.crc32(suffix, self._checksum), len(self._prefix) + len(suffix))
        body = b"".join((self._compressed_prefix, compressor.compress(suffix), compressor.flush(), trailer))
        return web.Response(body=body, content_type="application/json", headers={hdrs.CONTENT_ENCODING: "gzip"})


def _accepts_gzip(request: web.Request) -> bool:
    """A coding with a quality value is not chosen, because that may be 0."""
    return "gzip" in map(str.strip, request.headers.get(hdrs.ACCEPT_ENCODING, "").lower().split(","))
