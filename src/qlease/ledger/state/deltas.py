"""The changes to a shard's state that its leader sends to the followers, so that only the leader joins reports.

A delta has the shard's small fields whole, and those of each program that changed. Of a program's large columns it has
only the new rows. A follower appends those, and leaves the rest encoded until it has to apply an entry or to take a
snapshot.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from qlease.ledger.state.commit_table import CommitTable
from qlease.ledger.state.program import Program
from qlease.ledger.state.records import HistoryRecord, LiveProgramRecord, ProgressRecord, ShardRecord
from qlease.ledger.tables import Table
from qlease.model.program import Placement

_NO_ROWS: Final = bytearray()
_COMPRESSION_LEVEL: Final = -1
# The large tables of a `HistoryRecord`. All but the last belong to the results.
_TABLE_NAMES: Final = ("results", "remotes", "hops", "declared_times", "end_times", "swap_times", "pairs")


class _ProgramDelta(msgspec.Struct, array_like=True, gc=False):
    """`record` lacks the large columns. Each of `suffixes` replaces a history table from its entry in `offsets` on.

    `numbers` (int32) and `states` (int64) list the new commits. `initial_commits` is None unless the run has changed,
    and the encoded `placement` unless that has.
    """

    program_id: str
    record: bytes
    total_count: int
    numbers: memoryview
    states: memoryview
    offsets: list[int]
    suffixes: list[memoryview]
    initial_commits: bytes | None
    placement: bytes | None


class _Delta(msgspec.Struct, array_like=True):
    """`record` lacks the programs, and `cached_keys` names the program blobs in memory."""

    record: bytes
    program_ids: list[str]
    programs: list[_ProgramDelta]
    cached_keys: list[str]


class _Mark(NamedTuple):
    """A program as of the last delta. Each history table is final up to `sizes`, while it begins at row `starts`."""

    record: bytes
    run: int | None
    placement: Placement | None
    starts: list[int]
    sizes: list[int]


@dataclass(slots=True)
class _MirroredProgram:
    record: LiveProgramRecord | bytes
    commits: CommitTable
    tables: list[bytearray]
    initial_commits: bytes
    placement: Placement | bytes | None


_encoder = msgspec.msgpack.Encoder()
_delta_decoder = msgspec.msgpack.Decoder(_Delta)
_program_decoder = msgspec.msgpack.Decoder(LiveProgramRecord)
_placement_decoder: msgspec.msgpack.Decoder[Placement | None] = msgspec.msgpack.Decoder(Placement | None)
_shard_decoder = msgspec.msgpack.Decoder(ShardRecord)


class DeltaWriter:
    """The join appends the numbers that it commits to `new_numbers`, by program ID."""

    def __init__(self, programs: dict[str, Program]) -> None:
        self.new_numbers: dict[str, list[Table]] = {}
        self._marks = {program_id: _mark_program(program) for program_id, program in programs.items()}
        self._compressor = zstandard.ZstdCompressor(_COMPRESSION_LEVEL)

    def create_delta(self, record: ShardRecord, programs: dict[str, Program], cached_keys: list[str]) -> bytes:
        marks = {program_id: _mark_program(program) for program_id, program in programs.items()}
        changes = [
            self._build_change(programs[program_id], self._marks.get(program_id), mark)
            for program_id, mark in marks.items()
            if mark != self._marks.get(program_id)
        ]
        self._marks = marks
        self.new_numbers.clear()
        delta = _Delta(_encoder.encode(replace(record, programs={})), list(programs), changes, cached_keys)
        return self._compressor.compress(_encoder.encode(delta))

    def _build_change(self, program: Program, old: _Mark | None, new: _Mark) -> _ProgramDelta:
        record, offsets = program.record, [0] * len(new.sizes)
        if old is not None:
            offsets = [
                size * (start == now) for size, start, now in zip(old.sizes, old.starts, new.starts, strict=True)
            ]
        numbers = np.concatenate(self.new_numbers.get(record.program_id) or [np.empty(0, np.int64)])
        return _ProgramDelta(
            record.program_id,
            new.record,
            program.progress.total_count,
            numbers.astype(np.int32).data,
            program.progress.states[numbers].data,
            offsets,
            [memoryview(table)[offset:] for table, offset in zip(_list_tables(record.history), offsets, strict=True)],
            None if old is not None and old.run == new.run else record.initial_commits,
            None if old is not None and old.placement is new.placement else _encoder.encode(new.placement),
        )


class StateMirror:
    """A follower's state while it adopts deltas. It takes over the columns of `record`."""

    def __init__(self, record: ShardRecord) -> None:
        self._record = b""
        self._decompressor = zstandard.ZstdDecompressor()
        self._programs = {
            program_id: _MirroredProgram(
                item,
                CommitTable(item.progress, len(item.progress.states) // 8),
                _list_tables(item.history),
                item.initial_commits,
                item.placement,
            )
            for program_id, item in record.programs.items()
        }

    def adopt_delta(self, data: bytes) -> list[str]:
        """Return the keys of the program blobs that the leader has in memory."""
        delta = _delta_decoder.decode(self._decompressor.decompress(data))
        for change in delta.programs:
            if (program := self._programs.get(change.program_id)) is None:
                commits, tables = (
                    CommitTable(ProgressRecord(), change.total_count),
                    [bytearray() for _ in change.offsets],
                )
                program = self._programs[change.program_id] = _MirroredProgram(b"", commits, tables, b"", None)
            program.record = change.record
            program.commits.add_commits(np.frombuffer(change.numbers, np.int32), np.frombuffer(change.states, np.int64))
            for table, offset, suffix in zip(program.tables, change.offsets, change.suffixes, strict=True):
                del table[offset:]
                table += suffix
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
            mirrored.commits.share_columns(program.progress)
            program.initial_commits, placement = mirrored.initial_commits, mirrored.placement
            decode: Callable[[bytes], Any] = msgspec.Raw if is_for_encoding else _placement_decoder.decode
            program.placement = decode(placement) if isinstance(placement, bytes) else placement
            for name, table in zip(_TABLE_NAMES, mirrored.tables, strict=True):
                setattr(program.history, name, table)
            record.programs[program_id] = program
        return record


def _list_tables(history: HistoryRecord) -> list[bytearray]:
    return [getattr(history, name) for name in _TABLE_NAMES]


def _mark_program(program: Program) -> _Mark:
    record, history = program.record, program.record.history
    small_record = replace(
        record,
        progress=ProgressRecord(committed_count=record.progress.committed_count),
        history=replace(history, **dict.fromkeys(_TABLE_NAMES, _NO_ROWS)),
        initial_commits=b"",
        placement=None,
    )
    starts = [history.result_starts[-1]] * (len(_TABLE_NAMES) - 1) + [history.pair_starts[-1]]
    sizes = [*map(len, _list_tables(history)[:-1]), program.history.count_confirmed_bytes()]
    return _Mark(_encoder.encode(small_record), record.run, record.placement, starts, sizes)
