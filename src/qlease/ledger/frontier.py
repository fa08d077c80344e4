"""Commits the operations of all live runs of a shard in dependency order, a batch at a time.

An operation's ID is `run << NUMBER_BITS | number`. Every edge leads to a higher number, so ascending IDs are a
dependency order.
"""

from typing import Final
from weakref import WeakKeyDictionary

import numpy as np

from qlease.ledger.progress import Progress
from qlease.ledger.tables import Mask, Table, expand_ranges, find_values
from qlease.model.reports import NUMBER_BITS

NUMBER_MASK: Final = (1 << NUMBER_BITS) - 1
_INFINITY: Final = np.iinfo(np.int64).max


class _Arena:
    """The arrays of many programs end to end, so that one NumPy call serves them all. Space is never reused.

    `bases` has, for each program in it, the index of its first number and of its first operation.
    """

    def __init__(self, number_count: int, operation_count: int, edge_count: int) -> None:
        self.pending_counts = np.empty(number_count, np.int32)
        self.finish_times = np.empty(number_count, np.int64)
        self.successor_starts = np.empty(operation_count, np.int32)
        self.successor_steps = np.empty(edge_count, np.int32)
        self.bases: WeakKeyDictionary[Progress, tuple[int, int]] = WeakKeyDictionary()
        self._capacity = np.array([number_count, operation_count, edge_count])
        self._used = np.zeros(3, np.int64)

    def add_program(self, progress: Progress) -> bool:
        """Move the state of `progress` here, and return False if it does not fit."""
        ends = self._used + _get_sizes(progress)
        if (ends > self._capacity).any():
            return False
        numbers, operations, edges = map(slice, self._used.tolist(), ends.tolist())
        progress.move_state(self.pending_counts[numbers], self.finish_times[numbers])
        self.successor_starts[operations] = progress.successor_starts + edges.start
        self.successor_steps[edges] = progress.successor_steps
        self.bases[progress], self._used = (numbers.start, operations.start), ends
        return True


def _get_sizes(progress: Progress) -> tuple[int, int, int]:
    return progress.total_count, len(progress.successor_starts), len(progress.successor_steps)


class Frontier:
    """`live_runs` is ascending, and ends with a number above every run."""

    def __init__(self) -> None:
        self._programs: dict[int, Progress] = {}
        self._arena = _Arena(0, 0, 0)
        self._waiting_ids: Table = np.empty(0, np.int64)
        self._index_runs()

    def add_run(self, run: int, progress: Progress) -> None:
        """`run` must be above the other live runs."""
        self._programs[run] = progress
        if progress not in self._arena.bases and not self._arena.add_program(progress):
            sizes = np.sum([_get_sizes(other) for other in self._programs.values()], axis=0)
            self._arena = _Arena(*(2 * sizes).tolist())
            for other in self._programs.values():
                self._arena.add_program(other)
        self._waiting_ids = np.concatenate((self._waiting_ids, run << NUMBER_BITS | progress.list_waiting_numbers()))
        self._index_runs()

    def remove_run(self, run: int) -> None:
        del self._programs[run]
        self._waiting_ids = self._waiting_ids[self._waiting_ids >> NUMBER_BITS != run]
        self._index_runs()

    def report_operations(self, operation_ids: Table, finish_times: Table) -> Mask:
        """Record that operations finished. Return which reports are the first of an operation in a live run."""
        arena, order = self._arena, operation_ids.argsort(kind="stable")
        sorted_ids = operation_ids[order]
        slots, is_candidate = find_values(self.live_runs, sorted_ids >> NUMBER_BITS)
        is_candidate[1:] &= sorted_ids[1:] != sorted_ids[:-1]
        indices = (self._layouts[0][slots] + (sorted_ids & NUMBER_MASK))[is_candidate]
        is_unreported = arena.pending_counts[indices] & 1 == 1
        indices, accepted = indices[is_unreported], order[is_candidate][is_unreported]
        arena.pending_counts[indices] -= 1
        arena.finish_times[indices] = np.maximum(arena.finish_times[indices], finish_times[accepted])
        self._waiting_ids = np.concatenate((self._waiting_ids, operation_ids[accepted]))
        is_first = np.zeros(len(order), np.bool_)
        is_first[accepted] = True
        return is_first

    def commit_operations(self) -> Table:
        """Commit each reported operation whose predecessors are committed by then, and return their ascending IDs.

        A finish time is raised to those of the predecessors, because they come from different clocks.
        """
        arena, ids = self._arena, np.sort(self._waiting_ids, kind="stable")
        indices, sources, steps = self._list_edges(ids)
        successors = indices[sources] + steps
        is_inner = arena.pending_counts[successors] & 1 == 0
        inner_sources = sources[is_inner]
        inner_targets = ids.searchsorted(ids[inner_sources] + steps[is_inner])
        is_blocked = arena.pending_counts[indices] != 2 * np.bincount(inner_targets, minlength=len(ids))
        times = np.where(is_blocked, _INFINITY, arena.finish_times[indices])
        _propagate_maxima(times, inner_sources, inner_targets)
        is_committed: Mask = times != _INFINITY
        is_released = is_committed[sources]
        successors = successors[is_released]
        np.subtract.at(arena.pending_counts, successors, np.int32(2))
        np.maximum.at(arena.finish_times, successors, times[sources[is_released]])
        self._waiting_ids = ids[~is_committed]
        return ids[is_committed]

    def _index_runs(self) -> None:
        self.live_runs: Table = np.array([*self._programs, _INFINITY])
        layouts = [
            (*self._arena.bases[item], item.operation_count, item.total_count) for item in self._programs.values()
        ]
        self._layouts = np.array([*layouts, (0, 0, 1, 0)]).T.copy()

    def _list_edges(self, ids: Table) -> tuple[Table, Table, Table]:
        """Return the arena index of each ID, and for each edge from one of them its index in `ids` and its step."""
        arena, numbers = self._arena, ids & NUMBER_MASK
        layouts = self._layouts.take(self.live_runs.searchsorted(ids >> NUMBER_BITS), axis=1)
        number_bases, operation_bases, operation_counts, total_counts = layouts
        operations = operation_bases + numbers % operation_counts
        starts = arena.successor_starts[operations].astype(np.int64)
        edge_counts = arena.successor_starts[operations + 1] - starts
        sources = np.arange(len(ids)).repeat(edge_counts)
        steps = arena.successor_steps[expand_ranges(starts, edge_counts)].astype(np.int64)
        # The edges of the last execution wrap around to one that does not exist.
        has_target = steps < (total_counts - numbers)[sources]
        return number_bases + numbers, sources[has_target], steps[has_target]


def _propagate_maxima(values: Table, sources: Table, targets: Table) -> None:
    """Raise each value to those of its ancestors. `sources` must be ascending, and below their `targets`.

    One scalar pass costs the same at any depth, whereas a NumPy call per level would be slow on a long chain.
    """
    maxima = values.data
    for source, target in zip(sources.data, targets.data, strict=True):
        if (value := maxima[source]) > maxima[target]:
            maxima[target] = value
