"""Builds the nodes and edges of a run's Pauli frame, in steps."""

from collections.abc import Callable
from typing import Final

import msgspec
import numpy as np

from qlease.devices.kernel import tables as records
from qlease.devices.kernel.memory import RECORDS_PER_STEP
from qlease.devices.kernel.plan_check import check_condition
from qlease.devices.kernel.tables import Records
from qlease.model.frame import FrameGraph
from qlease.model.steps import Steps, process_slices
from qlease.protocol.reports import RunPlan

_frame_decoder = msgspec.msgpack.Decoder(FrameGraph)
# The byte of a committed operation in `RunPlan.committed` is this plus its by-product.
_COMMITTED: Final = 4


def _view_int32(column: memoryview) -> Records:
    return np.frombuffer(column, np.int32)


class RunFrame:
    """The frame of a plan that has one."""

    def __init__(self, plan: RunPlan) -> None:
        self._plan = plan
        self._graph = graph = _frame_decoder.decode(plan.frame)
        self.sources = _view_int32(graph.source_nodes)

    def build_tables(self, find_targets: Callable[[Records, Records], Records]) -> Steps[tuple[Records, Records]]:
        """Return the nodes and the edges.

        `find_targets` gets two rows with the parts of some outputs, or -1 for a repeated one, and their operations. It
        returns a target for each of those parts.
        """
        graph, starts = self._graph, _view_int32(self._graph.edge_starts)
        nodes, edges = np.zeros(len(starts) - 1, records.FRAME_NODE), np.zeros(starts[-1], records.EDGE)
        operations = _view_int32(graph.output_operations)

        def fill_nodes(selected: slice) -> None:
            rows, firsts = nodes[selected], starts[selected]
            rows["first_edge"], rows["edge_count"] = firsts, starts[1:][selected] - firsts
            rows["input_count"], rows["operation"] = _view_int32(graph.input_counts)[selected], -1

        def fill_outputs(selected: slice) -> None:
            first, second = (
                _view_int32(item)[selected] for item in (graph.output_first_parts, graph.output_second_parts)
            )
            parts, rows = np.array((first, np.where(second == first, -1, second))), nodes[-len(operations) :][selected]
            check_condition(parts.max() < len(self._plan.placement.processors), "a part of its frame has no processor")
            rows["operation"] = operations[selected]
            rows["first_target"], rows["second_target"] = find_targets(parts, operations[selected])

        def fill_edges(selected: slice) -> None:
            edges["target"][selected] = _view_int32(graph.edge_targets)[selected]
            edges["weight"][selected] = np.frombuffer(graph.edge_weights, np.uint8)[selected]

        yield from process_slices(len(nodes), RECORDS_PER_STEP, fill_nodes)
        yield from process_slices(len(operations), RECORDS_PER_STEP, fill_outputs)
        yield from process_slices(len(edges), RECORDS_PER_STEP, fill_edges)
        return nodes, edges

    def process_committed_sources(self, process: Callable[[Records, Records, Records], None]) -> Steps[None]:
        """Pass on the numbers, source nodes and by-products of the committed operations that enter the frame."""
        plan, committed = self._plan, np.frombuffer(self._plan.committed, np.uint8)

        def process_slice(selected: slice) -> None:
            indices = selected.start + committed[selected].nonzero()[0]
            if len(indices := indices[self.sources[indices % plan.operation_count] > 0]):
                numbers = plan.first_execution * plan.operation_count + indices
                process(numbers, self.sources[indices % plan.operation_count], committed[indices] ^ _COMMITTED)

        return process_slices(len(committed), RECORDS_PER_STEP, process_slice)
