"""Builds the rows and edges of a run from the graphs of its parts, in steps."""

from itertools import accumulate
from typing import Final

import numpy as np

from qlease.devices.kernel import graph_rows
from qlease.devices.kernel import tables as records
from qlease.devices.kernel.memory import RECORDS_PER_STEP, concatenate_arrays
from qlease.devices.kernel.plan_check import check_condition
from qlease.devices.kernel.tables import Records
from qlease.model.part_graph import decode_part_graph
from qlease.model.steps import Steps, process_slices
from qlease.model.testbed import Testbed
from qlease.protocol.reports import RunPlan

_MAX_KEY: Final = np.iinfo(np.int64).max
_NO_SIGNALS: Final = np.zeros((0, graph_rows.SIGNAL_COLUMN_COUNT), np.int64)


class RunGraph:
    """The `rows` of all parts of a plan, one part after another. `build_tables` fills them, `roles` and `edges`."""

    def __init__(self, testbed: Testbed, plan: RunPlan) -> None:
        self._plan = plan
        self._graphs = graphs = [decode_part_graph(part.graph) for part in plan.parts]
        self.defers_corrections = all(graph.defers_corrections for graph in graphs)
        processors, row_count = plan.placement.processors, 0
        check_condition([part.part for part in plan.parts] == [*range(len(processors))], "a processor has no part")
        self._parts = np.zeros((len(graphs), graph_rows.PART_COLUMN_COUNT), np.int64)
        for part, (processor, graph) in enumerate(zip(processors, graphs, strict=True)):
            spec = testbed.processors[processor]
            durations_ns = spec.gate_duration_ns, spec.measurement_duration_ns
            self._parts[part] = row_count, len(graph.roles), part * plan.operation_count, processor, *durations_ns
            row_count += len(graph.roles)
        self.rows = np.zeros(row_count, records.ROW)
        # Ascending, and followed by a key that no row has.
        self._row_keys = np.empty(row_count + 1, np.int64)
        self._row_keys[-1] = _MAX_KEY

    def build_tables(self) -> Steps[None]:
        rows, parts = self.rows, self._parts
        route_starts = np.array([0, *accumulate(map(len, self._plan.placement.routes))], np.int64)
        columns = yield from self._join_columns("operations", "kinds", "ranks", "predecessor_counts")
        self.roles = yield from self._join_columns("roles", dtype=np.uint8)
        paths_ns = yield from self._join_columns("remaining_path_ns", dtype=np.int64)

        def fill_rows(selected: slice) -> None:
            arrays = (rows, self._row_keys, parts, route_starts, columns.reshape(4, len(rows)), self.roles, paths_ns)
            check_condition(graph_rows.fill_rows(*arrays, selected.start, selected.stop), "an edge has no routes")

        yield from process_slices(len(rows), RECORDS_PER_STEP, fill_rows)
        if any(graph.delay_rows for graph in self._graphs):
            yield from self._set_delays()
        signals = (yield from self._list_signals()) if any(item.signal_rows for item in self._graphs) else _NO_SIGNALS
        starts = yield from self._join_columns("successor_starts")
        steps = yield from self._join_columns("successor_steps")
        edges, counts = np.zeros(len(steps) + len(signals), records.EDGE), np.zeros(3, np.int64)

        def fill_edges(selected: slice) -> None:
            graph_rows.fill_edges(rows, edges, parts, starts, steps, signals, counts, selected.start, selected.stop)

        yield from process_slices(len(rows), RECORDS_PER_STEP, fill_edges)
        self.edges = edges[: counts[0]]

    def find_rows(self, parts: Records | int, operations: Records) -> Records:
        """Return the row of each operation in its part, or -1 if it has none."""
        keys = np.multiply(parts, self._plan.operation_count, dtype=np.int64) + operations
        rows = self._row_keys.searchsorted(keys)
        return np.where(self._row_keys[rows] == keys, rows, -1)

    def list_arrivals(self) -> Steps[list[Records]]:
        """Return tables of the execution and the row of each edge from a committed operation."""
        count, tables = self._plan.operation_count, []
        numbers: list[int] = []
        for part in self._plan.parts:
            numbers += part.arrivals
        stops = np.cumsum([len(part.arrivals) for part in self._plan.parts])

        def convert_arrivals(selected: slice) -> None:
            arrivals = np.empty((selected.stop - selected.start, 2), np.int64)
            arrivals[:, 0], operations = np.divmod(numbers[selected], count)
            parts = stops.searchsorted(np.arange(selected.start, selected.stop), "right")
            arrivals[:, 1] = self.find_rows(parts, operations)
            arrivals = arrivals.compress(arrivals[:, 1] >= 0, axis=0)
            # The last input starts first. This gives the order in which `start_row` keeps the rows behind a barrier.
            tables.append(arrivals[np.lexsort((arrivals[:, 1], -arrivals[:, 0]))])

        yield from process_slices(len(numbers), RECORDS_PER_STEP, convert_arrivals)
        return tables

    def _join_columns(self, *names: str, dtype: type = np.int32) -> Steps[Records]:
        return concatenate_arrays([getattr(graph, name) for name in names for graph in self._graphs], dtype)

    def _join_row_columns(self, name: str) -> Steps[Records]:
        """Join columns that list rows of their own part."""
        rows, start = (yield from self._join_columns(name)), 0
        for graph, first_row in zip(self._graphs, self._parts[:, 0].tolist(), strict=True):
            stop = start + len(getattr(graph, name)) // 4
            rows[start:stop] += first_row
            start = stop
        return rows

    def _set_delays(self) -> Steps[None]:
        rows = yield from self._join_row_columns("delay_rows")
        delays_ns = yield from self._join_columns("delay_durations_ns", dtype=np.int64)

        def set_delays(selected: slice) -> None:
            self.rows["duration_ns"][rows[selected]] = delays_ns[selected]

        yield from process_slices(len(rows), RECORDS_PER_STEP, set_delays)

    def _list_signals(self) -> Steps[Records]:
        """Return the edges between parts, as `graph_rows.fill_edges` takes them."""
        sources = yield from self._join_row_columns("signal_rows")
        steps = yield from self._join_columns("signal_steps")
        parts = yield from self._join_columns("signal_parts")
        signals = np.empty((len(sources), graph_rows.SIGNAL_COLUMN_COUNT), np.int64)

        def convert_signals(selected: slice) -> None:
            numbers = self.rows["operation"][sources[selected]] + steps[selected]
            signals[selected, 2], operations = np.divmod(numbers, self._plan.operation_count)
            signals[selected, 0], signals[selected, 1] = sources[selected], self.find_rows(parts[selected], operations)

        yield from process_slices(len(sources), RECORDS_PER_STEP, convert_signals)
        return signals
