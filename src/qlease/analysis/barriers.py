"""The barriers between the executions of a record.

A record does not say whether its program had barriers. If no execution started before the previous one had finished,
they are assumed, because that order held in the run.
"""

from typing import NamedTuple

import numpy as np

from qlease.analysis.columns import Integers, ResultColumns, reduce_by_row


class Barriers(NamedTuple):
    """`stages` has the number of barriers before each row. Edges are arrays of the source rows and the target rows.

    `first_rows` directly follow a barrier.
    """

    stages: Integers
    first_rows: Integers

    def remove_crossing_edges(self, edges: Integers) -> Integers:
        return edges[:, self.stages[edges[0]] == self.stages[edges[1]]]

    def list_last_edges(self, results: ResultColumns) -> Integers:
        """Return an edge to each of `first_rows` from the row that finished last before its barrier."""
        order = np.lexsort((results.executed_s, results.finished_s, self.stages))
        latest_rows = order[np.flatnonzero(np.diff(self.stages[order]))]
        return np.array([latest_rows[self.stages[self.first_rows] - 1], self.first_rows])


def find_barriers(results: ResultColumns, edges: Integers) -> Barriers:
    """Return a barrier after each execution but the last, or none if any two overlap."""
    executions, stages = np.unique(results.executions, return_inverse=True)
    starts_s = reduce_by_row(np.fmin, stages, results.started_s, len(executions))
    if (starts_s[1:] <= reduce_by_row(np.fmax, stages, results.finished_s, len(executions))[:-1]).any():
        stages = np.zeros_like(stages)
    targets = edges[1, stages[edges[0]] == stages[edges[1]]]
    return Barriers(stages, np.setdiff1d(np.flatnonzero(stages), targets))
