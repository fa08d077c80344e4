"""Refuses a circuit whose counts depend on whether Qiskit derived some of its gates from a wrong synthesis.

`decompose`, `power` and `transpile` turn a synthesis into gates that do not show their origin. They cancel with that
synthesis, but not with its exact replacement. So every gate counts as derived unless its type rules that out.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from qiskit import QuantumCircuit
from qiskit.circuit import (
    AnnotatedOperation,
    Barrier,
    CircuitInstruction,
    ControlFlowOp,
    ControlledGate,
    PowerModifier,
    Qubit,
    library,
)
from qiskit.quantum_info import Statevector
from scipy.cluster.hierarchy import DisjointSet

from qlease.client.qiskit.expansions import ExpansionTracker
from qlease.client.qiskit.matrices import MatrixOperation
from qlease.client.qiskit.sizes import count_iterations
from qlease.client.qiskit_definitions import inline_definitions, needs_inlining
from qlease.model.errors import InvalidInputError

# A total variation distance below the largest standard error of 10,000,000 shots.
_MAX_DISTANCE = 1e-4
_MAX_SIMULATED_QUBITS = 20
_MAX_AMPLITUDE_UPDATES = 2**30
# No form of an entangling synthesis consists of only these and one-qubit gates.
_UNDERIVED_TYPES = (
    Barrier,
    library.SwapGate,
    library.CSwapGate,
    library.DiagonalGate,
    library.QFTGate,
    library.PauliEvolutionGate,
    library.HamiltonianGate,
)


class Leaf(NamedTuple):
    """An innermost operation. `qubits` include the controls of the operations that contain it."""

    operation: Any
    matched: MatrixOperation | None
    qubits: Sequence[Qubit]
    repetition_count: float


def check_ambiguity(
    circuit: QuantumCircuit,
    tracker: ExpansionTracker,
    synthesized: QuantumCircuit,
    synthesize_inlined: Callable[[QuantumCircuit], QuantumCircuit],
) -> None:
    """`synthesized` is the result of `synthesize_inlined` for `circuit`, inlined with `tracker`."""
    if not tracker.has_multiplexers() or (name := _find_ambiguous_gate(circuit, tracker)) is None:
        return
    if (expected := _compute_probabilities(synthesized)) is not None:
        unchecked = inline_definitions(circuit, is_initially_zero=True, tracker=ExpansionTracker(is_checked=False))
        actual = _compute_probabilities(synthesize_inlined(unchecked))
        if actual is not None and abs(actual - expected).sum() / 2 <= _MAX_DISTANCE:
            return
    raise InvalidInputError(
        f"Qiskit's synthesis of {name[:80]!r} differs from its matrix or state, and the circuit has other gates that "
        "Qiskit may have derived from that synthesis, such as cx or a UnitaryGate, which would not cancel with the "
        "exact gate. Pass a circuit of only that gate, without transpile or decompose, to "
        "qlease.client.qiskit_definitions.inline_definitions, and use the result instead of the gate, also for its "
        "inverses, powers and controls"
    )


def _find_ambiguous_gate(circuit: QuantumCircuit, tracker: ExpansionTracker) -> str | None:
    """Return the name of a wrongly synthesized gate whose qubits interact with those of a possibly derived gate."""
    leaves = [
        leaf
        for instruction in circuit.data
        for leaf in list_leaves(instruction.operation, instruction.qubits, (), 1, tracker)
    ]
    components = DisjointSet(circuit.qubits)
    for leaf in leaves:
        for qubit in () if isinstance(leaf.operation, Barrier) else leaf.qubits[1:]:
            components.merge(leaf.qubits[0], qubit)
    source_widths: dict[Qubit, float] = {}
    for leaf in leaves:
        if width := _get_max_source_width(leaf):
            root = components[leaf.qubits[0]]
            source_widths[root] = max(width, source_widths.get(root, 0))
    return find_wrong_synthesis(
        leaf
        for leaf in leaves
        if leaf.matched
        and leaf.matched.uses_multiplexers()
        and leaf.operation.num_qubits <= source_widths.get(components[leaf.qubits[0]], 0)
    )


def find_wrong_synthesis(leaves: Iterable[Leaf]) -> str | None:
    """Return the name of the gate with the largest error, if Qiskit's syntheses of `leaves` can change the counts."""
    errors: dict[object, float] = {}
    total_errors: Any = Counter()
    for operation, matched, qubits, repetition_count in leaves:
        if matched:
            is_controlled = len(qubits) > operation.num_qubits
            if (key := (matched.compute_key(), is_controlled)) not in errors:
                errors[key] = matched.estimate_definition_error(up_to_phase=not is_controlled)
            total_errors[operation.name] += repetition_count * errors[key]
    return str(total_errors.most_common(1)[0][0]) if total_errors.total() > _MAX_DISTANCE else None


def list_leaves(
    operation: Any,
    qubits: Sequence[Qubit],
    controls: Sequence[Qubit],
    repetition_count: float,
    tracker: ExpansionTracker,
) -> Iterator[Leaf]:
    matched = tracker.match_operation(operation)
    if isinstance(operation, ControlFlowOp):
        blocks, repetition_count = operation.blocks, repetition_count * count_iterations(operation)
    elif (
        matched
        or CircuitInstruction(operation).is_standard_gate()
        or not (isinstance(operation, AnnotatedOperation) or needs_inlining(operation))
    ):
        yield Leaf(operation, matched, [*controls, *qubits], repetition_count)
        return
    elif isinstance(operation, AnnotatedOperation | ControlledGate):
        base = operation.base_gate if isinstance(operation, ControlledGate) else operation.base_op
        for modifier in getattr(operation, "modifiers", ()):
            repetition_count *= max(1, abs(modifier.power)) if isinstance(modifier, PowerModifier) else 1
        start = len(qubits) - base.num_qubits
        yield from list_leaves(base, qubits[start:], [*controls, *qubits[:start]], repetition_count, tracker)
        return
    else:
        blocks = [operation.definition]
    for block in blocks:
        qubit_map = dict(zip(block.qubits, qubits, strict=False))
        for instruction in block.data:
            operands = [qubit_map[qubit] for qubit in instruction.qubits]
            yield from list_leaves(instruction.operation, operands, controls, repetition_count, tracker)


def _get_max_source_width(leaf: Leaf) -> float:
    """Return the largest qubit count of a gate from whose synthesis Qiskit may have derived `leaf`."""
    match leaf.operation:
        case operation if len(leaf.qubits) < 2 or isinstance(operation, _UNDERIVED_TYPES):
            return 0
        # The gates of a Fourier transform. In a basis of `cp`, the `cx` of a synthesis have the angle pi.
        case library.CPhaseGate(params=[float() as angle]) if abs(angle) <= math.pi / 2:
            return 0
        # Only `UnitaryGate.control` gives this form, so the matrix is that of a whole circuit.
        case ControlledGate(base_gate=library.UnitaryGate() as base_gate):
            return int(base_gate.num_qubits)
    # The synthesis of an isometry consists of multiplexers with `up_to_diagonal`.
    return 0 if leaf.matched and leaf.matched.uses_multiplexers() and not leaf.matched.up_to_diagonal else math.inf


def _compute_probabilities(circuit: QuantumCircuit) -> NDArray[np.float64] | None:
    """Return the distribution of the measured qubits, or of all if none is measured.

    Return None if `circuit` is too large, has parameters, or is not unitary between its resets and its measurements.
    """
    qubit_count = circuit.num_qubits
    if (
        circuit.parameters
        or qubit_count > _MAX_SIMULATED_QUBITS
        or len(circuit) << qubit_count > _MAX_AMPLITUDE_UPDATES
    ):
        return None
    gates = QuantumCircuit(circuit.qubits)
    used_qubits: set[Qubit] = set()
    measured_qubits: set[Qubit] = set()
    for instruction in circuit.data:
        is_initial_reset = instruction.name == "reset" and instruction.qubits[0] not in used_qubits
        if instruction.name == "measure":
            measured_qubits.update(instruction.qubits)
        elif instruction.is_standard_gate() and measured_qubits.isdisjoint(instruction.qubits):
            used_qubits.update(instruction.qubits)
            gates.append(instruction, copy=False)
        elif not (is_initial_reset or instruction.name in ("barrier", "delay")):
            return None
    indices = [index for index, qubit in enumerate(circuit.qubits) if qubit in measured_qubits]
    return np.asarray(Statevector(gates).probabilities(indices or None))
