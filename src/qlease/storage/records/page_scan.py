"""Finds the intact rows of a damaged database without SQLite, which needs the header, the schema and each parent page.

It decodes every table leaf page of the file and of its write-ahead log (https://www.sqlite.org/fileformat2.html). A
row counts only if its own checksum holds. Outdated pages yield earlier versions of a row as well.
"""

import contextlib
import itertools
import os
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import BinaryIO, Final

import msgspec

from qlease.storage.encoding import CorruptionError
from qlease.storage.records.rows import Row
from qlease.storage.records.table_format import convert_row, decode_state, has_state_header

# SQLite's default, which no release has changed.
_PAGE_BYTES: Final = 4096
_TABLE_LEAF_TYPE: Final = b"\x0d"
_MAX_LOCAL_BYTES: Final = _PAGE_BYTES - 35
_MIN_LOCAL_BYTES: Final = (_PAGE_BYTES - 12) * 32 // 255 - 23
_MAX_COLUMN_COUNT: Final = 7
WAL_HEADER_BYTES: Final = 32
# The page number, and the salt that identifies one pass over the write-ahead log.
_FRAME_HEADER: Final = struct.Struct(">I4x8s8x")
# By serial type. Types 8 and 9 are the integers 0 and 1.
_FIXED_SIZES: Final = (0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0)

PageReader = Callable[[int], bytes]


def scan_rows(database: BinaryIO, wal: BinaryIO) -> Iterator[Row]:
    """Yield each intact row and local page of the files `database` and `wal`, in no order."""
    for columns in _scan_cells(database, wal):
        with contextlib.suppress(ValueError, msgspec.ValidationError):
            key, owner, order, version, checksum, _, value = columns
            if (row := convert_row((key, owner, order, version, checksum, value))).is_intact():
                yield row


def find_salt(database: BinaryIO, wal: BinaryIO) -> bytes | None:
    """Return `TableState.salt` from any intact copy of the state, even if SQLite cannot open `database`."""
    for columns in _scan_cells(database, wal):
        if len(columns) <= 2 and (content := next(filter(has_state_header, columns), None)):
            with contextlib.suppress(CorruptionError, msgspec.DecodeError):
                if (state := decode_state(content)) is not None:
                    return state.salt
    return None


def _scan_cells(database: BinaryIO, wal: BinaryIO) -> Iterator[list[object]]:
    """Yield the columns of each cell of any table."""

    def read_page(wal_offsets: dict[int, int], number: int) -> bytes:
        if number in wal_offsets:
            return _read_range(wal, wal_offsets[number], _PAGE_BYTES)
        return _read_range(database, (number - 1) * _PAGE_BYTES, _PAGE_BYTES)

    for number in range(1, database.seek(0, os.SEEK_END) // _PAGE_BYTES + 1):
        yield from _scan_page(partial(read_page, {}), number)
    offsets_by_salt: dict[bytes, dict[int, int]] = defaultdict(dict)
    for offset in range(WAL_HEADER_BYTES, wal.seek(0, os.SEEK_END), _FRAME_HEADER.size + _PAGE_BYTES):
        with contextlib.suppress(struct.error):
            number, salt = _FRAME_HEADER.unpack(_read_range(wal, offset, _FRAME_HEADER.size))
            offsets_by_salt[salt][number] = offset + _FRAME_HEADER.size
    for offsets in offsets_by_salt.values():
        for number in offsets:
            yield from _scan_page(partial(read_page, offsets), number)


def _read_range(file: BinaryIO, offset: int, size: int) -> bytes:
    """Return no bytes for a range that is unreadable or outside the file."""
    with contextlib.suppress(OSError, ValueError):
        file.seek(offset)
        return file.read(size)
    return b""


def _scan_page(read_page: PageReader, number: int) -> Iterator[list[object]]:
    if not (page := read_page(number)).startswith(_TABLE_LEAF_TYPE):
        return
    for index in range(min(int.from_bytes(page[3:5]), _PAGE_BYTES // 2)):
        try:
            payload = _read_payload(read_page, page, int.from_bytes(page[8 + 2 * index : 10 + 2 * index]))
            columns = list(itertools.islice(_decode_columns(payload), _MAX_COLUMN_COUNT + 1))
        except (IndexError, ValueError):
            continue
        yield columns


def _read_payload(read_page: PageReader, page: bytes, offset: int) -> bytes:
    size, offset = _read_varint(page, offset)
    _, offset = _read_varint(page, offset)
    if size <= _MAX_LOCAL_BYTES:
        return page[offset : offset + size]
    local_bytes = _MIN_LOCAL_BYTES + (size - _MIN_LOCAL_BYTES) % (_PAGE_BYTES - 4)
    end = offset + (local_bytes if local_bytes <= _MAX_LOCAL_BYTES else _MIN_LOCAL_BYTES)
    # By the number of their overflow page, so that a cycle ends the chain.
    parts, number = {0: page[offset:end]}, int.from_bytes(page[end : end + 4])
    while number not in parts:
        overflow = read_page(number)
        parts[number], number = overflow[4:], int.from_bytes(overflow[:4])
    return b"".join(parts.values())[:size]


def _decode_columns(payload: bytes) -> Iterator[object]:
    header_bytes, offset = _read_varint(payload, 0)
    start = header_bytes
    while offset < header_bytes:
        serial_type, offset = _read_varint(payload, offset)
        is_variable = serial_type >= len(_FIXED_SIZES)
        size = (serial_type - len(_FIXED_SIZES)) // 2 if is_variable else _FIXED_SIZES[serial_type]
        content, start = payload[start : start + size], start + size
        if is_variable:
            yield content.decode() if serial_type % 2 else content
        else:
            yield int.from_bytes(content, signed=True) if size else {8: 0, 9: 1}.get(serial_type)


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value and the offset after it."""
    value = 0
    for index in range(offset, offset + 8):
        value = value << 7 | data[index] & 0x7F
        if data[index] < 0x80:
            return value, index + 1
    return value << 8 | data[offset + 8], offset + 9
