"""Evaluates a run's Pauli frame. A node is known when its last input is, and an output then becomes a task."""

from qlease.devices.kernel.heap import push_task
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.joins import FRAME_SPACE, find_join, remove_join
from qlease.devices.kernel.tables import EDGES_PER_TASK, FOLLOW_FRAME_EDGES, FRAME_OUTPUT, Tables


@jit
def add_frame_source(tables: Tables, run: int, execution: int, source: int, by_product: int, time_ns: int) -> None:
    """Take the bits of one operation, which have all reached a coordinator at `time_ns`."""
    _add_input(tables, run, execution, source, by_product & 1, time_ns)
    _add_input(tables, run, execution, source + 1, by_product >> 1, time_ns)


@jit
def follow_frame_edges(tables: Tables, run: int, execution: int, first: int, state: int, time_ns: int) -> None:
    """Pass on a node's value along its edges from `first`. `state` is twice their count, plus the value."""
    edge_count, value = state >> 1, state & 1
    if edge_count > EDGES_PER_TASK:
        _push_frame_task(
            tables, FOLLOW_FRAME_EDGES, run, execution, first + EDGES_PER_TASK, state - 2 * EDGES_PER_TASK, time_ns
        )
    for index in range(first, first + min(edge_count, EDGES_PER_TASK)):
        edge = tables.edges[tables.runs[run].first_frame_edge + index]
        _add_input(tables, run, execution, edge.target, value * edge.weight, time_ns)


@jit
def _add_input(tables: Tables, run: int, execution: int, index: int, value: int, time_ns: int) -> None:
    node = tables.frame_nodes[tables.runs[run].first_frame_node + index]
    if node.input_count > 1:
        identifier = execution * tables.runs[run].frame_node_count + index
        join_index = find_join(tables, run, FRAME_SPACE, identifier, node.input_count)
        join = tables.joins[join_index]
        join.missing_count -= 1
        join.value = value = join.value ^ value
        join.time_ns = time_ns = max(join.time_ns, time_ns)
        if join.missing_count:
            return
        remove_join(tables, join_index)
    if node.operation >= 0:
        _push_frame_task(tables, FRAME_OUTPUT, run, execution, index, value, time_ns)
    if node.edge_count:
        state = 2 * node.edge_count + (value != 0)
        _push_frame_task(tables, FOLLOW_FRAME_EDGES, run, execution, node.first_edge, state, time_ns)


@jit
def _push_frame_task(
    tables: Tables, kind: int, run: int, execution: int, argument: int, value: int, time_ns: int
) -> None:
    task = tables.nodes[push_task(tables, time_ns, kind, run, argument)]
    task.execution, task.value = execution, value
