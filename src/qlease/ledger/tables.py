"""Tables of int64: appended row by row, stored column by column."""

from struct import Struct

import numpy as np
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
# Key, epoch, hop, sequence, link, birth, time of the final state, outcome.
PAIR_ROW = Struct("<8q")


def read_columns(rows: bytes | bytearray, row_format: Struct) -> Table:
    """Return a copy of `rows` with one array row per column."""
    return np.frombuffer(rows, dtype="<i8").reshape(-1, row_format.size // 8).T.copy()


def find_values(ascending: Table, values: Table) -> tuple[Table, Mask]:
    """Return the first index of each of `values` in `ascending`, and whether it is there."""
    indices = ascending.searchsorted(values)
    if not len(ascending):
        return indices, np.zeros(len(values), np.bool_)
    return indices, ascending.take(indices, mode="clip") == values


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


def pack_columns(columns: Table) -> bytes:
    """Encode `columns` so that they compress well: zigzag differences, with bytes of equal weight together."""
    differences = columns.copy()
    differences[:, 1:] -= columns[:, :-1]
    unsigned = np.ascontiguousarray((differences << 1) ^ (differences >> 63), dtype="<i8")
    planes = unsigned.view(np.uint8).reshape(*columns.shape, 8)
    widths = [(value.bit_length() + 7) // 8 for value in unsigned.view(np.uint64).max(axis=1, initial=1).tolist()]
    packed = (column[:, :width].T.tobytes() for column, width in zip(planes, widths, strict=True))
    return b"".join((bytes([len(widths), *widths]), *packed))


def unpack_columns(data: bytes) -> Table:
    widths = data[1 : 1 + data[0]]
    packed = np.frombuffer(data, dtype=np.uint8, offset=1 + len(widths)).reshape(sum(widths), -1)
    planes = np.zeros((len(widths), packed.shape[1], 8), dtype=np.uint8)
    for column, column_planes in zip(planes, np.split(packed, np.cumsum(list(widths))[:-1]), strict=True):
        column[:, : len(column_planes)] = column_planes.T
    unsigned = planes.view("<u8")[:, :, 0]
    return np.cumsum((unsigned >> 1).astype(np.int64) ^ -(unsigned & 1).astype(np.int64), axis=1)


def pack_rows(columns: tuple[Table | int, ...]) -> bytes:
    """Return the int64 rows of `columns`. The first must be an array."""
    rows = np.empty((np.size(columns[0]), len(columns)), "<i8")
    for index, column in enumerate(columns):
        rows[:, index] = column
    return rows.tobytes()
