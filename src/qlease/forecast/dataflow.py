"""A placed program as one dependency graph with durations, and the progress of a trial through it.

A remote operation has a node for each end. A node's *number* is `execution * node_count + node`.
"""

from array import array
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Column = NDArray[np.int64]
# Sources, targets and delays. A target of `node_count` or more is in the next execution.
Edges = tuple[Column, Column, NDArray[np.float64]]


class RemoteOperation(NamedTuple):
    """`nodes` are its ends, by qubit. Its bits enter the frame at `frame_node` and the next, unless that is negative.

    `edge` indexes `Placement.routes`, whose routes start at the second qubit if `is_reversed`.
    """

    nodes: tuple[int, int]
    edge: int
    is_reversed: bool
    frame_node: int
    awaits_correction: bool
    remaining_path_ns: int


class Dataflow:
    """One execution. `remote_operations` is keyed by the node of each end, whose `durations_ns` is unused."""

    def __init__(
        self, durations_ns: NDArray[np.float64], edges: Sequence[Edges], remote_operations: Sequence[RemoteOperation]
    ) -> None:
        self.node_count = len(durations_ns)
        self.durations_ns = durations_ns
        self.remote_count = len(remote_operations)
        self.remote_operations = {node: operation for operation in remote_operations for node in operation.nodes}
        sources, targets, delays_ns = map(np.concatenate, zip(*edges, strict=True))
        order = sources.argsort(kind="stable")
        self.edge_starts = np.concatenate(([0], np.bincount(sources, minlength=self.node_count).cumsum()))
        self.edge_steps, self.edge_delays_ns = (targets - sources)[order], delays_ns[order]
        # By node, its inputs from the same execution and from the one before.
        self.input_counts = np.bincount(targets, minlength=2 * self.node_count).reshape(2, -1)
        entries = np.array([item.frame_node for item in remote_operations if item.frame_node >= 0], np.int64)
        self.input_counts[0, np.concatenate((entries, entries + 1))] += 1


class ReadyOperation(NamedTuple):
    """`base` is the number of its execution's node 0, and `ready_ns` has the time of each end."""

    operation: RemoteOperation
    base: int
    ready_ns: tuple[float, float]


class Progress:
    """Finishes local operations as soon as their start is known, and passes remote ones to `start_operation`.

    `end_ns` is the latest end of an operation so far.
    """

    def __init__(
        self, dataflow: Dataflow, execution_count: int, start_operation: Callable[[ReadyOperation], None]
    ) -> None:
        self.end_ns = 0.0
        self._dataflow = dataflow
        self._start_operation = start_operation
        self._starts, self._steps = dataflow.edge_starts.data, dataflow.edge_steps.data
        self._delays_ns, self._durations_ns = dataflow.edge_delays_ns.data, dataflow.durations_ns.data
        counts = np.tile(dataflow.input_counts.sum(axis=0), execution_count)
        counts[: dataflow.node_count] = dataflow.input_counts[0]
        self._roots: list[int] = np.flatnonzero(counts == 0).tolist()
        self._missing_counts = counts.data
        self._times_ns = array("d", bytes(8 * len(counts)))
        self._waiting_ends: set[int] = set()

    def start(self, time_ns: float) -> None:
        for number in self._roots:
            self._times_ns[number] = time_ns
        self._run_nodes(self._roots)

    def finish_operation(self, ready: ReadyOperation, ends_ns: Sequence[float], bits_ns: float) -> None:
        """By end, successors may start at `ends_ns`. All of its bits have reached a relay at `bits_ns`."""
        operation, base, _ = ready
        numbers: list[int] = []
        for side, node in enumerate(operation.nodes):
            self._release_successors(base + node, node, ends_ns[side], numbers)
            if operation.frame_node >= 0:
                self._add_input(base + operation.frame_node + side, bits_ns, numbers)
        self._run_nodes(numbers)

    def _run_nodes(self, numbers: list[int]) -> None:
        node_count, operations, times_ns = self._dataflow.node_count, self._dataflow.remote_operations, self._times_ns
        while numbers:
            number = numbers.pop()
            node = number % node_count
            if (operation := operations.get(node)) is None:
                end_ns = times_ns[number] + self._durations_ns[node]
                self.end_ns = max(self.end_ns, end_ns)
                self._release_successors(number, node, end_ns, numbers)
                continue
            first, second = (number - node + end for end in operation.nodes)
            if first in self._waiting_ends:
                self._waiting_ends.remove(first)
                self._start_operation(ReadyOperation(operation, number - node, (times_ns[first], times_ns[second])))
            else:
                self._waiting_ends.add(first)

    def _release_successors(self, number: int, node: int, time_ns: float, numbers: list[int]) -> None:
        for edge in range(self._starts[node], self._starts[node + 1]):
            if (target := number + self._steps[edge]) < len(self._times_ns):
                self._add_input(target, time_ns + self._delays_ns[edge], numbers)

    def _add_input(self, number: int, time_ns: float, numbers: list[int]) -> None:
        if time_ns > self._times_ns[number]:
            self._times_ns[number] = time_ns
        self._missing_counts[number] -= 1
        if not self._missing_counts[number]:
            numbers.append(number)
