"""Splits rows by a key, and packs each group as a `RowBlock` does. With NumPy, that takes a dozen calls per group."""

from typing import Final

from qlease.devices.kernel.jit import jit, jit_entry_point
from qlease.devices.kernel.tables import Records

# The columns of `groups`: the index of the first row, two counts of rows, and three offsets in `output`.
FIRST_ROW: Final = 0
_PACKED_COUNT: Final = 1
ROW_COUNT: Final = 2
INDICES_START: Final = 3
PLANES_START: Final = 4
PLANES_STOP: Final = 5
GROUP_COLUMN_COUNT: Final = 6


@jit_entry_point
def pack_groups(words: Records, keys: Records, groups: Records, masks: Records, output: Records) -> None:
    """Fill `groups` and `output`. `words` has the rows as int64, which must be shorter than 256 bytes.

    `groups` and `masks` are zeroed, and have a row for each key. `output` has the size of twice the rows.
    """
    for row in range(len(keys)):
        key = keys[row]
        if groups[key, ROW_COUNT] == 0:
            groups[key, FIRST_ROW] = row
        groups[key, ROW_COUNT] += 1
        first_row = groups[key, FIRST_ROW]
        for column in range(words.shape[1]):
            masks[key, column] |= words[row, column] ^ words[first_row, column]
    offset = 0
    for key in range(len(groups)):
        if groups[key, ROW_COUNT]:
            offset = _append_indices(groups, masks, output, key, offset)
    for row in range(len(keys)):
        key = keys[row]
        offset, row_count = groups[key, PLANES_START] + groups[key, _PACKED_COUNT], groups[key, ROW_COUNT]
        groups[key, _PACKED_COUNT] += 1
        for position in range(groups[key, INDICES_START], groups[key, PLANES_START]):
            index = int(output[position])
            output[offset] = words[row, index >> 3] >> 8 * (index & 7) & 255
            offset += row_count


@jit
def _append_indices(groups: Records, masks: Records, output: Records, key: int, offset: int) -> int:
    """Write the indices of the bytes that vary in group `key`, and return the offset that follows its planes."""
    groups[key, INDICES_START] = start = offset
    for index in range(8 * masks.shape[1]):
        if masks[key, index >> 3] >> 8 * (index & 7) & 255:
            output[offset] = index
            offset += 1
    groups[key, PLANES_START] = offset
    groups[key, PLANES_STOP] = offset + (offset - start) * groups[key, ROW_COUNT]
    return int(groups[key, PLANES_STOP])
