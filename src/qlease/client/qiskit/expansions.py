"""Finds the operations of a circuit that equal Qiskit's expansion of one of its matrix operations.

An inexact expansion cancels with its own inverse, but not with an exact replacement, so both must be replaced.
"""

from collections.abc import Sequence, Set
from typing import Any, NamedTuple

from qiskit import QuantumCircuit

from qlease.client.qiskit.matrices import MatrixOperation, match_matrix_operation
from qlease.compiler.gates.checked_synthesis import are_circuits_equivalent, build_standard_gates

# `inverse()` and `decompose()` return operations with these name prefixes, a definition and no matrix.
EXPANSION_PREFIXES = ("isometry", "multiplexer")


class Expansion(NamedTuple):
    original: MatrixOperation
    circuit: QuantumCircuit


class ExpansionTracker:
    """Records the matrix operations of a traversal of a circuit. Unless `is_checked`, they keep their expansions."""

    def __init__(self, is_checked: bool = True, allows_trotter_step: bool = False) -> None:
        self.allows_trotter_step = allows_trotter_step
        self._is_checked = is_checked
        self._originals: Sequence[Expansion] = ()
        self._matrix_operations: dict[tuple[str, bytes], MatrixOperation] = {}
        self._has_named_expansion = False

    def match_operation(self, operation: Any) -> MatrixOperation | None:
        """Return the matrix of `operation`, or that of the original whose expansion or inverse expansion it is."""
        if matched := match_matrix_operation(operation):
            if matched.uses_multiplexers():
                self._matrix_operations[matched.compute_key()] = matched
            return matched
        if operation.name.startswith(EXPANSION_PREFIXES):
            self._has_named_expansion = True
            for original, expected in self._originals:
                for is_inverse in (True, False) if operation.num_qubits == expected.num_qubits else ():
                    candidate = original._replace(operation=operation, is_inverse=is_inverse)
                    actual = candidate.expand_definition()
                    if actual is not None and not actual.parameters and are_circuits_equivalent(actual, expected):
                        return candidate
        return None

    def synthesize_operation(self, matched: MatrixOperation, zero_indices: Set[int]) -> QuantumCircuit:
        if not self._is_checked and matched.uses_multiplexers():
            expansion = build_standard_gates(lambda: matched.operation.definition)
            if expansion is not None:
                return expansion
        return matched.synthesize_circuit(zero_indices)

    def has_multiplexers(self) -> bool:
        return bool(self._matrix_operations)

    def update_originals(self) -> bool:
        """Let the next traversal match the inexact expansions of the recorded operations. Return whether any can."""
        self._originals = [
            Expansion(original, circuit)
            for original in (self._matrix_operations.values() if self._has_named_expansion else ())
            if not original.has_exact_definition() and (circuit := original.expand_definition()) is not None
        ]
        return bool(self._originals)
