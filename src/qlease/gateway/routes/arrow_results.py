"""Pages of results and of pairs as the messages of an Arrow IPC stream.

Arrays are built from buffers, because `pyarrow.array` imports pandas, which would block the event loop.
"""

from collections.abc import Sequence
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from qlease.ledger.stored.condition_bits import unpack_condition_bits
from qlease.ledger.stored.pages import (
    NUMERIC_COLUMNS,
    PAIR_REASONS,
    PAIR_STATES,
    REMOTE_NUMERIC_COLUMNS,
    Page,
    PairPage,
    ResultPage,
    compute_routes,
    list_purification_values,
    split_bit_pairs,
    unpack_requested_rows,
)
from qlease.ledger.stored.purified_hops import has_rounds, list_route_pairs
from qlease.ledger.tables import Mask, Table, expand_ranges, unpack_columns
from qlease.model.circuit import GATE_NAMES
from qlease.model.table_schemas import PAIR_SCHEMA, build_result_schema
from qlease.protocol.reports import ATTEMPT_COUNT, POOL_SEQUENCE_COUNT, Outcome

END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"


def encode_schema(columns: Sequence[str] | None) -> bytes:
    """Return the first message of a stream of results or, without `columns`, of pairs."""
    return bytes((PAIR_SCHEMA if columns is None else build_result_schema(columns)).serialize())


def encode_batch(page: ResultPage, columns: Sequence[str], compression: str | None = None) -> bytes:
    """Return the record batch of the rows from `start` to `next_start`, or no bytes if there are none."""
    if page.next_start <= page.start:
        return b""
    builder = _ColumnBuilder(page)
    return _encode_arrays([builder.build_column(name) for name in columns], build_result_schema(columns), compression)


def encode_pair_batch(page: PairPage, compression: str | None = None) -> bytes:
    """Return the record batch of the lines of `format_pairs`, or no bytes if there are none."""
    keys, epochs, hops, sequences, links, births_us, finalized_us, outcomes = unpack_columns(page.pairs)[
        :, page.start - page.first :
    ]
    if not len(keys):
        return b""
    numbers, attempts = np.divmod(keys, ATTEMPT_COUNT)
    link_ends = np.zeros((max(page.links) + 1, 2), np.int32)
    link_ends[list(page.links)] = [ends for *ends, _ in page.links.values()]
    arrays = [
        _build_pair_ids(page, epochs, numbers, attempts, hops, sequences),
        _build_lists(_build_indices(link_ends[links].ravel()), np.full(len(links), 2)),
        _build_numbers(births_us / 1e6),
        _build_numbers((births_us + page.lifetime_us) / 1e6),
        _STATE_NAMES.take(_build_numbers(outcomes)),
        _REASON_NAMES.take(_build_numbers(outcomes, outcomes > Outcome.CONSUMED)),
        _build_numbers(finalized_us / 1e6, outcomes != Outcome.LIVE),
        *(_build_numbers(values, outcomes == Outcome.CONSUMED) for values in np.divmod(numbers, page.operation_count)),
    ]
    return _encode_arrays(arrays, PAIR_SCHEMA, compression)


def _encode_arrays(arrays: list[pa.Array], schema: pa.Schema, compression: str | None) -> bytes:
    batch = pa.RecordBatch.from_arrays(arrays, schema=schema)
    if compression is None:
        return bytes(batch.serialize())
    # Only the writer of a whole stream compresses.
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression=compression, use_threads=False)
    with pa.ipc.new_stream(sink, schema, options=options) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue()[schema.serialize().size : -len(END_OF_STREAM)])


class _ColumnBuilder:
    """A value is null where the NDJSON line omits its field."""

    def __init__(self, page: ResultPage) -> None:
        self._page = page
        self._results, self._remotes, self._hops, self._is_remote = unpack_requested_rows(page)
        self._remote_rows = np.flatnonzero(self._is_remote)

    def build_column(self, name: str) -> pa.Array:
        page, results, remotes, hops = self._page, self._results, self._remotes, self._hops
        if name in NUMERIC_COLUMNS:
            return _build_numbers(NUMERIC_COLUMNS[name](page, results))
        if name in REMOTE_NUMERIC_COLUMNS:
            values = REMOTE_NUMERIC_COLUMNS[name](page, remotes, hops)
            return _build_numbers(self._scatter_remote_values(values), self._is_remote)
        match name:
            case "sequence":
                return _build_numbers(np.arange(page.start, page.next_start))
            case "name":
                return _GATE_NAMES.take(_build_numbers(results[2]))
            case "qubits":
                return _build_short_lists(results[3], results[4], results[4] >= 0)
            case "clbits":
                has_clbit = results[5] >= 0
                return _build_lists(_build_indices(results[5][has_clbit]), has_clbit)
            case "processors":
                processors = np.array(page.qubit_processors, np.int32)
                return _build_short_lists(processors[results[3]], processors[results[4]], self._is_remote)
            case "epoch":
                return _build_numbers(np.full(len(self._is_remote), page.epoch))
            case "condition_clbits":
                return self._build_condition_clbits()
            case "pairs":
                return self._build_pair_lists()
            case "route":
                routes = compute_routes(page, results[3][self._remote_rows], remotes, hops)
                return self._build_remote_lists(_build_indices(routes), remotes[0] + 1)
            case "measured_bits":
                return self._build_remote_lists(_build_indices(split_bit_pairs(hops[2])), 2 * remotes[0])
            case "corrections":
                return _build_lists(_build_indices(split_bit_pairs(remotes[4])), 2 * self._is_remote, self._is_remote)
            case "purification_storage_ms" | "pair_errors":
                if not has_rounds(hops):
                    return pa.nulls(results.shape[1], pa.list_(pa.float64()))
                values, lengths = list_purification_values(page, remotes, hops)[name]
                lengths = self._scatter_remote_values(lengths)
                return _build_lists(_build_numbers(values), lengths, lengths > 0)
            case "frame":
                return _build_numbers(results[8].astype(np.int32), results[8] != 0)
            case "source_operation":
                return _build_numbers(results[9]) if len(results) > 9 else pa.nulls(results.shape[1], pa.int64())
        raise ValueError(f"no result column is named {name!r}")

    def _scatter_remote_values(self, values: NDArray[Any]) -> NDArray[Any]:
        column = np.zeros(len(self._is_remote), values.dtype)
        column[self._remote_rows] = values
        return column

    def _build_remote_lists(self, values: pa.Array, lengths: Table) -> pa.Array:
        return _build_lists(values, self._scatter_remote_values(lengths), self._is_remote)

    def _build_condition_clbits(self) -> pa.Array:
        has_condition = self._results[6] >= 0
        conditions, indices = np.unique(self._results[6][has_condition], return_inverse=True)
        bits = [unpack_condition_bits(self._page.condition_clbits[condition]) for condition in conditions.tolist()]
        bit_counts, lengths = np.array(list(map(len, bits)), np.int64), np.zeros(len(has_condition), np.int64)
        lengths[has_condition] = bit_counts[indices]
        bit_indices = expand_ranges((bit_counts.cumsum() - bit_counts)[indices], bit_counts[indices])
        values = np.fromiter(chain.from_iterable(bits), np.int32)[bit_indices]
        return _build_lists(_build_indices(values), lengths, has_condition)

    def _build_pair_lists(self) -> pa.Array:
        page, (counts, hop_indices, sequences) = self._page, list_route_pairs(self._remotes, self._hops)
        numbers, attempts = self._results[0][self._remote_rows].repeat(counts), self._remotes[1].repeat(counts)
        pair_ids = _build_pair_ids(page, np.full(len(numbers), page.epoch), numbers, attempts, hop_indices, sequences)
        return self._build_remote_lists(pair_ids, counts)


def _build_pair_ids(
    page: Page, epochs: Table, numbers: Table, attempts: Table, hops: Table, sequences: Table
) -> pa.Array:
    """Return `format_pair_id` of each row."""
    pair_ids = _join_fields(
        page.program_id, epochs, *np.divmod(numbers, page.operation_count), attempts, hops, sequences
    )
    pools, pool_sequences = np.divmod(sequences, POOL_SEQUENCE_COUNT)
    if not pools.any():
        return pair_ids
    pool_ids = _join_fields(page.program_id, epochs, "pool", pools - 1, pool_sequences)
    return pc.if_else(_build_numbers(pools).cast(pa.bool_()), pool_ids, pair_ids)


def _join_fields(*fields: str | Table) -> pa.Array:
    texts = (
        _build_strings([field])[0] if isinstance(field, str) else _build_numbers(field).cast(pa.string())
        for field in fields
    )
    return pc.binary_join_element_wise(*texts, _SEPARATOR)


def _build_numbers(values: NDArray[Any], is_valid: Mask | None = None) -> pa.Array:
    buffers = [_pack_validity(is_valid), pa.py_buffer(np.ascontiguousarray(values))]
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), buffers)


def _build_indices(values: NDArray[Any]) -> pa.Array:
    return _build_numbers(values.astype(np.int32, copy=False))


def _build_strings(texts: Sequence[str]) -> pa.Array:
    encoded = [text.encode() for text in texts]
    buffers = [None, _pack_offsets(np.array(list(map(len, encoded)))), pa.py_buffer(b"".join(encoded))]
    return pa.Array.from_buffers(pa.string(), len(texts), buffers)


def _build_lists(values: pa.Array, lengths: NDArray[Any], is_valid: Mask | None = None) -> pa.Array:
    buffers = [_pack_validity(is_valid), _pack_offsets(lengths)]
    return pa.Array.from_buffers(pa.list_(values.type), len(lengths), buffers, children=[values])


def _build_short_lists(firsts: NDArray[Any], seconds: NDArray[Any], has_second: Mask) -> pa.Array:
    is_present = np.column_stack((np.ones_like(has_second), has_second)).ravel()
    return _build_lists(_build_indices(np.column_stack((firsts, seconds)).ravel()[is_present]), 1 + has_second)


def _pack_offsets(lengths: NDArray[Any]) -> pa.Buffer:
    offsets = np.zeros(len(lengths) + 1, np.int32)
    np.cumsum(lengths, out=offsets[1:])
    return pa.py_buffer(offsets)


def _pack_validity(is_valid: Mask | None) -> pa.Buffer | None:
    return None if is_valid is None else pa.py_buffer(np.packbits(is_valid, bitorder="little"))


_GATE_NAMES = _build_strings(GATE_NAMES)
_SEPARATOR = _build_strings(["-"])[0]
_STATE_NAMES = _build_strings([PAIR_STATES.get(outcome, "discarded") for outcome in Outcome])
_REASON_NAMES = _build_strings([PAIR_REASONS.get(outcome, "") for outcome in Outcome])
