"""Applies the executions that a shard has added to a program, before its job is built."""

from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qlease.ledger.stored.pages import ResultSummary
from qlease.model.execution_repeats import list_sampled_executions
from qlease.model.program import CompiledProgram
from qlease.protocol.ledger_api import ExecutionChanges
from qlease.sampler.circuit.operations import Integers

# The columns of a `ResultSummary` before this index have a row for every result, and the others for each remote one.
_FIRST_REMOTE_COLUMN = ResultSummary._fields.index("remote_numbers")


def select_executions(
    program: CompiledProgram, summary: ResultSummary, changes: ExecutionChanges
) -> tuple[CompiledProgram, ResultSummary, Integers | None]:
    """Return both without the executions that were repeated. The others are numbered in the order in which they ran.

    The last value lists those numbers in the order of the shots and the points, or is None if that is the same.
    """
    if changes.reduction is not None:
        program = replace(program, shots=changes.reduction[0], sampling_note=changes.reduction[1])
    if changes.has_barriers and (defaults := program.demand.default_executions):
        program = replace(program, demand=replace(program.demand, barrier_ns=defaults.barrier_ns))
    if changes.count == program.executions:
        return program, summary, None
    sampled, count = np.array(list_sampled_executions(changes.count, changes.repeats)), program.circuit.operation_count
    indices = np.full(changes.count, -1)
    indices[np.sort(sampled)] = np.arange(len(sampled))
    numbers, remote_numbers = (
        indices[column // count] * count + column % count for column in (summary.numbers, summary.remote_numbers)
    )
    masks = numbers >= 0, remote_numbers >= 0
    columns: tuple[NDArray[Any], ...] = summary._replace(numbers=numbers, remote_numbers=remote_numbers)
    summary = ResultSummary._make(
        column[masks[index >= _FIRST_REMOTE_COLUMN]] if len(column) else column for index, column in enumerate(columns)
    )
    order = indices[sampled] if (np.diff(sampled) < 0).any() else None
    return replace(program, executions=len(sampled)), summary, order
