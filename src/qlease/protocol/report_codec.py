"""The form in which a report travels to its shard and stays in the log: compressed, fixed-width rows.

The rows of one attempt over H hops have the *positions* 0 to 2H along its route: an end, then heralds and swaps in
turn, then the other end. An abort has position -1.
"""

from array import array
from struct import Struct
from typing import Final, NamedTuple

import msgspec
import zstandard

from qlease.protocol.compression import compress_bytes, decompress_frame
from qlease.protocol.node import Kind
from qlease.protocol.reports import NUMBER_BITS, HeraldReport, ReadyReport, Report, WitnessReport


class RowKind:
    """The values are stored, so they are never reassigned."""

    HERALD: Final = 0
    LOST_HERALD: Final = 1
    SWAP: Final = 2
    END: Final = 3
    ABORT: Final = 4
    # With the position and the sequence of a herald. `value` is the input's index, as `INPUT_PAIRS` describes it.
    ROUND_INPUT: Final = 5
    FAILED_ROUND: Final = 6


# The `value` of a herald on a hop that purifies.
PENDING_INPUT: Final = 1


# `time_us` is the birth of a pair or the finish of an end. `value` is an abort's `Outcome`. For a swap or an end, its
# bit 0 is the Z-basis bit of the next hop and bit 1 the X-basis bit of the previous hop; bits 2 and 3 are the
# corrections of the first and the second end. A herald's `age_us` is the most by which its birth may be too early,
# and 0 in logs of version 0.2.0 and earlier.
ROW_FIELDS: Final = {
    "run": "q",
    "key": "q",
    "kind": "b",
    "value": "b",
    "position": "h",
    "link": "i",
    "sequence": "q",
    "time_us": "q",
    "storage_ns": "q",
    "age_us": "q",
    "ready_us": "q",
    "measured_ns": "q",
}
ROW: Final = Struct("<" + "".join(ROW_FIELDS.values()))
# Run, number of local operations, and the offset in microseconds from their times to log time.
LOCAL_GROUP: Final = Struct("<3q")
LOCAL_OPERATION_BYTES: Final = 16
# A shard joins a report in one step, and a controller has a third of all rows. It splits a report into this many.
CONTROLLER_REPORT_PART_COUNT: Final = 4
FRAME_ROW: Final = Struct("<2q")
# `run << NUMBER_BITS | number`, the executed time, and the start of an end's wait or else 0, in nanoseconds of declared
# time. That start is its ready time, plus the time for which hosts have postponed its pairs.
DECLARED_ROW: Final = Struct("<3q")
# The same ID, and the later of that start and the time when the last bit of a swap reaches a coordinator.
SWAP_TIME_ROW: Final = Struct("<2q")


class PackedReport(msgspec.Struct, array_like=True, gc=False):
    """A `Report` whose `rows` are in log time. `local_operations` has the (number, finish time) of `local_groups`.

    `frames` has int64 pairs: `run << NUMBER_BITS | number`, and the value. The heralds are the first of `rows`.
    """

    worker: int
    incarnation: int
    sequence: int
    acknowledged_sequence: int
    offset_us: int
    complete_us: int | None
    rows: bytes
    local_groups: bytes
    local_operations: bytes
    faulted_runs: list[int]
    stopped_runs: list[int]
    ready_ends: list[ReadyReport]
    witnessed: list[WitnessReport]
    frames: bytes = b""
    herald_ranges: list[tuple[int, int]] = []
    # A `DECLARED_ROW` for each local operation and each end, if the testbed's data qubits relax.
    declared_rows: bytes = b""
    # Then also one for each end, with the executed times of the first and the second end. The other end's is 0.
    end_time_rows: bytes = b""
    unused_herald_numbers: list[int] = []
    # A `SWAP_TIME_ROW` for each of `end_time_rows`.
    swap_time_rows: bytes = b""


_HEADER: Final = Struct("<B5q")
_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(PackedReport)


class ReportHeader(NamedTuple):
    """The first fields of a `PackedReport`, which a leader reads before it logs the report."""

    worker: int
    incarnation: int
    sequence: int
    acknowledged_sequence: int
    offset_us: int


def encode_report(report: Report, max_lag_us: int = 0) -> bytes:
    """`max_lag_us` is the most by which `report.offset_us` may be too low."""
    return encode_packed_report(pack_report(report, max_lag_us))


def encode_packed_report(report: PackedReport) -> bytes:
    """The rows compress to about a fifth, and every replica receives and writes them."""
    fields = (report.worker, report.incarnation, report.sequence, report.acknowledged_sequence, report.offset_us)
    # The last four fields are omitted if they are empty.
    body = report if report.declared_rows or report.unused_herald_numbers else msgspec.structs.astuple(report)[:-4]
    return _HEADER.pack(Kind.REPORT, *fields) + compress_bytes(_encoder.encode(body))


def read_report_header(payload: bytes) -> ReportHeader:
    return ReportHeader(*_HEADER.unpack_from(payload)[1:])


def count_report_bytes(payload: bytes) -> int:
    """Return the size of a report before compression, which is proportional to the time that joining it takes."""
    return zstandard.frame_content_size(memoryview(payload)[_HEADER.size :])


def estimate_report_bytes(operation_count: int, remote_count: int) -> int:
    """Return the uncompressed size of the rows of these operations, of which `remote_count` span one hop."""
    return 3 * ROW.size * remote_count + LOCAL_OPERATION_BYTES * (operation_count - remote_count)


def decode_report(payload: bytes) -> PackedReport:
    return _decoder.decode(decompress_frame(memoryview(payload)[_HEADER.size :]))


def pack_report(report: Report, max_lag_us: int = 0) -> PackedReport:
    return PackedReport(
        report.worker,
        report.incarnation,
        report.sequence,
        report.acknowledged_sequence,
        report.offset_us,
        report.complete_us,
        _pack_rows(report, max_lag_us),
        *_pack_local_operations(report),
        report.faulted_runs,
        report.stopped_runs,
        report.ready_ends,
        report.witnessed,
        b"".join([FRAME_ROW.pack(frame.run << NUMBER_BITS | frame.number, frame.value) for frame in report.frames]),
        report.herald_ranges,
        unused_herald_numbers=report.unused_herald_numbers,
    )


def pack_heralds(heralds: list[HeraldReport], offset_us: int = 0, lag_us: int = 0) -> list[bytes]:
    """Return one row for each herald. `is_lost` is also the `RowKind`."""
    pack = ROW.pack
    return [
        pack(h.run, h.key, h.is_lost, 0, 2 * h.hop + 1, h.link, h.sequence, h.birth_us + offset_us, 0, lag_us, 0, 0)
        for h in heralds
    ]


def read_herald(row: tuple[int, ...]) -> HeraldReport:
    """Return the herald whose fields begin with `ROW_FIELDS`."""
    run, key, kind, _, position, link, sequence, birth_us = row[:8]
    return HeraldReport(run, key, position // 2, sequence, link, birth_us, kind == RowKind.LOST_HERALD)


def _pack_rows(report: Report, max_lag_us: int) -> bytes:
    pack, offset_us = ROW.pack, report.offset_us
    rows = pack_heralds(report.heralds, offset_us, max_lag_us)
    for swap in report.swaps:
        bits = swap.z_basis_bit | swap.x_basis_bit << 1
        rows.append(pack(swap.run, swap.key, RowKind.SWAP, bits, 2 * swap.position, 0, 0, 0, swap.storage_ns, 0, 0, 0))
    rows += [
        pack(
            end.run,
            end.key,
            RowKind.END,
            (end.measured_bit | end.correction << 2) << end.side,
            2 * end.hop_count * end.side,
            0,
            0,
            end.finished_us + offset_us,
            end.storage_ns,
            end.age_us,
            end.ready_us + offset_us,
            end.measured_ns + 1000 * offset_us,
        )
        for end in report.ends
    ]
    for abort in report.aborts:
        rows.append(pack(abort.run, abort.key, RowKind.ABORT, abort.outcome, -1, 0, 0, 0, 0, 0, 0, 0))
    return b"".join(rows)


def _pack_local_operations(report: Report) -> tuple[bytes, bytes]:
    values_by_run: dict[int, list[int]] = {}
    for local in report.local_operations:
        values_by_run.setdefault(local.run, []).extend(local.operations)
    groups, operations = [], array("q")
    for run, values in values_by_run.items():
        groups.append(LOCAL_GROUP.pack(run, len(values) // 2, report.offset_us))
        operations.fromlist(values)
    return b"".join(groups), operations.tobytes()
