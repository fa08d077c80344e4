"""Self-contained runs of results and pairs, as they are stored and sent, and their public NDJSON form."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice, pairwise, repeat
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from qlease.ledger.stored.condition_bits import ConditionBits, count_condition_bits, unpack_condition_bits
from qlease.ledger.stored.purified_hops import (
    compute_route_states,
    count_route_inputs,
    has_rounds,
    list_input_storages_ns,
    list_route_pairs,
    sum_input_storages_ns,
)
from qlease.ledger.stored.result_tables import (
    RESULT_FORMAT_VERSION,
    ResultTables,
    compute_executed_times,
    pack_result_tables,
    unpack_declared_times,
    unpack_remote_times,
    unpack_result_tables,
)
from qlease.ledger.tables import (
    Mask,
    Table,
    compute_by_products,
    pack_empty_table,
    unpack_columns,
)
from qlease.model.circuit import GATE_NAMES
from qlease.model.fidelity import compute_stored_fidelity, convert_to_werner
from qlease.model.program import CompiledProgram
from qlease.model.purification import compute_error_probabilities, compute_state_fidelity
from qlease.model.results import OperationResult, PairRecord, SamplingJob
from qlease.protocol.reports import ATTEMPT_BITS, Outcome, format_pair_id

# A page is stored once it has this many rows. That bounds the time for which formatting one blocks a gateway.
PAGE_ROW_COUNT = 4096
# Each line repeats the bits of its condition. Formatting this many takes about as long as a page without conditions.
_MAX_SLICE_CONDITION_BITS = 1 << 17

_encoder = msgspec.json.Encoder()

PAIR_STATES: dict[int, Literal["live", "consumed", "expired"]] = {
    Outcome.LIVE: "live",
    Outcome.CONSUMED: "consumed",
    Outcome.TIMEOUT: "expired",
    Outcome.TOO_OLD: "expired",
}
# The fields of an `OperationResult` from `pairs` to `measured_at`.
_REMOTE_FIELD_COUNT = 9
_BIT_PAIRS = [(value & 1, value >> 1) for value in range(4)]
PAIR_REASONS = {outcome.value: outcome.name.lower() for outcome in Outcome if outcome > Outcome.CONSUMED}

Links = dict[int, tuple[int, int, float]]


class Page(msgspec.Struct, kw_only=True):
    """Rows `first` to `next_start`, of which the reader wants those from `start`. Times are Unix microseconds.

    `links` maps each link that the rows name to its ends and initial fidelity. The defaults give an empty page.
    """

    program_id: str
    operation_count: int = 1
    links: Links = {}
    first: int
    start: int
    next_start: int
    is_last: bool = False


class ResultPage(Page, kw_only=True):
    """Results of one epoch. `result_tables` describes the packed tables.

    `declared_times` has a `DECLARED_TIMES_ROW` for each result. It is empty without relaxation, and before 0.6.0.
    So is `end_times`, which has an `END_TIMES_ROW` for each remote result. `swap_times` has a
    `SWAP_TIMES_ROW` for each of those, from 0.7.0 on.
    """

    format_version: int = 2
    epoch: int = 0
    coherence_ns: int = 1
    qubit_processors: list[int] = []
    condition_clbits: dict[int, ConditionBits] = {}
    results: bytes = pack_empty_table(7)
    remotes: bytes = pack_empty_table(7)
    hops: bytes = pack_empty_table(3)
    declared_times: bytes = b""
    end_times: bytes = b""
    swap_times: bytes = b""


# The public fields that are computed from `results`, and for remote operations from `remotes` and `hops`.
NUMERIC_COLUMNS: dict[str, Callable[[ResultPage, Table], NDArray[Any]]] = {
    "execution": lambda page, results: results[0] // page.operation_count,
    "operation": lambda page, results: results[0] % page.operation_count,
    "finished_at": lambda _, results: results[1] / 1e6,
    "executed_at": lambda _, results: compute_executed_times(results) // 1000 / 1e6,
}
REMOTE_NUMERIC_COLUMNS: dict[str, Callable[[ResultPage, Table, Table], NDArray[np.float64]]] = {
    "pair_age_ms": lambda _, remotes, __: remotes[2] / 1e3,
    "storage_ms": lambda _, remotes, hops: (remotes[3] + sum_input_storages_ns(remotes, hops)) / 1e6,
    "fidelity": lambda page, remotes, hops: compute_fidelities(remotes, hops, page.links, page.coherence_ns),
    "ready_at": lambda _, remotes, __: remotes[5] / 1e6,
    "measured_at": lambda _, remotes, __: remotes[6] / 1e6,
}


class EpochLease(msgspec.Struct, array_like=True):
    """The leases of an epoch reach into `execution_count` executions. `revoked_us` is their revocation's commit."""

    epoch: int
    operation_count: int
    execution_count: int
    revoked_us: int | None


class PairPage(Page, kw_only=True):
    """`pairs` is a packed table. On the last page, the live pairs follow row `next_start`, and `leases` is set."""

    lifetime_us: int = 0
    leases: list[EpochLease] = []
    pairs: bytes = pack_empty_table(8)


class ResultSummary(NamedTuple):
    """Columns for a `SamplingJob`. The first five have a row for every result, and the others for each remote one.

    `executed_times_ns` is in log time. The last two columns count from the start of an operation's wait for its pairs:
    until each end has measured, and until the last bit of a swap is at a coordinator, or 0 if that is unknown.
    """

    numbers: Table
    epochs: Table
    executed_times_ns: Table
    frames: Table
    processors: NDArray[np.int32]
    remote_numbers: Table
    corrections: Table
    residuals: Table
    fidelities: NDArray[np.float64]
    pair_errors: NDArray[np.float64]
    end_waits_ns: Table
    swap_waits_ns: Table


def compute_fidelities(remotes: Table, hops: Table, links: Links, coherence_ns: int) -> NDArray[np.float64]:
    """Return the fidelity of the pair that each remote operation consumed."""
    werner_parameters = _list_werner_parameters(hops, links)
    if has_rounds(hops):
        return np.asarray(compute_state_fidelity(compute_route_states(remotes, hops, werner_parameters, coherence_ns)))
    werner_parameters = np.multiply.reduceat(werner_parameters, _find_hop_starts(remotes))
    return np.asarray(compute_stored_fidelity(werner_parameters, remotes[3], coherence_ns))


def compute_pair_errors(page: ResultPage, remotes: Table, hops: Table) -> NDArray[np.float64]:
    """Return the three `pair_errors` of each remote operation, or none if the program cannot purify."""
    if not has_rounds(hops):
        return np.zeros((0, 3))
    states = compute_route_states(remotes, hops, _list_werner_parameters(hops, page.links), page.coherence_ns)
    return np.stack(compute_error_probabilities(states), axis=1).clip(min=0)


def list_purification_values(page: ResultPage, remotes: Table, hops: Table) -> dict[str, tuple[NDArray[Any], Table]]:
    """Return, by field of purified results, all its values and their number in each remote operation."""
    input_counts = count_route_inputs(remotes, hops)
    return {
        "purification_storage_ms": (list_input_storages_ns(hops) / 1e6, input_counts),
        "pair_errors": (compute_pair_errors(page, remotes, hops)[input_counts > 0].ravel(), 3 * (input_counts > 0)),
    }


def _list_werner_parameters(hops: Table, links: Links) -> NDArray[np.float64]:
    initial_fidelities = np.zeros(max(links, default=0) + 1)
    initial_fidelities[list(links)] = [fidelity for _, _, fidelity in links.values()]
    return np.asarray(convert_to_werner(initial_fidelities)[hops[0]])


def summarize_results(page: ResultPage) -> ResultSummary:
    results, remotes, hops, is_remote = tables = _unpack_tables(page)
    executed_times_ns, version = tables.executed_times_ns, page.format_version
    end_times_ns, start_times_ns = executed_times_ns[is_remote], 1000 * remotes[5]
    if page.declared_times:
        end_times_ns, start_times_ns = unpack_declared_times(page.declared_times, tables, version)[:, is_remote]
    end_times_ns = (
        unpack_remote_times(page.end_times, tables, version) if page.end_times else np.tile(end_times_ns, (2, 1))
    )
    swap_times_ns = unpack_remote_times(page.swap_times, tables, version)[0] if page.swap_times else start_times_ns
    return ResultSummary(
        results[0],
        np.full(len(executed_times_ns), page.epoch),
        executed_times_ns,
        results[8],
        np.array(page.qubit_processors, np.int32)[np.where(results[3:5] < 0, results[3], results[3:5]).T],
        results[0][is_remote],
        remotes[4],
        compute_by_products(remotes[0], hops[2]) ^ remotes[4],
        compute_fidelities(remotes, hops, page.links, page.coherence_ns),
        compute_pair_errors(page, remotes, hops),
        np.maximum(end_times_ns - start_times_ns, 0).T,
        swap_times_ns - start_times_ns,
    )


def join_summaries(summaries: Iterable[ResultSummary]) -> ResultSummary:
    return ResultSummary(*(np.concatenate(columns) for columns in zip(*summaries, strict=True)))


def build_sampling_job(
    program_id: str, program: CompiledProgram, summary: ResultSummary, has_frame: bool
) -> SamplingJob:
    """Return the job of a program, in log time, given the summary of all its result pages."""
    order, remote_order = summary.numbers.argsort(), summary.remote_numbers.argsort()
    frames = summary.frames[order]
    (frame_numbers,) = frames.nonzero()
    return SamplingJob(
        program_id,
        program.circuit,
        program.executions,
        program.shots,
        program.ideal,
        program.seed,
        operation_numbers=summary.remote_numbers[remote_order].astype(np.int32).tobytes(),
        residuals=summary.residuals[remote_order].astype(np.uint8).tobytes(),
        fidelities=summary.fidelities[remote_order].tobytes(),
        pair_errors=summary.pair_errors[remote_order].tobytes() if len(summary.pair_errors) else b"",
        has_frame=has_frame,
        corrections=summary.corrections[remote_order].astype(np.uint8).tobytes(),
        frame_numbers=frame_numbers.astype(np.int32).tobytes(),
        frame_values=frames[frame_numbers].astype(np.uint8).tobytes(),
        executed_times_ns=summary.executed_times_ns[order].tobytes(),
        methods=program.sampling_methods,
        limit_s=program.sampling_limit_s,
        processor_specs=program.processor_specs,
        processors=summary.processors[order].tobytes() if program.processor_specs else b"",
        is_relaxation_exact=program.is_relaxation_exact,
        twirled_qubits=program.twirled_qubits,
        is_twirling_allowed=program.is_twirling_allowed,
        note=program.sampling_note,
        has_barriers=bool(program.demand.barrier_ns),
    )


def iterate_results(page: ResultPage) -> Iterator[OperationResult]:
    """Return every result of `page`, from `first` on."""
    return _build_results(page, *_unpack_tables(page))


def _build_results(
    page: ResultPage, results: Table, remotes: Table, hops: Table, is_remote: Mask
) -> Iterator[OperationResult]:
    """Return the results from sequence `page.first` on. They are built a column at a time, which is faster."""
    local_results = map(
        OperationResult,
        *_list_common_columns(page, results, ~is_remote),
        *[repeat(None)] * _REMOTE_FIELD_COUNT,
        *_list_last_columns(page, results[:, ~is_remote]),
    )
    remote_results: Iterator[OperationResult] = map(
        OperationResult,
        *_list_common_columns(page, results, is_remote),
        *_list_remote_columns(page, results[:, is_remote], remotes, hops),
        *_list_last_columns(page, results[:, is_remote]),
    )
    if has_rounds(hops):
        columns = {
            name: _split_values(tuple(values.tolist()), lengths)
            for name, (values, lengths) in list_purification_values(page, remotes, hops).items()
        }
        remote_results = (
            msgspec.structs.replace(result, **{name: column[index] or None for name, column in columns.items()})
            for index, result in enumerate(remote_results)
        )
    return map(next, map((local_results, remote_results).__getitem__, is_remote.tolist()))


def iterate_pairs(page: PairPage) -> Iterator[PairRecord]:
    """Yield every pair of `page`, from `first` on."""
    for key, epoch, hop, sequence, link, birth_us, finalized_us, outcome in unpack_columns(page.pairs).T.tolist():
        execution, operation = divmod(key >> ATTEMPT_BITS, page.operation_count)
        is_consumed = outcome == Outcome.CONSUMED
        yield PairRecord(
            format_pair_id(page.program_id, epoch, page.operation_count, key, hop, sequence),
            page.links[link][:2],
            birth_us / 1e6,
            (birth_us + page.lifetime_us) / 1e6,
            PAIR_STATES.get(outcome, "discarded"),
            PAIR_REASONS.get(outcome),
            finalized_us / 1e6 if outcome else None,
            execution if is_consumed else None,
            operation if is_consumed else None,
        )


def format_results(page: ResultPage) -> bytes:
    """Return the lines from `start` to `next_start`."""
    tables = unpack_requested_rows(page)
    return _encoder.encode_lines(list(_build_results(msgspec.structs.replace(page, first=page.start), *tables)))


def unpack_requested_rows(page: ResultPage) -> tuple[Table, Table, Table, Mask]:
    """Return the results, remotes and hops from `start` to `next_start`, and which of those results are remote."""
    results, remotes, hops, is_remote = _unpack_tables(page)
    rows = slice(page.start - page.first, page.next_start - page.first)
    remote_rows = slice(*(np.count_nonzero(is_remote[:end]) for end in (rows.start, rows.stop)))
    hop_rows = slice(*(remotes[0, :end].sum() for end in (remote_rows.start, remote_rows.stop)))
    return results[:, rows], remotes[:, remote_rows], hops[:, hop_rows], is_remote[rows]


def split_results(page: ResultPage, start: int, row_limit: int = PAGE_ROW_COUNT) -> Iterator[ResultPage]:
    """Yield consecutive slices of the lines from `start`, each of which takes bounded time and memory to format.

    A page may hold a whole lease window more than `PAGE_ROW_COUNT`, and one line may list 100,000 classical bits.
    """
    row_count = page.next_start - start
    max_row_count = row_limit if row_count <= row_limit else row_limit // 2
    bit_counts = {index: count_condition_bits(bits) for index, bits in page.condition_clbits.items()}
    slice_numbers = np.arange(max(row_count, 0)) // max_row_count
    if row_count * max(bit_counts.values(), default=0) > _MAX_SLICE_CONDITION_BITS:
        conditions = unpack_columns(page.results)[6, start - page.first : page.next_start - page.first]
        totals = np.cumsum([bit_counts.get(index, 0) for index in conditions.tolist()])
        slice_numbers += totals // _MAX_SLICE_CONDITION_BITS
    starts = (start + 1 + np.flatnonzero(np.diff(slice_numbers))).tolist()
    for first, end in pairwise([start, *starts, page.next_start]):
        yield msgspec.structs.replace(page, start=first, next_start=end)


def format_pairs(page: PairPage) -> bytes:
    return _encoder.encode_lines(list(islice(iterate_pairs(page), page.start - page.first, None)))


def repair_executed_times(page: ResultPage) -> None:
    """Give the local results of formats 1 and 2 their finish time as the executed time, on every replica.

    Release 0.4.0 did so only for results in a snapshot. Their times are whole microseconds, unlike later ones.
    """
    tables = _unpack_tables(page)
    if page.format_version >= 3 and not (page.declared_times or (tables.results[7] % 1000).any()):
        tables.results[7, ~tables.is_remote] = 0
        page.results, page.remotes, page.hops = pack_result_tables(tables)
        page.format_version = RESULT_FORMAT_VERSION


def _unpack_tables(page: ResultPage) -> ResultTables:
    return unpack_result_tables((page.results, page.remotes, page.hops), page.qubit_processors, page.format_version)


def _list_common_columns(page: ResultPage, results: Table, is_selected: Mask) -> list[Iterable[Any]]:
    """Return the fields of the selected `OperationResult`s, up to `condition_clbits`."""
    selected = results[:, is_selected]
    gates, firsts, seconds, clbits, conditions = selected[2:7]
    # A line's tuples are built once for each distinct value in the page.
    qubit_count, processors = len(page.qubit_processors), page.qubit_processors
    codes = (firsts + qubit_count * (seconds + 1)).tolist()
    qubits = {code: _decode_qubits(code, qubit_count) for code in set(codes)}
    hosts = {code: tuple(dict.fromkeys(map(processors.__getitem__, value))) for code, value in qubits.items()}
    written_bits = {clbit: () if clbit < 0 else (clbit,) for clbit in np.unique(clbits).tolist()}
    read_bits = {
        index: unpack_condition_bits(page.condition_clbits[index])
        for index in set(conditions[conditions >= 0].tolist())
    }
    return [
        (page.first + np.flatnonzero(is_selected)).tolist(),
        *(NUMERIC_COLUMNS[name](page, selected).tolist() for name in ("execution", "operation")),
        map(GATE_NAMES.__getitem__, gates.tolist()),
        map(qubits.__getitem__, codes),
        map(written_bits.__getitem__, clbits.tolist()),
        map(hosts.__getitem__, codes),
        NUMERIC_COLUMNS["finished_at"](page, selected).tolist(),
        repeat(page.epoch),
        map(read_bits.get, conditions.tolist()) if read_bits else repeat(None),
    ]


def _decode_qubits(code: int, qubit_count: int) -> tuple[int, ...]:
    second, first = divmod(code, qubit_count)
    return (first, second - 1) if second else (first,)


def _list_last_columns(page: ResultPage, results: Table) -> list[Iterable[Any]]:
    """Return the fields from `executed_at` on."""
    return [NUMERIC_COLUMNS["executed_at"](page, results).tolist(), results[8].tolist(), *results[9:].tolist()]


def _list_remote_columns(page: ResultPage, results: Table, remotes: Table, hops: Table) -> list[Iterable[Any]]:
    """Return the fields from `pairs` to `measured_at`, given the remote rows of the page's `results`."""
    hop_counts, (pair_counts, hop_indices, sequences) = remotes[0], list_route_pairs(remotes, hops)
    format_id = partial(format_pair_id, page.program_id, page.epoch, page.operation_count)
    keys = (results[0] << ATTEMPT_BITS | remotes[1]).repeat(pair_counts)
    pair_ids = tuple(map(format_id, keys.tolist(), hop_indices.tolist(), sequences.tolist()))
    numeric = {name: compute(page, remotes, hops).tolist() for name, compute in REMOTE_NUMERIC_COLUMNS.items()}
    return [
        _split_values(pair_ids, pair_counts),
        _split_values(tuple(compute_routes(page, results[3], remotes, hops).tolist()), hop_counts + 1),
        *(numeric[name] for name in ("pair_age_ms", "storage_ms", "fidelity")),
        _split_values(tuple(split_bit_pairs(hops[2]).tolist()), 2 * hop_counts),
        map(_BIT_PAIRS.__getitem__, remotes[4].tolist()),
        *(numeric[name] for name in ("ready_at", "measured_at")),
    ]


def _split_values(values: tuple[Any, ...], lengths: Table) -> list[tuple[Any, ...]]:
    return [values[start:end] for start, end in pairwise([0, *lengths.cumsum().tolist()])]


def compute_routes(page: ResultPage, first_qubits: Table, remotes: Table, hops: Table) -> Table:
    """Return the processors of every remote operation's route, concatenated."""
    end_sums = np.zeros(max(page.links, default=0) + 1, np.int64)
    end_sums[list(page.links)] = [first + second for first, second, _ in page.links.values()]
    hop_starts = _find_hop_starts(remotes)
    route_starts = hop_starts + np.arange(len(hop_starts))
    routes = np.empty(len(hop_starts) + hops.shape[1], np.int64)
    routes[route_starts] = np.array(page.qubit_processors, np.int64)[first_qubits]
    for hop in range(remotes[0].max(initial=0)):
        has_hop = remotes[0] > hop
        indices = route_starts[has_hop] + hop
        routes[indices + 1] = end_sums[hops[0, hop_starts[has_hop] + hop]] - routes[indices]
    return routes


def split_bit_pairs(values: Table) -> Table:
    """Return bits 0 and 1 of every value, concatenated."""
    return np.array(_BIT_PAIRS, np.int64).take(values, axis=0).ravel()


def _find_hop_starts(remotes: Table) -> Table:
    starts: Table = np.cumsum(remotes[0]) - remotes[0]
    return starts
