"""Finds Qiskit's expansions of a circuit's matrix operations elsewhere in that circuit.

An inexact expansion cancels with its own inverse, but not with an exact replacement, so both must be replaced.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Qubit
from qiskit.circuit.library import HamiltonianGate, UCGate, UnitaryGate

from qlease.client.qiskit_matrices import MatrixOperation, match_matrix_operation
from qlease.compiler.gates.checked_synthesis import are_circuits_equivalent, is_approximation
from qlease.model.errors import InvalidInputError

# `inverse()` and `decompose()` return operations with these name prefixes, a definition and no matrix.
_EXPANSION_PREFIXES = ("isometry", "multiplexer")
# `transpile` removes rotations of up to about 1e-6.
_MAGNITUDE_TOLERANCE = 1e-5


class _TraceEntry(NamedTuple):
    """`magnitude` is |U[0, 0]| of the target's one-qubit gates since its previous entry; `transpile` preserves it."""

    control: Qubit
    magnitude: float | None


class Expansion(NamedTuple):
    original: MatrixOperation
    circuit: QuantumCircuit


class ExpansionTracker:
    """Records the operations of one traversal of a circuit. `originals` are the result of an earlier traversal."""

    def __init__(self, originals: Sequence[Expansion] = ()) -> None:
        self._originals = originals
        self._matrix_operations: dict[tuple[str, bytes], MatrixOperation] = {}
        self._has_named_expansion = False
        self._max_unitary_width = 0
        self._circuits: list[QuantumCircuit] = []

    def match_operation(self, operation: Any) -> MatrixOperation | None:
        """Return the matrix of `operation`, or that of the original whose expansion or inverse expansion it is."""
        if matched := match_matrix_operation(operation):
            self._max_unitary_width = max(self._max_unitary_width, _get_unitary_width(operation))
            # Qiskit's synthesis of an uncontrolled unitary does not use `UCGate`, and has only rounding errors.
            if not isinstance(operation, UnitaryGate | HamiltonianGate):
                key = repr((operation.name, matched.blocks.shape, matched[2:])), matched.blocks.tobytes()
                self._matrix_operations[key] = matched
            return matched
        if operation.name.startswith(_EXPANSION_PREFIXES):
            self._has_named_expansion = True
            for original, expected in self._originals:
                for is_inverse in (True, False) if operation.num_qubits == expected.num_qubits else ():
                    candidate = original._replace(operation=operation, is_inverse=is_inverse)
                    actual = candidate.expand_definition()
                    if actual is not None and not actual.parameters and are_circuits_equivalent(actual, expected):
                        return candidate
        return None

    def record_circuit(self, circuit: QuantumCircuit) -> None:
        self._circuits.append(circuit)

    def find_originals(self) -> list[Expansion]:
        """Return the inexact expansions that a recorded operation without a matrix may equal."""
        expansions = self._expand_operations() if self._has_named_expansion else ()
        return [item for item in expansions if not item.original.has_exact_definition()]

    def check_unitary_gates(self) -> None:
        """`Gate.power` and `Operator` multiply out a wrong expansion, and the resulting matrix does not show that."""
        for original in self._matrix_operations.values():
            if original.operation.num_qubits > self._max_unitary_width or _get_unitary_width(original.operation):
                continue
            circuit = original.expand_definition()
            if circuit is not None and not is_approximation(circuit, original.blocks, original.up_to_diagonal):
                raise InvalidInputError(
                    f"Qiskit's synthesis of {original.operation.name[:80]!r} differs from its matrix or state, and the "
                    "circuit has a UnitaryGate that power() or Operator may have computed from that synthesis; use "
                    "repeat() and inverse() instead, or give that gate as an exact UnitaryGate too"
                )

    def check_standard_gates(self) -> None:
        """Refuse a circuit that has an operation, and also its wrong expansion in gates that cannot be replaced."""
        if not self._matrix_operations:
            return
        traces = [trace for circuit in self._circuits for trace in _list_traces(circuit)]
        # A partial expansion of a state or an isometry consists of these operations.
        partial_traces = [
            trace
            for operation in self._matrix_operations.values()
            if operation.up_to_diagonal and (circuit := operation.expand_definition())
            for trace in _list_traces(circuit)
        ]
        for original, circuit in self._expand_operations() if traces or partial_traces else ():
            candidates = traces if original.up_to_diagonal else traces + partial_traces
            prefix = _remove_final_diagonal(original, circuit)
            patterns = _list_traces(prefix)
            if not patterns or not any(
                all(any(_contains_pattern(trace, pattern) for trace in candidates) for pattern in direction)
                for direction in (patterns, _list_traces(prefix.inverse()))
            ):
                continue
            if not is_approximation(circuit, original.blocks, original.up_to_diagonal):
                raise InvalidInputError(
                    f"Qiskit's synthesis of {original.operation.name[:80]!r} differs from its matrix or state, and the "
                    "circuit also contains the gates of that synthesis, which would not cancel with the exact gate; "
                    "submit the circuit without transpile or decompose"
                )

    def _expand_operations(self) -> Iterator[Expansion]:
        for original in self._matrix_operations.values():
            if (circuit := original.expand_definition()) is not None:
                yield Expansion(original, circuit)


def _get_unitary_width(operation: Any) -> int:
    """Return the number of targets of a `UnitaryGate`, with or without controls, and 0 for any other operation."""
    base_gate = getattr(operation, "base_gate", operation)
    return base_gate.num_qubits if isinstance(base_gate, UnitaryGate) else 0


def _remove_final_diagonal(original: MatrixOperation, circuit: QuantumCircuit) -> QuantumCircuit:
    """A `UCGate` of n blocks has n - 1 `cx` and then a diagonal, whose `cx` gates `transpile` may remove."""
    cx_indices = [index for index, instruction in enumerate(circuit.data) if instruction.name == "cx"]
    if not isinstance(original.operation, UCGate) or len(cx_indices) < len(original.blocks):
        return circuit
    return QuantumCircuit.from_instructions(circuit.data[: cx_indices[len(original.blocks) - 1]])


def _list_traces(circuit: QuantumCircuit) -> list[list[_TraceEntry]]:
    """Return the `cx` gates of each target qubit, and separately its `ccx` gates, which are `cx` under a control."""
    traces: dict[tuple[str, Qubit], list[_TraceEntry]] = defaultdict(list)
    products: dict[Qubit, Any] = defaultdict(lambda: np.eye(2))
    for instruction in circuit.data:
        if (
            not (instruction.is_standard_gate() or isinstance(instruction.operation, UnitaryGate))
            or instruction.is_parameterized()
        ):
            continue
        if instruction.name in ("cx", "ccx"):
            control, target = instruction.qubits[-2:]
            magnitude = abs(products[target][0, 0]) if instruction.name == "cx" else None
            traces[instruction.name, target].append(_TraceEntry(control, magnitude))
            products.pop(target, None)
        elif len(instruction.qubits) == 1:
            products[instruction.qubits[0]] = instruction.matrix @ products[instruction.qubits[0]]
    return list(traces.values())


def _contains_pattern(trace: list[_TraceEntry], pattern: list[_TraceEntry]) -> bool:
    """Return whether a slice of `trace` equals `pattern`, up to a renaming of qubits and its first `magnitude`."""
    for start in range(len(trace) - len(pattern) + 1):
        controls: dict[Qubit, Qubit] = {}
        for index, expected in enumerate(pattern):
            control, magnitude = trace[start + index]
            if controls.setdefault(expected.control, control) != control:
                break
            if (
                index
                and magnitude is not None
                and expected.magnitude is not None
                and abs(magnitude - expected.magnitude) > _MAGNITUDE_TOLERANCE
            ):
                break
        else:
            if len(set(controls.values())) == len(controls):
                return True
    return False
