"""Converts a run's plan to the records of a kernel."""

from collections.abc import Iterable, Sequence
from itertools import accumulate, chain
from typing import NamedTuple

import msgspec
import numpy as np

from qlease.devices.kernel import graph_rows
from qlease.devices.kernel import tables as records
from qlease.devices.kernel.memory import view_bytes
from qlease.devices.kernel.tables import Records
from qlease.model.fidelity import convert_to_werner
from qlease.model.frame import FrameGraph
from qlease.model.part_graph import Role, decode_part_graph
from qlease.model.settings import Settings
from qlease.model.swapping import Swapping, choose_generation_step, choose_swapping
from qlease.model.testbed import Testbed
from qlease.model.timing import compute_max_age_ns
from qlease.protocol.reports import RunPlan

_frame_decoder = msgspec.msgpack.Decoder(FrameGraph)
# The byte of a committed operation in `RunPlan.committed` is this plus its by-product.
_COMMITTED = 4
# The ledger computes a fidelity in another order, so its last digits may differ from the kernel's.
_FIDELITY_MARGIN = 1e-12
_MAX_KEY = np.iinfo(np.int64).max


def _view_int32(column: memoryview) -> Records:
    return np.frombuffer(column, np.int32)


class RunTables(NamedTuple):
    """All that the controller's kernel needs of a run. `inputs` are as `add_initial_inputs` takes them."""

    operation_count: int
    executions: int
    execution_path_ns: int
    defers_corrections: bool
    swapping: Swapping
    rows: Records
    edges: Records
    routes: Records
    stops: Records
    inputs: Records
    frame_nodes: Records = np.zeros(0, records.FRAME_NODE)
    frame_edges: Records = np.zeros(0, records.EDGE)
    max_age_ns: int = records.NEVER_NS


def load_plan(testbed: Testbed, settings: Settings, plan: RunPlan) -> RunTables:
    """`plan` has every part, and the frame."""
    graph, swapping = _RunGraph(testbed, plan), choose_swapping(testbed, settings, plan.options, plan.pair_noise)
    routes, stops = build_routes(testbed, chain.from_iterable(plan.placement.routes), swapping)
    routes["round_count"] = list(chain.from_iterable(plan.placement.purification_rounds)) or 0
    header = (plan.operation_count, plan.executions, plan.execution_path_ns, graph.defers_corrections, swapping)
    max_age_ns = compute_max_age_ns(testbed, plan.lifetime_ns)
    run = RunTables(*header, graph.rows, graph.edges, routes, stops, graph.list_arrivals(), max_age_ns=max_age_ns)
    if not plan.has_frame:
        return run
    frame = RunFrame(plan)
    run.rows["frame_source"] = frame.sources.take(run.rows["operation"])
    # Only an operation that waits for the frame needs its times.
    if not (is_waiting := graph.roles & Role.APPLIES_FRAME > 0).any():
        return run
    is_waiting = np.append(is_waiting, False)
    targets = graph.find_rows(frame.output_parts, frame.output_operations)
    nodes, edges = frame.build_tables(np.where(is_waiting[targets], targets, -1))
    numbers, sources, _ = frame.list_committed_sources()
    inputs = np.concatenate((run.inputs, np.stack((numbers // plan.operation_count, ~sources), axis=1)))
    return run._replace(inputs=inputs, frame_nodes=nodes, frame_edges=edges)


def convert_swapping(swapping: Swapping) -> dict[str, float]:
    """Return the fields of a run's record. Every pair has a fidelity of 1/4, so a lower minimum needs no check."""
    fields: dict[str, float] = {
        "is_sequential": swapping.is_sequential,
        "cutoff_ns": min(swapping.cutoff_ns, records.NEVER_NS >> 2),
    }
    if (quality := swapping.quality) is not None:
        fields["coherence_ns"] = quality.noise.coherence_ns
        fields["min_fidelity"] = (quality.min_fidelity + _FIDELITY_MARGIN) * (quality.min_fidelity >= 0.25)
    return fields


def list_first_inputs(rows: Records, edges: Records) -> Records:
    """Return `RunTables.inputs` of a run with nothing committed: those that no edge within an execution brings."""
    counts = rows["input_count"] - (rows["roles"] & Role.APPLIES_FRAME > 0)
    counts -= np.bincount(edges["target"][edges["step"] == 0], minlength=len(rows))
    targets = np.arange(len(rows)).repeat(counts)
    return np.stack((np.zeros_like(targets), targets), axis=1)


class RunFrame:
    """The frame of a plan that has one."""

    def __init__(self, plan: RunPlan) -> None:
        self._plan = plan
        self._graph = graph = _frame_decoder.decode(plan.frame)
        self.sources = _view_int32(graph.source_nodes)
        self.output_operations = _view_int32(graph.output_operations)

    @property
    def output_parts(self) -> Records:
        """The two parts of each output, or -1 for a repeated one."""
        first, second = _view_int32(self._graph.output_first_parts), _view_int32(self._graph.output_second_parts)
        return np.array((first, np.where(second == first, -1, second)))

    def build_tables(self, targets: Records) -> tuple[Records, Records]:
        """Return the nodes and the edges. `targets` has the shape of `output_parts`."""
        graph, starts = self._graph, _view_int32(self._graph.edge_starts)
        nodes, edges = np.zeros(len(starts) - 1, records.FRAME_NODE), np.zeros(starts[-1], records.EDGE)
        nodes["first_edge"], nodes["edge_count"] = starts[:-1], starts[1:] - starts[:-1]
        nodes["input_count"], nodes["operation"] = _view_int32(graph.input_counts), -1
        outputs = nodes[len(nodes) - len(self.output_operations) :]
        outputs["operation"], (outputs["first_target"], outputs["second_target"]) = self.output_operations, targets
        edges["target"], edges["weight"] = _view_int32(graph.edge_targets), np.frombuffer(graph.edge_weights, np.uint8)
        return nodes, edges

    def list_committed_sources(self) -> tuple[Records, Records, Records]:
        """Return the numbers, the source nodes and the by-products of the committed operations that enter the frame."""
        plan, committed = self._plan, np.frombuffer(self._plan.committed, np.uint8)
        (indices,) = committed.nonzero()
        indices = indices[self.sources[indices % plan.operation_count] > 0]
        numbers = plan.first_execution * plan.operation_count + indices
        return numbers, self.sources[indices % plan.operation_count], committed[indices] ^ _COMMITTED


class _RunGraph:
    """The rows of all parts of a plan, one part after another, with their `edges`."""

    def __init__(self, testbed: Testbed, plan: RunPlan) -> None:
        self._plan = plan
        self._graphs = graphs = [decode_part_graph(part.graph) for part in plan.parts]
        self.defers_corrections = all(graph.defers_corrections for graph in graphs)
        processors, row_counts = plan.placement.processors, [len(graph.roles) for graph in graphs]
        self._first_rows = [0, *accumulate(row_counts[:-1])]
        parts = np.zeros((len(graphs), graph_rows.PART_COLUMN_COUNT), np.int64)
        for index, (part, row_count) in enumerate(zip(plan.parts, row_counts, strict=True)):
            spec = testbed.processors[processor := processors[part.part]]
            durations_ns = spec.gate_duration_ns, spec.measurement_duration_ns
            parts[index] = row_count, part.part * plan.operation_count, processor, *durations_ns
        self.rows = rows = np.zeros(sum(row_counts), records.ROW)
        # Ascending, and followed by a key that no row has.
        self._row_keys = np.empty(len(rows) + 1, np.int64)
        self._row_keys[-1] = _MAX_KEY
        route_starts = np.array([0, *accumulate(map(len, plan.placement.routes))], np.int64)
        columns = self._join_columns("operations", "kinds", "ranks", "predecessor_counts").reshape(4, len(rows))
        self.roles = self._join_columns("roles", dtype=np.uint8)
        paths_ns = self._join_columns("remaining_path_ns", dtype=np.int64)
        graph_rows.fill_rows(rows, self._row_keys, parts, route_starts, columns, self.roles, paths_ns)
        steps = self._join_columns("successor_steps")
        self.edges = np.zeros(len(steps), records.EDGE)
        graph_rows.fill_edges(rows, self.edges, parts, self._join_columns("successor_starts"), steps)
        if any(graph.delay_rows for graph in graphs):
            delays_ns = self._join_columns("delay_durations_ns", dtype=np.int64)
            rows["duration_ns"][self._join_row_columns("delay_rows")] = delays_ns
        if any(graph.signal_rows for graph in graphs):
            self._add_signal_edges()

    def find_rows(self, parts: Records, operations: Records) -> Records:
        """Return the row of each operation in its part, or -1 if it has none."""
        keys = parts.astype(np.int64) * self._plan.operation_count + operations
        rows = self._row_keys.searchsorted(keys)
        return np.where(self._row_keys[rows] == keys, rows, -1)

    def list_arrivals(self) -> Records:
        """Return the execution and the row of each edge from a committed operation."""
        count, parts = self._plan.operation_count, self._plan.parts
        numbers = np.fromiter(chain.from_iterable(part.arrivals for part in parts), np.int64)
        part_numbers = np.array([part.part for part in parts]).repeat([len(part.arrivals) for part in parts])
        arrivals = np.empty((len(numbers), 2), np.int64)
        arrivals[:, 0], arrivals[:, 1] = numbers // count, self.find_rows(part_numbers, numbers % count)
        return arrivals.compress(arrivals[:, 1] >= 0, axis=0)

    def _join_columns(self, *names: str, dtype: type = np.int32) -> Records:
        columns = [getattr(graph, name) for name in names for graph in self._graphs]
        return np.frombuffer(bytearray().join(columns), dtype)

    def _join_row_columns(self, name: str) -> Records:
        """Join columns that list rows of their own part."""
        lengths = [len(getattr(graph, name)) // 4 for graph in self._graphs]
        rows: Records = self._join_columns(name) + np.repeat(self._first_rows, lengths)
        return rows

    def _add_signal_edges(self) -> None:
        """Insert the edges between parts, so that all edges stay ordered by their source row."""
        rows, signal_rows = self.rows, self._join_row_columns("signal_rows")
        signals = np.zeros(len(signal_rows), records.EDGE)
        numbers = rows["operation"][signal_rows] + self._join_columns("signal_steps")
        signals["step"], operations = np.divmod(numbers, self._plan.operation_count)
        signals["target"], signals["is_signal"] = self.find_rows(self._join_columns("signal_parts"), operations), 1
        has_target = signals["target"] >= 0
        sources = np.append(np.arange(len(rows)).repeat(rows["edge_count"]), signal_rows[has_target])
        edges = np.concatenate((view_bytes(self.edges), view_bytes(signals)[has_target]))
        self.edges = edges.take(sources.argsort(kind="stable")).view(records.EDGE)
        counts = np.bincount(sources, minlength=len(rows))
        rows["first_edge"], rows["edge_count"] = counts.cumsum() - counts, counts


def build_routes(testbed: Testbed, processors: Iterable[Sequence[int]], swapping: Swapping) -> tuple[Records, Records]:
    """Return the routes and the stops. `processors` has those of each route."""
    paths = list(processors)
    stop_counts = np.array([len(path) for path in paths], np.int64)
    routes, stops = np.zeros(len(paths), records.ROUTE), np.zeros(stop_counts.sum(), records.STOP)
    routes["first_stop"], routes["hop_count"] = stop_counts.cumsum() - stop_counts, stop_counts - 1
    stops["processor"] = list(chain.from_iterable(paths))
    stops["link"] = [link for path in paths for link in (*testbed.list_route_links(path), -1)]
    if swapping.quality is not None:
        fidelities = [swapping.quality.noise.get_initial_fidelity(link) for link in stops["link"].tolist()]
        stops["werner_parameter"] = convert_to_werner(np.array(fidelities))
    if swapping.is_sequential:
        routes["generation_step"] = [choose_generation_step(testbed, path) for path in paths]
    return routes, stops
