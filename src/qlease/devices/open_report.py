"""A report that devices are still writing. Its frequent rows are packed at once, on the worker's own clock.

A report stays in memory for over 100 ms. As objects, its rows alone would exceed a core's cache; see
journal/worker-cpu.md.
"""

from array import array
from typing import Final

import msgspec
import numpy as np

from qlease.protocol.report_codec import DECLARED_ROW, LOCAL_GROUP, ROW, ROW_FIELDS, encode_packed_report, pack_report
from qlease.protocol.reports import NUMBER_BITS, Report

# A shard joins a report in one step, and a worker can compute local operations faster than that.
MAX_REPORTED_LOCAL_OPERATIONS: Final = 16_384

ROW_TYPE: Final = np.dtype([(name, "<" + code) for name, code in ROW_FIELDS.items()])

pack_row: Final = ROW.pack


class OpenReport(Report):
    """`local_values` has, by run, the number and the finish time in nanoseconds of each local operation.

    If data qubits relax, `declared_local_rows` has a `DECLARED_ROW` for each of those, in the same order.
    """

    herald_rows: bytearray = msgspec.field(default_factory=bytearray)
    end_rows: bytearray = msgspec.field(default_factory=bytearray)
    local_values: "dict[int, array[int]]" = msgspec.field(default_factory=dict)
    declared_local_rows: dict[int, bytearray] = msgspec.field(default_factory=dict)
    declared_end_rows: bytearray = msgspec.field(default_factory=bytearray)
    end_time_rows: bytearray = msgspec.field(default_factory=bytearray)
    swap_time_rows: bytearray = msgspec.field(default_factory=bytearray)

    def add_declared_times(self, run: int, values: list[int], network_offset_ns: int) -> None:
        """`values` are those of `add_local_operations`."""
        rows = self.declared_local_rows.setdefault(run, bytearray())
        for number, clock_ns in zip(values[::2], values[1::2], strict=True):
            rows += DECLARED_ROW.pack(run << NUMBER_BITS | number, clock_ns + network_offset_ns, 0)

    def add_local_operations(self, run: int, values: list[int]) -> None:
        if run in self.local_values:
            self.local_values[run].fromlist(values)
        else:
            self.local_values[run] = array("q", values)

    def add_herald(self, number: int, row: bytes) -> None:
        self.herald_rows += row
        ranges, stop = self.herald_ranges, number + len(row) // ROW.size
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == number else number, stop))

    def find_first_birth_us(self) -> int:
        return int(np.frombuffer(self.herald_rows, ROW_TYPE)["time_us"].min()) if self.herald_rows else 1 << 63

    def split_local_operations(self) -> "list[OpenReport]":
        """Return this report, and further reports with the local operations that exceed its limit."""
        reports, max_value_count = [self], 2 * MAX_REPORTED_LOCAL_OPERATIONS
        if sum(map(len, self.local_values.values())) > max_value_count:
            local_values, self.local_values, free_count = self.local_values, {}, max_value_count
            declared_rows, self.declared_local_rows = self.declared_local_rows, {}
            for run, values in local_values.items():
                start = 0
                while start < len(values):
                    if not free_count:
                        reports.append(OpenReport(self.worker, self.incarnation))
                        free_count = max_value_count
                    reports[-1].local_values[run] = chunk = values[start : start + free_count]
                    if rows := declared_rows.get(run):
                        size = DECLARED_ROW.size * len(chunk) // 2
                        reports[-1].declared_local_rows[run], declared_rows[run] = rows[:size], rows[size:]
                    start, free_count = start + len(chunk), free_count - len(chunk)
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
        groups = [LOCAL_GROUP.pack(run, len(values) // 2, offset_us) for run, values in self.local_values.items()]
        packed.local_groups, packed.local_operations = b"".join(groups), b"".join(self.local_values.values())
        packed.declared_rows = b"".join((self.declared_end_rows, *self.declared_local_rows.values()))
        packed.end_time_rows, packed.swap_time_rows = bytes(self.end_time_rows), bytes(self.swap_time_rows)
        return encode_packed_report(packed)
