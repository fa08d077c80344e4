"""Which operations of one program are committed.

An operation's *state* is 0 until it commits. It then holds the finish time in microseconds above `FINISH_TIME_SHIFT`,
`COMMITTED_FLAG`, and for a remote operation the Pauli by-product of its measured bits.
"""

from functools import cached_property
from typing import Final

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.state.commit_table import CommitTable
from qlease.ledger.state.records import ProgressRecord
from qlease.ledger.tables import Mask, Table
from qlease.model.circuit import view_int32
from qlease.model.graph import add_predecessors
from qlease.model.program import CompiledProgram

FINISH_TIME_SHIFT: Final = 3
COMMITTED_FLAG: Final = 4
_SCAN_CHUNK_SIZE: Final = 4096


def encode_states(finish_times_us: Table, is_remote: Mask, by_products: Table) -> Table:
    """Return the states of committed operations. `by_products` has a row for each remote one."""
    states = finish_times_us << FINISH_TIME_SHIFT | COMMITTED_FLAG
    states[is_remote] |= by_products
    return states


class Progress:
    """A view of a `ProgressRecord`, to whose `commits` the shard's join adds."""

    def __init__(self, record: ProgressRecord, program: CompiledProgram, execution_count: int) -> None:
        self._record = record
        self.graph = program.graph
        self.operation_count = program.circuit.operation_count
        self.total_count = self.operation_count * execution_count
        self.successor_starts = view_int32(program.graph.successor_starts)
        self.successor_steps = view_int32(program.graph.successor_steps)
        self.commits = CommitTable(record, self.total_count)
        self.states = self.commits.states
        self._first_uncommitted_rank = 0

    @cached_property
    def predecessor_columns(self) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """`ProgramGraph.predecessor_starts` and `ProgramGraph.predecessor_steps`."""
        graph = add_predecessors(self.graph)
        return view_int32(graph.predecessor_starts), view_int32(graph.predecessor_steps)

    def grow(self, execution_count: int) -> None:
        """Add executions. The program must have no run."""
        self.total_count = self.operation_count * execution_count
        self.commits.grow(self.total_count)
        self.commits.share_columns(self._record)
        self.states = self.commits.states

    def pack_commits(self) -> bytes:
        """Return one bit for each operation, set if it is committed, or nothing if none is."""
        return np.packbits(self.states != 0).tobytes() if self._record.committed_count else b""

    def count_remote_ranks(self, rank_limit: int) -> int:
        """Return the number of remote operations whose rank is below `rank_limit`."""
        remote_counts = memoryview(self.graph.rank_remote_counts).cast("i")
        executions, rank = divmod(rank_limit, self.operation_count)
        return executions * remote_counts[-1] + remote_counts[rank]

    def find_first_uncommitted_rank(self) -> int:
        """Return the lowest rank that a new run would execute, or `committed_count` without `rank_operations`."""
        operations, committed_count = view_int32(self.graph.rank_operations), self._record.committed_count
        if not len(operations) or committed_count == self.total_count:
            return committed_count
        # Commits are final, so each call continues the scan of the previous one.
        while (start := self._first_uncommitted_rank) < committed_count:
            ranks = np.arange(start, min(start + _SCAN_CHUNK_SIZE, committed_count))
            offsets = ranks % self.operation_count
            uncommitted_ranks = ranks[self.states[ranks - offsets + operations[offsets]] == 0]
            if len(uncommitted_ranks):
                self._first_uncommitted_rank = int(uncommitted_ranks[0])
                break
            self._first_uncommitted_rank += len(ranks)
        return self._first_uncommitted_rank

    def compute_remaining_path_fraction(self, rank: int | None = None) -> float:
        """Return the share of all executions' critical path from `rank` on, by default the first uncommitted one."""
        rank = self.find_first_uncommitted_rank() if rank is None else rank
        execution_path_ns = self.get_path_ns(0)
        done_path_ns = execution_path_ns - self.get_path_ns(rank)
        return 1 - done_path_ns / max(execution_path_ns * (self.total_count // self.operation_count), 1)

    def get_path_ns(self, rank: int) -> int:
        """Return the remaining path at `rank`, less one execution's critical path for each earlier execution."""
        paths_ns = memoryview(self.graph.rank_path_ns).cast("q")
        executions, rank = divmod(rank, self.operation_count)
        return paths_ns[rank] - executions * paths_ns[0]
