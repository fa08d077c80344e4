"""Applies each logged report once: queues its rows for the join, and handles the rest of it at once."""

from collections.abc import Callable
from functools import partial

import msgspec
import numpy as np

from qlease.ledger.state.commands import ConfirmHeralds, ListHeralds
from qlease.ledger.state.joining import CommitOrder, ReportJoiner
from qlease.ledger.state.pooling import PoolLedger, fill_pools
from qlease.ledger.state.records import ShardRecord, WorkerRecord
from qlease.ledger.tables import REPORT_ROW
from qlease.migrations.ledger import format1
from qlease.model.ranges import add_range
from qlease.protocol.herald_copies import take_new_rows
from qlease.protocol.report_codec import ROW, PackedReport, pack_heralds, pack_report
from qlease.protocol.reports import ReadyReport, Report, WitnessReport


class ReportIntake:
    def __init__(self, record: ShardRecord, joiner: ReportJoiner, is_pooling: bool) -> None:
        self._record = record
        self._joiner = joiner
        self._is_pooling = is_pooling

    def apply_report(self, report: PackedReport) -> None:
        if self.accept_sequence(report):
            report.rows = self.remove_listed_heralds(report)
            self._finish_report(report, self._queue_report(report))

    def apply_format1_report(self, report: Report, join_reports: Callable[[CommitOrder | None], None]) -> None:
        """Join one report by itself, and its aborts and faults afterwards, as version 1 did."""
        packed = pack_report(msgspec.structs.replace(report, aborts=[], faulted_runs=[]))
        if self.accept_sequence(packed):
            pool_runs = self._queue_report(packed)
            join_reports(partial(format1.order_commits, report, self._joiner.live_runs))
            self._joiner.add_report(pack_report(Report(0, 0, aborts=report.aborts, faulted_runs=report.faulted_runs)))
            join_reports(None)
            self._finish_report(packed, pool_runs)
            join_reports(None)

    def accept_sequence(self, report: PackedReport) -> bool:
        """Return whether `report` is the next of its worker, which makes a retry harmless."""
        worker = self._record.workers.get(report.worker)
        if worker is None or report.incarnation not in worker.sequences:
            return False
        # The worker's own count is higher only if this shard was restored from a backup.
        last_sequence = max(worker.sequences[report.incarnation], report.acknowledged_sequence)
        is_next = report.sequence == last_sequence + 1
        worker.sequences[report.incarnation] = last_sequence + is_next
        return is_next

    def list_heralds(self, command: ListHeralds) -> None:
        """List the heralds of revoked runs, which need no join, and queue the others."""
        heralds = np.frombuffer(self.remove_listed_heralds(command), REPORT_ROW)
        report = pack_report(Report(command.worker, command.incarnation))
        report.rows = self._joiner.list_revoked_heralds(heralds, self._record.time_us).tobytes()
        self._queue_report(report)

    def confirm_heralds(self, command: ConfirmHeralds) -> None:
        record = self._record
        if record.workers[command.worker].incarnation == command.incarnation:
            record.confirmed_herald_us = (record.confirmed_herald_us or {}) | {command.worker: command.before_us}

    def remove_listed_heralds(self, report: PackedReport | ListHeralds) -> bytes:
        """Return the rows of `report` without the heralds that have arrived in another way."""
        parts, offset = [], 0
        for start, stop in report.herald_ranges:
            rows = report.rows[offset : offset + ROW.size * (stop - start)]
            parts.append(self._take_new_heralds(report.worker, report.incarnation, start, rows))
            offset += len(rows)
        return b"".join((*parts, report.rows[offset:])) if sum(map(len, parts)) < offset else report.rows

    def _take_new_heralds(self, worker: int, incarnation: int, first_number: int, rows: bytes) -> bytes:
        """Return the unlisted heralds among `rows`. Any herald of a forgotten `incarnation` may be listed."""
        record = self._record.workers.get(worker)
        if record is None or incarnation not in record.sequences:
            return b""
        return take_new_rows(record.listed_heralds.setdefault(incarnation, []), first_number, rows)

    def _queue_report(self, report: PackedReport) -> set[int]:
        """Return the runs whose pools have a new herald."""
        pool_runs: set[int] = set()
        if self._is_pooling:
            report.rows, pool_runs = fill_pools(report.rows, self._find_pool)
        self._joiner.add_report(report)
        return pool_runs

    def _finish_report(self, report: PackedReport, pool_runs: set[int]) -> None:
        for number in report.unused_herald_numbers:
            add_range(
                self._record.workers[report.worker].listed_heralds.setdefault(report.incarnation, []),
                number,
                number + 1,
            )
        for witnessed in report.witnessed:
            if self._record.has_herald_numbers:
                self._add_witnessed_herald(witnessed)
            else:
                self._add_format4_witnessed_herald(witnessed, report.worker)
        self._record_completeness(report)
        if self._is_pooling:
            self._reserve_pairs(report.ready_ends, pool_runs)

    def _add_witnessed_herald(self, witnessed: WitnessReport) -> None:
        (row,) = pack_heralds([witnessed.herald])
        is_revoked = witnessed.herald.run not in self._joiner.live_runs
        if is_revoked and self._take_new_heralds(witnessed.worker, witnessed.incarnation, witnessed.sequence, row):
            self._joiner.attempts.add_rows(row)

    def _add_format4_witnessed_herald(self, witnessed: WitnessReport, witness: int) -> None:
        """List the pair unless its generator's report is applied, which an incarnation that is forgotten may be."""
        herald, generator = witnessed.herald, self._record.workers.get(witnessed.worker, WorkerRecord())
        is_reported = generator.sequences.get(witnessed.incarnation, witnessed.sequence) >= witnessed.sequence
        if not is_reported and herald.run in self._joiner.runs and herald.run not in self._joiner.live_runs:
            self._joiner.runs[herald.run].add_revoked_herald(herald, self._record.time_us, witness)

    def _find_pool(self, run: int) -> PoolLedger | None:
        return self._joiner.live_runs[run].pool if run in self._joiner.live_runs else None

    def _reserve_pairs(self, ready_ends: list[ReadyReport], pool_runs: set[int]) -> None:
        for ready in ready_ends:
            if (pool := self._find_pool(ready.run)) is not None:
                pool.add_ready(ready)
        for run in sorted(pool_runs.union(ready.run for ready in ready_ends)):
            if (pool := self._find_pool(run)) is not None:
                pool.reserve_pairs(self._record.time_us)

    def _record_completeness(self, report: PackedReport) -> None:
        worker = self._record.workers[report.worker]
        if report.complete_us is not None and report.incarnation == worker.incarnation:
            worker.complete_us = min(report.complete_us + report.offset_us, self._record.time_us)
        for run in report.stopped_runs:
            if (program := self._joiner.runs.get(run)) is not None:
                stopped = program.record.runs[run]
                stopped.open_workers = [index for index in stopped.open_workers if index != report.worker]
