"""Fills the rows and edges of a run from the columns of its `PartGraph`s, in one pass."""

from typing import Final

from qlease.devices.kernel.dataflow import APPLIES_FRAME, REMOTE
from qlease.devices.kernel.jit import jit_entry_point
from qlease.devices.kernel.tables import Records
from qlease.model import part_graph

_MEASUREMENT: Final = part_graph.MEASUREMENT
# The columns of `parts`.
PART_COLUMN_COUNT: Final = 5
_ROW_COUNT, _FIRST_KEY, _PROCESSOR, _GATE_NS, _MEASUREMENT_NS = range(PART_COLUMN_COUNT)


@jit_entry_point
def fill_rows(
    rows: Records,
    keys: Records,
    parts: Records,
    route_starts: Records,
    columns: Records,
    roles: Records,
    paths_ns: Records,
) -> None:
    """`columns` has the operations, kinds, ranks and predecessor counts. A row's key is unique within its run."""
    index = 0
    for part in range(len(parts)):
        for _ in range(parts[part, _ROW_COUNT]):
            row, kind = rows[index], columns[1, index]
            row.operation, row.kind, row.rank, row.roles = columns[0, index], kind, columns[2, index], roles[index]
            row.input_count = columns[3, index] + (roles[index] & APPLIES_FRAME != 0)
            row.path_ns, row.processor = paths_ns[index], parts[part, _PROCESSOR]
            row.duration_ns = parts[part, _MEASUREMENT_NS if kind == _MEASUREMENT else _GATE_NS]
            if kind >= REMOTE:
                row.first_route = route_starts[(kind - REMOTE) // 2]
                row.route_count = route_starts[(kind - REMOTE) // 2 + 1] - row.first_route
            keys[index] = parts[part, _FIRST_KEY] + row.operation
            index += 1


@jit_entry_point
def fill_edges(rows: Records, edges: Records, parts: Records, successor_starts: Records, steps: Records) -> None:
    """Write the edges within parts. `successor_starts` has one entry more than rows for each part."""
    first_row = edge_count = 0
    for part in range(len(parts)):
        row_count = parts[part, _ROW_COUNT]
        for source in range(row_count):
            row, position = rows[first_row + source], first_row + part + source
            row.first_edge, row.edge_count = edge_count, successor_starts[position + 1] - successor_starts[position]
            for index in range(edge_count, edge_count + row.edge_count):
                step, target = 0, source + steps[index]
                if not 0 <= target < row_count:
                    step, target = divmod(target, row_count)
                edges[index].step, edges[index].target = step, first_row + target
            edge_count += row.edge_count
        first_row += row_count
