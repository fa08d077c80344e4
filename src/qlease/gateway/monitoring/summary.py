"""Encodes and compresses the devices of `GET /v1/cluster` once for all requests. They are most of a large response."""

import struct
import zlib

import msgspec
from aiohttp import hdrs, web

from qlease.catalog.status import ClusterStatus, LinkSummary
from qlease.gateway.monitoring.health import ReplicaHealth
from qlease.gateway.monitoring.nodes import NodeHealth
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS

_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
# A compressor of the default size takes longer to initialize than a suffix takes to compress.
_SUFFIX_WINDOW_BITS = 10
_SUFFIX_MEMORY_LEVEL = 3
_COMPRESSION_LEVEL = 1
# A smaller response is sent as it is.
_MIN_COMPRESSED_BYTES = 16 << 10
# Compressing more for each response would cost several times its other work.
_MAX_COMPRESSED_SUFFIX_BYTES = 4 << 10


class EncodedDevices(msgspec.Struct, frozen=True, array_like=True):
    """The start of a gzip stream with the first fields of a JSON object, and their CRC-32 and size."""

    compressed: bytes
    checksum: int
    size_bytes: int


class Summary(msgspec.Struct, frozen=True, array_like=True):
    """`fields` is the JSON object of everything but the `devices` and the gateway's own fields."""

    devices: EncodedDevices
    fields: bytes


class SummaryEncoder:
    def __init__(self) -> None:
        self._links: list[LinkSummary] | None = None
        self._devices = EncodedDevices(b"", 0, 0)

    def encode_summary(
        self, status: ClusterStatus, replicas: list[ReplicaHealth], services: list[NodeHealth], user: str | None
    ) -> Summary:
        """With a `user`, leave out the others' accounts and refusals."""
        fields = msgspec.structs.asdict(status)
        fields |= {"replicas": replicas, "services": services, "latency_buckets_ms": LATENCY_BUCKETS_MS}
        if user is not None:
            fields["users"] = [account for account in status.users if account.name == user]
            fields["recent_refusals"] = [refusal for refusal in status.recent_refusals if refusal.user == user]
        devices = {name: fields.pop(name) for name in ("links", "processors")}
        if status.links is not self._links:
            self._links, prefix = status.links, msgspec.json.encode(devices)[:-1] + b","
            compressor = zlib.compressobj(_COMPRESSION_LEVEL, wbits=_GZIP_WINDOW_BITS)
            compressed = compressor.compress(prefix) + compressor.flush(zlib.Z_SYNC_FLUSH)
            self._devices = EncodedDevices(compressed, zlib.crc32(prefix), len(prefix))
        return Summary(self._devices, msgspec.json.encode(fields))


def build_devices_response(request: web.Request, devices: EncodedDevices, fields: bytes) -> web.Response:
    """The devices precede the JSON object `fields`, so each response appends deflate blocks to theirs (RFC 1952)."""
    suffix = fields[1:]
    if devices.size_bytes < _MIN_COMPRESSED_BYTES or not _accepts_gzip(request):
        prefix = zlib.decompressobj(_GZIP_WINDOW_BITS).decompress(devices.compressed)
        return web.Response(body=prefix + suffix, content_type="application/json")
    level = _COMPRESSION_LEVEL if len(suffix) <= _MAX_COMPRESSED_SUFFIX_BYTES else zlib.Z_NO_COMPRESSION
    compressor = zlib.compressobj(level, wbits=-_SUFFIX_WINDOW_BITS, memLevel=_SUFFIX_MEMORY_LEVEL)
    trailer = struct.pack("<II", zlib.crc32(suffix, devices.checksum), devices.size_bytes + len(suffix))
    body = b"".join((devices.compressed, compressor.compress(suffix), compressor.flush(), trailer))
    return web.Response(body=body, content_type="application/json", headers={hdrs.CONTENT_ENCODING: "gzip"})


def _accepts_gzip(request: web.Request) -> bool:
    """A coding with a quality value is not chosen, because that may be 0."""
    return "gzip" in map(str.strip, request.headers.get(hdrs.ACCEPT_ENCODING, "").lower().split(","))
