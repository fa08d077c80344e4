"""Replaces a Qiskit circuit's own gates by their definitions.

`transpile` and the OpenQASM 3 exporter recognize a gate by its name, which a user's gate may share with any other.
"""

import itertools
from typing import Any

import scipy.sparse
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, CircuitInstruction, ControlledGate, Gate, Instruction
from qiskit.circuit.library import PauliEvolutionGate, get_standard_gate_name_mapping
from qiskit.quantum_info import SparseObservable, SparsePauliOp
from qiskit.synthesis import LieTrotter

from qlease.client.qiskit_blocks import append_circuit
from qlease.model.errors import InvalidInputError

_STANDARD_NAMES = tuple(get_standard_gate_name_mapping())


def inline_definitions(circuit: QuantumCircuit) -> QuantumCircuit:
    """Return a copy with only Qiskit's own operations and those that have no definition."""
    result = circuit.copy_empty_like()
    for instruction in circuit.data:
        if not instruction.is_standard_gate():
            operation = instruction.operation
            if instruction.is_control_flow():
                operation = operation.replace_blocks(list(map(inline_definitions, operation.blocks)))
            elif isinstance(operation, AnnotatedOperation):
                operation = AnnotatedOperation(_inline_base_operation(operation.base_op), operation.modifiers)
            elif isinstance(operation, PauliEvolutionGate):
                _check_evolution(operation)
            elif _is_user_defined(operation):
                append_circuit(result, inline_definitions(operation.definition), instruction.qubits, instruction.clbits)
                continue
            instruction = instruction.replace(operation=operation)
        result.append(instruction, copy=False)
    return result


def _is_user_defined(operation: Any) -> bool:
    """`transpile` has better syntheses of the library's gates than their definitions."""
    if not isinstance(operation, Instruction):
        return False
    # The synthesis of a gate such as `MCMTGate` uses its base gate, which can be the user's.
    if isinstance(operation, ControlledGate) and not CircuitInstruction(operation.base_gate).is_standard_gate():
        return operation.definition is not None
    is_library_class = operation.base_class.__module__.startswith("qiskit.circuit.library.")
    return (not is_library_class or operation.name in _STANDARD_NAMES) and operation.definition is not None


def _inline_base_operation(operation: Any) -> Any:
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    inlined = inline_definitions(circuit)
    if len(inlined) == 1 and inlined.data[0].qubits == tuple(inlined.qubits) and inlined.global_phase == 0:
        return inlined.data[0].operation
    gate = Gate("inlined_definition", operation.num_qubits, list(inlined.parameters))
    gate.definition = inlined
    return gate


def _check_evolution(gate: PauliEvolutionGate) -> None:
    """Refuse a gate whose matrix, the exact exponential, differs from its default synthesis."""
    if type(gate.synthesis) is not LieTrotter or gate.synthesis.reps > 1:
        return
    operators = gate.operator if isinstance(gate.operator, list) else [gate.operator]
    if not _do_terms_commute([term for operator in operators for term in SparseObservable(operator).simplify(0)]):
        raise InvalidInputError(
            f"PauliEvolutionGate {gate.label[:80]!r} has terms that do not commute, so its default synthesis, one "
            "Trotter step, differs from its matrix. Pass synthesis=MatrixExponential() for the exact evolution, or "
            "SuzukiTrotter(reps=...); to run the one step, call transpile(circuit, backend) or decompose() first"
        )


def _do_terms_commute(terms: list[Any]) -> bool:
    if len(terms) < 2:
        return True
    if any(term.bit_labels().strip("XYZ") for term in terms):
        pairs = itertools.combinations([SparseObservable(term) for term in terms], 2)
        return not any(
            (first.compose(second) - second.compose(first)).simplify().as_paulis().simplify() for first, second in pairs
        )
    paulis = SparsePauliOp.from_sparse_observable(SparseObservable.from_terms(terms)).paulis
    overlaps = scipy.sparse.csr_array(paulis.x, dtype=int) @ scipy.sparse.csr_array(paulis.z, dtype=int).T
    return not ((overlaps + overlaps.T).data % 2).any()
