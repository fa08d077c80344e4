"""The states of a program's committed operations, by number and in the order of their commits.

A state never changes, so the rows in commit order only grow. A snapshot therefore refers to those that exist, and a
storage thread writes them while later ones are added.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import DTypeLike, NDArray

from qlease.ledger.memory import PROCESS_MEMORY
from qlease.ledger.state.records import ProgressRecord
from qlease.ledger.tables import Table

COMMIT_ROW: Final = np.dtype([("number", "<i4"), ("state", "<i8")])
# `_update_states` takes about 50 us for this many.
_MAX_UNAPPLIED_BYTES: Final = 128 << 10


class CommitTable:
    """Takes over the columns of `record`. They take no memory or time until they are written."""

    def __init__(self, record: ProgressRecord, total_count: int) -> None:
        if isinstance(record.commits.obj, np.ndarray):
            self.states, self._bytes = np.frombuffer(record.states, np.int64), record.commits
            self._size = self._applied_size = COMMIT_ROW.itemsize * record.committed_count
            return
        # A decoded record points into its snapshot, which has no rows of a program that has stopped executing.
        self._allocate_columns(total_count)
        self.append_rows(record.commits)
        self.share_columns(record)

    def grow(self, total_count: int) -> None:
        """Copy the rows to larger columns. A snapshot that is being written keeps the old ones."""
        rows = self._bytes[: self._size]
        self._allocate_columns(total_count)
        self.append_rows(rows)

    def _allocate_columns(self, total_count: int) -> None:
        self.states, self._size, self._applied_size = _allocate_column(total_count, np.int64), 0, 0
        self._bytes = _allocate_column(total_count * COMMIT_ROW.itemsize, np.uint8).data

    def add_commits(self, rows: memoryview, numbers: Table, states: Table) -> None:
        """`numbers` and `states` are the columns of `rows`."""
        self._bytes[self._size : self._size + len(rows)], self.states[numbers] = rows, states
        self._size = self._applied_size = self._size + len(rows)

    def append_rows(self, rows: memoryview) -> None:
        """`states` may lack `rows` until `share_columns`. A follower needs it only if it starts to apply entries."""
        self._bytes[self._size : self._size + len(rows)] = rows
        self._size += len(rows)
        if self._size - self._applied_size > _MAX_UNAPPLIED_BYTES:
            self._update_states()

    def _update_states(self) -> None:
        rows = np.frombuffer(self._bytes[self._applied_size : self._size], COMMIT_ROW)
        self.states[rows["number"]], self._applied_size = rows["state"], self._size

    def share_columns(self, record: ProgressRecord) -> None:
        self._update_states()
        record.states, record.commits = self.states.data.cast("B"), self._bytes


def _allocate_column(count: int, dtype: DTypeLike) -> NDArray[Any]:
    buffer = PROCESS_MEMORY.map_overflow(count * np.dtype(dtype).itemsize)
    return np.zeros(count, dtype) if buffer is None else np.frombuffer(buffer, dtype)


def encode_commits(states: Table) -> memoryview:
    """Return the rows of the nonzero `states`, by number."""
    rows = np.zeros(np.count_nonzero(states), COMMIT_ROW)
    rows["number"], rows["state"] = np.flatnonzero(states), states[states != 0]
    return memoryview(rows.tobytes())


def get_commit_rows(record: ProgressRecord) -> memoryview:
    return record.commits[: COMMIT_ROW.itemsize * record.committed_count]
