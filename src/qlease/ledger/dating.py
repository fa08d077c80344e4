"""Corrects the times in report rows where a worker's estimate of log time contradicts what is known exactly."""

import numpy as np

from qlease.ledger.tables import REPORT_ROW, Rows, Table
from qlease.model.node import Kind, encode_payload
from qlease.model.report_codec import RowKind, decode_report


def limit_report_times(payload: bytes, arrival_us: int) -> bytes:
    """Return the report with every time before `arrival_us`.

    Log time stands still while every coordinator is down, but a worker's estimate of it does not.
    """
    report, limit_us = decode_report(payload), arrival_us - 1
    rows = np.frombuffer(report.rows, REPORT_ROW).copy()
    for field in ("time_us", "ready_us", "measured_us"):
        rows[field] = np.minimum(rows[field], limit_us)
    operations = np.frombuffer(report.local_operations, "<i8").reshape(-1, 2).copy()
    operations[:, 1] = np.minimum(operations[:, 1], limit_us - report.offset_us)
    report.rows, report.local_operations = rows.tobytes(), operations.tobytes()
    for witnessed in report.witnessed:
        witnessed.herald.birth_us = min(witnessed.herald.birth_us, limit_us)
    return encode_payload(Kind.REPORT, report)


def correct_end_times(rows: Rows, ends: Table, births_us: Table, lifetime_us: int) -> None:
    """Date each of `ends` from its oldest pair's birth if its own worker's estimate puts it after that pair's expiry.

    The two workers' estimates then disagree, because the pair's age is measured on monotonic clocks and is on time.
    """
    is_late = rows["time_us"][ends] > births_us + lifetime_us
    if is_late.any():
        is_late &= rows["link"][ends] == 1
        ends = ends[is_late]
        errors_us = rows["time_us"][ends] - rows["age_us"][ends] - births_us[is_late]
        rows["time_us"][ends] -= errors_us
        rows["measured_us"][ends] -= errors_us
        rows["ready_us"][ends] = np.minimum(rows["ready_us"][ends], rows["measured_us"][ends])


def find_oldest_births(rows: Rows, starts: Table) -> Table:
    """Return the earliest herald's time in each run of rows from one of `starts` to the next."""
    times_us = np.where(rows["kind"] == RowKind.HERALD, rows["time_us"], 1 << 62)
    births_us: Table = np.minimum.reduceat(times_us, starts)
    return births_us
