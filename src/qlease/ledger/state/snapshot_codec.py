"""A shard's snapshot: its encoded `ShardRecord`, followed by the large data that never changes, which is not copied.

That data is the commit rows of the executing programs, and the pieces of the programs in memory. Formats 1 and 2 are
the record alone. Later ones begin with a byte that MessagePack never uses.
"""

import struct
from typing import Final, NamedTuple, cast

import msgspec
from msgspec.structs import replace

from qlease.ledger.state.commit_table import get_commit_rows
from qlease.ledger.state.records import ProgressRecord, ShardRecord
from qlease.protocol.blobs import Blob, PackedBlob
from qlease.protocol.layout_history import LayoutHistory

_MARKER: Final = 0xC1
# The marker, and the sizes of the record and of the index.
_PREFIX: Final = struct.Struct("<BQQ")


class _Index(msgspec.Struct):
    """The sizes of what follows: the commit rows by program ID, and then each program's pieces.

    `layouts` is here and not in the record, of which every delta has a copy.
    """

    commits: dict[str, int]
    pieces: list[tuple[str, Blob, list[int]]]
    layouts: LayoutHistory = msgspec.field(default_factory=LayoutHistory)


class SnapshotContent(NamedTuple):
    record: memoryview
    commits: dict[str, memoryview]
    programs: list[tuple[str, PackedBlob]]
    layouts: LayoutHistory


def join_snapshot(
    record: ShardRecord, programs: list[tuple[str, PackedBlob]], layouts: LayoutHistory
) -> list[bytes | memoryview]:
    """Return the consecutive parts of a snapshot. Each piece of `programs` is a view of a whole `bytes`."""
    commits = {
        key: get_commit_rows(program.progress)
        for key, program in record.programs.items()
        if program.finished_us is None and program.operations_finished_us is None
    }
    small_programs = {
        key: replace(program, progress=ProgressRecord(committed_count=program.progress.committed_count))
        for key, program in record.programs.items()
    }
    piece_sizes = [(key, packed.blob, list(map(len, packed.pieces))) for key, packed in programs]
    index = msgspec.msgpack.encode(_Index({key: len(rows) for key, rows in commits.items()}, piece_sizes, layouts))
    encoded = msgspec.msgpack.encode(replace(record, programs=small_programs))
    pieces = (cast(bytes, piece.obj) for _, packed in programs for piece in packed.pieces)
    return [_PREFIX.pack(_MARKER, len(encoded), len(index)), encoded, index, *commits.values(), *pieces]


def split_snapshot(data: memoryview) -> SnapshotContent:
    if data[0] != _MARKER:
        return SnapshotContent(data, {}, [], LayoutHistory())
    _, record_size, index_size = _PREFIX.unpack_from(data)
    offset = _PREFIX.size

    def take_bytes(size: int) -> memoryview:
        nonlocal offset
        offset += size
        return data[offset - size : offset]

    record, index = take_bytes(record_size), msgspec.msgpack.decode(take_bytes(index_size), type=_Index)
    commits = {key: take_bytes(size) for key, size in index.commits.items()}
    programs = [(key, PackedBlob(blob, list(map(take_bytes, sizes)))) for key, blob, sizes in index.pieces]
    return SnapshotContent(record, commits, programs, index.layouts)
