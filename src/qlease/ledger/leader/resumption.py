"""Where a run starts in its program's graph. Only a leader needs this, for the plans that it sends to workers."""

from typing import Final

import numpy as np

from qlease.ledger.state.progress import FINISH_TIME_SHIFT, Progress
from qlease.ledger.state.records import LiveProgramRecord
from qlease.ledger.tables import Table, expand_ranges
from qlease.model.circuit import view_int32
from qlease.model.graph import EVERY_PART

# Scanning this many operations takes about 2 ms.
CHUNK_OPERATION_COUNT: Final = 1 << 15


class StartingPoint:
    """Finds the edges from the operations that were committed before `record.run` to the others, a chunk at a time.

    The first execution follows an imaginary one that is committed, whose operations have negative numbers.
    `first_execution` and `committed` are as in `RunPlan`.
    """

    def __init__(self, record: LiveProgramRecord, progress: Progress) -> None:
        self._progress = progress
        count = progress.operation_count
        # Indexed by number, so that the imaginary execution is at the end, where negative indices find it.
        self._is_committed = np.zeros(progress.total_count + count, np.bool_)
        self._is_committed[-count:] = True
        self.first_execution = self._end = 0
        if bitmap := record.initial_commits:
            bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), count=progress.total_count).view(np.bool_)
            self._is_committed[:-count] = bits
            self.first_execution = int(bits.argmin()) // count
            bitmap = bitmap.rstrip(b"\0")
            self._end = 8 * len(bitmap) + 1 - (bitmap[-1] & -bitmap[-1]).bit_length()
        self._next_number = (self.first_execution - 1) * count
        self._arrivals: list[Table] = []
        self.committed = bytearray()
        self.scan_chunk()

    @property
    def is_complete(self) -> bool:
        return self._next_number >= self._end

    def scan_chunk(self) -> bool:
        """Scan the next operations, and return whether they were the last."""
        progress, start = self._progress, self._next_number
        self._next_number = min(start + CHUNK_OPERATION_COUNT, self._end)
        numbers = np.arange(start, self._next_number)
        is_committed = self._is_committed[numbers]
        is_listed = numbers >= self.first_execution * progress.operation_count
        flags = progress.states[numbers[is_listed]].astype(np.uint8) % (1 << FINISH_TIME_SHIFT)
        self.committed += (flags * is_committed[is_listed]).tobytes()
        numbers = numbers[is_committed]
        operations = numbers % progress.operation_count
        starts = progress.successor_starts[operations].astype(np.int64)
        edge_counts = progress.successor_starts[operations + 1] - starts
        edges = expand_ranges(starts, edge_counts)
        targets = numbers.repeat(edge_counts) + progress.successor_steps[edges]
        # The edges of the last execution wrap around to the imaginary one.
        is_arrival = ~self._is_committed[targets]
        parts = view_int32(progress.graph.successor_parts)[edges[is_arrival]]
        self._arrivals.append(np.stack((targets[is_arrival], parts)))
        if self.is_complete:
            self._arrivals, self._is_committed = [np.hstack(self._arrivals)], np.empty(0, np.bool_)
        return self.is_complete

    def list_arrivals(self, part: int) -> list[int]:
        """Return `PartPlan.arrivals`."""
        targets, parts = self._arrivals[0]
        arrivals: list[int] = targets[(parts == part) | (parts == EVERY_PART)].tolist()
        return arrivals
