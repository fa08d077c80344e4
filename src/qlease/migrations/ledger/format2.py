"""Reads the snapshots and the logged reports of format version 2.

That version kept every time in microseconds, and counted what each operation waits for. It had no executed times, so a
remote operation gets that of its measurement and a local one its finish time.
"""

from typing import Final

import msgspec
import numpy as np

from qlease.ledger.state.attempts import OPEN_ROW
from qlease.ledger.state.commit_table import encode_commits
from qlease.ledger.state.progress import COMMITTED_FLAG, FINISH_TIME_SHIFT
from qlease.ledger.state.records import HistoryRecord, ShardRecord
from qlease.ledger.stored.blob_store import PROGRAM_BLOB, UNSTORED_NUMBER, BlobStore, StoredBlob
from qlease.ledger.tables import REMOTE_ROW, REPORT_ROW, RESULT_ROW, Rows, Table, read_columns
from qlease.model.circuit import view_int32
from qlease.model.program import CompiledProgram
from qlease.protocol import program_codec, report_codec
from qlease.protocol.reports import NUMBER_BITS

# The first byte of a logged report.
REPORT_KIND: Final = 16


class _Progress(msgspec.Struct):
    """By number. A missing report counts 1 and each uncommitted predecessor 2, so a committed operation counts 0."""

    pending_counts: memoryview
    finish_times: memoryview


class _History(msgspec.Struct):
    numbers: bytes


class _Program(msgspec.Struct):
    progress: _Progress
    history: _History
    run: int | None


class _Shard(msgspec.Struct):
    programs: dict[str, _Program]


def migrate_program(program_id: str, encoded: bytes, blobs: BlobStore) -> StoredBlob:
    """Put a program that is one compressed `CompiledProgram` into the memory of `blobs`."""
    packed = program_codec.migrate_program(encoded)
    blobs.cache_batch(program_id, packed)
    return StoredBlob(UNSTORED_NUMBER, packed.blob)


def migrate_snapshot(record: ShardRecord, snapshot: memoryview, blobs: BlobStore) -> None:
    """Complete `record`, which has the unchanged fields of `snapshot`. Version 1 needs these steps too."""
    waiting = [np.empty((0, 3), np.int64)]
    for program_id, old in msgspec.msgpack.decode(snapshot, type=_Shard).programs.items():
        program, pending_counts = record.programs[program_id], np.frombuffer(old.progress.pending_counts, np.int32)
        times_us = np.frombuffer(old.progress.finish_times, np.int64)
        states = np.where(pending_counts == 0, times_us << FINISH_TIME_SHIFT | COMMITTED_FLAG, 0)
        program.progress.commits = encode_commits(states)
        stored = migrate_program(program_id, program.encoded_program, blobs)
        program.blobs, program.encoded_program = {PROGRAM_BLOB: stored}, b""
        _migrate_history(program.history, old.history, times_us, blobs.load_tables(program_id, stored.blob))
        for run in program.runs.values():
            run.finalized_us = run.revoked_us
        if old.run is not None:
            (numbers,) = ((pending_counts > 0) & (pending_counts & 1 == 0)).nonzero()
            waiting.append(np.stack((old.run << NUMBER_BITS | numbers, times_us[numbers], 1000 * times_us[numbers]), 1))
    joining, rows = record.joining, np.concatenate(waiting)
    joining.waiting = rows[rows[:, 0].argsort()].tobytes()
    joining.open_rows = _convert_rows(np.frombuffer(joining.open_rows, OPEN_ROW))
    joining.new_rows = [_convert_rows(np.frombuffer(rows, REPORT_ROW)) for rows in joining.new_rows]
    joining.local_operations = list(map(_convert_local_operations, joining.local_operations))


def decode_report(command: bytes) -> report_codec.PackedReport:
    report = msgspec.msgpack.decode(memoryview(command)[1:], type=report_codec.PackedReport)
    report.rows = _convert_rows(np.frombuffer(report.rows, REPORT_ROW))
    report.local_operations = _convert_local_operations(report.local_operations)
    return report


def _migrate_history(history: HistoryRecord, old: _History, finish_times_us: Table, program: CompiledProgram) -> None:
    numbers, parts = view_int32(old.numbers), np.array(program.parts)
    operations = numbers % program.circuit.operation_count
    firsts, seconds = (
        view_int32(item)[operations] for item in (program.circuit.first_qubits, program.circuit.second_qubits)
    )
    remotes, results = read_columns(history.remotes, REMOTE_ROW), np.zeros(len(numbers), RESULT_ROW)
    results["number"], results["executed_ns"] = numbers, 1000 * finish_times_us[numbers]
    results["executed_ns"][(seconds >= 0) & (parts[firsts] != parts[seconds])] = 1000 * remotes[6]
    remotes[3] *= 1000
    history.results, history.remotes = bytearray(results.tobytes()), bytearray(remotes.T.tobytes())


def _convert_rows(rows: Rows) -> bytes:
    converted = rows.copy()
    converted["storage_ns"] *= 1000
    converted["measured_ns"] *= 1000
    return converted.tobytes()


def _convert_local_operations(operations: bytes) -> bytes:
    return bytes((np.frombuffer(operations, "<i8").reshape(-1, 2) * (1, 1000)).tobytes())
