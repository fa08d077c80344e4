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


class CommitTable:
    """Takes over the columns of `record`. They take no memory or time until they are written."""

    def __init__(self, record: ProgressRecord, total_count: int) -> None:
        self._row_count = record.committed_count
        if isinstance(record.commits.obj, np.ndarray):
            self.states = np.frombuffer(record.states, np.int64)
            self._rows = np.frombuffer(record.commits, COMMIT_ROW)
            return
        # A decoded record points into its snapshot, which has no rows of a program that has stopped executing.
        self.states, self._rows = _allocate_column(total_count, np.int64), _allocate_column(total_count, COMMIT_ROW)
        rows, self._row_count = np.frombuffer(record.commits, COMMIT_ROW), 0
        self.add_commits(rows["number"], rows["state"])
        self.share_columns(record)

    def add_commits(self, numbers: Table, states: Table) -> None:
        rows = self._rows[self._row_count : self._row_count + len(numbers)]
        rows["number"], rows["state"], self.states[numbers] = numbers, states, states
        self._row_count += len(numbers)

    def share_columns(self, record: ProgressRecord) -> None:
        record.states, record.commits = self.states.data.cast("B"), self._rows.view(np.uint8).data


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
