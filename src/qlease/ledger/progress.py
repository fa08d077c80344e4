"""Which operations of one program are reported and committed."""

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
    return ProgressRecord(pending_counts.data.cast("B"), memoryview(bytes(8 * len(pending_counts))))


class Progress:
    """A view of a `ProgressRecord`. While the program has a run, the shard's `Frontier` advances it."""

    def __init__(self, record: ProgressRecord, program: CompiledProgram) -> None:
        self._record = record
        self._program = program
        self.operation_count = program.circuit.operation_count
        self.successor_starts = view_int32(program.graph.successor_starts)
        self.successor_steps = view_int32(program.graph.successor_steps)
        self.total_count = len(record.pending_counts) // 4
        # A decoded record points into its snapshot.
        self.move_state(np.empty(self.total_count, np.int32), np.empty(self.total_count, np.int64))

    def move_state(self, pending_counts: NDArray[np.int32], finish_times: NDArray[np.int64]) -> None:
        """Copy the record's columns into these arrays, and make it refer to them."""
        record = self._record
        pending_counts[:] = np.frombuffer(record.pending_counts, np.int32)
        finish_times[:] = np.frombuffer(record.finish_times, np.int64)
        record.pending_counts, record.finish_times = pending_counts.data.cast("B"), finish_times.data.cast("B")
        self._pending_counts = pending_counts

    def list_waiting_numbers(self) -> NDArray[np.int64]:
        """Return the operations that are reported and not committed."""
        return np.flatnonzero((self._pending_counts > 0) & (self._pending_counts & 1 == 0))

    def discard_reports(self) -> None:
        """Forget the reports of operations that are not committed."""
        self._pending_counts |= self._pending_counts > 0

    def list_arrivals(self) -> list[list[int]]:
        """Return, for each part, the target of every edge from a committed operation to one that is not."""
        count, graph = self.operation_count, self._program.graph
        is_open = self._pending_counts > 0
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
        executions, rank = divmod(rank_limit, self.operation_count)
        return executions * remote_counts[-1] + remote_counts[rank]

    def get_path_ns(self, rank: int) -> int:
        """Return the remaining path at `rank`, less one execution's critical path for each earlier execution."""
        paths_ns = memoryview(self._program.graph.rank_path_ns).cast("q")
        executions, rank = divmod(rank, self.operation_count)
        return paths_ns[rank] - executions * paths_ns[0]
