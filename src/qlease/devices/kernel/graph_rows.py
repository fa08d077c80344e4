"""Fills a range of a run's rows, and their edges, from the joined columns of its `PartGraph`s."""

from typing import Final

from qlease.devices.kernel.dataflow import APPLIES_FRAME, REMOTE
from qlease.devices.kernel.jit import jit_entry_point
from qlease.devices.kernel.tables import Records
from qlease.model import part_graph

_MEASUREMENT: Final = part_graph.MEASUREMENT
# The columns of `parts`.
PART_COLUMN_COUNT: Final = 6
_FIRST_ROW, _ROW_COUNT, _FIRST_KEY, _PROCESSOR, _GATE_NS, _MEASUREMENT_NS = range(PART_COLUMN_COUNT)
# The columns of `signals`, whose rows ascend by source. A target of -1 has no row.
SIGNAL_COLUMN_COUNT: Final = 3
_SOURCE, _TARGET, _STEP = range(SIGNAL_COLUMN_COUNT)


@jit_entry_point
def fill_rows(
    rows: Records,
    keys: Records,
    parts: Records,
    route_starts: Records,
    columns: Records,
    roles: Records,
    paths_ns: Records,
    start: int,
    stop: int,
) -> bool:
    """`columns` has the operations, kinds, ranks and predecessor counts. A row's key is unique within its run.

    Return False if a remote operation has no routes.
    """
    for part in range(len(parts)):
        first_row = parts[part, _FIRST_ROW]
        for index in range(max(first_row, start), min(first_row + parts[part, _ROW_COUNT], stop)):
            row, kind = rows[index], columns[1, index]
            row.operation, row.kind, row.rank, row.roles = columns[0, index], kind, columns[2, index], roles[index]
            row.input_count = columns[3, index] + (roles[index] & APPLIES_FRAME != 0)
            row.path_ns, row.processor = paths_ns[index], parts[part, _PROCESSOR]
            row.duration_ns = parts[part, _MEASUREMENT_NS if kind == _MEASUREMENT else _GATE_NS]
            if kind >= REMOTE:
                if (kind - REMOTE) // 2 + 1 >= len(route_starts):
                    return False
                row.first_route = route_starts[(kind - REMOTE) // 2]
                row.route_count = route_starts[(kind - REMOTE) // 2 + 1] - row.first_route
            keys[index] = parts[part, _FIRST_KEY] + row.operation
    return True


@jit_entry_point
def fill_edges(
    rows: Records,
    edges: Records,
    parts: Records,
    successor_starts: Records,
    steps: Records,
    signals: Records,
    counts: Records,
    start: int,
    stop: int,
) -> None:
    """Append each row's edges within its part, and then its signals.

    `successor_starts` has one entry more than rows for each part. `counts` has the numbers of `edges`, `steps` and
    `signals` before row `start`, and is advanced to `stop`.
    """
    edge_count, step_count, signal_count = counts[0], counts[1], counts[2]
    for part in range(len(parts)):
        first_row, row_count = parts[part, _FIRST_ROW], parts[part, _ROW_COUNT]
        for index in range(max(first_row, start), min(first_row + row_count, stop)):
            row = rows[index]
            row.first_edge = edge_count
            for _ in range(successor_starts[index + part + 1] - successor_starts[index + part]):
                step, target = 0, index - first_row + steps[step_count]
                if not 0 <= target < row_count:
                    step, target = divmod(target, row_count)
                edges[edge_count].step, edges[edge_count].target = step, first_row + target
                edge_count, step_count = edge_count + 1, step_count + 1
            while signal_count < len(signals) and signals[signal_count, _SOURCE] == index:
                if signals[signal_count, _TARGET] >= 0:
                    edge = edges[edge_count]
                    edge.target, edge.step = signals[signal_count, _TARGET], signals[signal_count, _STEP]
                    edge.is_signal = 1
                    edge_count += 1
                signal_count += 1
            row.edge_count = edge_count - row.first_edge
    counts[0], counts[1], counts[2] = edge_count, step_count, signal_count
