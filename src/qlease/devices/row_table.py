"""A part's graph with one record per row, so that firing an operation reads one cache line instead of eight."""

from struct import Struct
from typing import Final

import numpy as np

from qlease.model.part_graph import PartGraph

# Operation, rank, kind, roles, the steps to the first two successors, and the remaining path. A step is positive if its
# successor has no other predecessor, negative if it has one, and 0 if there is no such successor.
RECORD: Final = Struct("=6iq")
# Set in the roles of every record that has been filled.
FILLED: Final = 128
# Set if the steps do not describe the row's successors, which are then read from the graph.
IRREGULAR: Final = 256
# Records are filled on first use, in blocks of this many, so that a large program starts in constant time.
BLOCK_LENGTH: Final = 4096


def allocate_records(row_count: int) -> memoryview:
    return np.zeros(row_count * RECORD.size, np.uint8).data


def fill_block(records: memoryview, graph: PartGraph, row: int) -> None:
    """Fill the records of the block that contains `row`."""
    start = row - row % BLOCK_LENGTH
    block = slice(start, start + BLOCK_LENGTH)
    table = np.frombuffer(records, np.int32).reshape(-1, RECORD.size // 4)[block]
    for field, column in enumerate((graph.operations, graph.ranks, graph.kinds)):
        table[:, field] = np.frombuffer(column, np.int32)[block]
    table.view(np.int64)[:, 3] = np.frombuffer(graph.remaining_path_ns, np.int64)[block]
    starts = np.frombuffer(graph.successor_starts, np.int32)[start : start + BLOCK_LENGTH + 1]
    # Every row has a successor, if only in the next execution.
    edges = np.stack((starts[:-1], starts[1:] - 1))
    extra_counts = edges[1] - edges[0]
    steps = np.frombuffer(graph.successor_steps, np.int32).take(edges)
    targets = steps + np.arange(start, start + len(table))
    counts = np.frombuffer(graph.predecessor_counts, np.int32).take(targets, mode="wrap")
    steps[1] *= extra_counts
    table[:, 4:6] = np.where(counts > 1, -steps, steps).T
    is_irregular = (extra_counts > 1) | (counts[0] > 2) | (counts[1] > 2)
    table[:, 3] = np.frombuffer(graph.roles, np.uint8)[block] + np.where(is_irregular, FILLED | IRREGULAR, FILLED)
