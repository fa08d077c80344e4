"""Zstandard with contexts that each thread keeps. Creating one takes longer than compressing a typical record."""

import threading

import zstandard


class _Contexts(threading.local):
    def __init__(self) -> None:
        self.compressors: dict[tuple[int, bool], zstandard.ZstdCompressor] = {}
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress_bytes(content: bytes | memoryview, level: int = 1, has_checksum: bool = False) -> bytes:
    if (compressor := _contexts.compressors.get(key := (level, has_checksum))) is None:
        compressor = _contexts.compressors[key] = zstandard.ZstdCompressor(level, write_checksum=has_checksum)
    return compressor.compress(content)


def decompress_frame(frame: bytes | memoryview) -> bytes:
    return _contexts.decompressor.decompress(frame)
