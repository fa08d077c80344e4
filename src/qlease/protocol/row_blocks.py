"""Rows of a fixed size, without the bytes that are equal in all of them.

About a quarter of the bytes vary. Leaving out the others takes a third of a compressor's time, at both ends.
"""

import msgspec
import numpy as np


class RowBlock(msgspec.Struct, array_like=True, gc=False):
    """`row_count` rows. They equal `first_row`, except in the bytes at `indices`, which `planes` has for every row."""

    row_count: int = 0
    first_row: bytes = b""
    indices: list[int] = []
    planes: memoryview = memoryview(b"")


def pack_row_block(rows: bytes | bytearray | memoryview, row_size: int) -> RowBlock:
    if not rows:
        return RowBlock()
    planes = np.frombuffer(rows, np.uint8).reshape(-1, row_size).T.copy()
    (indices,) = (planes.min(axis=1) != planes.max(axis=1)).nonzero()
    return RowBlock(planes.shape[1], bytes(rows[:row_size]), indices.tolist(), planes[indices].ravel().data)


def unpack_row_block(block: RowBlock) -> bytearray:
    rows = bytearray(block.first_row) * block.row_count
    if block.indices:
        planes = np.frombuffer(rows, np.uint8).reshape(block.row_count, -1).T
        planes[block.indices] = np.frombuffer(block.planes, np.uint8).reshape(-1, block.row_count)
    return rows
