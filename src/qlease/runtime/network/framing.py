"""Length-prefixed frames: a 4-byte little-endian size, then that many bytes."""

import struct
from typing import Final

MAX_FRAME_BYTES: Final = 256 << 20
HEADER: Final = struct.Struct("<I")
HEADER_BYTES: Final = HEADER.size

_pack_header, _unpack_header = HEADER.pack, HEADER.unpack_from


class ProtocolError(Exception):
    """The peer violated the wire protocol, so its connection must be closed."""


def encode_frame(payload: bytes) -> bytes:
    return _pack_header(len(payload)) + payload


def encode_frames(payloads: list[bytes]) -> bytes:
    parts: list[bytes] = []
    for payload in payloads:
        parts += (_pack_header(len(payload)), payload)
    return b"".join(parts)


class FrameDecoder:
    """Splits a byte stream into frames. Memory grows with the bytes received, never with a declared size."""

    __slots__ = ("_chunks", "_missing_bytes", "max_frame_bytes")

    def __init__(self, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._chunks: list[bytes] = []
        self._missing_bytes = 0

    @property
    def missing_bytes(self) -> int:
        """The number of bytes that complete the present header or frame."""
        return self._missing_bytes if self._chunks else HEADER_BYTES

    def decode(self, data: bytes) -> list[bytes]:
        """Return the payloads that `data` completes. An empty or oversized frame raises `ProtocolError`."""
        if self._chunks:
            self._chunks.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return []
            data = b"".join(self._chunks)
            self._chunks.clear()
        payloads = []
        offset, data_size = 0, len(data)
        while offset < data_size:
            end = start = offset + HEADER_BYTES
            if start <= data_size:
                size = _unpack_header(data, offset)[0]
                if not 0 < size <= self.max_frame_bytes:
                    raise ProtocolError(f"frame size {size} is outside 1..{self.max_frame_bytes}")
                end += size
            if end > data_size:
                self._chunks.append(data[offset:])
                self._missing_bytes = end - data_size
                break
            payloads.append(data[start:end])
            offset = end
        return payloads
