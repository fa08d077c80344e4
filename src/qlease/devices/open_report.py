"""A report that devices are still writing. Its frequent rows are arrays of all runs, on the worker's own clock."""

from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from qlease.protocol.report_codec import (
    CONTROLLER_REPORT_PART_COUNT,
    DECLARED_ROW,
    LOCAL_GROUP,
    LOCAL_OPERATION_BYTES,
    ROW,
    ROW_FIELDS,
    encode_packed_report,
    pack_report,
)
from qlease.protocol.reports import NUMBER_BITS, Report

# A shard joins a report in one step, and a worker can compute local operations faster than that.
MAX_REPORTED_LOCAL_OPERATIONS: Final = 16_384
# A report with fewer heralds than this for each of its parts has fewer parts. A shard's heralds are divided among the
# controllers, so the number counts once for each of those.
MIN_HERALDS_PER_PART: Final = 32

ROW_TYPE: Final = np.dtype([(name, "<" + code) for name, code in ROW_FIELDS.items()])


class OpenReport(Report):
    """`end_rows` may also have swaps, aborts and rounds. `frame_rows` is as `PackedReport.frames`.

    `local_rows` has int64 pairs: `run << NUMBER_BITS | number` of a local operation, and its finish time in
    nanoseconds. `declared_local_rows` has a `DECLARED_ROW` for each of those whose qubits relax, in the same order.
    """

    herald_rows: bytearray = bytearray()
    end_rows: bytearray = bytearray()
    frame_rows: bytearray = bytearray()
    local_rows: bytearray = bytearray()
    declared_local_rows: bytearray = bytearray()
    declared_end_rows: bytearray = bytearray()
    end_time_rows: bytearray = bytearray()
    swap_time_rows: bytearray = bytearray()

    def add_herald(self, number: int, row: bytes) -> None:
        self.herald_rows += row
        ranges, stop = self.herald_ranges, number + len(row) // ROW.size
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == number else number, stop))

    def split_into_parts(self, controller_count: int) -> "list[OpenReport]":
        """Return reports with the first heralds, this one, and reports with the local operations beyond its limit."""
        limit, rows, declared_rows = MAX_REPORTED_LOCAL_OPERATIONS, self.local_rows, self.declared_local_rows
        extra_count = max(len(rows) // LOCAL_OPERATION_BYTES - 1, 0) // limit
        if not extra_count:
            return [*self._take_first_heralds(controller_count), self]
        reports = [self, *(OpenReport(self.worker, self.incarnation) for _ in range(extra_count))]
        size, declared_size = limit * LOCAL_OPERATION_BYTES, limit * DECLARED_ROW.size
        for index, report in enumerate(reports):
            report.local_rows = rows[index * size : (index + 1) * size]
            report.declared_local_rows = declared_rows[index * declared_size : (index + 1) * declared_size]
        return self._take_first_heralds(controller_count) + reports

    def _take_first_heralds(self, controller_count: int) -> "list[OpenReport]":
        """Move all but the last part of the heralds, whose numbers are consecutive, to new reports."""
        row_count = len(self.herald_rows) // ROW.size
        part_count = min(row_count // (MIN_HERALDS_PER_PART * controller_count), CONTROLLER_REPORT_PART_COUNT)
        reports = [OpenReport(self.worker, self.incarnation) for _ in range(part_count - 1)]
        for report in reports:
            ((start, stop),), size = self.herald_ranges, row_count // part_count * ROW.size
            report.add_herald(start, bytes(self.herald_rows[:size]))
            self.herald_rows, self.herald_ranges = self.herald_rows[size:], [(start + size // ROW.size, stop)]
        return reports

    def encode(self, max_lag_us: int) -> bytes:
        """Move the rows to log time, and return the payload. `offset_us` may be too low by up to `max_lag_us`."""
        packed, offset_us = pack_report(self, max_lag_us), self.offset_us
        if self.herald_rows:
            heralds = np.frombuffer(self.herald_rows, ROW_TYPE)
            heralds["time_us"] += offset_us
            heralds["age_us"] = max_lag_us
        if self.end_rows:
            ends = np.frombuffer(self.end_rows, ROW_TYPE)
            ends["time_us"] += offset_us
            ends["ready_us"] += offset_us
            ends["measured_ns"] += 1000 * offset_us
        packed.rows = b"".join((self.herald_rows, self.end_rows, packed.rows))
        if self.local_rows:
            local_rows = np.frombuffer(self.local_rows, np.int64).reshape(-1, 2)
            packed.local_groups, packed.local_operations = _group_local_rows(local_rows, offset_us)
        packed.frames += self.frame_rows
        packed.declared_rows = b"".join((self.declared_end_rows, self.declared_local_rows))
        packed.end_time_rows, packed.swap_time_rows = bytes(self.end_time_rows), bytes(self.swap_time_rows)
        return encode_packed_report(packed)


def _group_local_rows(rows: NDArray[np.int64], offset_us: int) -> tuple[bytes, bytes]:
    """Return `PackedReport.local_groups` and `local_operations`. Ascending rows compress and merge best."""
    rows = rows.take(rows[:, 0].argsort(), axis=0)
    runs = rows[:, 0] >> NUMBER_BITS
    rows[:, 0] -= runs << NUMBER_BITS
    stops = [*((runs[1:] != runs[:-1]).nonzero()[0] + 1).tolist(), len(rows)]
    groups = [LOCAL_GROUP.pack(runs.item(start), stop - start, offset_us) for start, stop in pairwise([0, *stops])]
    return b"".join(groups), rows.tobytes()
