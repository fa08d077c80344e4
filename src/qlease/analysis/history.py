"""The recorded events of one operation or one pair."""

import msgspec
import numpy as np
import pyarrow.compute as pc

from qlease.analysis import columns
from qlease.analysis.columns import ProgramInput
from qlease.client.records.record import ProgramRecord
from qlease.client.records.tables import flatten_lists
from qlease.model.errors import NotFoundError
from qlease.model.results import OperationResult, PairRecord


class Event(msgspec.Struct, frozen=True):
    """`time_ms` counts from the program's submission."""

    time_ms: float
    description: str


class EventHistory(msgspec.Struct, frozen=True):
    """`events` is in time order."""

    title: str
    events: list[Event]

    def __str__(self) -> str:
        return "\n".join([self.title, *(f"{event.time_ms:>12,.3f} ms  {event.description}" for event in self.events)])


def explain_operation(program: ProgramInput, operation: int, execution: int = 0) -> EventHistory:
    """Return the history of an operation, by its index in the lowered circuit, with every pair generated for it."""
    record = columns.resolve_record(program)
    is_valid = 0 <= operation < record.status.operation_count and 0 <= execution < record.status.executions
    # No row has the key -2.
    key = columns.compute_operation_key(execution, operation) if is_valid else -2
    rows = np.flatnonzero(columns.extract_results(record).keys == key)
    pair_rows = record.pair_table.filter(columns.extract_pairs(record).keys == key).to_pylist()
    title = f"Operation {operation} of execution {execution}"
    if not len(rows) and not pair_rows:
        raise NotFoundError(f"program {record.status.id} has no result and no pair for {title.lower()}")
    events = [event for row in pair_rows for event in _list_pair_events(msgspec.convert(row, PairRecord))]
    if not len(rows):
        return _build_history(record, f"{title}: not acknowledged", events)
    result = _convert_result(record.result_table.take(rows).to_pylist()[0])
    events = [*_list_predecessor_events(record, result), *events, *_list_result_events(result)]
    location = f"route {_join(result.route, '-')}" if result.route else f"processor {result.processors[0]}"
    title += f": {result.name} on qubits {_join(result.qubits)}, {location}, epoch {result.epoch}"
    return _build_history(record, title, events)


def explain_pair(program: ProgramInput, pair_id: str) -> EventHistory:
    """Return the history of a pair, with the events of the operation that consumed it."""
    record = columns.resolve_record(program)
    rows = record.pair_table.filter(pc.equal(record.pair_table["id"], pair_id)).to_pylist()
    if not rows:
        raise NotFoundError(f"program {record.status.id} has no pair {pair_id!r}")
    pair = msgspec.convert(rows[0], PairRecord)
    events = [*_list_pair_events(pair), (pair.expires_at, "end of the pair's lifetime")]
    if pair.state == "consumed":
        is_consumer = (pc.field("execution") == pair.execution) & (pc.field("operation") == pair.operation)
        for row in record.result_table.filter(is_consumer).to_pylist():
            events += _list_result_events(_convert_result(row))
    return _build_history(record, f"Pair {pair.id}: {pair.state}; generated for {_describe_purpose(pair)}", events)


def _describe_purpose(pair: PairRecord) -> str:
    _, epoch, *owner = pair.id.split("-")
    if owner[0] == columns.POOL_ID_FIELD:
        return f"the pool of link {_join(pair.link, '-')}, epoch {epoch}"
    execution, operation, attempt, hop, _ = owner
    return f"hop {hop} of attempt {attempt} of operation {operation}, execution {execution}, epoch {epoch}"


def _convert_result(row: dict[str, object]) -> OperationResult:
    return msgspec.convert({key: value for key, value in row.items() if value is not None}, OperationResult)


def _list_pair_events(pair: PairRecord) -> list[tuple[float, str]]:
    events = [(pair.heralded_at, f"pair {pair.id} heralded on link {_join(pair.link, '-')}")]
    if pair.finalized_at is not None:
        reason = f" ({pair.reason})" if pair.reason else ""
        events.append((pair.finalized_at, f"pair {pair.id} committed as {pair.state}{reason}"))
    return events


def _list_result_events(result: OperationResult) -> list[tuple[float, str]]:
    if result.ready_at is None or result.measured_at is None:
        if result.executed_at is None or result.finished_at - result.executed_at < 1e-5:
            return [(result.finished_at, "finished")]
        return [(result.executed_at, "executed"), (result.finished_at, "finished, with its predecessors' corrections")]
    outcome = f"pair age {result.pair_age_ms:.3f} ms, fidelity {result.fidelity:.4f}"
    return [
        (result.ready_at, "both ends ready"),
        (result.measured_at, f"both ends measured; bits {_join(result.measured_bits)}"),
        (result.finished_at, f"corrections {_join(result.corrections)} applied; {outcome}"),
    ]


def _list_predecessor_events(record: ProgramRecord, result: OperationResult) -> list[tuple[float, str]]:
    earlier = record.result_table.slice(0, result.sequence)
    rows, qubits = flatten_lists(earlier["qubits"])
    events = []
    for qubit in result.qubits:
        for row in earlier.take(rows[qubits == qubit][-1:]).to_pylist():
            text = f"operation {row['operation']} ({row['name']}) acted on qubit {qubit}"
            events.append((row["executed_at"] or row["finished_at"], text))
    return events


def _build_history(record: ProgramRecord, title: str, events: list[tuple[float, str]]) -> EventHistory:
    ordered = sorted(events, key=lambda event: event[0])
    return EventHistory(
        title, [Event(round((time - record.status.submitted_at) * 1e3, 3), text) for time, text in ordered]
    )


def _join(values: tuple[int, ...] | None, separator: str = ", ") -> str:
    return separator.join(map(str, values or ()))
