"""A record's results and pairs as NumPy columns. Times are seconds since submission."""

import os
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from qlease.client.handles import ProgramHandle
from qlease.client.records.record import BatchRecord, ProgramRecord, load_record
from qlease.client.records.tables import flatten_lists
from qlease.model.errors import InvalidInputError
from qlease.model.settings import Settings, convert_reported_settings

ProgramInput: TypeAlias = ProgramRecord | BatchRecord | ProgramHandle | str | os.PathLike[str]
Floats: TypeAlias = NDArray[np.float64]
Integers: TypeAlias = NDArray[np.int64]

# The third field of the ID of a pair under `reserve-after-herald`.
POOL_ID_FIELD = "pool"
# An operation's key is its execution above its index in the circuit.
_OPERATION_BITS = 32


class ResultColumns(NamedTuple):
    """One row per result, in sequence order. `ready_s` and `measured_s` are NaN for local operations.

    `executed_s` is when an operation acted on its qubits, and `finished_s` when it had its corrections too.
    """

    keys: Integers
    epochs: Integers
    first_processors: Integers
    last_processors: Integers
    is_remote: NDArray[np.bool_]
    ready_s: Floats
    measured_s: Floats
    executed_s: Floats
    finished_s: Floats

    @property
    def executions(self) -> Integers:
        return self.keys >> _OPERATION_BITS

    @property
    def started_s(self) -> Floats:
        """When a remote operation was ready, and when any other acted."""
        return np.where(self.is_remote, self.ready_s, self.executed_s)


class PairColumns(NamedTuple):
    """One row per pair. `keys` names the operation that the pair was generated for, consumed or not.

    A pool's pair has the key of its consumer, or else -1.
    """

    keys: Integers
    epochs: Integers
    link_ends: Integers
    is_consumed: NDArray[np.bool_]
    heralded_s: Floats


def resolve_record(program: ProgramInput) -> ProgramRecord:
    """Return the record of a job, once it is final, or of a saved directory."""
    if isinstance(program, ProgramHandle):
        return program.fetch_record()
    record = program if isinstance(program, ProgramRecord | BatchRecord) else load_record(program)
    if isinstance(record, BatchRecord):
        raise InvalidInputError(
            f"this is a batch of {len(record.programs)} programs; choose one, such as the subdirectory program-0"
        )
    return record


def read_settings(record: ProgramRecord) -> Settings:
    """Return the settings of the record's run. One that a release before 0.4.0 saved has the defaults."""
    return convert_reported_settings(record.provenance.settings if record.provenance else {}, "the record's settings")


def compute_operation_key(execution: Any, operation: Any) -> Any:
    """Return the key of one operation, or of arrays of them."""
    return (execution << _OPERATION_BITS) + operation


def extract_results(record: ProgramRecord) -> ResultColumns:
    table = record.result_table
    rows, processors = flatten_lists(table["processors"])
    first_processors = processors[np.diff(rows, prepend=-1) > 0]
    last_processors = processors[np.diff(rows, append=table.num_rows) > 0]
    ready_s, measured_s, executed_s, finished_s = (
        table[name].to_numpy() - record.status.submitted_at
        for name in ("ready_at", "measured_at", "executed_at", "finished_at")
    )
    return ResultColumns(
        compute_operation_key(table["execution"].to_numpy(), table["operation"].to_numpy()),
        table["epoch"].to_numpy(),
        first_processors,
        last_processors,
        first_processors != last_processors,
        ready_s,
        measured_s,
        # Records of earlier releases have no executed times.
        np.where(np.isnan(executed_s), np.fmin(measured_s, finished_s), executed_s),
        finished_s,
    )


def extract_pairs(record: ProgramRecord) -> PairColumns:
    table = record.pair_table
    fields = pc.split_pattern(table["id"], "-")
    epochs, *owner = (pc.list_element(fields, index) for index in (1, 2, 3))
    is_pooled = pc.equal(owner[0], POOL_ID_FIELD)
    executions, operations = (
        pc.if_else(is_pooled, table[name].cast(pa.string()), field).cast(pa.int64()).fill_null(-1).to_numpy()
        for name, field in zip(("execution", "operation"), owner, strict=True)
    )
    return PairColumns(
        np.where(executions < 0, -1, compute_operation_key(executions, operations)),
        epochs.cast(pa.int64()).to_numpy(),
        flatten_lists(table["link"])[1].reshape(-1, 2),
        pc.equal(table["state"], "consumed").to_numpy(),
        table["heralded_at"].to_numpy() - record.status.submitted_at,
    )


def find_result_rows(results: ResultColumns, pairs: PairColumns) -> Integers:
    """Return the row of each pair's operation, or -1 if that operation has no result in the pair's epoch."""
    if not len(results.keys):
        return np.full(len(pairs.keys), -1)
    order = np.argsort(results.keys)
    rows = order[np.searchsorted(results.keys, pairs.keys, sorter=order).clip(max=len(order) - 1)]
    return np.where((results.keys[rows] == pairs.keys) & (results.epochs[rows] == pairs.epochs), rows, -1)


def reduce_by_row(function: np.ufunc, rows: Integers, values: Floats, row_count: int) -> Floats:
    """Return `np.fmax` or `np.fmin` of the values of each row, and NaN for a row that has none."""
    reduced = np.full(row_count, np.nan)
    function.at(reduced, rows, values)
    return reduced
