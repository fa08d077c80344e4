"""Commits the operations of all live runs of a shard in dependency order, a batch at a time.

An operation's ID is `run << NUMBER_BITS | number`. Every edge leads to a higher number, so ascending IDs are a
dependency order. A reported operation looks up its predecessors, so no step takes time in proportion to a program's
size, and the only state of an uncommitted operation is its row in the table of waiting ones.
"""

from collections.abc import Iterable
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.state.progress import FINISH_TIME_SHIFT, Progress
from qlease.ledger.state.records import JoinRecord
from qlease.ledger.tables import Mask, Table, expand_ranges, find_values, mark_starts
from qlease.protocol.reports import NUMBER_BITS

NUMBER_MASK: Final = (1 << NUMBER_BITS) - 1
_INFINITY: Final = np.iinfo(np.int64).max


class Commits(NamedTuple):
    """Newly committed operations. `frames` has the OR of each one's reported frame values.

    `declared_times` has a `DECLARED_TIMES_ROW` for each, with the later end's times. It is 0 if none was reported.
    So are `end_times` and `swap_times`, which have an `END_TIMES_ROW` and a `SWAP_TIMES_ROW` for each.
    """

    ids: Table
    finish_times_us: Table
    executed_times_ns: Table
    frames: Table
    declared_times: Table
    end_times: Table
    swap_times: Table


class _PendingValues:
    """Rows of an uncommitted operation's ID and `value_count` values. `merge` combines the rows of one operation."""

    def __init__(self, rows: bytes, value_count: int, merge: np.ufunc) -> None:
        self.rows: Table = np.frombuffer(rows, np.int64).reshape(-1, 1 + value_count)
        self._merge = merge

    def remove_run(self, run: int) -> None:
        if len(self.rows):
            self.rows = self.rows.compress(self.rows[:, 0] >> NUMBER_BITS != run, axis=0)

    def take_values(self, committed_ids: Table, new_rows: list[bytes], live_runs: Table) -> Table:
        """Move `new_rows` into the table, then remove and return the values of the ascending `committed_ids`."""
        column_count = self.rows.shape[1]
        values = np.zeros((len(committed_ids), column_count - 1), np.int64)
        if new_rows:
            rows = np.frombuffer(b"".join(new_rows), "<i8").reshape(-1, column_count)
            new_rows.clear()
            is_live = find_values(live_runs, rows[:, 0] >> NUMBER_BITS)[1]
            self.rows = np.concatenate((self.rows, rows.compress(is_live, axis=0)))
        if len(self.rows):
            indices, is_committed = find_values(committed_ids, self.rows[:, 0])
            self._merge.at(values, indices[is_committed], self.rows[is_committed, 1:])
            self.rows = self.rows.compress(~is_committed, axis=0)
        return values


class Frontier:
    """`live_runs` is ascending, and ends with a number above every run.

    The waiting operations are reported and not committed: rows of ID, finish time and executed time, by ascending ID.
    The frames are rows of ID and value, for operations that are not committed.
    """

    def __init__(self, record: JoinRecord) -> None:
        self._record = record
        self._programs: dict[int, Progress] = {}
        self._waiting: Table = np.frombuffer(record.waiting, np.int64).reshape(-1, 3)
        self._frames = _PendingValues(record.frames, 1, np.bitwise_or)
        self._declared_times = _PendingValues(record.declared_rows, 2, np.maximum)
        self._end_times = _PendingValues(record.end_time_rows, 2, np.maximum)
        self._swap_times = _PendingValues(record.swap_time_rows, 1, np.maximum)
        self._index_runs()

    def update_record(self) -> None:
        self._record.waiting, self._record.frames = self._waiting.tobytes(), self._frames.rows.tobytes()
        self._record.declared_rows = self._declared_times.rows.tobytes()
        self._record.end_time_rows = self._end_times.rows.tobytes()
        self._record.swap_time_rows = self._swap_times.rows.tobytes()

    def add_run(self, run: int, progress: Progress) -> None:
        """`run` must be above the other live runs."""
        self._programs[run] = progress
        self._index_runs()

    def remove_run(self, run: int) -> None:
        del self._programs[run]
        self._waiting = self._waiting.compress(self._waiting[:, 0] >> NUMBER_BITS != run, axis=0)
        self._frames.remove_run(run)
        self._declared_times.remove_run(run)
        self._end_times.remove_run(run)
        self._swap_times.remove_run(run)
        self._index_runs()

    def commit_operations(self, ids: Table, finish_times_us: Table, executed_times_ns: Table) -> tuple[Mask, Commits]:
        """Take reports of operations, and commit each reported operation whose predecessors are committed by then.

        Return which reports are the first of an operation in a live run, and the commits by ascending ID. A finish time
        is raised to those of the predecessors. The caller must add the commits to `Progress.commits`.
        """
        old_count = len(self._waiting)
        rows = np.empty((old_count + len(ids), 3), np.int64)
        rows[:old_count] = self._waiting
        rows[old_count:, 0], rows[old_count:, 1], rows[old_count:, 2] = ids, finish_times_us, executed_times_ns
        order = rows[:, 0].argsort(kind="stable")
        sorted_ids = rows[:, 0][order]
        slots, is_live = find_values(self.live_runs, sorted_ids >> NUMBER_BITS)
        is_kept = is_live & mark_starts(sorted_ids)
        order, slots = order[is_kept], slots[is_kept]
        # The waiting operations of a run without news stay as they are.
        has_news = np.zeros(len(self.live_runs), np.bool_)
        has_news[slots[order >= old_count]] = True
        (candidates,) = has_news[slots].nonzero()
        times_us, is_repeated = self._compute_commit_times(rows.take(order[candidates], axis=0), slots[candidates])
        is_committed = times_us != _INFINITY
        committed = rows.take(order[candidates[is_committed]], axis=0)
        is_first = np.zeros(len(rows), np.bool_)
        is_first[order[candidates[~is_repeated]]] = True
        is_waiting = np.ones(len(order), np.bool_)
        is_waiting[candidates[is_committed | is_repeated]] = False
        self._waiting = rows.take(order[is_waiting], axis=0)
        committed_ids, record = committed[:, 0], self._record
        frames = self._frames.take_values(committed_ids, record.new_frames, self.live_runs)[:, 0]
        declared_times = self._declared_times.take_values(committed_ids, record.new_declared_rows, self.live_runs)
        end_times = self._end_times.take_values(committed_ids, record.new_end_time_rows, self.live_runs)
        swap_times = self._swap_times.take_values(committed_ids, record.new_swap_time_rows, self.live_runs)
        values = (frames, declared_times, end_times, swap_times)
        commits = Commits(committed_ids, times_us[is_committed], committed[:, 2], *values)
        return is_first[old_count:], commits

    def _index_runs(self) -> None:
        self.live_runs: Table = np.array([*self._programs, _INFINITY])
        self._operation_counts = np.array([progress.operation_count for progress in self._programs.values()], np.int64)

    def _compute_commit_times(self, rows: Table, slots: Table) -> tuple[Table, Mask]:
        """Return the finish time of each of the waiting `rows`, or infinity if it does not commit now.

        Also return which of them were committed before. `slots` indexes `live_runs`.
        """
        if not len(rows):
            return np.empty(0, np.int64), np.empty(0, np.bool_)
        ids, all_programs = rows[:, 0], list(self._programs.values())
        numbers, (firsts,) = ids & NUMBER_MASK, mark_starts(slots).nonzero()
        programs = [all_programs[slot] for slot in slots[firsts].tolist()]
        states = [progress.states for progress in programs]
        start_columns, step_columns = zip(*(progress.predecessor_columns for progress in programs), strict=True)
        is_repeated = gather_values(states, numbers, firsts) != 0
        operations = (numbers % self._operation_counts[slots]).repeat(2)
        operations[1::2] += 1
        starts, ends = gather_values(start_columns, operations, 2 * firsts).astype(np.int64).reshape(-1, 2).T
        edge_counts = ends - starts
        targets = np.arange(len(ids)).repeat(edge_counts)
        steps = gather_values(step_columns, expand_ranges(starts, edge_counts), targets.searchsorted(firsts))
        # The edges into the first execution wrap around from one that does not exist.
        has_source = steps <= numbers[targets]
        targets = targets[has_source]
        source_ids = ids[targets] - steps[has_source]
        source_states = gather_values(states, source_ids & NUMBER_MASK, targets.searchsorted(firsts))
        sources, is_inner = find_values(ids, source_ids)
        is_inner &= source_states == 0
        source_times_us = np.where(source_states == 0, _INFINITY, source_states >> FINISH_TIME_SHIFT)
        times_us = np.where(is_repeated, _INFINITY, rows[:, 1])
        np.maximum.at(times_us, targets[~is_inner], source_times_us[~is_inner])
        _propagate_maxima(times_us, sources[is_inner], targets[is_inner])
        return times_us, is_repeated


def gather_values(columns: Iterable[NDArray[Any]], indices: Table, firsts: Table) -> NDArray[Any]:
    """Return the values at `indices`, of which those from each of `firsts` on refer to the next of `columns`."""
    starts = firsts.tolist()
    ranges = zip(columns, starts, [*starts[1:], len(indices)], strict=True)
    return np.concatenate([column[indices[start:end]] for column, start, end in ranges])


def _propagate_maxima(values: Table, sources: Table, targets: Table) -> None:
    """Raise each value to those of its ancestors. `targets` must be ascending, and above their `sources`.

    One scalar pass costs the same at any depth, whereas a NumPy call per level would be slow on a long chain.
    """
    maxima = values.data
    for source, target in zip(sources.data, targets.data, strict=True):
        if (value := maxima[source]) > maxima[target]:
            maxima[target] = value
