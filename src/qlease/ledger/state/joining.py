"""Joins the reports of one log entry, for all programs of a shard at once, and turns them into results."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import pairwise

import numpy as np

from qlease.ledger.state.attempts import Attempts, AttemptTable, Discards
from qlease.ledger.state.commit_table import COMMIT_ROW
from qlease.ledger.state.frontier import NUMBER_MASK, Commits, Frontier
from qlease.ledger.state.layouts import ShardLayouts
from qlease.ledger.state.program import Program
from qlease.ledger.state.progress import encode_states
from qlease.ledger.state.records import JoinRecord
from qlease.ledger.state.stopwatch import Stopwatch
from qlease.ledger.state.validation import ReportValidator
from qlease.ledger.tables import (
    HOP_ROW,
    PAIR_ROW,
    PURIFICATION_ROW,
    REMOTE_ROW,
    RESULT_ROW,
    Rows,
    Table,
    find_values,
    mark_starts,
    pack_pair_rows,
)
from qlease.protocol.report_codec import PackedReport, read_herald
from qlease.protocol.reports import NUMBER_BITS, Outcome
from qlease.protocol.versions import RELEASE_0_8_VERSION

# Takes the ascending IDs of newly committed operations, and returns them in another dependency order within each run.
CommitOrder = Callable[[Table], Table]


class ReportJoiner:
    """`runs` maps every run of a program in memory to that program, and `live_runs` the unrevoked ones.

    A join commits nothing of a run with an invalid report. It adds the reason to `defects`, which the caller empties.
    """

    def __init__(self, record: JoinRecord, layouts: ShardLayouts, stopwatch: Stopwatch) -> None:
        self._stopwatch = stopwatch
        self._layouts = layouts
        self._record = record
        self._frontier = Frontier(record)
        self.attempts = AttemptTable(record, layouts.get_view(1).testbed)
        self.runs: dict[int, Program] = {}
        self.live_runs: dict[int, Program] = {}
        self.defects: dict[int, str] = {}
        self._validator = ReportValidator(layouts, self.attempts, self.live_runs)

    @property
    def has_reports(self) -> bool:
        return bool(self._record.new_rows or self._record.local_groups)

    def update_record(self) -> None:
        self.attempts.update_record()
        self._frontier.update_record()

    def add_run(self, run: int, program: Program) -> None:
        self.runs[run] = self.live_runs[run] = program
        self._frontier.add_run(run, program.progress)
        self.attempts.add_run(run, self._layouts.get_view(program.record.testbed_version).testbed)
        if program.compiled.demand.options.may_purify:
            self.attempts.purifying_runs.add(run)

    def remove_run(self, run: int) -> None:
        del self.live_runs[run]
        self._frontier.remove_run(run)
        self._validator.remove_run(run)

    def add_report(self, report: PackedReport) -> None:
        self._record.faulted_runs += report.faulted_runs
        if report.rows:
            self.attempts.add_rows(report.rows)
        if report.frames:
            self._record.new_frames.append(report.frames)
        if report.declared_rows:
            self._record.new_declared_rows.append(report.declared_rows)
        if report.end_time_rows:
            self._record.new_end_time_rows.append(report.end_time_rows)
        if report.swap_time_rows:
            self._record.new_swap_time_rows.append(report.swap_time_rows)
        if report.local_groups:
            self._record.local_groups.append(report.local_groups)
            self._record.local_operations.append(report.local_operations)

    def merge_reports(self, now_us: int, is_backdating: bool) -> None:
        """Add the queued rows to `attempts`, and list their unusable pairs. `is_backdating` is set up to format 4."""
        frontier, table = self._frontier, self.attempts
        take_revoked = (
            self._backdate_revoked_heralds if is_backdating else partial(self.list_revoked_heralds, now_us=now_us)
        )
        has_brief_aborts = self._layouts.get_device_view().layout.protocol_version >= RELEASE_0_8_VERSION
        with self._stopwatch:
            if len((discards := table.merge_rows(frontier.live_runs, now_us, take_revoked, has_brief_aborts)).heralds):
                (self._list_format4_discards if is_backdating else self._list_discards)(discards, now_us)

    def join_reports(self, now_us: int, reorder: CommitOrder | None, is_format2: bool) -> list[Program]:
        """Append the results that the reports complete, and consume their pairs. It must follow `merge_reports`.

        Return the programs that have new results. `is_format2` is set while a log of format 2 or 1 is replayed.
        """
        with self._stopwatch:
            return self._commit_operations(now_us, reorder, is_format2)

    def _commit_operations(self, now_us: int, reorder: CommitOrder | None, is_format2: bool) -> list[Program]:
        self._record.joined_us, frontier, table = now_us, self._frontier, self.attempts
        complete = table.list_complete_attempts()
        if not (len(complete.firsts) or self._record.local_groups):
            return []
        local_ids, local_times_ns = self._take_local_operations()
        ids = np.concatenate((complete.operation_ids, local_ids))
        if defects := self._validator.find_defects(frontier.live_runs, complete, ids):
            self.defects |= defects
            is_valid = ~np.isin(ids >> NUMBER_BITS, list(defects))
            local_times_ns = local_times_ns[is_valid[len(complete.firsts) :]]
            ids, complete = ids[is_valid], complete.select(is_valid[: len(complete.firsts)])
        finish_times_us, executed_times_ns = table.compute_times(complete)
        is_first, commits = frontier.commit_operations(
            ids,
            np.concatenate((finish_times_us, local_times_ns // 1000)),
            np.concatenate((executed_times_ns, local_times_ns)),
        )
        joined = table.join_attempts(complete, is_first[: len(complete.firsts)])
        if is_format2:
            # Another replica may have these results in a snapshot, which kept only their finish times.
            is_local = ~find_values(joined.operation_ids, commits.ids)[1]
            commits.executed_times_ns[is_local] = 1000 * commits.finish_times_us[is_local]
        if reorder is not None:
            order = commits.ids.searchsorted(reorder(commits.ids))
            commits = Commits(*(column[order] for column in commits))
        return self._append_results(commits, joined, now_us)

    def list_revoked_heralds(self, heralds: Rows, now_us: int) -> Rows:
        """List the heralds of revoked runs as discarded by the present entry, and return the others."""
        runs = sorted((set(heralds["run"].tolist()) - self.live_runs.keys()) & self.runs.keys())
        if not runs:
            return heralds
        slots, is_listed = find_values(np.array(runs), heralds["run"])
        epochs = np.array([self.runs[run].record.runs[run].epoch for run in runs])
        slots, outcomes = slots[is_listed], np.full(np.count_nonzero(is_listed), Outcome.LEASE_REVOKED)
        _list_final_pairs(
            [self.runs[run] for run in runs], epochs, slots, heralds.compress(is_listed), outcomes, now_us
        )
        return heralds.compress(~is_listed)

    def _list_discards(self, discards: Discards, now_us: int) -> None:
        """Those that belong to no live run are of programs that have left the shard."""
        slots, is_live = find_values(self._frontier.live_runs, discards.heralds["run"])
        heralds, outcomes = discards.heralds.compress(is_live), discards.outcomes[is_live]
        _list_final_pairs(list(self.live_runs.values()), self._list_epochs(), slots[is_live], heralds, outcomes, now_us)

    def _list_format4_discards(self, discards: Discards, now_us: int) -> None:
        """Logs up to format 4 interleave the pairs of a program's live run and of its revoked runs."""
        heralds = map(read_herald, discards.heralds.tolist())
        for herald, outcome in zip(heralds, discards.outcomes.tolist(), strict=True):
            if (program := self.live_runs.get(herald.run)) is not None:
                program.history.add_final_pair(herald, program.record.epoch, outcome, now_us)
            elif (program := self.runs.get(herald.run)) is not None:
                program.add_revoked_herald(herald, now_us)

    def _list_epochs(self) -> Table:
        return np.array([program.record.epoch for program in self.live_runs.values()], np.int64)

    def _backdate_revoked_heralds(self, heralds: Rows) -> Rows:
        """List in bulk the heralds that were in a backlog when their run was revoked, and return the others."""
        runs = [run for run in set(heralds["run"].tolist()) - self.live_runs.keys() if run in self.runs]
        run_counts = Counter(self.runs[run] for run in runs)
        for run in runs:
            program = self.runs[run]
            record, is_dated = program.record.runs[run], program.record.history.unconfirmed_count is not None
            if is_dated and record.finalized_us is not None and not record.witnesses and run_counts[program] == 1:
                is_listed = heralds["run"] == run
                listed, heralds = heralds.compress(is_listed), heralds.compress(~is_listed)
                program.history.add_revoked_pairs(listed, record.epoch, record.finalized_us, is_confirmed=True)
        return heralds

    def _take_local_operations(self) -> tuple[Table, Table]:
        """Return the IDs and the finish times of the reported local operations."""
        record = self._record
        runs, counts, offsets_us = np.frombuffer(b"".join(record.local_groups), "<i8").reshape(-1, 3).T
        numbers, times_ns = np.frombuffer(b"".join(record.local_operations), "<i8").reshape(-1, 2).T
        record.local_groups, record.local_operations = [], []
        return (runs << NUMBER_BITS).repeat(counts) | numbers, times_ns + (1000 * offsets_us).repeat(counts)

    def _append_results(self, commits: Commits, joined: Attempts, now_us: int) -> list[Program]:
        live_runs, programs = self._frontier.live_runs, []
        indices, is_remote = find_values(joined.operation_ids, commits.ids)
        epochs = self._list_epochs()
        consumed = self.attempts.consume_attempts(joined.select(indices[is_remote]), live_runs, epochs, now_us)
        numbers = commits.ids & NUMBER_MASK
        states = encode_states(commits.finish_times_us, is_remote, consumed.by_products)
        rows = np.empty(len(numbers), RESULT_ROW)
        rows["number"], rows["frame"], rows["executed_ns"] = numbers, commits.frames, commits.executed_times_ns
        results, rows = rows.tobytes(), np.empty(len(numbers), COMMIT_ROW)
        rows["number"], rows["state"] = numbers, states
        commit_rows, has_declared_times = rows.view(np.uint8).data, commits.declared_times.any()
        run_columns = (commits.ids >> NUMBER_BITS, consumed.remote_runs, consumed.pair_runs)
        ranges = (pairwise(runs.searchsorted(live_runs).tolist()) for runs in run_columns)
        for program, (start, end), remotes, pairs in zip(self.live_runs.values(), *ranges, strict=True):
            if start < end:
                run_rows = commit_rows[COMMIT_ROW.itemsize * start : COMMIT_ROW.itemsize * end]
                program.progress.commits.add_commits(run_rows, numbers[start:end], states[start:end])
                program.history.add_results(
                    results[RESULT_ROW.itemsize * start : RESULT_ROW.itemsize * end],
                    consumed.remotes[REMOTE_ROW.size * remotes[0] : REMOTE_ROW.size * remotes[1]],
                    consumed.hops[HOP_ROW.size * pairs[0] : HOP_ROW.size * pairs[1]],
                    consumed.pairs[PAIR_ROW.size * pairs[0] : PAIR_ROW.size * pairs[1]],
                )
                if consumed.purifications and program.compiled.demand.options.may_purify:
                    first, stop = PAIR_ROW.size * consumed.sacrificed_hops.searchsorted(pairs)
                    program.history.add_purifications(
                        consumed.purifications[PURIFICATION_ROW.size * pairs[0] : PURIFICATION_ROW.size * pairs[1]],
                        consumed.sacrificed_pairs[first:stop],
                    )
                if has_declared_times and (declared_times := commits.declared_times[start:end]).any():
                    program.record.history.declared_times += declared_times.tobytes()
                    if (end_times := commits.end_times[start:end][is_remote[start:end]]).any():
                        program.record.history.end_times += end_times.tobytes()
                    if (swap_times := commits.swap_times[start:end][is_remote[start:end]]).any():
                        program.record.history.swap_times += swap_times.tobytes()
                programs.append(program)
        return programs


def _list_final_pairs(
    programs: list[Program], epochs: Table, slots: Table, heralds: Rows, outcomes: Table, now_us: int
) -> None:
    """Give each of `heralds` to the program and the epoch at its index in `slots`, with one pass over them."""
    order = slots.argsort(kind="stable")
    slots, outcomes = slots[order], outcomes[order]
    rows = pack_pair_rows(heralds.take(order), epochs[slots], now_us, outcomes)
    for start, end in pairwise([*mark_starts(slots).nonzero()[0].tolist(), len(slots)]):
        run_rows = rows[PAIR_ROW.size * start : PAIR_ROW.size * end]
        programs[slots[start]].history.add_final_pairs(run_rows, outcomes[start:end].tolist())
