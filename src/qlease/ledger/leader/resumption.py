"""Where a run starts in its program's graph. Only a leader needs this, for the plans that it sends to workers."""

from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from qlease.ledger.state.progress import FINISH_TIME_SHIFT, Progress
from qlease.ledger.state.records import LiveProgramRecord
from qlease.ledger.tables import Table, expand_ranges
from qlease.model.circuit import view_int32
from qlease.model.graph import EVERY_PART, argsort_indices
from qlease.model.program import CompiledProgram

# Scanning this many operations, with two edges each, takes about 2 ms.
CHUNK_OPERATION_COUNT: Final = 1 << 15
_CHUNK_EDGE_COUNT: Final = 2 * CHUNK_OPERATION_COUNT


class StartingPoint:
    """Finds the edges from the operations that were committed before `record.run` to the others, a chunk at a time.

    The first execution follows an imaginary one that is committed, whose operations have negative numbers.
    `first_execution` and `committed` are as in `RunPlan`.
    """

    def __init__(self, record: LiveProgramRecord, progress: Progress, program: CompiledProgram) -> None:
        self._progress = progress
        self._program = program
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
        self._arrivals: list[list[int]] = [[] for _ in program.demand.qubit_counts]
        self.committed = bytearray()
        self.scan_chunk()

    @property
    def is_complete(self) -> bool:
        return self._next_number >= self._end

    def scan_chunk(self) -> bool:
        """Scan the next operations, and return whether they were the last."""
        progress, start = self._progress, self._next_number
        numbers = np.arange(start, min(start + CHUNK_OPERATION_COUNT, self._end))
        if len(progress.successor_steps) > _CHUNK_EDGE_COUNT or progress.total_count > CHUNK_OPERATION_COUNT:
            # One measurement can have an edge to each of a million operations.
            operations = numbers % progress.operation_count
            edge_counts = progress.successor_starts[operations + 1] - progress.successor_starts[operations]
            numbers = numbers[
                : 1 + (edge_counts * self._is_committed[numbers]).cumsum().searchsorted(_CHUNK_EDGE_COUNT)
            ]
        self._next_number = start + len(numbers)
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
        self._add_arrivals(targets[is_arrival], parts)
        if self.is_complete:
            self._is_committed = np.empty(0, np.bool_)
        return self.is_complete

    def list_arrivals(self, part: int) -> list[int]:
        """Return `PartPlan.arrivals`."""
        return self._arrivals[part]

    def _add_arrivals(self, targets: Table, parts: NDArray[np.int32]) -> None:
        """An edge to `EVERY_PART` arrives only at the one or two parts of its target."""
        if (is_classical := parts == EVERY_PART).any():
            circuit, qubit_parts = self._program.circuit, np.array(self._program.parts, np.int32)
            operations = targets % circuit.operation_count
            firsts, seconds = (view_int32(item)[operations] for item in (circuit.first_qubits, circuit.second_qubits))
            first_parts = np.where(is_classical, qubit_parts[firsts], parts)
            has_second = is_classical & (seconds >= 0) & (qubit_parts[seconds] != first_parts)
            is_listed = np.stack((np.ones_like(has_second), has_second), axis=1)
            targets = targets.repeat(1 + has_second)
            parts = np.stack((first_parts, qubit_parts[seconds]), axis=1)[is_listed]
        order = argsort_indices(parts, len(self._arrivals))
        stops, numbers = np.bincount(parts).cumsum().tolist(), targets[order].tolist()
        for arrivals, (start, stop) in zip(self._arrivals, pairwise([0, *stops]), strict=False):
            arrivals += numbers[start:stop]
