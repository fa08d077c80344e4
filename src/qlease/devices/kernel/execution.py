"""An executor's event loop: it sends the bits of each step, and completes a step once its messages have arrived.

A message may come before its step. So a step adds the number of its inputs to its join, and each message takes one.
In both inputs and outputs, `run` is an index of `Tables.runs`.
"""

from typing import Final

import numpy as np

from qlease.devices.kernel import tables as kinds
from qlease.devices.kernel.dataflow import APPLIES_FRAME
from qlease.devices.kernel.frames import add_frame_source, follow_frame_edges
from qlease.devices.kernel.heap import free_node, is_obsolete, pop_task
from qlease.devices.kernel.jit import jit, jit_entry_point
from qlease.devices.kernel.joins import OPERATION_SPACE, ROW_SPACE, find_join, remove_join
from qlease.devices.kernel.random_numbers import draw_uniform
from qlease.devices.kernel.space import has_headroom
from qlease.devices.kernel.tables import Record, Records, Tables
from qlease.model.frame import FIRST_X, FIRST_Z, SECOND_X, SECOND_Z
from qlease.protocol.reports import ATTEMPT_BITS, NUMBER_BITS

# A join's value has the frame's value, and above it the parity of the correction.
_CORRECTION_SHIFT: Final = 8
# In `STEP.bits`, the measured bits are followed by the correction.
CORRECTION_BIT: Final = 4
_TASKS_PER_INPUT: Final = 256
# About 3 ms of work.
_REMAINING_TASKS_PER_CALL: Final = 1 << 16


@jit_entry_point
def process_inputs(tables: Tables, steps: Records, messages: Records) -> int:
    """Take `steps` and then `messages`, while there is space. Return how many that was, or one more when all is done.

    The messages have arrived by `now_ns`. Each step gets its measured `bits`. One bit can complete millions of frame
    nodes, so tasks may remain for the next call. Those of a later input go first.
    """
    counters, count, input_count = tables.counters[0], 0, len(steps) + len(messages)
    older_tasks, budget = counters.tasks, 0
    while has_headroom(tables):
        if budget and counters.tasks != older_tasks:
            budget -= 1
            _run_task(tables)
        elif count > input_count:
            return count
        else:
            older_tasks, budget = counters.tasks, _TASKS_PER_INPUT
            if count < len(steps):
                _execute_step(tables, steps[count])
            elif count < input_count:
                _accept_message(tables, messages[count - len(steps)])
            else:
                older_tasks, budget = 0, _REMAINING_TASKS_PER_CALL
            count += 1
    return min(count, input_count)


@jit_entry_point
def index_inputs(tables: Tables, steps: Records, messages: Records, numbers: Records, indices: Records) -> bool:
    """Replace each row's run, which is one of the ascending `numbers`, by its entry of `indices`.

    Return whether every field that `process_inputs` uses as an index is in range.
    """
    processor_count = len(tables.processors)
    for index in range(len(steps)):
        step = steps[index]
        step.run = indices[np.searchsorted(numbers, step.run)]
        for processor in (step.processor, step.first_end, step.last_end):
            if not 0 <= processor < processor_count:
                return False
    for index in range(len(messages)):
        message = messages[index]
        message.run = indices[np.searchsorted(numbers, message.run)]
        is_source = message.kind == kinds.SOURCE_MESSAGE
        target_count = tables.runs[message.run].frame_node_count - 1 if is_source else processor_count
        if not (0 <= message.target < target_count and 0 <= message.number < 1 << NUMBER_BITS):
            return False
    return True


@jit_entry_point
def clear_run(tables: Tables, run: int) -> None:
    tables.runs[run].version += 1
    if tables.runs[run].join_count:
        for index in range(len(tables.open_steps)):
            if tables.open_steps[index].run == run:
                _free_step(tables, index)


@jit
def _run_task(tables: Tables) -> None:
    index = pop_task(tables)
    free_node(tables, index)
    task = tables.nodes[index]
    if is_obsolete(tables, index):
        return
    run, execution = task.owner, task.execution
    if task.kind == kinds.FOLLOW_FRAME_EDGES:
        follow_frame_edges(tables, run, execution, task.argument, task.value, task.key)
        return
    node = tables.frame_nodes[tables.runs[run].first_frame_node + task.argument]
    number = execution * tables.runs[run].operation_count + node.operation
    for target in (node.first_target, node.second_target):
        if target >= 0:
            time_ns = task.key + tables.processors[target].delay_ns
            _send_message(tables, run, kinds.FRAME_MESSAGE, number, target, task.value, time_ns)


@jit
def _execute_step(tables: Tables, step: Record) -> None:
    run, number = step.run, step.key >> ATTEMPT_BITS
    sent_ns = step.finished_ns + tables.processors[step.processor].delay_ns
    if step.kind == kinds.SIGNAL_STEP:
        _send_message(tables, run, kinds.SIGNAL_MESSAGE, number, step.last_end, 0, sent_ns)
        return
    if step.kind != kinds.LOCAL_STEP:
        # The X-basis bit of the previous hop corrects the first end, and the Z-basis bit of the next hop the last.
        step.bits = int(4 * draw_uniform(tables)) & (step.position > 0) + 2 * (step.position < step.hop_count)
        if step.position > 0:
            _send_message(tables, run, kinds.CORRECTION_MESSAGE, number, step.first_end, step.bits & 1, sent_ns)
        if step.position < step.hop_count:
            _send_message(tables, run, kinds.CORRECTION_MESSAGE, number, step.last_end, step.bits >> 1, sent_ns)
    if step.frame_source:
        message = _send_message(tables, run, kinds.SOURCE_MESSAGE, number, step.processor, step.bits, sent_ns)
        message.worker, message.target = tables.runs[run].tracking_worker, step.frame_source
        message.count = step.hop_count + 1
    counters = tables.counters[0]
    index = counters.free_step
    counters.free_step = tables.open_steps[index].key
    counters.free_step_count -= 1
    tables.open_steps[index] = step
    join_index = _find_step_join(tables, run, number, step.processor)
    tables.joins[join_index].argument = index
    _count_inputs(tables, join_index, step.input_count)


@jit
def _accept_message(tables: Tables, message: Record) -> None:
    run, now_ns = message.run, tables.counters[0].now_ns
    if message.kind == kinds.SOURCE_MESSAGE:
        index = find_join(tables, run, OPERATION_SPACE, message.number, message.count)
        join = tables.joins[index]
        join.missing_count -= 1
        join.value = value = join.value ^ message.value
        join.time_ns = time_ns = max(join.time_ns, message.time_ns)
        if join.missing_count == 0:
            remove_join(tables, index)
            execution = message.number // tables.runs[run].operation_count
            add_frame_source(tables, run, execution, int(message.target), int(value), time_ns)
        return
    index = _find_step_join(tables, run, message.number, message.target)
    join = tables.joins[index]
    if message.kind == kinds.CORRECTION_MESSAGE:
        join.value ^= message.value << _CORRECTION_SHIFT
    elif message.kind == kinds.FRAME_MESSAGE:
        join.value |= message.value
        join.time_ns = max(message.time_ns, now_ns)
    else:
        join.signal_ns = now_ns
    _count_inputs(tables, index, -1)


@jit
def _find_step_join(tables: Tables, run: int, number: int, processor: int) -> int:
    return find_join(tables, run, ROW_SPACE, int(processor) << NUMBER_BITS | int(number), 0)


@jit
def _count_inputs(tables: Tables, index: int, change: int) -> None:
    """Complete the step of join `index` if it then lacks no input."""
    join, counters = tables.joins[index], tables.counters[0]
    join.missing_count += change
    if join.missing_count:
        return
    tables.steps[counters.step_count] = tables.open_steps[join.argument]
    step = tables.steps[counters.step_count]
    counters.step_count += 1
    step.bits |= CORRECTION_BIT * (join.value >> _CORRECTION_SHIFT)
    step.frame_value = join.value & (1 << _CORRECTION_SHIFT) - 1
    if step.kind == kinds.END_STEP:
        step.frame_value &= SECOND_X | SECOND_Z if step.position else FIRST_X | FIRST_Z
    else:
        step.due_ns = max(step.finished_ns, join.time_ns)
    if join.signal_ns > step.ready_ns or (step.roles & APPLIES_FRAME and join.time_ns > step.ready_ns):
        step.roles |= kinds.IS_LATE
    _free_step(tables, join.argument)
    remove_join(tables, index)


@jit
def _free_step(tables: Tables, index: int) -> None:
    counters, step = tables.counters[0], tables.open_steps[index]
    step.run, step.key, counters.free_step = 0, counters.free_step, index
    counters.free_step_count += 1


@jit
def _send_message(tables: Tables, run: int, kind: int, number: int, processor: int, value: int, time_ns: int) -> Record:
    counters = tables.counters[0]
    message = tables.messages[counters.message_count]
    counters.message_count += 1
    message.run, message.kind, message.number, message.target = run, kind, number, processor
    message.worker, message.value, message.time_ns = tables.processors[processor].worker, value, time_ns
    return message
