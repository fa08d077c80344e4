"""Walks the graphs of the runs. A row starts when its inputs are done, and a remote operation when both of its rows do.

A local operation needs no shared resource, so it is computed as soon as its inputs are, up to the horizon.
"""

from typing import Final

from qlease.devices.kernel.events import insert_event, schedule_event
from qlease.devices.kernel.frames import add_frame_source
from qlease.devices.kernel.heap import create_node, delete_root, merge_heaps, push_task
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.joins import OPERATION_SPACE, ROW_SPACE, find_join, remove_join
from qlease.devices.kernel.routes import create_attempt
from qlease.devices.kernel.tables import (
    BEGIN_OPERATION,
    EDGES_PER_TASK,
    FINISH_ROW,
    FOLLOW_EDGES,
    LOCAL_STEP,
    NEVER_NS,
    SIGNAL_STEP,
    START_ROW,
    Record,
    Tables,
)
from qlease.model import part_graph
from qlease.protocol.reports import ATTEMPT_BITS

APPLIES_FRAME: Final = part_graph.Role.APPLIES_FRAME
ENTERS_FRAME: Final = part_graph.Role.ENTERS_FRAME
CORRECTS_AT_ONCE: Final = part_graph.Role.CORRECTS_AT_ONCE
NEEDS_FRAME: Final = APPLIES_FRAME | part_graph.Role.FLIPS
REMOTE: Final = part_graph.REMOTE
_JOINS_FRAME: Final = part_graph.Role.JOINS_FRAME
# Under load, a step of the nominal path takes about this many times as long.
_SLACK_FACTOR: Final = 6


@jit
def add_row_input(tables: Tables, run: int, execution: int, index: int, time_ns: int, signal_count: int) -> None:
    """Count one input of row `index`. `signal_count` is 1 if it is a message that the row's processor must get."""
    record = tables.runs[run]
    input_count = tables.rows[record.first_row + index].input_count
    if input_count > 1:
        join_index = find_join(tables, run, ROW_SPACE, execution * record.row_count + index, input_count)
        join = tables.joins[join_index]
        join.missing_count -= 1
        join.value = signal_count = join.value + signal_count
        join.time_ns = time_ns = max(join.time_ns, time_ns)
        if join.missing_count:
            return
        remove_join(tables, join_index)
    task = tables.nodes[push_task(tables, time_ns, START_ROW, run, index)]
    task.execution, task.value = execution, signal_count


@jit
def start_row(tables: Tables, run: int, execution: int, index: int, signal_count: int, ready_ns: int) -> None:
    record = tables.runs[run]
    row = tables.rows[record.first_row + index]
    rank = execution * record.operation_count + row.rank
    if rank >= record.rank_limit:
        # It waits for its lease, so it keeps its time in an event of its own, which is in no heap yet.
        waiting = create_node(tables, ready_ns, START_ROW, run, index)
        tables.nodes[waiting].execution, tables.nodes[waiting].value = execution, signal_count
        # Simultaneous rows start by descending index, like the stack of a run's initial inputs.
        tables.nodes[waiting].order = execution * record.row_count - index - NEVER_NS
        record.unleased = merge_heaps(tables.nodes, record.unleased, create_node(tables, rank, START_ROW, run, waiting))
    elif row.kind >= REMOTE:
        _match_ends(tables, run, execution, index, signal_count, ready_ns)
    elif ready_ns + row.duration_ns <= tables.counters[0].horizon_ns:
        finish_row(tables, run, execution, index, signal_count, ready_ns + row.duration_ns)
    else:
        record.busy_until_ns = max(record.busy_until_ns, ready_ns + row.duration_ns)
        event = tables.nodes[schedule_event(tables, ready_ns + row.duration_ns, FINISH_ROW, run, index)]
        event.execution, event.value = execution, signal_count


@jit
def release_leased_rows(tables: Tables, run: int, time_ns: int) -> None:
    """Start the rows below the run's `rank_limit`, at `time_ns` or later."""
    record, nodes, counters = tables.runs[run], tables.nodes, tables.counters[0]
    while record.unleased and nodes[record.unleased].key < record.rank_limit:
        waiting = nodes[record.unleased].argument
        record.unleased = delete_root(tables, record.unleased)
        nodes[waiting].key = max(nodes[waiting].key, time_ns, counters.now_ns)
        insert_event(tables, waiting)


@jit
def finish_row(tables: Tables, run: int, execution: int, index: int, signal_count: int, finished_ns: int) -> None:
    """Finish a local operation."""
    record, counters = tables.runs[run], tables.counters[0]
    row = tables.rows[record.first_row + index]
    number, processor = execution * record.operation_count + row.operation, tables.processors[row.processor]
    if signal_count or row.roles & (NEEDS_FRAME | ENTERS_FRAME):
        step = append_step(tables, run, LOCAL_STEP, number << ATTEMPT_BITS, row.processor, finished_ns)
        step.ready_ns, step.roles = step.finished_ns - row.duration_ns, row.roles
        step.input_count = signal_count + (row.roles & NEEDS_FRAME != 0)
        if row.roles & ENTERS_FRAME:
            step.frame_source = row.frame_source
    else:
        local = tables.locals[counters.local_count]
        counters.local_count += 1
        local.run, local.number, local.worker = record.number, number, processor.worker
        local.finished_ns = finished_ns + counters.pause_ns
    if row.roles & ENTERS_FRAME and row.frame_source and record.frame_node_count:
        add_frame_source(tables, run, execution, row.frame_source, 0, finished_ns + processor.delay_ns)
    follow_edges(tables, run, execution, index, 0, finished_ns)


@jit
def follow_edges(tables: Tables, run: int, execution: int, index: int, first: int, finished_ns: int) -> None:
    """Count row `index` as done at its successors, from its edge `first` on."""
    record = tables.runs[run]
    row = tables.rows[record.first_row + index]
    if row.edge_count > first + EDGES_PER_TASK:
        task = tables.nodes[push_task(tables, finished_ns, FOLLOW_EDGES, run, index)]
        task.execution, task.value = execution, first + EDGES_PER_TASK
    for offset in range(first, min(row.edge_count, first + EDGES_PER_TASK)):
        edge = tables.edges[record.first_edge + row.first_edge + offset]
        if execution + edge.step >= record.executions:
            continue
        time_ns, signal_count = finished_ns, 0
        if edge.is_signal:
            target = tables.rows[record.first_row + edge.target]
            if not target.roles & _JOINS_FRAME:
                number = (execution + edge.step) * record.operation_count + target.operation
                step = append_step(tables, run, SIGNAL_STEP, number << ATTEMPT_BITS, row.processor, finished_ns)
                step.last_end, signal_count = target.processor, 1
                time_ns += tables.processors[row.processor].delay_ns + tables.processors[target.processor].delay_ns
        add_row_input(tables, run, execution + edge.step, edge.target, time_ns, signal_count)


@jit
def deliver_frame_output(tables: Tables, run: int, execution: int, index: int, time_ns: int) -> None:
    record = tables.runs[run]
    node = tables.frame_nodes[record.first_frame_node + index]
    for target in (node.first_target, node.second_target):
        if target >= 0:
            delay_ns = tables.processors[tables.rows[record.first_row + target].processor].delay_ns
            add_row_input(tables, run, execution, target, time_ns + delay_ns, 0)


@jit
def append_step(tables: Tables, run: int, kind: int, key: int, processor: int, finished_ns: int) -> Record:
    """Return a new step. Its other fields are 0."""
    counters = tables.counters[0]
    step = tables.steps[counters.step_count]
    counters.step_count += 1
    step.run, step.kind, step.key, step.processor = tables.runs[run].number, kind, key, processor
    step.worker, step.finished_ns = tables.processors[processor].worker, finished_ns + counters.pause_ns
    return step


@jit
def _match_ends(tables: Tables, run: int, execution: int, index: int, signal_count: int, ready_ns: int) -> None:
    """Keep the first row of a remote operation. With the second, open an attempt."""
    record, counters = tables.runs[run], tables.counters[0]
    row = tables.rows[record.first_row + index]
    number = execution * record.operation_count + row.operation
    join_index = find_join(tables, run, OPERATION_SPACE, number, 2)
    join = tables.joins[join_index]
    join.missing_count -= 1
    if join.missing_count:
        join.argument, join.time_ns, join.value = index, ready_ns, signal_count
        return
    attempt_index = create_attempt(tables, run, number << ATTEMPT_BITS)
    attempt = tables.attempts[attempt_index]
    attempt.execution = execution
    if (row.kind - REMOTE) % 2:
        attempt.first_row, attempt.first_ready_ns, attempt.first_signal_count = join.argument, join.time_ns, join.value
        attempt.second_row, attempt.second_ready_ns, attempt.second_signal_count = index, ready_ns, signal_count
    else:
        attempt.first_row, attempt.first_ready_ns, attempt.first_signal_count = index, ready_ns, signal_count
        attempt.second_row, attempt.second_ready_ns, attempt.second_signal_count = (
            join.argument,
            join.time_ns,
            join.value,
        )
    event = create_node(tables, max(ready_ns, join.time_ns, counters.now_ns), BEGIN_OPERATION, attempt_index, index)
    remove_join(tables, join_index)
    # The horizon decides when the ends are matched. So simultaneous operations begin after all other events, by rank.
    tables.nodes[event].order = NEVER_NS // 2 + execution * record.operation_count + row.rank
    insert_event(tables, event)


@jit
def set_first_deadline(tables: Tables, attempt_index: int, row_index: int) -> None:
    """Call this when the operation of row `row_index` begins, so that the horizon does not change its slack."""
    attempt, max_slack_ns = tables.attempts[attempt_index], tables.counters[0].max_slack_ns
    record = tables.runs[attempt.run]
    path_ns = tables.rows[record.first_row + row_index].path_ns - attempt.execution * record.execution_path_ns
    slack_ns = min(_SLACK_FACTOR * min(_measure_slack_ns(tables, attempt_index, path_ns), max_slack_ns), max_slack_ns)
    attempt.deadline_ns = max(attempt.first_ready_ns, attempt.second_ready_ns) + record.allowance_ns + slack_ns


@jit
def _measure_slack_ns(tables: Tables, attempt: int, path_ns: int) -> int:
    """Add `attempt` to its run's open operations. Return how much shorter its remaining path is than their longest."""
    run, nodes = tables.attempts[attempt].run, tables.nodes
    heap = tables.runs[run].open_paths
    while heap and nodes[heap].value != tables.attempts[nodes[heap].argument].operation_version:
        heap = delete_root(tables, heap)
    index = create_node(tables, -path_ns, START_ROW, run, attempt)
    nodes[index].value = tables.attempts[attempt].operation_version
    tables.runs[run].open_paths = heap = merge_heaps(nodes, heap, index)
    slack_ns: int = -nodes[heap].key - path_ns
    return slack_ns


@jit
def clear_run_queues(tables: Tables, run: int) -> None:
    record = tables.runs[run]
    while record.unleased:
        delete_root(tables, tables.nodes[record.unleased].argument)
        record.unleased = delete_root(tables, record.unleased)
    while record.open_paths:
        record.open_paths = delete_root(tables, record.open_paths)
