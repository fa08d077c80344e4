"""Builds the dependency graph of a partitioned circuit over its qubits and classical bits.

An operation depends on the previous one on each of its qubits, and on the conflicting reads and writes of its classical
bits. Edges also lead into the next execution, so one graph serves all executions. An operation's rank orders it by its
longest remaining path. The shard gets the whole graph, each processor its `PartGraph`, and the scheduler the `Demand`.
"""

import operator
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import rustworkx
from msgspec.structs import replace
from numpy.typing import NDArray

from qlease.compiler.frame import CompiledFrame, compile_frame, pack_column
from qlease.compiler.limits import MAX_CLASSICAL_DEPENDENCIES, MAX_DELAY_S
from qlease.compiler.part_depths import compute_part_depths
from qlease.compiler.phases import compute_phase_factor
from qlease.model.circuit import PARAMETER_COUNTS, Circuit, Gate, view_int32
from qlease.model.errors import LimitExceededError
from qlease.model.frame import CorrectionMode
from qlease.model.graph import EVERY_PART, ProgramGraph, argsort_indices, compute_lease_divisor
from qlease.model.part_graph import GATE, MEASUREMENT, REMOTE, PartGraph, Role, encode_part_graph
from qlease.model.program import Demand, PathLength
from qlease.model.repetition import repeat_demand
from qlease.model.testbed import Testbed
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND

# This cap on each term of an operation's duration keeps a path of the largest program within 64 bits.
_MAX_STEP_NS = 1 << 40

Column = NDArray[np.int64]


class _Edges(NamedTuple):
    """Edges into the next execution have `targets` of `operation_count` or more."""

    sources: Column
    targets: Column
    parts: Column


class _Operations(NamedTuple):
    """One row for each operation. `delays_ns` is 0 except for `Gate.DELAY`."""

    first_parts: Column
    second_parts: Column
    kinds: Column
    delays_ns: Column
    frame: CompiledFrame


class _StepTimes(NamedTuple):
    """Nominal durations. The first three are indexed by `GATE`, `MEASUREMENT` and `REMOTE`."""

    gate_ns: int
    measurement_ns: int
    pair_ns: int
    relay_ns: int


class Dependencies(NamedTuple):
    """A circuit's `demand`, and what `build_graph` encodes if the circuit runs."""

    demand: Demand
    circuit: Circuit
    edges: _Edges
    classical_edges: _Edges
    operations: _Operations
    remaining_ns: Column


def analyze_dependencies(
    circuit: Circuit,
    parts: Sequence[int],
    executions: int,
    testbed: Testbed,
    corrections: CorrectionMode = "frame",
    *,
    pinned_processors: tuple[int, ...] | None = None,
    deadline_s: float | None = None,
    can_add_bounds: bool = True,
) -> Dependencies:
    """Return the dependencies of `circuit`. `parts[qubit]` must number the parts from 0 without gaps.

    `can_add_bounds` permits the fields that only the `Demand` of a program with a deadline has.
    """
    count = circuit.operation_count
    qubit_parts = np.asarray(parts, dtype=np.int64)
    part_count = int(qubit_parts.max(initial=0)) + 1
    first_parts = qubit_parts[view_int32(circuit.first_qubits)]
    second_qubits = view_int32(circuit.second_qubits)
    second_parts = np.where(second_qubits < 0, first_parts, qubit_parts[second_qubits])
    is_remote = first_parts != second_parts
    part_pairs = np.minimum(first_parts, second_parts) * part_count + np.maximum(first_parts, second_parts)
    pairs, pair_indices, pair_counts = np.unique(part_pairs[is_remote], return_inverse=True, return_counts=True)
    gates = np.frombuffer(circuit.gates, dtype=np.uint8)
    kinds = np.where((gates == Gate.MEASURE) | (gates == Gate.RESET), MEASUREMENT, GATE)
    kinds[is_remote] = REMOTE + 2 * pair_indices

    classical = _find_classical_edges(circuit)
    times = _estimate_step_times(testbed)
    frame = compile_frame(circuit, parts, is_remote, corrections, (times.pair_ns, times.relay_ns))
    classical = _remove_implied_edges(classical, circuit, frame)
    qubit_edges = _find_qubit_edges(circuit, qubit_parts)
    unsorted = [np.concatenate(columns) for columns in zip(qubit_edges, classical, strict=True)]
    by_source = argsort_indices(unsorted[0], count)
    edges = _Edges(*(column[by_source] for column in unsorted))

    operations = _Operations(first_parts, second_parts, kinds, _list_delays_ns(circuit, testbed), frame)
    remaining_ns, path, correction_ns = _find_critical_path(edges, operations, times)
    length, overlap = _measure_path(path, correction_ns, operations, times), None
    signal_edges = _count_signals(classical, operations)
    if signal_edges and (executions > 1 or circuit.points) and not (is_cyclic := _mark_cycles(circuit, edges)).all():
        cyclic_edges = _Edges(*(column[is_cyclic] for column in edges))
        period = _measure_path(*_find_critical_path(cyclic_edges, operations, times)[1:], operations, times)
        overlap = PathLength(*map(operator.sub, length, period))
    phase_factor = 1.0
    if deadline_s is not None:
        phase_factor = compute_phase_factor(
            remaining_ns[is_remote], pair_indices, int(remaining_ns.max()), times.pair_ns
        )
    demand = Demand(
        qubit_counts=tuple(np.bincount(qubit_parts, minlength=part_count).tolist()),
        pinned_processors=pinned_processors,
        edges=tuple(
            (pair // part_count, pair % part_count, pair_count)
            for pair, pair_count in zip(pairs.tolist(), pair_counts.tolist(), strict=True)
        ),
        operation_count=count,
        remote_operation_count=int(is_remote.sum()),
        deadline_s=deadline_s,
        part_depths=compute_part_depths(circuit, parts, testbed),
        signal_edges=signal_edges,
        overlap=overlap,
        phase_factor=phase_factor,
        **length._asdict(),
    )
    if deadline_s is not None and can_add_bounds:
        demand = _add_bounds(demand, edges, operations, times)
    return Dependencies(repeat_demand(demand, executions), circuit, edges, classical, operations, remaining_ns)


def _add_bounds(demand: Demand, edges: _Edges, operations: _Operations, times: _StepTimes) -> Demand:
    """Add what can delay a program, although it is not on the nominal critical path."""
    kinds, delays_ns, remote_depth, correction_depth = operations.kinds, operations.delays_ns, 0, 0.0
    if demand.edges or demand.signal_edges:
        undelayed = operations._replace(delays_ns=np.zeros_like(delays_ns))
        _, path, correction_ns = _find_critical_path(edges, undelayed, times._replace(gate_ns=0, measurement_ns=0))
        remote_depth, _, correction_depth, _, _ = _measure_path(path, correction_ns, undelayed, times)
    local_ns = times.gate_ns * int((kinds == GATE).sum()) + times.measurement_ns * int((kinds == MEASUREMENT).sum())
    return replace(
        demand,
        lease_divisor=compute_lease_divisor(len(edges.sources), len(kinds)),
        total_local_ns=local_ns + int(delays_ns.sum()),
        max_remote_depth=remote_depth,
        max_correction_depth=correction_depth,
    )


def build_graph(dependencies: Dependencies) -> ProgramGraph:
    demand, circuit, edges, classical, operations, remaining_ns = dependencies
    count, part_count, frame = circuit.operation_count, len(demand.qubit_counts), operations.frame
    is_remote = operations.first_parts != operations.second_parts
    by_rank = np.argsort(-remaining_ns, kind="stable")
    ranks = np.empty(count, dtype=np.int64)
    ranks[by_rank] = np.arange(count)

    is_leading_delay = np.frombuffer(circuit.gates, dtype=np.uint8) == Gate.DELAY
    is_leading_delay[edges.targets[edges.targets < count]] = False
    leading_delays = np.flatnonzero(is_leading_delay)
    return ProgramGraph(
        successor_starts=bytes(_pack_starts(edges.sources, count)),
        successor_steps=bytes(pack_column(edges.targets - edges.sources)),
        successor_parts=bytes(pack_column(edges.parts)),
        rank_path_ns=remaining_ns[by_rank].tobytes(),
        rank_remote_counts=bytes(pack_column(np.concatenate(([0], np.cumsum(is_remote[by_rank]))))),
        parts=tuple(
            _encode_part(part, edges, classical, operations, ranks, remaining_ns) for part in range(part_count)
        ),
        frame=frame.graph,
        leading_delays=np.column_stack((leading_delays, operations.delays_ns[leading_delays])).tobytes(),
        rank_operations=b"" if demand.deadline_s is None else bytes(pack_column(by_rank)),
        is_urgent=not frame.graph or bool((frame.roles & (Role.APPLIES_FRAME | Role.CORRECTS_AT_ONCE)).any()),
    )


def _find_qubit_edges(circuit: Circuit, qubit_parts: Column) -> _Edges:
    count = circuit.operation_count
    operands = np.stack((view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)), axis=1).ravel()
    positions = np.flatnonzero(operands >= 0)
    positions = positions[argsort_indices(operands[positions], circuit.qubit_count)]
    qubits, sources = operands[positions], positions >> 1
    targets = np.concatenate((sources[1:], sources[:1]))
    (starts,) = np.concatenate(((True,), qubits[1:] != qubits[:-1], (True,))).nonzero()
    targets[starts[1:] - 1] = sources[starts[:-1]] + count
    return _Edges(sources, targets, qubit_parts[qubits])


def _find_classical_edges(circuit: Circuit) -> _Edges:
    """Order each write of a classical bit against the reads and writes around it. Reads stay concurrent."""
    clbits, conditions = view_int32(circuit.clbits), view_int32(circuit.condition_indices)
    operations = np.flatnonzero((clbits >= 0) | (conditions >= 0))
    if not circuit.conditions and np.bincount(clbits[operations]).max(initial=0) <= 1:
        return _Edges(*np.zeros((3, 0), np.int64))
    read_clbits = [*(condition.list_clbits() for condition in circuit.conditions), set()]
    if sum(len(read_clbits[index]) for index in conditions[operations].tolist()) > MAX_CLASSICAL_DEPENDENCIES:
        raise LimitExceededError(f"conditions read more than {MAX_CLASSICAL_DEPENDENCIES:,} classical bits in total")
    writers: dict[int, int] = {}
    readers: defaultdict[int, list[int]] = defaultdict(list)
    pairs: list[tuple[int, int]] = []
    rows = zip(operations.tolist(), clbits[operations].tolist(), conditions[operations].tolist(), strict=True)
    for operation, written, condition in rows:
        predecessors = {writers.get(clbit) for clbit in (written, *read_clbits[condition])}
        for clbit in read_clbits[condition]:
            readers[clbit].append(operation)
        if written >= 0:
            predecessors.update(readers.pop(written, ()))
            writers[written] = operation
        pairs += ((source, operation) for source in predecessors if source is not None and source != operation)
    sources, targets = np.array(sorted(pairs), dtype=np.int64).reshape(-1, 2).T
    return _Edges(sources, targets, np.full(len(pairs), EVERY_PART))


def _remove_implied_edges(classical: _Edges, circuit: Circuit, frame: CompiledFrame) -> _Edges:
    """Remove each edge whose source an earlier operation on every qubit of its target has waited for.

    A block under one condition then needs one message for each bit and qubit, however many operations it has.
    """
    if not len(classical.sources):
        return classical
    firsts, seconds = (view_int32(item)[classical.targets] for item in (circuit.first_qubits, circuit.second_qubits))
    qubits = np.stack((firsts, np.where(seconds < 0, firsts, seconds)))
    keys, groups = np.unique(classical.sources * circuit.qubit_count + qubits, return_inverse=True)
    groups, first_targets = groups.reshape(qubits.shape), np.full(len(keys), circuit.operation_count)
    is_waiting = frame.roles[classical.targets] & Role.JOINS_FRAME == 0
    for side_groups in groups:
        np.minimum.at(first_targets, side_groups[is_waiting], classical.targets[is_waiting])
    is_needed = (first_targets[groups] >= classical.targets).any(axis=0)
    return _Edges(*(column[is_needed] for column in classical))


def _count_signals(classical: _Edges, operations: _Operations) -> tuple[tuple[int, int, int], ...]:
    """Return (part, higher part, classical dependencies between them)."""
    sources, targets = operations.first_parts[classical.sources], operations.first_parts[classical.targets]
    counts = Counter(zip(np.minimum(sources, targets).tolist(), np.maximum(sources, targets).tolist(), strict=True))
    return tuple((first, second, count) for (first, second), count in sorted(counts.items()) if first != second)


def _mark_cycles(circuit: Circuit, edges: _Edges) -> NDArray[np.bool_]:
    """Return, by edge, whether its source waits for its target in a later execution.

    Only a measured bit can be on no such cycle. Its sender then runs ahead, so a path crosses it in one execution only.
    """
    qubits = view_int32(circuit.first_qubits).astype(np.int64)
    sources, targets = qubits[edges.sources], qubits[edges.targets % len(qubits)]
    keys = np.unique(sources * circuit.qubit_count + targets)
    graph: rustworkx.PyDiGraph[None, None] = rustworkx.PyDiGraph()
    graph.extend_from_edge_list([divmod(key, circuit.qubit_count) for key in keys.tolist()])
    components = np.zeros(circuit.qubit_count, np.int64)
    for index, members in enumerate(rustworkx.strongly_connected_components(graph)):
        components[members] = index
    return np.asarray(components[sources] == components[targets])


def _measure_path(path: list[int], correction_ns: int, operations: _Operations, times: _StepTimes) -> PathLength:
    kinds = np.minimum(operations.kinds[path], REMOTE)
    gate_depth, measurement_depth, remote_depth = np.bincount(kinds, minlength=3).tolist()
    local_path_ns = gate_depth * times.gate_ns + measurement_depth * times.measurement_ns
    local_path_ns += int(operations.delays_ns[path].sum())
    return PathLength(remote_depth, local_path_ns, correction_ns / times.relay_ns, gate_depth, measurement_depth)


def _estimate_step_times(testbed: Testbed) -> _StepTimes:
    spec = testbed.spec
    gate_ns, measurement_ns = spec.gate_duration_us * MICROSECOND, spec.measurement_duration_us * MICROSECOND
    generation_us = spec.attempt_period_us / spec.success_probability + 2 * spec.link_delay_us
    pair_ns = generation_us * MICROSECOND + gate_ns + measurement_ns
    relay_ns = sum(spec.coordinator_round_trip_ms) / 2 * MILLISECOND
    times_ns = (gate_ns, measurement_ns, pair_ns, relay_ns)
    # Every operation takes some time, so that ranks are a dependency order.
    return _StepTimes(*(min(max(1, testbed.scale(time_ns)), _MAX_STEP_NS) for time_ns in times_ns))


def _list_delays_ns(circuit: Circuit, testbed: Testbed) -> Column:
    gates = np.frombuffer(circuit.gates, dtype=np.uint8)
    delays_ns = np.zeros(len(gates), np.int64)
    if (is_delay := gates == Gate.DELAY).any():
        indices = np.array(PARAMETER_COUNTS)[gates].cumsum()[is_delay] - 1
        delays_s = np.frombuffer(circuit.parameters, np.float64)[indices] * testbed.spec.time_scale
        if delays_s.max() > MAX_DELAY_S:
            raise LimitExceededError(
                f"a delay takes {delays_s.max():g} s with time_scale; the limit is {MAX_DELAY_S} s"
            )
        delays_ns[is_delay] = (delays_s * SECOND).round()
    return delays_ns


def list_durations_ns(operations: _Operations, testbed: Testbed) -> Column:
    """Return the nominal duration of each operation."""
    return _time_operations(operations, _estimate_step_times(testbed))[0]


def _time_operations(operations: _Operations, times: _StepTimes) -> tuple[Column, Column]:
    """Return the duration of each operation, and how much of it is spent waiting for the coordinator path."""
    _, _, kinds, delays_ns, frame = operations
    is_corrected_at_once = frame.roles & Role.CORRECTS_AT_ONCE > 0 if frame.graph else kinds >= REMOTE
    waits_ns = frame.waits_ns + times.relay_ns * is_corrected_at_once
    return np.array(times)[np.minimum(kinds, REMOTE)] + delays_ns + waits_ns, waits_ns


def _find_critical_path(edges: _Edges, operations: _Operations, times: _StepTimes) -> tuple[Column, list[int], int]:
    """Return the longest path from the start of each operation to the end of its execution.

    Also return the operations on the longest of all, and how much of it is spent waiting for the coordinator path.
    """
    first_parts, second_parts, kinds, _, frame = operations
    durations_ns, waits_ns = _time_operations(operations, times)
    within = edges.targets < len(kinds)
    sources, targets = edges.sources[within], edges.targets[within]
    crosses_parts = (first_parts[sources] != first_parts[targets]) | (first_parts[sources] != second_parts[targets])
    is_signal = crosses_parts & (edges.parts[within] == EVERY_PART) & (frame.roles[targets] & Role.JOINS_FRAME == 0)
    weights_ns = durations_ns[sources] + times.relay_ns * is_signal
    paths: list[int] = durations_ns.tolist()
    for source, target, weight_ns in zip(
        sources[::-1].tolist(), targets[::-1].tolist(), weights_ns[::-1].tolist(), strict=True
    ):
        path_ns = paths[target] + weight_ns
        if path_ns > paths[source]:
            paths[source] = path_ns
    remaining_ns = np.array(paths, dtype=np.int64)
    is_critical = remaining_ns[sources] == remaining_ns[targets] + weights_ns
    successors = np.full(len(kinds), -1)
    successors[sources[is_critical]] = targets[is_critical]
    path, next_operations = [int(remaining_ns.argmax())], successors.data
    while (operation := next_operations[path[-1]]) >= 0:
        path.append(operation)
    return remaining_ns, path, paths[path[0]] - int((durations_ns - waits_ns)[path].sum())


def _encode_part(
    part: int, edges: _Edges, classical: _Edges, operations: _Operations, ranks: Column, remaining_ns: Column
) -> bytes:
    first_parts, second_parts, kinds, delays_ns, frame = operations
    count = len(kinds)
    is_member = (first_parts == part) | (second_parts == part)
    members = np.flatnonzero(is_member)
    rows = np.empty(2 * count, dtype=np.int64)
    rows[members] = np.arange(len(members))
    rows[members + count] = rows[members] + len(members)

    # A classical edge leaves from the part of its source's first qubit.
    is_outgoing = first_parts[classical.sources] == part
    is_incoming = is_member[classical.targets]
    is_wire = edges.parts == part
    sources = rows[np.concatenate((edges.sources[is_wire], classical.sources[is_outgoing & is_incoming]))]
    targets = rows[np.concatenate((edges.targets[is_wire], classical.targets[is_outgoing & is_incoming]))]
    arrivals = np.concatenate((targets % max(len(members), 1), rows[classical.targets[is_incoming & ~is_outgoing]]))
    signals = [
        (rows[source], target_part, target - source)
        for source, target in zip(
            classical.sources[is_outgoing].tolist(), classical.targets[is_outgoing].tolist(), strict=True
        )
        for target_part in sorted({int(first_parts[target]), int(second_parts[target])} - {part})
    ]
    signal_rows, signal_parts, signal_steps = np.array(signals, dtype=np.int64).reshape(-1, 3).T
    roles, (delay_rows,) = frame.roles[members], delays_ns[members].nonzero()
    roles[signal_rows] |= Role.SIGNALS
    roles[delay_rows] |= Role.DELAYS

    return encode_part_graph(
        PartGraph(
            defers_corrections=bool(frame.graph),
            operations=pack_column(members),
            kinds=pack_column(kinds[members] + (first_parts[members] != part)),
            roles=pack_column(roles, np.uint8),
            ranks=pack_column(ranks[members]),
            remaining_path_ns=pack_column(remaining_ns[members], np.int64),
            predecessor_counts=pack_column(np.bincount(arrivals, minlength=len(members))),
            successor_starts=_pack_starts(sources, len(members)),
            successor_steps=pack_column((targets - sources)[argsort_indices(sources, len(members))]),
            signal_rows=pack_column(signal_rows),
            signal_parts=pack_column(signal_parts),
            signal_steps=pack_column(signal_steps),
            delay_rows=pack_column(delay_rows),
            delay_durations_ns=pack_column(delays_ns[members[delay_rows]], np.int64),
        )
    )


def _pack_starts(sources: Column, count: int) -> memoryview:
    return pack_column(np.concatenate(([0], np.cumsum(np.bincount(sources, minlength=count)))))
