"""Expands an annotated operation during `transpile`, which keeps all of them because a target lists only names."""

from typing import Any

from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlledGate
from qiskit.circuit.library import DiagonalGate, PauliEvolutionGate
from qiskit.exceptions import QiskitError
from qiskit.transpiler import PassManager

from qlease.client.qiskit.expansions import EXPANSION_PREFIXES, ExpansionTracker
from qlease.client.qiskit.matrices import match_matrix_operation
from qlease.client.qiskit_definitions import inline_definitions, needs_inlining
from qlease.model.errors import InvalidInputError


def expand_annotated_operation(operation: AnnotatedOperation, synthesis: PassManager) -> QuantumCircuit | None:
    """Return the result of `synthesis` on the operands of `operation`, or None to leave it to the export."""
    try:
        if _has_matrix(operation):
            return None
        circuit = QuantumCircuit(operation.num_qubits)
        circuit.append(operation, circuit.qubits)
        return synthesis.run(inline_definitions(circuit, tracker=ExpansionTracker(allows_trotter_step=True)))
    except (InvalidInputError, QiskitError, TypeError):
        # The export repeats the error, unless parameters have been assigned by then, as a fractional power requires.
        return None


def _has_matrix(operation: Any) -> bool:
    """Return whether the export's checks of a synthesis or of ambiguity need a part of `operation` unexpanded."""
    if isinstance(operation, AnnotatedOperation):
        return _has_matrix(operation.base_op)
    if isinstance(operation, ControlledGate):
        return _has_matrix(operation.base_gate)
    if isinstance(operation, PauliEvolutionGate):
        return needs_inlining(operation)
    if (
        match_matrix_operation(operation)
        or isinstance(operation, DiagonalGate)
        or operation.name.startswith(EXPANSION_PREFIXES)
    ):
        return True
    return needs_inlining(operation) and any(
        not item.is_standard_gate() and _has_matrix(item.operation) for item in operation.definition.data
    )
