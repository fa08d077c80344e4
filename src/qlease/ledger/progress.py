"""Commits a program's operations in dependency order."""

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.records import ProgressRecord
from qlease.model.circuit import view_int32
from qlease.model.graph import EVERY_PART, ProgramGraph
from qlease.model.program import CompiledProgram


def _list_edges(graph: ProgramGraph) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    edge_counts = np.diff(view_int32(graph.successor_starts))
    sources = np.repeat(np.arange(len(edge_counts)), edge_counts)
    return sources, sources + view_int32(graph.successor_steps)


def create_progress_record(program: CompiledProgram) -> ProgressRecord:
    count = program.circuit.operation_count
    in_execution, from_previous = np.bincount(_list_edges(program.graph)[1], minlength=2 * count).reshape(2, count)
    pending_counts = np.tile((1 + 2 * (in_execution + from_previous)).astype(np.int32), program.executions)
    pending_counts[:count] = 1 + 2 * in_execution
    return ProgressRecord(bytearray(pending_counts), bytearray(8 * len(pending_counts)))


class Progress:
    """The committed frontier. `newly_committed` lists the reported operations whose predecessors are committed."""

    def __init__(self, record: ProgressRecord, program: CompiledProgram) -> None:
        self._record = record
        self._program = program
        self._operation_count = program.circuit.operation_count
        self._pending_counts = memoryview(record.pending_counts).cast("i")
        self._finish_times = memoryview(record.finish_times).cast("q")
        self._successor_starts = memoryview(program.graph.successor_starts).cast("i")
        self._successor_steps = memoryview(program.graph.successor_steps).cast("i")
        self.total_count = len(self._pending_counts)
        self.newly_committed: list[int] = []

    def report(self, number: int, finished_us: int) -> bool:
        """Record that an operation finished, and return whether that is new. It commits once its predecessors have."""
        pending_count = self._pending_counts[number]
        if not pending_count & 1:
            return False
        self._pending_counts[number] = pending_count - 1
        if self._finish_times[number] < finished_us:
            self._finish_times[number] = finished_us
        if pending_count == 1:
            self.newly_committed.append(number)
        return True

    def take_committed(self) -> list[int]:
        """Return `newly_committed` followed by the successors that it completes, in dependency order.

        A finish time is raised to those of the predecessors, because they come from different clocks.
        """
        committed, self.newly_committed = self.newly_committed, []
        pending_counts, finish_times = self._pending_counts, self._finish_times
        starts, steps = self._successor_starts, self._successor_steps
        operation_count, total_count = self._operation_count, self.total_count
        for number in committed:
            finished_us = finish_times[number]
            operation = number % operation_count
            edge, end = starts[operation], starts[operation + 1]
            while edge < end:
                successor = number + steps[edge]
                edge += 1
                if successor < total_count:
                    if finish_times[successor] < finished_us:
                        finish_times[successor] = finished_us
                    pending_counts[successor] = remaining_count = pending_counts[successor] - 2
                    if not remaining_count:
                        committed.append(successor)
        return committed

    def discard_reports(self) -> None:
        """Forget the reports of operations that are not committed."""
        pending_counts = np.asarray(self._pending_counts)
        pending_counts |= pending_counts > 0

    def list_arrivals(self) -> list[list[int]]:
        """Return, for each part, the target of every edge from a committed operation to one that is not."""
        count, graph = self._operation_count, self._program.graph
        is_open = np.asarray(self._pending_counts) > 0
        first_execution = int(is_open.argmax()) // count - 1
        last_execution = (self.total_count - 1 - int(is_open[::-1].argmin())) // count
        if not self._record.committed_count:
            last_execution = -1
        bases = count * np.arange(first_execution, last_execution + 1)[:, None]
        sources, targets = (bases + column for column in _list_edges(graph))
        # The first execution follows an imaginary one that is committed.
        is_arrival = (targets >= 0) & (targets < self.total_count) & ((sources < 0) | ~is_open[sources])
        is_arrival[is_arrival] = is_open[targets[is_arrival]]
        parts = np.broadcast_to(view_int32(graph.successor_parts), targets.shape)[is_arrival]
        targets = targets[is_arrival]
        return [targets[(parts == part) | (parts == EVERY_PART)].tolist() for part in range(len(graph.parts))]

    def count_remote_ranks(self, rank_limit: int) -> int:
        """Return the number of remote operations whose rank is below `rank_limit`."""
        remote_counts = memoryview(self._program.graph.rank_remote_counts).cast("i")
        executions, rank = divmod(rank_limit, self._operation_count)
        return executions * remote_counts[-1] + remote_counts[rank]

    def get_path_ns(self, rank: int) -> int:
        """Return the remaining path at `rank`, less one execution's critical path for each earlier execution."""
        paths_ns = memoryview(self._program.graph.rank_path_ns).cast("q")
        executions, rank = divmod(rank, self._operation_count)
        return paths_ns[rank] - executions * paths_ns[0]
