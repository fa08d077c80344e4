"""Tables of int64: appended row by row, stored column by column."""

from collections.abc import Collection
from functools import cache
from itertools import groupby
from operator import or_
from struct import Struct, pack

import numpy as np
import zstandard
from numpy.typing import NDArray

from qlease.protocol.report_codec import ROW_FIELDS

Table = NDArray[np.int64]
Mask = NDArray[np.bool_]
Rows = NDArray[np.void]

REPORT_ROW = np.dtype([(name, f"<{code}") for name, code in ROW_FIELDS.items()])
RESULT_ROW = np.dtype([("number", "<i4"), ("frame", "u1"), ("executed_ns", "<i8")])
# Hop count, attempt, pair age, storage time, corrections (first end + 2 * second end), ready time, measurement time.
# The storage time is in nanoseconds, and every other time in microseconds.
REMOTE_ROW = Struct("<7q")
# The executed time, and the start of a remote operation's wait or else 0, in nanoseconds of declared time. Up to 0.6.0,
# that start is the ready time; see `DECLARED_ROW`.
DECLARED_TIMES_ROW = Struct("<2q")
# The executed times of a remote operation's first and second end, in nanoseconds of declared time.
END_TIMES_ROW = Struct("<2q")
# The later of the start of a remote operation's wait and the time when the last bit of a swap is at a coordinator.
SWAP_TIMES_ROW = Struct("<q")
# Link, sequence, measured bits (Z basis at the hop's start + 2 * X basis at its end).
HOP_ROW = Struct("<3q")
# For each hop of a program that may purify: the number of inputs of its rounds, which is 0, 2 or 6, the sequences of
# three sacrificed pairs, and the storage time in nanoseconds of each of six inputs. Unused values are 0.
PURIFICATION_ROW = Struct("<10q")
# Key, epoch, hop, sequence, link, birth, time of the final state, outcome.
PAIR_ROW = Struct("<8q")

# A packed table begins with its column count. From release 0.7.0 on, that has this flag, and the row count follows.
_HAS_BASES = 0x80
_PACKED_HEADER = Struct("<BI")
# The flag of a packed column's width if it has offsets from its minimum, and not differences.
_IS_UNORDERED = 0x80
# The flag of a column of times. Its lowest byte is the remainder by `_TIME_RADIX`, which has few values, because the
# declared delays are round numbers.
_IS_TIME = 0x40
_TIME_RADIX = 200
# The flag of a column count if the planes are one Zstandard frame. Each is a block, so it gets its own Huffman code.
_IS_COMPRESSED = 0x40
_MIN_COMPRESSED_ROW_COUNT = 256
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=10)


def read_columns(rows: bytes | bytearray | memoryview, row_format: Struct) -> Table:
    """Return a copy of `rows` with one array row per column."""
    return np.frombuffer(rows, dtype="<i8").reshape(-1, row_format.size // 8).T.copy()


def find_values(ascending: Table, values: Table) -> tuple[Table, Mask]:
    """Return the first index of each of `values` in `ascending`, and whether it is there."""
    indices = ascending.searchsorted(values)
    if not len(ascending):
        return indices, np.zeros(len(values), np.bool_)
    return indices, ascending.take(indices, mode="clip") == values


def sort_stably(keys: Table) -> Table:
    """Return the stable order of `keys`. They seldom repeat, and an unstable sort takes a quarter of the time."""
    order = keys.argsort()
    return order if mark_starts(keys[order]).all() else keys.argsort(kind="stable")


def expand_ranges(starts: Table, lengths: Table, step: int = 1) -> Table:
    """Return `lengths[i]` integers from each `starts[i]` on, end to end."""
    offsets: Table = (starts + step * (lengths - lengths.cumsum())).repeat(lengths)
    return offsets + np.arange(0, step * len(offsets), step)


def mark_starts(ascending: Table) -> Mask:
    """Return which values differ from the one before."""
    is_start = np.ones(len(ascending), np.bool_)
    np.not_equal(ascending[1:], ascending[:-1], out=is_start[1:])
    return is_start


def compute_by_products(hop_counts: Table, hop_bits: Table) -> Table:
    """Return the Pauli that the measured bits of each remote operation imply, with the bits of its corrections."""
    parities = np.bitwise_xor.reduceat(hop_bits, hop_counts.cumsum() - hop_counts)
    # The first end needs the parity of the X-basis bits, and the second end that of the Z-basis bits.
    by_products: Table = parities >> 1 | (parities & 1) << 1
    return by_products


def pack_empty_table(column_count: int) -> bytes:
    return pack_columns(np.empty((column_count, 0), dtype=np.int64))


def pack_columns(columns: Table, unordered_indices: Collection[int] = (), time_indices: Collection[int] = ()) -> bytes:
    """Encode `columns` so that they compress well: zigzag differences, with bytes of equal weight together.

    The columns at `unordered_indices`, whose neighboring values are unrelated, have offsets from their minimum instead.
    """
    column_count, row_count = columns.shape
    values, bases = np.zeros(columns.shape, "<i8"), [0] * column_count
    if row_count:
        bases, minima = columns[:, 0].tolist(), columns.min(axis=1).tolist() if unordered_indices else []
        for is_unordered, start, stop in _group_columns(column_count, tuple(unordered_indices)):
            if is_unordered:
                bases[start:stop] = minima[start:stop]
                np.subtract(columns[start:stop], np.array(minima[start:stop])[:, None], out=values[start:stop])
            else:
                differences = columns[start:stop, 1:] - columns[start:stop, :-1]
                np.bitwise_xor(differences << 1, differences >> 63, out=values[start:stop, 1:])
    maxima = values.view(np.uint64).max(axis=1, initial=0).tolist()
    flags = [_IS_UNORDERED * (index in unordered_indices) for index in range(column_count)]
    is_compressed = row_count >= _MIN_COMPRESSED_ROW_COUNT
    for index in (index for index in time_indices if is_compressed and 256 <= maxima[index] < 1 << 56):
        values[index] += values[index] // _TIME_RADIX * (256 - _TIME_RADIX)
        maxima[index] += maxima[index] // _TIME_RADIX * (256 - _TIME_RADIX)
        flags[index] |= _IS_TIME
    widths, all_planes = [(value.bit_length() + 7) // 8 for value in maxima], _view_planes(values)
    planes = b"".join([all_planes[index, :width].tobytes() for index, width in enumerate(widths)])
    header = _PACKED_HEADER.pack(_HAS_BASES | _IS_COMPRESSED * is_compressed | column_count, row_count)
    content = _compress_planes(planes, row_count) if is_compressed else planes
    return b"".join((header, bytes(map(or_, widths, flags)), pack(f"<{column_count}q", *bases), content))


@cache
def _group_columns(column_count: int, unordered_indices: tuple[int, ...]) -> list[tuple[bool, int, int]]:
    """Return each range of consecutive columns that are all unordered or all ordered, after a flag for the former."""
    groups = ((flag, list(indices)) for flag, indices in groupby(range(column_count), unordered_indices.__contains__))
    return [(is_unordered, indices[0], indices[-1] + 1) for is_unordered, indices in groups]


def _compress_planes(planes: bytes, plane_size: int) -> bytes:
    stream = zstandard.ZstdCompressor(compression_params=_COMPRESSION).compressobj(len(planes))
    blocks = [
        stream.compress(planes[start : start + plane_size]) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
        for start in range(0, len(planes), plane_size)
    ]
    return b"".join([*blocks, stream.flush()])


def unpack_columns(data: bytes) -> Table:
    column_count = data[0] % _IS_COMPRESSED
    if data[0] & _HAS_BASES:
        row_count = _PACKED_HEADER.unpack_from(data)[1]
        widths = np.frombuffer(data, np.uint8, column_count, _PACKED_HEADER.size)
        bases = np.frombuffer(data, "<i8", column_count, _PACKED_HEADER.size + column_count)
        offset = _PACKED_HEADER.size + widths.nbytes + bases.nbytes
    else:
        widths, bases, offset = np.frombuffer(data, np.uint8, column_count, 1), np.zeros(1, "<i8"), 1 + column_count
        row_count = (len(data) - offset) // int(widths.sum())
    is_ordered, is_stored = widths < _IS_UNORDERED, _mark_planes(widths % _IS_TIME)
    values = np.zeros((column_count, row_count), "<i8")
    planes = zstandard.decompress(data[offset:]) if data[0] & _IS_COMPRESSED else memoryview(data)[offset:]
    _view_planes(values)[is_stored] = np.frombuffer(planes, np.uint8).reshape(is_stored.sum(), row_count)
    for index in np.flatnonzero(widths & _IS_TIME):
        values[index] -= (values[index] >> 8) * (256 - _TIME_RADIX)
    zigzags = values[is_ordered]
    values[is_ordered] = ((zigzags.view(np.uint64) >> 1).view(np.int64) ^ -(zigzags & 1)).cumsum(axis=1)
    values += bases[:, None]
    return values


def _view_planes(values: Table) -> NDArray[np.uint8]:
    """Return the bytes of `values` by column, then by weight, and then by row."""
    return values.view(np.uint8).reshape(*values.shape, 8).transpose(0, 2, 1)


def _mark_planes(widths: NDArray[np.uint8]) -> Mask:
    return np.arange(8) < widths[:, None]


def pack_pair_rows(heralds: Rows, epochs: Table | int, times_us: Table | int, outcomes: Table | int) -> bytes:
    """Return a `PAIR_ROW` for each of `heralds`, which have the fields of `REPORT_ROW`."""
    identities = (heralds["key"], epochs, heralds["position"] >> 1, heralds["sequence"], heralds["link"])
    return pack_rows((*identities, heralds["time_us"], times_us, outcomes))


def pack_rows(columns: tuple[Table | int, ...]) -> bytes:
    """Return the int64 rows of `columns`. The first must be an array."""
    rows = np.empty((np.size(columns[0]), len(columns)), "<i8")
    for index, column in enumerate(columns):
        rows[:, index] = column
    return rows.tobytes()
