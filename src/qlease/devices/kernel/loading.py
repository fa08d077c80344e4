"""Converts a run's plan to the records of a kernel. Each step takes a bounded time, whatever the plan's size."""

from collections.abc import Iterable, Sequence
from itertools import chain
from typing import Final, NamedTuple

import numpy as np

from qlease.devices.kernel import tables as records
from qlease.devices.kernel.memory import RECORDS_PER_STEP, concatenate_arrays
from qlease.devices.kernel.plan_check import list_checked_links
from qlease.devices.kernel.run_frame import RunFrame
from qlease.devices.kernel.run_graph import RunGraph
from qlease.devices.kernel.tables import Records
from qlease.model.fidelity import convert_to_werner
from qlease.model.part_graph import Role
from qlease.model.settings import Settings
from qlease.model.steps import Steps, process_slices, run_steps
from qlease.model.swapping import Swapping, choose_generation_step, choose_swapping
from qlease.model.testbed import Testbed
from qlease.model.timing import compute_max_age_ns
from qlease.protocol.reports import RandomStreams, RunPlan

# The ledger computes a fidelity in another order, so its last digits may differ from the kernel's.
_FIDELITY_MARGIN = 1e-12
# Choosing the direction of a sequential route takes about 6 us for each hop.
_HOPS_PER_STEP: Final = 512
_NO_FRAME: Final = np.zeros(0, records.FRAME_NODE), np.zeros(0, records.EDGE)


class RunTables(NamedTuple):
    """All that the controller's kernel needs of a run. `inputs` are as `add_initial_inputs` takes them.

    The default `max_age_ns` is that of the devices.
    """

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
    frame_nodes: Records = _NO_FRAME[0]
    frame_edges: Records = _NO_FRAME[1]
    max_age_ns: int | None = None
    has_barriers: bool = False
    streams: RandomStreams | None = None


def load_plan(testbed: Testbed, settings: Settings, plan: RunPlan) -> RunTables:
    return run_steps(load_plan_in_steps(testbed, settings, plan))


def load_plan_in_steps(testbed: Testbed, settings: Settings, plan: RunPlan) -> Steps[RunTables]:
    """`plan` has every part, and the frame. Raise `PlanError` if they do not fit its placement."""
    graph = RunGraph(testbed, plan)
    swapping = choose_swapping(testbed, settings, plan.options, plan.pair_noise, plan.lifetime_ns)
    yield from graph.build_tables()
    routes, stops = yield from _build_routes(testbed, chain.from_iterable(plan.placement.routes), swapping)
    routes["round_count"] = list(chain.from_iterable(plan.placement.purification_rounds)) or 0
    inputs = yield from graph.list_arrivals()
    nodes, edges = (yield from _load_frame(plan, graph, inputs)) if plan.has_frame else _NO_FRAME
    joined = yield from concatenate_arrays([table.reshape(-1).view(np.uint8).data for table in inputs], np.int64)
    header = (plan.operation_count, plan.executions, plan.execution_path_ns, graph.defers_corrections, swapping)
    max_age_ns = compute_max_age_ns(testbed, plan.lifetime_ns)
    arrays = (graph.rows, graph.edges, routes, stops, joined.reshape(-1, 2), nodes, edges)
    return RunTables(*header, *arrays, max_age_ns, plan.has_barriers, plan.streams)


def _load_frame(plan: RunPlan, graph: RunGraph, inputs: list[Records]) -> Steps[tuple[Records, Records]]:
    """Return the frame's nodes and edges, and add its committed sources to `inputs`, if an operation waits for it."""
    frame = RunFrame(plan)

    def set_sources(selected: slice) -> None:
        rows = graph.rows[selected]
        rows["frame_source"] = frame.sources.take(rows["operation"])

    def find_targets(parts: Records, operations: Records) -> Records:
        rows = graph.find_rows(parts, operations)
        return np.where(graph.roles[rows] & Role.APPLIES_FRAME, rows, -1)

    def add_inputs(numbers: Records, sources: Records, _: Records) -> None:
        inputs.append(np.stack((numbers // plan.operation_count, ~sources), axis=1))

    yield from process_slices(len(graph.rows), RECORDS_PER_STEP, set_sources)
    if not (graph.roles & Role.APPLIES_FRAME).any():
        return _NO_FRAME
    yield from frame.process_committed_sources(add_inputs)
    return (yield from frame.build_tables(find_targets))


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


def build_routes(testbed: Testbed, processors: Iterable[Sequence[int]], swapping: Swapping) -> tuple[Records, Records]:
    """Return the routes and the stops. `processors` has those of each route."""
    return run_steps(_build_routes(testbed, processors, swapping))


def _build_routes(
    testbed: Testbed, processors: Iterable[Sequence[int]], swapping: Swapping
) -> Steps[tuple[Records, Records]]:
    paths = list(processors)
    stop_counts = np.fromiter(map(len, paths), np.int64, len(paths))
    routes, stops = np.zeros(len(paths), records.ROUTE), np.zeros(stop_counts.sum(), records.STOP)
    routes["first_stop"], routes["hop_count"] = stop_counts.cumsum() - stop_counts, stop_counts - 1

    def fill_routes(selected: slice) -> None:
        links = [link for path in paths[selected] for link in (*list_checked_links(testbed, path), -1)]
        rows = stops[routes["first_stop"][selected.start] :][: len(links)]
        rows["processor"], rows["link"] = list(chain.from_iterable(paths[selected])), links
        if swapping.quality is not None:
            fidelities = [swapping.quality.noise.get_initial_fidelity(link) for link in links]
            rows["werner_parameter"] = convert_to_werner(np.array(fidelities))
        if swapping.is_sequential:
            routes["generation_step"][selected] = [choose_generation_step(testbed, path) for path in paths[selected]]

    yield from process_slices(len(paths), max(_HOPS_PER_STEP * len(paths) // max(len(stops), 1), 1), fill_routes)
    return routes, stops
