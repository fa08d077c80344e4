"""Counts the random waits that separate two dependency chains where they join; see journal/bugs/wait-at-a-join.md.

The earlier chain waits for the difference of the two durations since their latest common ancestor.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from qlease.compiler.graph import Dependencies, list_durations_ns
from qlease.model.circuit import view_int32
from qlease.model.testbed import Testbed

# The vector clocks take memory in proportion to the square of the qubits that have two-qubit gates.
_MAX_CLOCK_WIDTH = 1024

# The most remote operations, and the longest nominal time in ns, on any chain up to the end of an operation.
_Progress = tuple[float, float]


def count_join_waits(dependencies: Dependencies, testbed: Testbed) -> float:
    """Return the most waits for pairs whose sum decides, at any join, which of two chains is later."""
    demand, circuit, _, classical, operations, _ = dependencies
    firsts, seconds = view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)
    joined_qubits = np.union1d(firsts[seconds >= 0], seconds[seconds >= 0]).tolist()
    if len(joined_qubits) > _MAX_CLOCK_WIDTH:
        return demand.remote_operation_count
    columns = {qubit: column for column, qubit in enumerate(joined_qubits)}
    generation_ns = min(link.mean_generation_ns for link in testbed.links)
    sources: defaultdict[int, list[int]] = defaultdict(list)
    for source, target in zip(classical.sources.tolist(), classical.targets.tolist(), strict=True):
        sources[target].append(source)
    source_ends: dict[int, tuple[int, _Progress]] = dict.fromkeys(classical.sources.tolist(), (0, (0, 0)))

    # A qubit's clock has, in the column of each qubit, the progress of the last two-qubit gate that precedes both.
    clocks: list[NDArray[np.float64]] = [np.zeros((2, len(columns)))] * circuit.qubit_count
    ends: list[_Progress] = [(0, 0)] * circuit.qubit_count
    is_remote, wait_count = operations.first_parts != operations.second_parts, 0.0
    table = (firsts, seconds, is_remote, list_durations_ns(operations, testbed))
    for operation, row in enumerate(zip(*(column.tolist() for column in table), strict=True)):
        first, second, remote_count, duration_ns = row
        start, clock = ends[first], clocks[first]
        joins: list[tuple[_Progress, _Progress]] = []
        if second >= 0:
            joins.append((ends[second], np.minimum(clock, clocks[second]).max(axis=1).tolist()))
            clock = np.maximum(clock, clocks[second])
        for source in sources.get(operation, ()):
            qubit, end = source_ends[source]
            joins.append((end, clock[:, columns[qubit]].tolist() if qubit in columns else (0, 0)))
        for other, ancestor in joins:
            # A chain that is far longer than the other is always the later one, so that its wait is a plain sum.
            overlap_count = 2 * (min(start[1], other[1]) - ancestor[1]) / generation_ns
            wait_count = max(wait_count, min(start[0] + other[0] - 2 * ancestor[0], overlap_count))
            start = max(start[0], other[0]), max(start[1], other[1])
        ends[first] = end = start[0] + remote_count, start[1] + duration_ns
        if second >= 0:
            clock[:, columns[first]] = clock[:, columns[second]] = ends[second] = end
            clocks[first] = clocks[second] = clock
        if operation in source_ends:
            source_ends[operation] = first, end
    return wait_count
