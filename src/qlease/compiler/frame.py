"""Propagates the by-products of remote gates through a circuit, symbolically.

Each qubit has an X and a Z component, each of which is a node of the `FrameGraph`, or 0 if it is certainly absent. One
pass in source order applies these rules:

- A Clifford gate, local or remote, combines components. A remote one adds its two by-products.
- Any other gate waits for the components that it does not commute with, and applies them.
- A measurement does not wait. The X component flips its bit later, and a reset drops both components.
- Conditions are evaluated per shot, but there is one frame per execution. So a conditioned operation applies the whole
  frame of its qubits first, and waits until the bits that it reads are flipped. A conditioned remote gate is corrected
  at once. Only a Pauli on a parity needs none of this: it joins the frame, and what needs it later waits for its bits.
"""

from array import array
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from qlease.model.circuit import Circuit, Condition, Gate, view_int32
from qlease.model.clifford import EXCHANGE, FIRST_PHASE, NEEDS_X, NEEDS_Z, ROOT_X, SECOND_PHASE, classify_gates
from qlease.model.frame import FIRST_X, FIRST_Z, FLIP, SECOND_X, SECOND_Z, CorrectionMode, FrameGraph
from qlease.model.graph import argsort_indices
from qlease.model.part_graph import Role

# Actions beyond those of `classify_gates`.
_CX, _CZ, _REMOTE_CX, _REMOTE_CZ, _MEASURE, _RESET, _CONDITIONED = range(32, 39)
_ACTIONS_BY_GATE = {Gate.CX: _CX, Gate.CZ: _CZ, Gate.MEASURE: _MEASURE, Gate.RESET: _RESET}
# By gate, whether it has an X and a Z component.
_PAULI_COMPONENTS = {Gate.X: (True, False), Gate.Y: (True, True), Gate.Z: (False, True)}


class CompiledFrame(NamedTuple):
    """`graph` is an encoded `FrameGraph`. `roles` has each operation's `Role` flags.

    `waits_ns` is how long each operation is expected to wait for the frame, once its qubits are ready.
    """

    graph: bytes
    roles: NDArray[np.uint8]
    waits_ns: NDArray[np.int64]


def compile_frame(
    circuit: Circuit,
    parts: Sequence[int],
    is_remote: NDArray[np.bool_],
    mode: CorrectionMode,
    times_ns: tuple[int, int],
) -> CompiledFrame:
    """Return the frame of `circuit`. `times_ns` has the mean time for a pair, and that of the coordinator path."""
    count = circuit.operation_count
    if mode == "wait" or not is_remote.any():
        return CompiledFrame(b"", np.zeros(count, np.uint8), np.zeros(count, np.int64))
    gates, actions = np.frombuffer(circuit.gates, np.uint8), classify_gates(circuit)
    for gate, action in _ACTIONS_BY_GATE.items():
        actions[gates == gate] = action
    actions[is_remote] += _REMOTE_CX - _CX
    actions[view_int32(circuit.condition_indices) >= 0] = _CONDITIONED
    builder = _FrameBuilder(circuit, parts, mode == "local", *times_ns)
    (operations,) = actions.nonzero()
    operands = (view_int32(column)[operations].tolist() for column in (circuit.first_qubits, circuit.second_qubits))
    builder.add_operations(operations.tolist(), actions[operations].tolist(), *operands)
    roles, waits_ns = np.frombuffer(builder.roles, np.uint8), np.frombuffer(builder.waits_ns, np.int64)
    return CompiledFrame(msgspec.msgpack.encode(builder.build_graph()), roles, waits_ns)


def is_parity(condition: Condition) -> bool:
    if condition.operator == "equals":
        return len(condition.clbits) == 1
    return condition.operator in ("not", "xor") and all(map(is_parity, condition.operands))


class _FrameBuilder:
    """By node, `_inputs` has its two inputs, and `_known_ns` the expected time at which its last bit is measured.

    Outputs are numbered at the end.
    """

    def __init__(self, circuit: Circuit, parts: Sequence[int], is_local: bool, pair_ns: int, relay_ns: int) -> None:
        self._circuit = circuit
        self._parts = parts
        self._is_local = is_local
        self._pair_ns = pair_ns
        self._relay_ns = relay_ns
        self._clbits = memoryview(circuit.clbits).cast("i")
        self._condition_indices = memoryview(circuit.condition_indices).cast("i")
        self._conditions = [(sorted(item.list_clbits()), is_parity(item)) for item in circuit.conditions]
        self._xs, self._zs = [0] * circuit.qubit_count, [0] * circuit.qubit_count
        self._ready_ns = [0] * circuit.qubit_count
        self._inputs, self._known_ns = [0, 0], [0]
        self._source_nodes = array("i", bytes(4 * circuit.operation_count))
        # Edges of weight 0 between nodes, as (source, target), and edges into outputs, as (source, output, weight).
        self._ordering_edges: list[tuple[int, int]] = []
        self._output_edges: list[tuple[int, int, int]] = []
        self._outputs: list[int] = []
        # By classical bit: its last measurement, that one's part and time, and the node that flips it.
        self._writers: dict[int, tuple[int, int, int, int]] = {}
        self.roles = bytearray(circuit.operation_count)
        self.waits_ns = array("q", bytes(8 * circuit.operation_count))

    def add_operations(self, *columns: list[int]) -> None:
        xs, zs, inputs, known_ns, ready_ns = self._xs, self._zs, self._inputs, self._known_ns, self._ready_ns
        source_nodes, pair_ns, is_local = self._source_nodes, self._pair_ns, self._is_local

        def combine(first: int, second: int) -> int:
            """Return the node that is the exclusive or of two."""
            if not (first and second) or first == second:
                return first ^ second
            inputs.extend((first, second))
            known_ns.append(known_ns[first] if known_ns[first] > known_ns[second] else known_ns[second])
            return len(known_ns) - 1

        for operation, action, first, second in zip(*columns, strict=True):
            if _CX <= action <= _REMOTE_CZ:
                # The component of the second qubit that the gate changes, and the one that spreads to the first.
                changed, spread = (zs, xs) if action & 1 else (xs, zs)
                if is_local and action >= _REMOTE_CX:
                    self._apply_frame(operation, first, second, FIRST_X | (SECOND_X if action & 1 else SECOND_Z))
                time_ns = ready_ns[first] if ready_ns[first] > ready_ns[second] else ready_ns[second]
                if action >= _REMOTE_CX:
                    time_ns += pair_ns
                    source_nodes[operation] = node = len(known_ns)
                    inputs += (zs[first], spread[second], changed[second], xs[first])
                    known_ns += (time_ns, time_ns)
                    zs[first], changed[second] = node, node + 1
                else:
                    zs[first], changed[second] = combine(zs[first], spread[second]), combine(changed[second], xs[first])
                ready_ns[first] = ready_ns[second] = time_ns
            elif action == EXCHANGE:
                xs[first], zs[first] = zs[first], xs[first]
            elif action == ROOT_X:
                xs[first] = combine(xs[first], zs[first])
            elif action < ROOT_X:
                x, z = xs[first], zs[first]
                if action & FIRST_PHASE:
                    z = combine(z, x)
                if action & EXCHANGE:
                    x, z = z, x
                xs[first], zs[first] = x, combine(z, x) if action & SECOND_PHASE else z
            elif action < _CX:
                if paulis := (action & NEEDS_X and xs[first] and FIRST_X) | (
                    action & NEEDS_Z and zs[first] and FIRST_Z
                ):
                    self._apply_frame(operation, first, -1, paulis)
            elif action == _MEASURE:
                self._add_measurement(operation, first)
            elif action == _RESET:
                xs[first] = zs[first] = 0
            else:
                self._add_conditioned_operation(operation, first, second)

    def build_graph(self) -> FrameGraph:
        circuit, node_count = self._circuit, len(self._known_ns)
        inputs = np.frombuffer(array("i", self._inputs), np.int32).reshape(-1, 2).T.ravel()
        ordering = np.array(self._ordering_edges, np.int32).reshape(-1, 2).T
        gathering = np.array(self._output_edges, np.int32).reshape(-1, 3).T
        sources = np.concatenate((inputs, ordering[0], gathering[0]))
        targets = np.concatenate((np.tile(np.arange(node_count), 2), ordering[1], gathering[1] + node_count))
        weights = np.concatenate((np.ones_like(inputs), np.zeros_like(ordering[0]), gathering[2]))
        edges = argsort_indices(sources, node_count)[np.count_nonzero(sources == 0) :]
        total_count = node_count + len(self._outputs)
        input_counts = np.bincount(targets[edges], minlength=total_count)
        source_nodes = np.frombuffer(self._source_nodes, np.int32)
        first_qubits, second_qubits = view_int32(circuit.first_qubits), view_int32(circuit.second_qubits)
        input_counts[source_nodes[source_nodes > 0][:, None] + (0, 1)] += 1
        outputs, parts = np.array(self._outputs, np.int64), np.asarray(self._parts)
        last_qubits = np.where(second_qubits[outputs] < 0, first_qubits[outputs], second_qubits[outputs])
        edge_starts = np.concatenate(([0], np.bincount(sources[edges], minlength=total_count).cumsum()))
        return FrameGraph(
            source_count=int(np.count_nonzero(source_nodes)),
            source_nodes=pack_column(source_nodes),
            input_counts=pack_column(input_counts),
            edge_starts=pack_column(edge_starts),
            edge_targets=pack_column(targets[edges]),
            edge_weights=pack_column(weights[edges], np.uint8),
            output_operations=pack_column(outputs),
            output_first_parts=pack_column(parts[first_qubits[outputs]]),
            output_second_parts=pack_column(parts[last_qubits]),
            trigger_nodes=pack_column(_find_trigger_nodes(inputs.reshape(2, -1), source_nodes, gathering)),
        )

    def _add_output(self, operation: int, role: int, weighted_nodes: list[tuple[int, int]]) -> None:
        self._output_edges += [(node, len(self._outputs), weight) for node, weight in weighted_nodes]
        self._outputs.append(operation)
        self.roles[operation] |= role

    def _apply_frame(self, operation: int, first: int, second: int, paulis: int, awaited: Sequence[int] = ()) -> None:
        """Have `operation` wait for the components `paulis` of its qubits and apply them, and wait for `awaited`."""
        weighted_nodes = [(node, 0) for node in awaited if node]
        for components, qubit, weight in (
            (self._xs, first, FIRST_X),
            (self._zs, first, FIRST_Z),
            (self._xs, second, SECOND_X),
            (self._zs, second, SECOND_Z),
        ):
            if paulis & weight and components[qubit]:
                weighted_nodes.append((components[qubit], weight))
                components[qubit] = 0
        if weighted_nodes:
            self._add_output(operation, Role.APPLIES_FRAME, weighted_nodes)
            known_ns = max([self._known_ns[node] for node, _ in weighted_nodes]) + self._relay_ns
            if (wait_ns := known_ns - max(self._ready_ns[first], self._ready_ns[second] if second >= 0 else 0)) > 0:
                self.waits_ns[operation], self._ready_ns[first] = wait_ns, known_ns

    def _add_measurement(self, operation: int, qubit: int) -> None:
        if flip := self._xs[qubit]:
            self._add_output(operation, Role.FLIPS, [(flip, FLIP)])
        self._writers[self._clbits[operation]] = (operation, self._parts[qubit], self._ready_ns[qubit], flip)

    def _add_conditioned_operation(self, operation: int, first: int, second: int) -> None:
        gate, part = self._circuit.gates[operation], self._parts[first]
        clbits, is_linear = self._conditions[self._condition_indices[operation]]
        # A conditioned measurement may leave the earlier bit, so it counts as reading it.
        writers = [self._writers[clbit] for clbit in (*clbits, self._clbits[operation]) if clbit in self._writers]
        if is_linear and gate in _PAULI_COMPONENTS:
            if any(flip or writer_part != part for _, writer_part, _, flip in writers):
                self._add_frame_pauli(operation, first, writers)
            return
        paulis = FIRST_X | FIRST_Z | (SECOND_X | SECOND_Z if second >= 0 else 0)
        self._apply_frame(operation, first, second, paulis, [flip for *_, flip in writers])
        ready_ns = self._ready_ns
        if second >= 0:
            is_remote = self._parts[second] != part
            self.roles[operation] |= is_remote * Role.CORRECTS_AT_ONCE
            duration_ns = is_remote * (self._pair_ns + self._relay_ns)
            ready_ns[first] = ready_ns[second] = max(ready_ns[first], ready_ns[second]) + duration_ns
        elif gate == Gate.MEASURE:
            self._add_measurement(operation, first)

    def _add_frame_pauli(self, operation: int, qubit: int, writers: list[tuple[int, int, int, int]]) -> None:
        """The sampler applies the Pauli in each shot, so here it only delays what needs its components."""
        inputs, known_ns = self._inputs, self._known_ns
        awaited: list[int] = []
        self.roles[operation] |= Role.JOINS_FRAME
        for measurement, _, time_ns, flip in writers:
            if not self._source_nodes[measurement]:
                self._source_nodes[measurement] = len(known_ns)
                self.roles[measurement] |= Role.ENTERS_FRAME
                inputs += (0, 0, 0, 0)
                known_ns += (time_ns, time_ns)
            awaited += (self._source_nodes[measurement], flip)
            self._ready_ns[qubit] = max(self._ready_ns[qubit], time_ns)
        has_components = _PAULI_COMPONENTS[Gate(self._circuit.gates[operation])]
        for components, has_component in zip((self._xs, self._zs), has_components, strict=True):
            if has_component:
                self._ordering_edges += [(node, len(known_ns)) for node in awaited]
                inputs += (components[qubit], 0)
                known_ns.append(max(known_ns[node] for node in (*awaited, components[qubit])))
                components[qubit] = len(known_ns) - 1


def _find_trigger_nodes(
    inputs: NDArray[np.int32], source_nodes: NDArray[np.int32], output_edges: NDArray[np.int32]
) -> NDArray[np.int32]:
    """Return `FrameGraph.trigger_nodes`: from each output, follow the later input of each node back to a source."""
    ancestors = inputs.max(axis=0)
    sources = source_nodes[source_nodes > 0]
    ancestors[sources] = ancestors[sources + 1] = sources
    while not np.array_equal(ancestors, next_ancestors := ancestors[ancestors]):
        ancestors = next_ancestors
    triggers = np.zeros(output_edges.shape[1], np.int32)
    np.maximum.at(triggers, output_edges[1], ancestors[output_edges[0]])
    return np.sort(triggers[triggers > 0])


def pack_column(column: NDArray[np.integer], dtype: type[np.integer] = np.int32) -> memoryview:
    return memoryview(column.astype(dtype).tobytes())
