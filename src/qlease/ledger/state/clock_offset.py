"""Gives a shard's workers one estimate of log time, and corrects the rows that contradict what is known exactly."""

from typing import Final

import numpy as np

from qlease.ledger.tables import REPORT_ROW, Rows, Table
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.protocol.report_codec import RowKind, decode_report, encode_packed_report

# Each change of the lag distorts the durations that span it, so a smaller one is not made.
MIN_LAG_CHANGE_NS: Final = 200 * MICROSECOND
LAG_LIFETIME_NS: Final = 2 * SECOND


class NetworkLag:
    """`value_ns` is the highest recent lower bound of any worker on log time less the devices' network time."""

    def __init__(self) -> None:
        self.value_ns: int | None = None
        self._worker = self._sampled_ns = 0

    def add_bound(self, worker: int, bound_ns: int, now_ns: int) -> None:
        may_fall = worker == self._worker or now_ns - self._sampled_ns > LAG_LIFETIME_NS
        if self.value_ns is None or bound_ns > self.value_ns + MIN_LAG_CHANGE_NS:
            self.value_ns = bound_ns
        elif bound_ns < self.value_ns - MIN_LAG_CHANGE_NS:
            if not may_fall:
                return
            self.value_ns = bound_ns
        self._worker, self._sampled_ns = worker, now_ns


def limit_report_times(payload: bytes, arrival_us: int) -> bytes:
    """Return the report with every time before `arrival_us`.

    Log time stands still while every coordinator is down, but a worker's estimate of it does not.
    """
    report, limit_us = decode_report(payload), arrival_us - 1
    rows = np.frombuffer(report.rows, REPORT_ROW).copy()
    for field in ("time_us", "ready_us"):
        rows[field] = np.minimum(rows[field], limit_us)
    rows["measured_ns"] = np.minimum(rows["measured_ns"], 1000 * limit_us)
    operations = np.frombuffer(report.local_operations, "<i8").reshape(-1, 2).copy()
    operations[:, 1] = np.minimum(operations[:, 1], 1000 * (limit_us - report.offset_us))
    report.rows, report.local_operations = rows.tobytes(), operations.tobytes()
    for witnessed in report.witnessed:
        witnessed.herald.birth_us = min(witnessed.herald.birth_us, limit_us)
    return encode_packed_report(report)


def correct_end_times(rows: Rows, starts: Table, firsts: Table, lasts: Table, lifetimes_us: Table | int) -> None:
    """Date an end from its oldest pair's birth if only a lag of the generator's estimate puts it after the expiry.

    `starts` divides `rows` into attempts, of which the complete ones have their ends at `firsts` and `lasts`. An end
    that is later than the generators' measured lags explain keeps its time, so a late use of a pair stays visible.
    """
    births_us = np.where(rows["kind"] == RowKind.HERALD, rows["time_us"], 1 << 62)
    attempts = starts.searchsorted(firsts)
    oldest_us = np.minimum.reduceat(births_us, starts)[attempts]
    for ends in (firsts, lasts):
        expired_us = rows["time_us"][ends] - lifetimes_us
        if (is_moved := expired_us > oldest_us).any():
            is_moved &= expired_us <= np.minimum.reduceat(births_us + rows["age_us"], starts)[attempts]
            moved = ends[is_moved]
            errors_us = rows["time_us"][moved] - rows["age_us"][moved] - oldest_us[is_moved]
            rows["time_us"][moved] -= errors_us
            rows["measured_ns"][moved] -= 1000 * errors_us
            rows["ready_us"][moved] = np.minimum(rows["ready_us"][moved], rows["measured_ns"][moved] // 1000)
