"""Synthesizes the Qiskit operations that a matrix or a vector defines."""

from collections.abc import Set
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlledGate, Instruction
from qiskit.circuit.library import HamiltonianGate, Initialize, Isometry, StatePreparation, UCGate, UnitaryGate

from qlease.compiler.gates.checked_synthesis import (
    build_if_exact,
    build_standard_gates,
    estimate_error,
    synthesize_blocks,
    synthesize_unitary,
)
from qlease.compiler.gates.factor import Matrix
from qlease.compiler.gates.isometries import count_index_bits
from qlease.model.errors import InvalidInputError

# A target has these, so that `transpile` does not replace them by an unchecked synthesis.
MATRIX_OPERATION_TYPES = {
    "unitary": UnitaryGate,
    "initialize": Initialize,
    "state_preparation": StatePreparation,
    "state_preparation_dg": StatePreparation,
    "isometry": Isometry,
    "isometry_dg": Instruction,
    "multiplexer": UCGate,
} | dict.fromkeys(("c-unitary", "cstate_preparation", "cstate_preparation_dg", "cmultiplexer"), ControlledGate)
# The backend's target also has these, which the export expands itself. A target can only list names, so
# `transpile_input` checks a gate with more controls, and a controlled circuit.
MATRIX_WRAPPER_TYPES = {
    "annotated": AnnotatedOperation,
    "isometry_to_uncompute": Instruction,
    "isometry_to_uncompute_dg": Instruction,
} | {
    name + (f"_o{state}" if state < 2**control_count - 1 else ""): ControlledGate
    for control_count, prefix in enumerate(("c", "cc", "c3"), start=1)
    for name in ("c-unitary", f"{prefix}state_preparation", f"{prefix}state_preparation_dg", f"{prefix}multiplexer")
    for state in range(2**control_count)
}
# `UnitaryGate.control` builds the whole matrix, so a wider gate has its controls from `ControlledGate.control`.
_MAX_CONTROLLED_UNITARY_QUBITS = 12


class MatrixOperation(NamedTuple):
    """An operation that applies `blocks` to its operands at `operand_indices`, or their inverse."""

    operation: Any
    blocks: Matrix
    operand_indices: list[int]
    is_inverse: bool = False
    up_to_diagonal: bool = False

    def synthesize_circuit(self, zero_indices: Set[int]) -> QuantumCircuit:
        """Return standard gates, given that the operands at `zero_indices` are in state 0."""
        if not self.uses_multiplexers():
            # `definition` would compute the circuit's whole matrix.
            return synthesize_unitary(self.blocks[0])
        output_count, input_count = map(count_index_bits, self.blocks.shape[1:])
        has_specified_input = not self.is_inverse and zero_indices >= set(range(input_count, output_count))
        circuit = synthesize_blocks(self.blocks, self._reorder_definition, self.up_to_diagonal, has_specified_input)
        circuit = QuantumCircuit(self.operation.num_qubits).compose(circuit, self.operand_indices[: circuit.num_qubits])
        return circuit.inverse() if self.is_inverse else circuit

    def uses_multiplexers(self) -> bool:
        """Return whether Qiskit's synthesis can use `UCGate`, and so have sign errors besides rounding errors."""
        return not isinstance(self.operation, UnitaryGate | HamiltonianGate)

    def compute_key(self) -> tuple[str, bytes]:
        return repr((self.operation.name, self.blocks.shape, self[2:])), self.blocks.tobytes()

    def has_exact_definition(self) -> bool:
        return build_if_exact(self.blocks, self._reorder_definition, self.up_to_diagonal) is not None

    def estimate_definition_error(self, up_to_phase: bool) -> float:
        """Return the distance of Qiskit's synthesis from `blocks`, or 0 if it raises."""
        circuit = self.expand_definition()
        return 0 if circuit is None else estimate_error(circuit, self.blocks, self.up_to_diagonal, up_to_phase)

    def expand_definition(self) -> QuantumCircuit | None:
        """Return Qiskit's standard gates for `blocks`, or None if its synthesis raises."""
        return build_standard_gates(self._reorder_definition)

    def _reorder_definition(self) -> QuantumCircuit:
        """Return Qiskit's circuit for `blocks`."""
        definition = self.operation.definition.inverse() if self.is_inverse else self.operation.definition
        return QuantumCircuit(definition.num_qubits).compose(definition, np.argsort(self.operand_indices).tolist())


def match_matrix_operation(operation: Any) -> MatrixOperation | None:
    """Return None unless Qiskit computes the definition of `operation` by a numerical factorization."""
    indices = list(range(operation.num_qubits))
    match operation:
        case HamiltonianGate() if operation.is_parameterized():
            raise InvalidInputError(
                f"a HamiltonianGate has the unbound time {str(operation.params[1])[:80]}, but its synthesis needs a "
                "matrix; submit each point with assign_parameters"
            )
        case UnitaryGate() | HamiltonianGate():
            return MatrixOperation(operation, operation.to_matrix()[None], indices)
        case Isometry():
            return MatrixOperation(operation, operation.iso_data[None], indices)
        case StatePreparation(params=[complex(), _, *_]):
            return MatrixOperation(operation, np.reshape(operation.params, (1, -1, 1)), indices, operation._inverse)
        case UCGate():
            # The constructor removes the controls that have no effect, and counts the others from the last operand.
            is_simplified, offsets = operation.simp_contr
            if is_simplified:
                indices.sort(key=lambda index: index > 0 and operation.num_qubits - index not in offsets)
            return MatrixOperation(
                operation, np.array(operation.params), indices, up_to_diagonal=bool(operation.up_to_diagonal)
            )
        case ControlledGate(base_gate=UnitaryGate() as base_gate, num_ctrl_qubits=control_count):
            if control_count + base_gate.num_qubits == len(indices) <= _MAX_CONTROLLED_UNITARY_QUBITS:
                blocks = np.tile(np.eye(2**base_gate.num_qubits, dtype=complex), (2**control_count, 1, 1))
                blocks[operation.ctrl_state] = base_gate.to_matrix()
                return MatrixOperation(operation, blocks, indices[control_count:] + indices[:control_count])
    return None
