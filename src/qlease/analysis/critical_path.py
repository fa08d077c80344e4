"""Where a program's time went, along the chain of operations that determined its end."""

from collections import Counter
from itertools import pairwise

import msgspec
import numpy as np
import pyarrow.compute as pc
from scipy.special import betainc

from qlease.analysis import columns
from qlease.analysis.barriers import find_barriers
from qlease.analysis.columns import Floats, Integers, ProgramInput, ResultColumns
from qlease.analysis.contention import measure_contention_s
from qlease.client.records.record import ProgramRecord
from qlease.client.records.tables import flatten_lists
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND

PHASES = {
    "queue": "from acceptance to placement",
    "lease": "ready, but waiting for a lease or for the worker",
    "local": "local gates, measurements and delays",
    "condition": "a classical bit on its way to another processor",
    "retry": "attempts whose pairs were lost, expired or discarded",
    "link_wait": "the link was making this program's other pairs",
    "contention": "links or slots served other programs, or the hosts were late",
    "generation": "generation, with its requests and booking",
    "measurement": "herald, swaps and measurement",
    "feed_forward": "waiting for corrections through a coordinator",
    "rollback": "from the last committed result to the next epoch",
    "commit": "reporting and replicating the last result",
    "sampling": "computing the counts",
    "unfinished": "after the last result of a program that did not complete",
}

_PAIR_PHASES = ("retry", "link_wait", "generation")
# The gates that may not be Clifford, and then wait for their qubit's Pauli frame.
_FRAME_GATE_NAMES = ("t", "tdg", "rx", "ry", "rz", "p", "u")
# Lines carry microseconds.
_ROUNDING_S = 2e-6
# A hop's generation time exceeds this many means with a probability below 3e-9.
_INTEGRATED_MEAN_COUNT = 20
_GRID_POINT_COUNT = 2048


class Explanation(msgspec.Struct, frozen=True):
    """`phases_s` has the keys of `PHASES` and sums to `total_s`.

    `physical_time_s` runs from the start of the first operation to the end of the last. The rest of `total_s` is the
    runtime's: placement, the first lease, the commit and sampling.
    `expected_generation_s` is what the declared link rates predict for the path's remote operations, with their
    hops in parallel. `contention` is what the waits for pairs took beyond their mean on an idle testbed.
    The `source_` counts are those of the circuit as written, if it was rewritten.
    """

    program_id: str
    state: str
    total_s: float
    physical_time_s: float | None
    phases_s: dict[str, float]
    path_operation_count: int
    path_remote_operation_count: int
    expected_generation_s: float
    rollback_count: int
    operation_count: int
    remote_operation_count: int
    source_operation_count: int | None
    source_remote_operation_count: int | None

    def __str__(self) -> str:
        lines = [
            f"Program {self.program_id} ({self.state}): {self.total_s * 1e3:,.1f} ms. The critical path has "
            f"{self.path_operation_count:,} operations, {self.path_remote_operation_count:,} of them remote.",
            "",
        ]
        if self.physical_time_s is not None:
            lines[1:1] = [
                f"Physical time: {self.physical_time_s * 1e3:,.3f} ms from the first operation to the last, "
                "without placement, commit and sampling."
            ]
        if self.source_operation_count is not None:
            lines[1:1] = [
                f"Optimized, it has {self.operation_count:,} operations, {self.remote_operation_count:,} remote; "
                f"as written, {self.source_operation_count:,} and {self.source_remote_operation_count:,}."
            ]
        lines += [
            f"{phase:<13}{duration_s * 1e3:>11,.1f} ms {duration_s / self.total_s:>6.1%}  {PHASES[phase]}"
            for phase, duration_s in self.phases_s.items()
            if duration_s > 0
        ]
        if self.path_remote_operation_count:
            lines += ["", f"The declared link rates predict {self.expected_generation_s * 1e3:,.1f} ms of generation."]
        return "\n".join(lines)


def explain_program(program: ProgramInput) -> Explanation:
    """Divide the time from a program's submission to its end, or to its last result so far, among `PHASES`."""
    record = columns.resolve_record(program)
    status, testbed = record.status, Testbed(record.testbed)
    if status.resumed_testbed_version is not None:
        _check_devices(record, testbed)
    results = columns.extract_results(record)
    qubit_edges = np.array(_list_dependencies(record, "qubits", "qubits"))
    bit_edges = np.array(_list_dependencies(record, "clbits", "condition_clbits"))
    barriers = find_barriers(results, np.hstack((qubit_edges, bit_edges)))
    qubit_edges, bit_edges = barriers.remove_crossing_edges(qubit_edges), barriers.remove_crossing_edges(bit_edges)
    sources, targets = np.hstack((barriers.list_last_edges(results), qubit_edges, bit_edges))
    path, is_signalled = _find_critical_path(record, results, sources, targets, len(sources) - bit_edges.shape[1])
    phases_s = dict.fromkeys(PHASES, 0.0)
    end_s = None if status.finished_at is None else status.finished_at - status.submitted_at
    if status.started_at is None:
        elapsed_s = end_s or 0.0
    else:
        elapsed_s = float(np.min(results.finished_s, initial=status.started_at - status.submitted_at).clip(min=0))
    phases_s["queue"] = elapsed_s
    if len(path):
        phases_s |= _divide_path(record, testbed, results, path, is_signalled, elapsed_s)
        elapsed_s = sum(phases_s.values())
    last_phase = "sampling" if status.state == "completed" else "unfinished"
    for phase, time in (("commit", status.operations_finished_at), (last_phase, status.finished_at)):
        if time is not None:
            phases_s[phase] = max(time - status.submitted_at - elapsed_s, 0.0)
            elapsed_s += phases_s[phase]
    remote_rows = path[results.is_remote[path]]
    expected_generation_s = _sum_expected_generation_s(record, testbed, remote_rows)
    if len(remote_rows):
        settings = columns.read_settings(record)
        wait_s = sum(phases_s[phase] for phase in (*_PAIR_PHASES, "measurement"))
        edges = np.hstack((qubit_edges, bit_edges))
        contention_s = measure_contention_s(record, settings, results, edges, barriers, wait_s, len(remote_rows))
        phases_s = _separate_contention(phases_s, contention_s, expected_generation_s, settings.is_pooling)
    return Explanation(
        status.id,
        status.state,
        elapsed_s,
        status.physical_time_s,
        phases_s,
        len(path),
        len(remote_rows),
        expected_generation_s,
        status.rollback_count,
        status.operation_count,
        status.remote_operation_count,
        status.source_operation_count,
        status.source_remote_operation_count,
    )


def _check_devices(record: ProgramRecord, testbed: Testbed) -> None:
    """Raise `InvalidInputError` if a result used a device that the record's version of the testbed lacks."""
    table, status = record.result_table, record.status
    routes = {tuple(route) for route in table["route"].drop_null().to_pylist()}
    processors = set(pc.unique(pc.list_flatten(table["processors"])).to_pylist()).union(*routes)
    if max(processors, default=0) >= len(testbed.processors) or any(
        second not in testbed.neighbors[first] for route in routes for first, second in pairwise(route)
    ):
        raise InvalidInputError(
            f"program {status.id} resumed on devices that were added by testbed version "
            f"{status.resumed_testbed_version}, and its record has only the delays of version {status.testbed_version}"
        )


def _separate_contention(
    phases_s: dict[str, float], contention_s: float, expected_generation_s: float, is_pooling: bool
) -> dict[str, float]:
    """Take `contention_s` from the generation that exceeds its prediction, and the rest from every wait for pairs."""
    surplus_s = min(max(phases_s["generation"] - expected_generation_s, 0), contention_s)
    # A pool's pair can be older than its operation, whose wait for a claim is then in `measurement`.
    waits_s = {phase: phases_s[phase] for phase in (*_PAIR_PHASES, *["measurement"] * is_pooling)}
    waits_s["generation"] -= surplus_s
    total_s = sum(waits_s.values())
    share = min((contention_s - surplus_s) / total_s, 1) if total_s else 0
    remaining_s = {phase: (1 - share) * wait_s for phase, wait_s in waits_s.items()}
    return phases_s | remaining_s | {"contention": surplus_s + share * total_s}


def _find_critical_path(
    record: ProgramRecord, results: ResultColumns, sources: Integers, targets: Integers, qubit_edge_count: int
) -> tuple[Integers, Integers]:
    """Return the path's rows in order, and for each whether it waited for a bit from another processor.

    The first `qubit_edge_count` of the dependencies from `sources` to `targets` are on qubits or barriers, and the
    others on bits.
    """
    row_count = len(results.keys)
    is_signal = (np.arange(len(sources)) >= qubit_edge_count) & (
        (results.first_processors[sources] != results.first_processors[targets]) | results.is_remote[targets]
    )
    delays_s = np.array([spec.one_way_delay_ns for spec in Testbed(record.testbed).processors]) / SECOND
    signal_s = delays_s[results.first_processors[sources]] + delays_s[results.first_processors[targets]]
    # Each operation waited for the predecessor whose effect reached it last. One that ran before a predecessor had its
    # corrections did not wait for them.
    has_waited = results.finished_s[sources] <= np.fmin(results.ready_s, results.executed_s)[targets] + _ROUNDING_S
    released_s = np.where(has_waited, results.finished_s[sources], results.executed_s[sources])
    order = np.lexsort((released_s + is_signal * signal_s, targets))
    latest = order[np.diff(targets[order], append=row_count) > 0]
    predecessors, is_signalled = np.full(row_count, -1), np.zeros(row_count, dtype=np.int64)
    predecessors[targets[latest]], is_signalled[targets[latest]] = sources[latest], is_signal[latest]
    rows = []
    row = int(np.lexsort((results.executed_s, results.finished_s))[-1]) if row_count else -1
    predecessor_view = predecessors.data
    while row >= 0:
        rows.append(row)
        row = predecessor_view[row]
    path = np.array(rows[::-1], dtype=np.int64)
    return path, is_signalled[path]


def _list_dependencies(record: ProgramRecord, written_column: str, read_column: str) -> tuple[Integers, Integers]:
    """Return the row of the latest earlier write, and the row of the read, for each read that has such a write."""
    row_count = record.result_table.num_rows
    write_rows, written = flatten_lists(record.result_table[written_column])
    read_rows, read = flatten_lists(record.result_table[read_column])
    writes = np.concatenate(([-1], np.sort(written * row_count + write_rows)))
    previous = writes[np.searchsorted(writes, read * row_count + read_rows) - 1] - read * row_count
    return previous[previous >= 0], read_rows[previous >= 0]


def _divide_path(
    record: ProgramRecord,
    testbed: Testbed,
    results: ResultColumns,
    path: Integers,
    is_signalled: Integers,
    started_s: float,
) -> dict[str, float]:
    executed_s = np.maximum.accumulate(np.maximum(results.executed_s[path], started_s))
    begin_s = np.concatenate(([started_s], executed_s[:-1]))
    is_remote = results.is_remote[path]
    ready_s = np.where(
        is_remote, results.ready_s[path], executed_s - _compute_local_durations_s(record, testbed, results, path)
    )
    names = record.result_table["name"].take(path).to_numpy()
    # Lines have no start time, and a delay begins as soon as its predecessor has acted.
    first_start_s = results.finished_s[path[-1]] - (record.status.physical_time_s or np.inf)
    ready_s = np.where(names == "delay", np.maximum(begin_s, first_start_s), ready_s)
    corrected_s = np.concatenate(([started_s], results.finished_s[path[:-1]]))
    if results.is_remote.any():
        # A Pauli frame also collects bits that no predecessor lists. They take at most one coordinator trip.
        delays_s = np.array([spec.one_way_delay_ns for spec in testbed.processors]) / SECOND
        trips_s = delays_s[results.first_processors[path]] + delays_s[results.first_processors].max()
        needs_frame = np.isin(names, _FRAME_GATE_NAMES) & (np.arange(len(path)) > 0)
        corrected_s = np.where(needs_frame, np.maximum(corrected_s, begin_s + trips_s), corrected_s)
    # The end of each phase. A phase that an operation does not have ends at NaN.
    ends_s = {"feed_forward": np.minimum(corrected_s, ready_s), "wait": ready_s}
    ends_s |= {**_find_pair_phase_ends(record, results, path), "last": executed_s}
    boundaries = np.fmax.accumulate(np.minimum([begin_s, *ends_s.values()], executed_s))
    durations_s = dict(zip(ends_s, np.diff(boundaries, axis=0), strict=True))
    wait_s, last_s = durations_s.pop("wait"), durations_s.pop("last")
    is_rollback = np.diff(results.epochs[path], prepend=0) > 0
    is_condition = (is_signalled > 0) & ~is_rollback
    durations_s |= {
        "rollback": wait_s[is_rollback],
        "condition": wait_s[is_condition],
        "lease": wait_s[~is_rollback & ~is_condition],
        "local": last_s[~is_remote],
        "measurement": last_s[is_remote],
        "feed_forward": np.append(durations_s["feed_forward"], max(results.finished_s[path[-1]] - executed_s[-1], 0)),
    }
    return {phase: float(values.sum()) for phase, values in durations_s.items()}


def _compute_local_durations_s(
    record: ProgramRecord, testbed: Testbed, results: ResultColumns, path: Integers
) -> Floats:
    declared_ns = np.array([(spec.gate_duration_ns, spec.measurement_duration_ns) for spec in testbed.processors])
    names = record.result_table["name"].take(path)
    is_measurement = pc.or_(pc.equal(names, "measure"), pc.equal(names, "reset")).to_numpy()
    durations_s: Floats = declared_ns[results.first_processors[path], is_measurement.astype(np.int64)] / SECOND
    return durations_s


def _find_pair_phase_ends(record: ProgramRecord, results: ResultColumns, path: Integers) -> dict[str, Floats]:
    """Return, for each operation of `path`, its last unused herald, when its links were free, and its last herald."""
    pairs = columns.extract_pairs(record)
    rows = columns.find_result_rows(results, pairs)
    order = np.lexsort((pairs.heralded_s, *pairs.link_ends.T))
    is_same_link = (pairs.link_ends[order[1:]] == pairs.link_ends[order[:-1]]).all(axis=1)
    # The inputs of one hop's purification do not wait for each other.
    is_same_link &= pairs.keys[order[1:]] != pairs.keys[order[:-1]]
    previous_herald_s = np.full(len(rows), np.nan)
    previous_herald_s[order[1:][is_same_link]] = pairs.heralded_s[order[:-1][is_same_link]]

    def reduce_pairs(function: np.ufunc, values: Floats, is_consumed: bool) -> Floats:
        is_selected = (rows >= 0) & (pairs.is_consumed == is_consumed)
        return columns.reduce_by_row(function, rows[is_selected], values[is_selected], len(results.keys))[path]

    first_herald_s = reduce_pairs(np.fmin, pairs.heralded_s, True)
    return {
        "retry": np.minimum(reduce_pairs(np.fmax, pairs.heralded_s, False), first_herald_s),
        "link_wait": np.minimum(reduce_pairs(np.fmax, previous_herald_s, True), first_herald_s),
        "generation": reduce_pairs(np.fmax, pairs.heralded_s, True),
    }


def _sum_expected_generation_s(record: ProgramRecord, testbed: Testbed, remote_rows: Integers) -> float:
    routes = record.result_table["route"].take(remote_rows).to_pylist()
    pair_counts = pc.list_value_length(record.result_table["pairs"].take(remote_rows)).to_pylist()
    operation_counts: Counter[tuple[tuple[tuple[int, float], ...], int]] = Counter()
    for (route, pair_count), count in Counter(zip(map(tuple, routes), pair_counts, strict=True)).items():
        links = (testbed.links[link] for link in testbed.list_route_links(route))
        hops = tuple(sorted((link.attempt_period_ns, link.mean_generation_ns) for link in links))
        operation_counts[hops, pair_count // len(hops)] += count
    return sum(count * _compute_mean_maximum_ns(*key) for key, count in operation_counts.items()) / SECOND


def _compute_mean_maximum_ns(hops: tuple[tuple[int, float], ...], pair_count: int) -> float:
    """Return the mean time until every hop has `pair_count` pairs. A hop is (attempt period, mean time for a pair).

    It integrates the probability that some hop lacks a pair, which changes only at the end of an attempt.
    """
    grids_ns = [
        period_ns
        * np.ceil(
            np.linspace(0, (_INTEGRATED_MEAN_COUNT + 2 * (pair_count - 1)) * mean_ns / period_ns, _GRID_POINT_COUNT)
        )
        for period_ns, mean_ns in hops
    ]
    times_ns = np.unique(np.append(grids_ns, 0.0))
    # Each interval's start, and the last instant before its end.
    bounds_ns = np.array([times_ns[:-1], times_ns[1:] - 0.5])
    probabilities = np.ones_like(bounds_ns)
    for period_ns, mean_ns in hops:
        spare_counts = bounds_ns // period_ns - pair_count + 1
        probabilities *= (spare_counts > 0) * betainc(pair_count, spare_counts.clip(min=1), period_ns / mean_ns)
    return float(np.sum(np.diff(times_ns) * (1 - probabilities.mean(axis=0))))
