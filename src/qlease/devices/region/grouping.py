"""Splits and packs arrays of records."""

from typing import Final

import numpy as np

from qlease.devices.kernel import packing
from qlease.devices.kernel.memory import view_bytes
from qlease.devices.kernel.tables import Records
from qlease.protocol.row_blocks import RowBlock

NO_ROWS: Final = RowBlock()


def select_rows(rows: Records, mask: Records) -> Records:
    return view_bytes(rows).compress(mask).view(rows.dtype)


def sort_rows(rows: Records, keys: Records) -> tuple[Records, list[tuple[int, int, int]]]:
    """Return `rows` in the stable order of `keys`, and each distinct key with the start and the stop of its rows."""
    if not len(rows):
        return rows, []
    order = keys.argsort(kind="stable")
    keys = keys.take(order)
    starts = [0, *((keys[1:] != keys[:-1]).nonzero()[0] + 1).tolist()]
    groups = zip(keys.take(starts).tolist(), starts, [*starts[1:], len(rows)], strict=True)
    return view_bytes(rows).take(order).view(rows.dtype), list(groups)


def group_rows(rows: Records, keys: Records) -> dict[int, Records]:
    """Return the rows of each distinct one of `keys`, in their order."""
    rows, groups = sort_rows(rows, keys)
    return {key: rows[start:stop] for key, start, stop in groups}


def pack_groups(rows: Records, keys: Records, key_count: int) -> dict[int, RowBlock]:
    """Return the packed rows of each distinct one of `keys`, which must be from 0 to `key_count` - 1."""
    if not len(rows):
        return {}
    words, size = rows.view(np.int64).reshape(len(rows), -1), rows.itemsize
    groups, output = np.zeros((key_count, packing.GROUP_COLUMN_COUNT), np.int64), np.empty(2 * rows.nbytes, np.uint8)
    packing.pack_groups(words, keys.astype(np.int64), groups, np.zeros((key_count, size // 8), np.int64), output)
    used_keys, content = groups[:, packing.ROW_COUNT].nonzero()[0], words.data.cast("B")
    packed, blocks = output.data, {}
    for key, (first, _, count, start, middle, stop) in zip(used_keys.tolist(), groups[used_keys].tolist(), strict=True):
        first_row = content[first * size : (first + 1) * size].tobytes()
        blocks[key] = RowBlock(count, first_row, packed[start:middle].tolist(), packed[middle:stop])
    return blocks
