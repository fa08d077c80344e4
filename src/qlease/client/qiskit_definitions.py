"""Replaces a Qiskit circuit's own gates by their definitions.

`transpile` and the OpenQASM 3 exporter recognize a gate by its name, which a user's gate may share with any other.
"""

import contextlib
import itertools
from collections.abc import Set
from typing import Any

import scipy.sparse
from qiskit import QuantumCircuit
from qiskit.circuit import (
    AnnotatedOperation,
    Barrier,
    CircuitInstruction,
    ControlledGate,
    Gate,
    Instruction,
    PowerModifier,
    Reset,
)
from qiskit.circuit.library import (
    HamiltonianGate,
    Initialize,
    MCMTGate,
    PauliEvolutionGate,
    StatePreparation,
    UnitaryGate,
    get_standard_gate_name_mapping,
)
from qiskit.quantum_info import Operator, SparseObservable, SparsePauliOp
from qiskit.synthesis import LieTrotter, MatrixExponential
from qiskit.transpiler.passes import RemoveBarriers

from qlease.client.qiskit.base_gates import find_base_bindings, redefine_base_gate
from qlease.client.qiskit.blocks import append_circuit
from qlease.client.qiskit.expansions import ExpansionTracker
from qlease.client.qiskit.vendor_instructions import convert_vendor_instruction
from qlease.model.errors import InvalidInputError

_STANDARD_NAMES = tuple(get_standard_gate_name_mapping())
# Qiskit's product of a parameter and a number below 2e-15 is a constant, and a synthesis divides each coefficient.
_MIN_SYMBOLIC_COEFFICIENT = 1e-13
# Relative to the largest coefficient of an operator.
_ROUNDING_TOLERANCE = 1e-10


def inline_definitions(
    circuit: QuantumCircuit, is_initially_zero: bool = False, tracker: ExpansionTracker | None = None
) -> QuantumCircuit:
    """Return a copy with only Qiskit's own operations and those that have no definition, and without matrices."""
    zero_indices = set(range(circuit.num_qubits if is_initially_zero else 0))
    tracker = tracker or ExpansionTracker()
    result = _inline_circuit(circuit, tracker, zero_indices)
    return _inline_circuit(circuit, tracker, zero_indices) if tracker.update_originals() else result


def _inline_circuit(
    circuit: QuantumCircuit, tracker: ExpansionTracker, zero_indices: Set[int] = frozenset()
) -> QuantumCircuit:
    """The qubits at `zero_indices` are in state 0 at the start of `circuit`."""
    result, zero_qubits = circuit.copy_empty_like(), {circuit.qubits[index] for index in zero_indices}
    for instruction in circuit.data:
        zero_operands = {index for index, qubit in enumerate(instruction.qubits) if qubit in zero_qubits}
        zero_qubits.difference_update(instruction.qubits)
        if not instruction.is_standard_gate():
            operation = convert_vendor_instruction(_evaluate_constant_time(instruction.operation))
            if isinstance(operation, Reset):
                zero_qubits.update(instruction.qubits)
            elif isinstance(operation, Barrier):
                zero_qubits.update(instruction.qubits[index] for index in zero_operands)
            elif instruction.is_control_flow():
                operation = operation.replace_blocks([_inline_circuit(block, tracker) for block in operation.blocks])
            elif isinstance(operation, AnnotatedOperation):
                operation = _inline_annotated_operation(operation, tracker)
            elif (definition := _build_definition(operation, tracker, zero_operands)) is not None:
                append_circuit(result, definition, instruction.qubits, instruction.clbits)
                continue
            elif isinstance(operation, PauliEvolutionGate):
                _check_evolution(operation, tracker.allows_trotter_step)
                if tracker.allows_trotter_step:
                    # A fractional power would otherwise use the gate's matrix, the exact exponential.
                    steps = _inline_circuit(operation.synthesis.synthesize(operation), tracker)
                    # Qiskit cannot add a control to a barrier.
                    append_circuit(result, RemoveBarriers()(steps), instruction.qubits, ())
                    continue
            instruction = instruction.replace(operation=operation)
        result.append(instruction, copy=False)
    return result


def _evaluate_constant_time(operation: Any) -> Any:
    """Qiskit's syntheses raise for a time such as `t - t`, which is constant but still has a parameter."""
    if isinstance(operation, PauliEvolutionGate | HamiltonianGate) and operation.is_parameterized():
        with contextlib.suppress(TypeError):
            time = float(operation.params[-1].numeric(strict=False))
            operation = operation.copy()
            operation.params[-1], operation.definition = time, None
    return operation


def _build_definition(operation: Any, tracker: ExpansionTracker, zero_indices: Set[int]) -> QuantumCircuit | None:
    """Return the inlined circuit that replaces `operation`, or None to keep it."""
    if matrix_operation := tracker.match_operation(operation):
        return tracker.synthesize_operation(matrix_operation, zero_indices)
    if isinstance(operation, ControlledGate) and _has_inexact_definition(operation.base_gate, tracker):
        return _rebuild_controlled_gate(operation, tracker)
    if needs_inlining(operation):
        return _inline_circuit(operation.definition, tracker, zero_indices)
    return None


def needs_inlining(operation: Any) -> bool:
    if isinstance(operation, PauliEvolutionGate):
        return isinstance(operation.synthesis, MatrixExponential)
    return isinstance(operation, Initialize | StatePreparation) or _is_user_defined(operation)


def _has_inexact_definition(operation: Any, tracker: ExpansionTracker) -> bool:
    """Return whether Qiskit's recursive expansion of `operation` has an inexact synthesis of a matrix."""
    if matrix_operation := tracker.match_operation(operation):
        return not matrix_operation.has_exact_definition()
    if isinstance(operation, ControlledGate):
        return _has_inexact_definition(operation.base_gate, tracker)
    if isinstance(operation, AnnotatedOperation):
        return _has_inexact_definition(operation.base_op, tracker)
    return needs_inlining(operation) and any(
        not item.is_standard_gate() and _has_inexact_definition(item.operation, tracker)
        for item in operation.definition.data
    )


def _rebuild_controlled_gate(gate: ControlledGate, tracker: ExpansionTracker) -> QuantumCircuit:
    """Return a replacement for the definition that `Gate.control` has derived from that of `gate.base_gate`."""
    gate = redefine_base_gate(gate)
    base_circuit = _inline_operation(gate.base_gate, tracker)
    control_count, target_count = gate.num_ctrl_qubits, base_circuit.num_qubits
    bindings = find_base_bindings(gate, list(base_circuit.parameters))
    if bindings is None or not (isinstance(gate, MCMTGate) or control_count + target_count == gate.num_qubits):
        raise InvalidInputError(
            f"controlled gate {gate.name[:80]!r} contains a matrix or state whose synthesis by Qiskit is inexact, and "
            "its base_gate does not determine it; build it with control(annotated=True)"
        )
    base_circuit.assign_parameters(bindings, inplace=True)
    controlled = base_circuit.to_gate().control(control_count, ctrl_state=gate.ctrl_state, annotated=False)
    circuit = QuantumCircuit(gate.num_qubits)
    for start in range(control_count, gate.num_qubits, target_count):
        circuit.append(controlled, [*range(control_count), *range(start, start + target_count)])
    return inline_definitions(circuit)


def _is_user_defined(operation: Any) -> bool:
    """`transpile` has better syntheses of the library's gates than their definitions."""
    if not isinstance(operation, Instruction):
        return False
    # The synthesis of a gate such as `MCMTGate` uses its base gate, which can be the user's.
    if isinstance(operation, ControlledGate) and not CircuitInstruction(operation.base_gate).is_standard_gate():
        return operation.definition is not None
    is_library_class = operation.base_class.__module__.startswith("qiskit.circuit.library.")
    return (not is_library_class or operation.name in _STANDARD_NAMES) and operation.definition is not None


def _inline_operation(operation: Any, tracker: ExpansionTracker) -> QuantumCircuit:
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    return _inline_circuit(circuit, tracker)


def _inline_annotated_operation(operation: AnnotatedOperation, tracker: ExpansionTracker) -> AnnotatedOperation:
    base_operation, modifiers = _inline_base_operation(operation.base_op, tracker), []
    for modifier in operation.modifiers:
        modifiers.append(modifier)
        # Only the matrix defines a fractional power.
        if (
            isinstance(modifier, PowerModifier)
            and modifier.power % 1
            and not _inline_operation(base_operation, ExpansionTracker()).parameters
        ):
            # An evolution's own matrix is the exact exponential, whatever its synthesis is.
            synthesized = _inline_base_operation(base_operation, ExpansionTracker(allows_trotter_step=True))
            matrix = Operator(AnnotatedOperation(synthesized, modifiers))
            base_operation, modifiers = _inline_base_operation(UnitaryGate(matrix), tracker), []
    return AnnotatedOperation(base_operation, modifiers)


def _inline_base_operation(operation: Any, tracker: ExpansionTracker) -> Any:
    inlined = _inline_operation(operation, tracker)
    if len(inlined) == 1 and inlined.data[0].qubits == tuple(inlined.qubits) and inlined.global_phase == 0:
        return inlined.data[0].operation
    gate = Gate("inlined_definition", operation.num_qubits, list(inlined.parameters))
    gate.definition = inlined
    return gate


def _check_evolution(gate: PauliEvolutionGate, allows_trotter_step: bool) -> None:
    """Refuse a gate whose matrix, the exact exponential, differs from its synthesis without the user's choice."""
    operators = gate.operator if isinstance(gate.operator, list) else [gate.operator]
    terms = [term for operator in operators for term in SparseObservable(operator).simplify(0)]
    if terms and gate.is_parameterized():
        magnitudes = [abs(term.coeff) for term in terms]
        rounding_error = _ROUNDING_TOLERANCE * max(magnitudes)
        minimum = _MIN_SYMBOLIC_COEFFICIENT * getattr(gate.synthesis, "reps", 1)
        if any(rounding_error < magnitude < minimum for magnitude in magnitudes):
            raise InvalidInputError(
                f"PauliEvolutionGate {gate.label[:80]!r} has an unbound time and a coefficient below {minimum:g}, "
                "whose term Qiskit can drop; rescale the operator, or submit each point with assign_parameters"
            )
    is_trotter_step = type(gate.synthesis) is LieTrotter and gate.synthesis.reps <= 1
    if is_trotter_step and not allows_trotter_step and not _do_terms_commute(terms):
        raise InvalidInputError(
            f"PauliEvolutionGate {gate.label[:80]!r} has terms that do not commute, so its default synthesis, one "
            "Trotter step, differs from its matrix. Pass synthesis=MatrixExponential() for the exact evolution, or "
            "SuzukiTrotter(reps=...); to run the one step, call transpile(circuit, backend) or decompose() first, and "
            "before adding an annotated control, inverse or power"
        )


def _do_terms_commute(terms: list[Any]) -> bool:
    if len(terms) < 2:
        return True
    if any(term.bit_labels().strip("XYZ") for term in terms):
        return all(itertools.starmap(_does_pair_commute, itertools.combinations(terms, 2)))
    paulis = SparsePauliOp.from_sparse_observable(SparseObservable.from_terms(terms)).paulis
    overlaps = scipy.sparse.csr_array(paulis.x, dtype=int) @ scipy.sparse.csr_array(paulis.z, dtype=int).T
    return not ((overlaps + overlaps.T).data % 2).any()


def _does_pair_commute(*terms: Any) -> bool:
    """Ignore the coefficients and the qubits of only one term. The rest has exact arithmetic, on powers of two."""
    factors = [dict(zip(term.indices.tolist(), term.bit_labels(), strict=True)) for term in terms]
    shared_indices = sorted(factors[0].keys() & factors[1].keys())
    first, second = (SparseObservable("".join(labels[index] for index in shared_indices)) for labels in factors)
    commutator = (first.compose(second) - second.compose(first)).simplify(0)
    return not commutator.as_paulis().simplify(0)
