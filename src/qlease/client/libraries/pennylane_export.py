"""Exports a PennyLane tape. The decomposition of a gate is used only if its matrix gives the same state."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np
import pennylane as qml
from pennylane.io.to_openqasm import OPENQASM_GATES
from pennylane.operation import Operator, StatePrepBase
from pennylane.ops import Adjoint, Conditional, Evolution, Exp, MidMeasure
from scipy.sparse.linalg import expm_multiply

from qlease.client.libraries.conversion import convert_library_errors
from qlease.client.libraries.gate_check import (
    MAX_CHECKED_QUBITS,
    GateChecker,
    Point,
    format_call,
    format_header,
    format_matrix,
    format_state,
    list_operands,
)
from qlease.compiler import limits
from qlease.compiler.gates.factor import Matrix
from qlease.model.errors import InvalidInputError

DEFERRAL_ADVICE = 'the QNode\'s `mcm_method="deferred"` replaces measurements by gates on further wires'
# PennyLane's default buffer has 1 GiB, and takes 0.2 s to fill.
_SPARSE_BUFFER_BYTES = 2**20


def export_operations(operations: Iterable[Operator], wires: Sequence[Any], can_add_wires: bool) -> str:
    """Return OpenQASM 3 whose first register has a final measurement of each of `wires`.

    With `can_add_wires`, a decomposition may use work wires besides those.
    """
    exporter = _Exporter(wires, can_add_wires)
    with qml.QueuingManager.stop_recording():
        body = "".join(map(exporter.format_operation, operations))
    registers = f"bit[{len(wires)}] c;\n" + (f"bit[{exporter.bit_count}] mcms;\n" if exporter.bit_count else "")
    measurements = "".join(f"c[{index}] = measure q[{index}];\n" for index in range(len(wires)))
    return format_header(len(exporter.indices)) + registers + body + measurements


class _Exporter:
    def __init__(self, wires: Sequence[Any], can_add_wires: bool) -> None:
        self.indices = {wire: index for index, wire in enumerate(wires)}
        self.bit_count = 0
        self._can_add_wires = can_add_wires
        self._bits: dict[MidMeasure, str] = {}
        self._checker = GateChecker({})

    def format_operation(self, operation: Operator) -> str:
        if isinstance(operation, qml.Identity | qml.GlobalPhase):
            return ""
        with convert_library_errors(operation.name):
            if isinstance(operation, Conditional):
                return (
                    f"if ({self._format_condition(operation.meas_val)}) {{\n{self.format_operation(operation.base)}}}\n"
                )
            if isinstance(operation, MidMeasure):
                return self._format_measurement(operation)
            if operation.name not in OPENQASM_GATES:
                return self._format_gate(operation)
            if not all(np.isreal(angle) and np.isfinite(angle) for angle in operation.parameters):
                raise InvalidInputError(f"its angles {operation.parameters} must be finite real numbers")
            angles = (repr(float(np.real(angle))) for angle in operation.parameters)
            return format_call(OPENQASM_GATES[operation.name], angles, self._list_indices(operation.wires))

    def _list_indices(self, wires: Iterable[Any]) -> list[int]:
        for wire in wires:
            if wire not in self.indices and not self._can_add_wires:
                raise InvalidInputError(f"the wire {wire!r} is not among the device's wires")
        return [self.indices.setdefault(wire, len(self.indices)) for wire in wires]

    def _format_measurement(self, measurement: MidMeasure) -> str:
        if measurement.postselect is not None:
            raise InvalidInputError("postselection is not supported")
        if measurement.reset:
            raise InvalidInputError(f"reset=True is not supported; {DEFERRAL_ADVICE}")
        self._bits[measurement] = bit = f"mcms[{self.bit_count}]"
        self.bit_count += 1
        return f"{bit} = measure q[{self._list_indices(measurement.wires)[0]}];\n"

    def _format_condition(self, value: Any) -> str:
        if len(value.measurements) != 1:
            raise InvalidInputError(f"its condition reads {len(value.measurements)} measured bits; {DEFERRAL_ADVICE}")
        if (bit := self._bits.get(value.measurements[0])) is None:
            raise InvalidInputError("its condition reads a measurement that does not precede it")
        return " || ".join(f"{bit} == {outcome}" for (outcome,), is_met in value.items() if is_met) or "false"

    def _format_gate(self, operation: Operator) -> str:
        indices, is_state = self._list_indices(operation.wires), isinstance(operation, StatePrepBase)
        try:
            text = "".join(map(self.format_operation, _decompose_gate(operation)))
        except InvalidInputError:
            if not (operation.has_matrix or is_state) or len(indices) > MAX_CHECKED_QUBITS:
                raise
        else:
            # A work wire starts in state 0, or in any state, and is restored.
            work_indices = sorted(list_operands(text).difference(indices))
            zero_count, all_indices = len(work_indices) + is_state * len(indices), [*indices, *work_indices]
            if self._checker.is_exact(text, all_indices, partial(_apply_gate, operation), zero_count=zero_count):
                return text
        return (
            format_state(_compute_state(operation), indices) if is_state else format_matrix(operation.matrix(), indices)
        )


def _decompose_gate(operation: Operator) -> list[Operator]:
    if not operation.has_decomposition:
        raise InvalidInputError("it has no decomposition into gates")
    with convert_library_errors("its decomposition"):
        if any(map(_has_single_precision, operation.data)):
            # A decomposition computes in the precision of its parameters, which gives errors of 1e-4 in a state.
            values = [value * np.ones(()) if _has_single_precision(value) else value for value in operation.data]
            operation = qml.ops.functions.bind_new_parameters(operation, values)
        return list(operation.decomposition())


def _has_single_precision(value: Any) -> bool:
    return getattr(value, "dtype", None) in (np.float32, np.complex64)


def _apply_gate(operation: Operator, point: Point, state: Matrix) -> Matrix | None:
    if isinstance(operation, StatePrepBase):
        return np.kron(_compute_state(operation), np.eye(1, state.size >> len(operation.wires))[0])
    if not operation.has_matrix:
        return None
    # One column for each basis state of the work wires.
    columns = state.reshape(2 ** len(operation.wires), -1)
    if len(operation.wires) > limits.MAX_MATRIX_QUBITS and (exponent := _find_pauli_exponent(operation)) is not None:
        # PennyLane takes seconds for the dense matrix of a `PauliRot` on 10 wires.
        sparse_exponent = exponent.to_mat(operation.wires, format="csr", buffer_size=_SPARSE_BUFFER_BYTES)
        return np.asarray(expm_multiply(sparse_exponent, columns))
    return np.asarray(operation.matrix() @ columns)


def _find_pauli_exponent(operation: Operator) -> Any:
    """Return the `PauliSentence` whose exponential is `operation`, or None. A subclass may have another matrix."""
    if isinstance(operation, Adjoint):
        exponent = _find_pauli_exponent(operation.base)
        return None if exponent is None else -1 * exponent
    if type(operation) is qml.PauliRot:
        return 1j * complex(operation.data[0]) * operation.generator().pauli_rep
    if type(operation) in (Exp, Evolution) and operation.base.pauli_rep is not None:
        return complex(operation.coeff) * operation.base.pauli_rep
    return None


def _compute_state(preparation: StatePrepBase) -> Matrix:
    state = preparation.state_vector()
    return np.asarray(state.toarray() if hasattr(state, "toarray") else state, dtype=complex).ravel()
