"""Synthesizes the Qiskit operations that a matrix or a vector defines."""

from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import ControlledGate
from qiskit.circuit.library import HamiltonianGate, Initialize, Isometry, StatePreparation, UCGate, UnitaryGate

from qlease.compiler.gates.checked_synthesis import build_if_exact, synthesize_blocks, synthesize_unitary
from qlease.compiler.gates.factor import Matrix

# A target has these, so that `transpile` does not replace them by an unchecked synthesis.
MATRIX_OPERATION_TYPES = {
    "unitary": UnitaryGate,
    "initialize": Initialize,
    "state_preparation": StatePreparation,
    "state_preparation_dg": StatePreparation,
    "isometry": Isometry,
    "multiplexer": UCGate,
} | dict.fromkeys(("c-unitary", "cstate_preparation", "cstate_preparation_dg", "cmultiplexer"), ControlledGate)
# `UnitaryGate.control` builds the whole matrix, so a wider gate has its controls from `ControlledGate.control`.
_MAX_CONTROLLED_UNITARY_QUBITS = 12


class MatrixOperation(NamedTuple):
    """An operation that applies `blocks` to its operands at `operand_indices`, or their inverse."""

    operation: Any
    blocks: Matrix
    operand_indices: list[int]
    is_inverse: bool = False

    def synthesize_circuit(self) -> QuantumCircuit:
        if isinstance(self.operation, UnitaryGate | HamiltonianGate):
            # `definition` would compute the circuit's whole matrix.
            return synthesize_unitary(self.blocks[0])
        circuit = synthesize_blocks(self.blocks, self._reorder_definition, self._is_up_to_diagonal())
        circuit = QuantumCircuit(self.operation.num_qubits).compose(circuit, self.operand_indices[: circuit.num_qubits])
        return circuit.inverse() if self.is_inverse else circuit

    def has_exact_definition(self) -> bool:
        return build_if_exact(self.blocks, self._reorder_definition, self._is_up_to_diagonal()) is not None

    def _is_up_to_diagonal(self) -> bool:
        return isinstance(self.operation, UCGate) and bool(self.operation.up_to_diagonal)

    def _reorder_definition(self) -> QuantumCircuit:
        """Return Qiskit's circuit for `blocks`."""
        definition = self.operation.definition.inverse() if self.is_inverse else self.operation.definition
        return QuantumCircuit(definition.num_qubits).compose(definition, np.argsort(self.operand_indices).tolist())


def match_matrix_operation(operation: Any) -> MatrixOperation | None:
    """Return None unless Qiskit computes the definition of `operation` by a numerical factorization."""
    indices = list(range(operation.num_qubits))
    match operation:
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
            return MatrixOperation(operation, np.array(operation.params), indices)
        case ControlledGate(base_gate=UnitaryGate() as base_gate, num_ctrl_qubits=control_count):
            if control_count + base_gate.num_qubits == len(indices) <= _MAX_CONTROLLED_UNITARY_QUBITS:
                blocks = np.tile(np.eye(2**base_gate.num_qubits, dtype=complex), (2**control_count, 1, 1))
                blocks[operation.ctrl_state] = base_gate.to_matrix()
                return MatrixOperation(operation, blocks, indices[control_count:] + indices[:control_count])
    return None
