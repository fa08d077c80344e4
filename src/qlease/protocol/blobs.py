"""Immutable bulk data, cut into pieces so that no message, log entry or event loop step handles much of it.

A blob is a sequence of *sections*. Each section is cut into *pieces* of `PIECE_BYTES`, and each piece is one Zstandard
frame with a checksum. Pieces are numbered through the whole blob and travel in *batches* of consecutive pieces.

The sections after the first are mostly columns of integers. A large piece of those is *shuffled*: after a marker, its
frame has the first byte of every eight, then the second, and so on. That takes a third less space, and no more time.
"""

import hashlib
import mmap
from collections.abc import Iterable
from typing import Final

import msgspec
import zstandard

from qlease.protocol.compression import compress_bytes, decompress_frame

PIECE_BYTES: Final = 256 << 10
# The cost of pieces is their expanded size plus a multiple of their compressed size, which is what replicas send,
# checksum and write. A million units take a replica about 1 ms.
COMPRESSED_BYTE_COST: Final = 4
BATCH_COST: Final = 2 << 20
# A blob up to this cost is one batch, which saves a typical program a log entry before its creation.
MAX_BATCH_COST: Final = 2 * BATCH_COST

_MAPPED_SECTION_BYTES: Final = 4 << 20
# No Zstandard frame begins with this byte.
_SHUFFLED_MARKER: Final = b"\x08"
_PLANE_COUNT: Final = 8
_MIN_SHUFFLED_BYTES: Final = 8 << 10
# Shuffled pieces are over half of a log, which its leader sends to every follower.
_SHUFFLED_LEVEL: Final = 3


class Blob(msgspec.Struct, frozen=True, array_like=True):
    """`digest` identifies the compressed pieces, and `section_sizes` are in expanded bytes."""

    digest: bytes
    section_sizes: tuple[int, ...]

    @property
    def piece_count(self) -> int:
        return sum(map(count_pieces, self.section_sizes))

    def get_piece_range(self, section: int) -> range:
        start = sum(map(count_pieces, self.section_sizes[:section]))
        return range(start, start + count_pieces(self.section_sizes[section]))


class PackedBlob(msgspec.Struct, frozen=True, array_like=True):
    """The pieces of `blob` from `first_index` on: all of them, or one batch. Decoding copies no piece."""

    blob: Blob
    pieces: list[memoryview]
    first_index: int = 0

    @property
    def next_index(self) -> int:
        return self.first_index + len(self.pieces)

    @property
    def cost(self) -> int:
        return sum(map(compute_piece_cost, self.pieces))

    def select_batch(self, first_index: int) -> "PackedBlob":
        """Return the batch that starts at `first_index`."""
        if first_index == 0 and self.cost <= MAX_BATCH_COST:
            return self
        return PackedBlob(self.blob, take_batch(self.pieces[first_index - self.first_index :]), first_index)

    def select_section(self, section: int) -> list[memoryview]:
        indices = self.blob.get_piece_range(section)
        return self.pieces[indices.start - self.first_index : indices.stop - self.first_index]

    def unpack_section(self, section: int = 0) -> memoryview:
        assembler = SectionAssembler(self.blob.section_sizes[section])
        assembler.add_pieces(self.select_section(section))
        return assembler.get_content()


class SectionAssembler:
    """Expands the pieces of one section in order. Each call takes time in proportion to the pieces that it adds.

    `buffer` receives the content, if it is given.
    """

    def __init__(self, size: int, buffer: mmap.mmap | None = None) -> None:
        self.piece_count = 0
        self._size = size
        # A `bytearray` is zeroed when it is created, and a mapping page by page when it is written.
        self._buffer = buffer or (
            bytearray(size) if size < _MAPPED_SECTION_BYTES else mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        )

    @property
    def is_complete(self) -> bool:
        return self.piece_count == count_pieces(self._size)

    def add_pieces(self, pieces: Iterable[memoryview]) -> None:
        view = memoryview(self._buffer)
        for piece in pieces:
            offset = self.piece_count * PIECE_BYTES
            view[offset : offset + PIECE_BYTES] = expand_piece(piece)
            self.piece_count += 1

    def get_content(self) -> memoryview:
        if not self.is_complete:
            raise ValueError(f"a section has {self.piece_count} of its {count_pieces(self._size)} pieces")
        return memoryview(self._buffer).toreadonly()


def count_pieces(size: int) -> int:
    return -(-size // PIECE_BYTES)


def compute_piece_cost(piece: memoryview) -> int:
    return zstandard.frame_content_size(piece[piece[0] == _SHUFFLED_MARKER[0] :]) + COMPRESSED_BYTE_COST * len(piece)


def expand_piece(piece: memoryview) -> bytes:
    if piece[0] != _SHUFFLED_MARKER[0]:
        return decompress_frame(piece)
    # Every node imports this module, and NumPy takes 14 MB in each.
    import numpy as np

    planes, start = np.frombuffer(decompress_frame(piece[1:]), np.uint8), 0
    content = np.empty_like(planes)
    for index in range(_PLANE_COUNT):
        plane = content[index::_PLANE_COUNT]
        plane[:], start = planes[start : start + len(plane)], start + len(plane)
    return content.tobytes()


def take_batch(pieces: Iterable[memoryview], max_cost: int = BATCH_COST) -> list[memoryview]:
    """Return the longest prefix of `pieces` within `max_cost`, but at least one piece if there is any."""
    batch: list[memoryview] = []
    for piece in pieces:
        max_cost -= compute_piece_cost(piece)
        if batch and max_cost < 0:
            break
        batch.append(piece)
    return batch


def pack_blob(*sections: bytes | bytearray) -> PackedBlob:
    """Compress `sections`. This takes time in proportion to their size, so it belongs in a pool process."""
    digest = hashlib.sha256()
    pieces = [
        _pack_piece(memoryview(section)[offset : offset + PIECE_BYTES], may_shuffle=index > 0)
        for index, section in enumerate(sections)
        for offset in range(0, len(section), PIECE_BYTES)
    ]
    for piece in pieces:
        digest.update(piece)
    return PackedBlob(Blob(digest.digest()[:16], tuple(map(len, sections))), pieces)


def _pack_piece(content: memoryview, may_shuffle: bool) -> memoryview:
    if not may_shuffle or len(content) < _MIN_SHUFFLED_BYTES:
        return memoryview(compress_bytes(content, has_checksum=True))
    import numpy as np

    values = np.frombuffer(content, np.uint8)
    planes = np.concatenate([values[index::_PLANE_COUNT] for index in range(_PLANE_COUNT)])
    return memoryview(_SHUFFLED_MARKER + compress_bytes(planes.data, _SHUFFLED_LEVEL, has_checksum=True))
