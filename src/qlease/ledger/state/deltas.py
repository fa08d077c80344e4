"""The changes to a shard's state that its leader sends to the followers, so that only the leader joins reports.

A delta has the shard's small fields whole, and those of each program that changed. Of a program's large columns it has
only the new rows, in one block for all programs. A follower appends those, and leaves the rest encoded until it has to
apply an entry or to take a snapshot.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from operator import attrgetter
from typing import Any, Final, NamedTuple

import msgspec
from msgspec.structs import replace

from qlease.ledger.state.commit_table import COMMIT_ROW, CommitTable, get_commit_rows
from qlease.ledger.state.program import Program
from qlease.ledger.state.records import HistoryRecord, LiveProgramRecord, ProgressRecord, ShardRecord
from qlease.ledger.tables import (
    DECLARED_TIMES_ROW,
    END_TIMES_ROW,
    HOP_ROW,
    PAIR_ROW,
    PURIFICATION_ROW,
    REMOTE_ROW,
    RESULT_ROW,
    SWAP_TIMES_ROW,
)
from qlease.model.program import Placement
from qlease.protocol.compression import compress_bytes, decompress_frame
from qlease.protocol.row_blocks import RowBlock, pack_row_block, unpack_row_block

# This halves even the row blocks. A byte costs the leader about 9 ns for each follower; see journal/leader-cost.md.
_COMPRESSION_LEVEL: Final = -2
# The large tables of a `HistoryRecord`, with the sizes of their rows. All but the last belong to the results.
_HISTORY_ROW_SIZES: Final = {
    "results": RESULT_ROW.itemsize,
    "remotes": REMOTE_ROW.size,
    "hops": HOP_ROW.size,
    "declared_times": DECLARED_TIMES_ROW.size,
    "end_times": END_TIMES_ROW.size,
    "swap_times": SWAP_TIMES_ROW.size,
    "purifications": PURIFICATION_ROW.size,
    "pairs": PAIR_ROW.size,
}
_EMPTY_TABLES: Final[dict[str, Any]] = dict.fromkeys(_HISTORY_ROW_SIZES, b"")
_get_tables: Final[Callable[[HistoryRecord], tuple[bytearray, ...]]] = attrgetter(*_HISTORY_ROW_SIZES)
# Of the commits, and then of the history.
_ROW_SIZES: Final = (COMMIT_ROW.itemsize, *_HISTORY_ROW_SIZES.values())


class _ProgramDelta(msgspec.Struct, array_like=True, gc=False):
    """`record` lacks the large columns. Each of `suffixes` is an index in `_ROW_SIZES`, an offset and a size.

    The next bytes of that block replace the program's table from the offset on. `total_count` is 0 once the program has
    stopped executing. `initial_commits` is None unless the run has changed, and `placement` unless that has.
    """

    program_id: str
    record: bytes
    total_count: int
    suffixes: list[tuple[int, int, int]]
    initial_commits: bytes | None
    placement: bytes | None


class _Delta(msgspec.Struct, array_like=True):
    """`record` lacks the programs, and `cached_keys` names the program blobs in memory."""

    record: bytes
    program_ids: list[str]
    programs: list[_ProgramDelta]
    cached_keys: list[str]
    blocks: list[RowBlock]


class _Mark(NamedTuple):
    """A program as of the last delta. Each table had `sizes`, of which `final_pair_size` counts confirmed pairs."""

    record: bytes = b""
    run: int | None = -1
    placement: Placement | None = None
    result_start: int = -1
    pair_start: int = -1
    sizes: Sequence[int] = (0,) * len(_ROW_SIZES)
    final_pair_size: int = 0


@dataclass(slots=True)
class _MirroredProgram:
    record: LiveProgramRecord | bytes
    commits: CommitTable | None
    tables: tuple[bytearray, ...]
    initial_commits: bytes
    placement: Placement | bytes | None


_NO_MARK: Final = _Mark()
_encoder = msgspec.msgpack.Encoder()
_delta_decoder = msgspec.msgpack.Decoder(_Delta)
_program_decoder = msgspec.msgpack.Decoder(LiveProgramRecord)
_placement_decoder: msgspec.msgpack.Decoder[Placement | None] = msgspec.msgpack.Decoder(Placement | None)
_shard_decoder = msgspec.msgpack.Decoder(ShardRecord)


class DeltaWriter:
    def __init__(self, programs: dict[str, Program]) -> None:
        self._marks = {program_id: _mark_program(program) for program_id, program in programs.items()}

    def create_delta(self, record: ShardRecord, programs: dict[str, Program], cached_keys: list[str]) -> bytes:
        old_marks, new_rows = self._marks, [bytearray() for _ in _ROW_SIZES]
        self._marks = {program_id: _mark_program(program) for program_id, program in programs.items()}
        program_deltas = [
            _build_program_delta(programs[program_id], old_mark, mark, new_rows)
            for program_id, mark in self._marks.items()
            if mark != (old_mark := old_marks.get(program_id, _NO_MARK))
        ]
        blocks = list(map(pack_row_block, new_rows, _ROW_SIZES))
        delta = _Delta(
            _encoder.encode(replace(record, programs={})), list(programs), program_deltas, cached_keys, blocks
        )
        return compress_bytes(_encoder.encode(delta), _COMPRESSION_LEVEL)


class StateMirror:
    """A follower's state while it adopts deltas. It takes over the columns of `record`."""

    def __init__(self, record: ShardRecord) -> None:
        self._record = b""
        self._programs = {
            program_id: _MirroredProgram(
                item,
                CommitTable(item.progress, len(item.progress.states) // 8),
                _get_tables(item.history),
                item.initial_commits,
                item.placement,
            )
            for program_id, item in record.programs.items()
        }

    def adopt_delta(self, data: bytes) -> list[str]:
        """Return the keys of the program blobs that the leader has in memory."""
        delta = _delta_decoder.decode(decompress_frame(data))
        blocks, starts = [memoryview(unpack_row_block(block)) for block in delta.blocks], [0] * len(delta.blocks)
        for change in delta.programs:
            if (program := self._programs.get(change.program_id)) is None:
                commits = CommitTable(ProgressRecord(), change.total_count) if change.total_count else None
                tables = _get_tables(HistoryRecord())
                program = self._programs[change.program_id] = _MirroredProgram(b"", commits, tables, b"", None)
            program.record = change.record
            if not change.total_count:
                program.commits = None
            elif program.commits is not None and change.total_count > len(program.commits.states):
                program.commits.grow(change.total_count)
            for index, offset, size in change.suffixes:
                rows = blocks[index][starts[index] : starts[index] + size]
                starts[index] += size
                if index:
                    del (table := program.tables[index - 1])[offset:]
                    table += rows
                elif program.commits is not None:
                    program.commits.append_rows(rows)
            if change.initial_commits is not None:
                program.initial_commits = change.initial_commits
            if change.placement is not None:
                program.placement = change.placement
        self._record = delta.record
        self._programs = {program_id: self._programs[program_id] for program_id in delta.program_ids}
        return delta.cached_keys

    def build_record(self, is_for_encoding: bool = False) -> ShardRecord:
        """Return the state after the last delta. It shares its columns with this mirror.

        With `is_for_encoding`, placements stay encoded. One can have thousands of routes.
        """
        record = _shard_decoder.decode(self._record)
        for program_id, mirrored in self._programs.items():
            program = (
                _program_decoder.decode(mirrored.record) if isinstance(mirrored.record, bytes) else mirrored.record
            )
            if mirrored.commits is not None:
                mirrored.commits.share_columns(program.progress)
            program.initial_commits, placement = mirrored.initial_commits, mirrored.placement
            decode: Callable[[bytes], Any] = msgspec.Raw if is_for_encoding else _placement_decoder.decode
            program.placement = decode(placement) if isinstance(placement, bytes) else placement
            for name, table in zip(_HISTORY_ROW_SIZES, mirrored.tables, strict=True):
                setattr(program.history, name, table)
            record.programs[program_id] = program
        return record


def _list_rows(program: Program) -> tuple[memoryview | bytearray, ...]:
    """Return the tables of `_ROW_SIZES`. Nothing reads the commits of a program that has stopped executing."""
    commits = get_commit_rows(program.record.progress)
    return (commits if program.is_executing else commits[:0], *_get_tables(program.record.history))


def _mark_program(program: Program) -> _Mark:
    record, history = program.record, program.record.history
    small_record = replace(
        record,
        progress=ProgressRecord(committed_count=record.progress.committed_count),
        history=replace(history, **_EMPTY_TABLES),
        initial_commits=b"",
        placement=None,
    )
    return _Mark(
        _encoder.encode(small_record),
        record.run,
        record.placement,
        history.result_starts[-1],
        history.pair_starts[-1],
        list(map(len, _list_rows(program))),
        program.history.count_confirmed_bytes(),
    )


def _build_program_delta(program: Program, old: _Mark, new: _Mark, new_rows: list[bytearray]) -> _ProgramDelta:
    """Append the program's changed rows to `new_rows`. A table that has given rows to a page is sent whole."""
    record, suffixes = program.record, []
    offsets = [*old.sizes[:-1], old.final_pair_size * (old.pair_start == new.pair_start)]
    if old.result_start != new.result_start:
        offsets[1:-1] = [0] * (len(offsets) - 2)
    for index, (table, offset, old_size) in enumerate(zip(_list_rows(program), offsets, old.sizes, strict=True)):
        if offset < len(table) or offset < old_size:
            new_rows[index] += memoryview(table)[offset:]
            suffixes.append((index, offset, len(table) - offset))
    return _ProgramDelta(
        record.program_id,
        new.record,
        program.progress.total_count * program.is_executing,
        suffixes,
        None if old.run == new.run else record.initial_commits,
        None if old.placement is new.placement else _encoder.encode(new.placement),
    )
