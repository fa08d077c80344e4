"""Splits and packs arrays of records."""

from collections.abc import Iterator

import numpy as np

from qlease.devices.kernel.memory import view_bytes
from qlease.devices.kernel.tables import Records
from qlease.protocol.row_blocks import RowBlock, pack_row_block


def select_rows(rows: Records, mask: Records) -> Records:
    return view_bytes(rows)[mask].view(rows.dtype)


def group_rows(rows: Records, keys: Records) -> Iterator[tuple[int, Records]]:
    """Yield each distinct one of `keys` with its rows, which keep their order."""
    if len(rows):
        order = keys.argsort(kind="stable")
        keys, rows = keys[order], view_bytes(rows)[order].view(rows.dtype)
        starts = [0, *(np.flatnonzero(keys[1:] != keys[:-1]) + 1).tolist()]
        for key, start, stop in zip(keys[starts].tolist(), starts, [*starts[1:], len(rows)], strict=True):
            yield key, rows[start:stop]


def pack_group(groups: dict[int, Records], key: int) -> RowBlock:
    rows = groups.get(key)
    return RowBlock() if rows is None else pack_row_block(rows.view(np.uint8).data, rows.itemsize)
