"""Computes when a program's operations act on hosts that never pause. The data qubits relax on this schedule.

An operation starts as soon as its predecessors, its classical bits and its Pauli frame allow, after the declared
delays. Only the waits for pairs come from the run, so no clock, lease, epoch or real latency enters any other time.
"""

from typing import Final, NamedTuple

import msgspec
import numpy as np

from qlease.model.circuit import view_int32
from qlease.model.frame import FrameGraph
from qlease.model.graph import EVERY_PART, ProgramGraph
from qlease.model.part_graph import MEASUREMENT, Role, decode_part_graph
from qlease.model.program import CompiledProgram
from qlease.sampler.circuit.operations import Flags, Integers

# The events of an operation from which an edge can leave. Its first and its second qubit are free at the first two.
# At `_BITS` all of its measured bits have reached a coordinator, and at `_SIGNAL` the notice of its first end has.
_FIRST_END, _SECOND_END, _BITS, _SIGNAL, _START = range(5)
# An edge that passes a coordinator names the side of its target. Any other has this value.
_NO_SIDE: Final = 2
# Bounds the memory for the edges of many executions.
_CHUNK_EDGE_COUNT: Final = 1 << 18


class PairWaits(NamedTuple):
    """For each of the remote operations `numbers`, the times from its start to some events, without the hosts' pauses.

    `ends_ns[i, side]` is until that end has measured, and `swaps_ns[i]` until the swaps' bits are at a coordinator.
    """

    numbers: Integers
    ends_ns: Integers
    swaps_ns: Integers


class Schedule(NamedTuple):
    """By operation number, when it starts, and when it has acted on its first and on its second qubit."""

    starts_ns: Integers
    ends_ns: Integers


class _Operations(NamedTuple):
    """One execution's operations. `delays_ns` is 0 except for a delay."""

    is_measurement: Flags
    is_corrected_at_once: Flags
    roles: Integers
    delays_ns: Integers


class _Edges(NamedTuple):
    """Node `targets[i]` follows event `events[i]` of node `sources[i]`, and then the delay to its side `sides[i]`.

    The first nodes are the starts of the operations, and the others those of the frame.
    """

    sources: Integers
    targets: Integers
    events: Integers
    sides: Integers
    is_wrapping: Integers


def compute_schedule(program: CompiledProgram, processors: Integers, waits: PairWaits) -> Schedule:
    """Return the schedule of all executions, from time 0. `processors` is indexed by operation number and side."""
    count, executions = program.circuit.operation_count, program.executions
    operations = _read_operations(program.graph, count)
    specs = [
        (spec.gate_duration_ns, spec.measurement_duration_ns, spec.one_way_delay_ns) for spec in program.processor_specs
    ]
    table_ns = np.array(specs, np.int64)
    durations_ns = table_ns[processors[:, 0].reshape(-1, count), operations.is_measurement.astype(np.intp)]
    ends_ns = np.where(operations.delays_ns, operations.delays_ns, durations_ns).reshape(-1, 1).repeat(2, axis=1)
    ends_ns[waits.numbers] = waits.ends_ns
    delays_ns = np.pad(table_ns[processors, 2], ((0, 0), (0, 1)))
    events_ns = _compute_event_times(operations, ends_ns, delays_ns[:, :_NO_SIDE], waits)
    edges, node_count = _build_edges(program, operations.roles)
    if program.demand.barrier_ns:
        edges = _Edges._make(column[edges.is_wrapping == 0] for column in edges)
    times_ns = np.zeros((executions + 1) * node_count, np.int64)
    # A frame node has no event but its start and no side, so any operation's row serves for it.
    source_rows, target_rows = np.minimum(edges.sources, count - 1), np.minimum(edges.targets, count - 1)
    step = max(_CHUNK_EDGE_COUNT // max(len(edges.sources), 1), 1)
    for first in range(0, executions, step):
        chunk = np.arange(first, min(first + step, executions))[:, None]
        sources, targets = chunk * node_count + edges.sources, (chunk + edges.is_wrapping) * node_count + edges.targets
        weights_ns = events_ns[chunk * count + source_rows, edges.events]
        weights_ns += delays_ns[chunk * count + target_rows, edges.sides]
        _extend_longest_paths(times_ns, sources.ravel(), targets.ravel(), weights_ns.ravel())
    starts_ns = times_ns.reshape(-1, node_count)[:executions, :count]
    if program.demand.barrier_ns:
        lengths_ns = (starts_ns + ends_ns.max(axis=1).reshape(-1, count)).max(axis=1)
        starts_ns = starts_ns + (lengths_ns.cumsum() - lengths_ns)[:, None]
    return Schedule(starts_ns.ravel(), starts_ns.reshape(-1, 1) + ends_ns)


def _read_operations(graph: ProgramGraph, count: int) -> _Operations:
    kinds, roles, delays_ns = np.zeros((3, count), np.int64)
    defers_corrections = False
    for part in map(decode_part_graph, graph.parts):
        rows, defers_corrections = np.frombuffer(part.operations, np.int32), part.defers_corrections
        kinds[rows], roles[rows] = np.frombuffer(part.kinds, np.int32), np.frombuffer(part.roles, np.uint8)
        delays_ns[rows[np.frombuffer(part.delay_rows, np.int32)]] = np.frombuffer(part.delay_durations_ns, np.int64)
    is_corrected_at_once = (kinds > MEASUREMENT) & ((roles & Role.CORRECTS_AT_ONCE > 0) | (not defers_corrections))
    return _Operations(kinds == MEASUREMENT, is_corrected_at_once, roles, delays_ns)


def _compute_event_times(operations: _Operations, ends_ns: Integers, delays_ns: Integers, waits: PairWaits) -> Integers:
    """Return, by operation number and event, the time since the operation's start."""
    bits_ns = ends_ns + delays_ns
    bits_ns[waits.numbers] = np.maximum(bits_ns[waits.numbers], waits.swaps_ns[:, None])
    is_waiting = np.resize(operations.is_corrected_at_once, len(ends_ns))[:, None]
    released_ns = np.where(is_waiting, np.maximum(ends_ns, bits_ns[:, ::-1] + delays_ns), ends_ns)
    signals_ns = released_ns[:, 0] + delays_ns[:, 0]
    return np.column_stack((released_ns, bits_ns.max(axis=1), signals_ns, np.zeros_like(signals_ns)))


def _build_edges(program: CompiledProgram, roles: Integers) -> tuple[_Edges, int]:
    """Return one execution's edges, each after all those into its source, and the number of nodes."""
    groups, ranks = _list_operation_edges(program, roles), 2 * np.arange(len(roles))
    if (roles & Role.APPLIES_FRAME).any():
        frame = msgspec.msgpack.decode(program.graph.frame, type=FrameGraph)
        frame_groups, last_operations = _list_frame_edges(frame, roles)
        groups, ranks = groups + frame_groups, np.concatenate((ranks, 2 * last_operations + 1))
    edges = _Edges._make(map(np.concatenate, zip(*groups, strict=True)))
    order = np.lexsort((edges.sources, ranks[edges.sources]))
    return _Edges._make(column[order] for column in edges), len(ranks)


def _list_operation_edges(program: CompiledProgram, roles: Integers) -> list[_Edges]:
    """Return the edges along qubits, and those through classical bits to each side of their targets."""
    circuit, graph, qubit_parts = program.circuit, program.graph, np.array(program.parts)
    first_qubits, second_qubits = view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)
    parts = qubit_parts[[first_qubits, np.where(second_qubits < 0, first_qubits, second_qubits)]]
    sources, edge_parts = _expand_starts(view_int32(graph.successor_starts)), view_int32(graph.successor_parts)
    is_wrapping, targets = np.divmod(sources + view_int32(graph.successor_steps), len(roles))
    is_wire = edge_parts != EVERY_PART
    events = np.where(parts[0, sources] == edge_parts, _FIRST_END, _SECOND_END)
    groups = [_create_edges(sources[is_wire], targets[is_wire], events[is_wire], _NO_SIDE, is_wrapping[is_wire])]
    sources, targets = sources[~is_wire], targets[~is_wire]
    for side in (0, 1):
        is_signal = (parts[side, targets] != parts[0, sources]) & (roles[targets] & Role.JOINS_FRAME == 0)
        events, sides = np.where(is_signal, _SIGNAL, _FIRST_END), np.where(is_signal, side, _NO_SIDE)
        groups.append(_create_edges(sources, targets, events, sides))
    return groups


def _list_frame_edges(frame: FrameGraph, roles: Integers) -> tuple[list[_Edges], Integers]:
    """Return the edges into, within and out of the frame, and the last operation that each of its nodes needs."""
    count, starts = len(roles), np.frombuffer(frame.edge_starts, np.int32)
    source_nodes, outputs = (
        np.frombuffer(column, np.int32) for column in (frame.source_nodes, frame.output_operations)
    )
    sources, targets = _expand_starts(starts), np.frombuffer(frame.edge_targets, np.int32).astype(np.int64)
    operations = np.flatnonzero(source_nodes)
    input_nodes = source_nodes[operations] + np.array([[0], [1]])
    last_operations = np.zeros(len(starts) - 1, np.int64)
    last_operations[input_nodes] = operations
    _extend_longest_paths(last_operations, sources, targets, np.zeros_like(sources))
    awaited = np.flatnonzero(roles[outputs] & Role.APPLIES_FRAME)
    output_nodes = count + len(last_operations) - len(outputs) + awaited
    groups = [_create_edges(count + sources, count + targets, _START, _NO_SIDE)]
    for side in (0, 1):
        groups.append(_create_edges(operations, count + input_nodes[side], _BITS, _NO_SIDE))
        groups.append(_create_edges(output_nodes, outputs[awaited], _START, side))
    return groups, last_operations


def _create_edges(
    sources: Integers, targets: Integers, events: Integers | int, sides: Integers | int, is_wrapping: Integers | int = 0
) -> _Edges:
    return _Edges._make(np.broadcast_arrays(sources, targets, events, sides, is_wrapping))


def _expand_starts(starts: Integers) -> Integers:
    """Return the source of each edge, given the first edge of each node."""
    return np.arange(len(starts) - 1).repeat(np.diff(starts))


def _extend_longest_paths(lengths: Integers, sources: Integers, targets: Integers, weights: Integers) -> None:
    """Raise `lengths` along each edge in turn. A NumPy call for each level would be slow on a long chain."""
    values = lengths.data
    for source, target, weight in zip(sources.data, targets.data, weights.data, strict=True):
        if (value := values[source] + weight) > values[target]:
            values[target] = value
