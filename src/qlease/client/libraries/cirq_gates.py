"""Writes the gates of a Cirq circuit. Cirq's text or decomposition of a gate is used only if it equals the gate."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import cirq
import numpy as np
import sympy
from cirq.circuits.qasm_output import QasmTwoQubitGate, QasmUGate

from qlease.client.libraries.conversion import convert_library_errors
from qlease.client.libraries.expressions import format_expression, is_polynomial
from qlease.client.libraries.gate_check import MAX_CHECKED_QUBITS, GateChecker, Point, format_call, format_matrix
from qlease.compiler.gates.factor import Matrix
from qlease.model.errors import InvalidInputError

# The gates to which Cirq decomposes those with symbols. Each equals its OpenQASM gate up to a global phase.
_ROTATION_NAMES = {cirq.XPowGate: "rx", cirq.YPowGate: "ry", cirq.ZPowGate: "rz", cirq.CZPowGate: "cp"}
# Most gates of a circuit have one of these types, without subclasses. The tests compare their text, not each export.
_TESTED_TYPES = {
    *(*_ROTATION_NAMES, cirq.Rx, cirq.Ry, cirq.Rz, cirq.HPowGate, cirq.CXPowGate),
    *map(type, (cirq.X, cirq.Y, cirq.Z)),
}


def list_operation_symbols(operation: cirq.Operation) -> set[str]:
    """`cirq.parameter_names` omits the symbols of some gates, such as `PhasedFSimGate`, but not of their parts."""
    operation = operation.without_classical_controls()
    with convert_library_errors(operation):
        if not cirq.is_parameterized(operation):
            return set()
        names = set(cirq.parameter_names(operation))
        if names and operation.gate is not None:
            return names
        return names.union(*map(list_operation_symbols, cirq.decompose_once(operation, ())))


class GateFormatter:
    """`format_operation` writes each part of a decomposition."""

    def __init__(
        self,
        qubits: Sequence[cirq.Qid],
        qasm_args: cirq.QasmArgs,
        checker: GateChecker,
        format_operation: Callable[[cirq.Operation], str],
    ) -> None:
        self._indices = {qubit: index for index, qubit in enumerate(qubits)}
        self._qasm_args = qasm_args
        self._checker = checker
        self._format_operation = format_operation
        self._is_whole_compared = False

    def format_gate(self, operation: cirq.Operation) -> str:
        if not operation.qubits:
            return ""
        operation, indices = _normalize_controls(operation), [self._indices[qubit] for qubit in operation.qubits]
        if isinstance(operation.gate, cirq.WaitGate):
            delay = format_call(
                f"delay[{self._format_value(operation.gate.duration.total_nanos())} * 1ns]", (), indices
            )
            self._checker.lower_text(delay, indices)
            return delay
        is_tested = type(operation.gate) in _TESTED_TYPES and is_polynomial(operation.gate.exponent)
        if is_tested and (text := self._format_statement(operation, indices)):
            return text
        operation = cirq.resolve_parameters(operation, _NameResolver({}))
        if (text := self._find_exact_text(operation, indices)) is not None:
            return text
        if cirq.is_parameterized(operation):
            raise InvalidInputError("it has symbols and no decomposition that equals it; use `cirq.resolve_parameters`")
        if len(indices) > MAX_CHECKED_QUBITS or (matrix := cirq.unitary(operation, None)) is None:
            raise InvalidInputError("it has no decomposition into gates")
        return format_matrix(matrix, indices)

    def _find_exact_text(self, operation: cirq.Operation, indices: list[int]) -> str | None:
        """Compare the whole text once. Only if it differs, or cannot be compared, compare each part too."""
        if self._is_whole_compared:
            return next(self._list_texts(operation, indices), None)
        is_exact = partial(
            self._checker.is_exact,
            indices=indices,
            apply_operation=partial(_apply_operation, operation),
            symbol_names=list_operation_symbols(operation),
        )
        if len(indices) <= MAX_CHECKED_QUBITS:
            self._is_whole_compared = True
            text = next(self._list_texts(operation, indices), None)
            self._is_whole_compared = False
            if text is not None and is_exact(text, default=False):
                return text
        return next(filter(is_exact, self._list_texts(operation, indices)), None)

    def _list_texts(self, operation: cirq.Operation, indices: list[int]) -> Iterator[str]:
        """Yield the candidates, first the one that Cirq's exporter would write."""
        if (text := self._format_statement(operation, indices)) is not None:
            yield text
        # Some decompositions reorder the operands by their adjacency, and are right only for qubits in a line.
        line_qubits = cirq.LineQubit.range(len(indices))
        if len(indices) <= MAX_CHECKED_QUBITS:
            yield from self._list_decompositions(operation, operation.qubits)
        elif isinstance(operation, cirq.ControlledOperation) and len(operation.controls) > 1:
            self._check_single_control(operation)
        yield from self._list_decompositions(operation, line_qubits)
        if (
            len(indices) <= 2
            and not isinstance(operation.gate, QasmUGate | QasmTwoQubitGate)
            and cirq.has_unitary(operation)
            and cirq.is_unitary(matrix := cirq.unitary(operation), rtol=0, atol=1e-12)
        ):
            gate = (QasmUGate if len(indices) == 1 else QasmTwoQubitGate).from_matrix(matrix)
            yield self._format_operation(gate.on(*operation.qubits))

    def _check_single_control(self, operation: cirq.ControlledOperation) -> None:
        """Compare the decomposition of a gate that has too many controls for a comparison, under one of them."""
        reduced = cirq.ControlledOperation(operation.controls[:1], operation.sub_operation)
        indices = [self._indices[qubit] for qubit in reduced.qubits]
        if len(indices) > MAX_CHECKED_QUBITS:
            return
        for text in self._list_decompositions(reduced, cirq.LineQubit.range(len(indices))):
            apply_operation = partial(_apply_operation, reduced)
            if not self._checker.is_exact(text, indices, apply_operation, list_operation_symbols(reduced)):
                raise InvalidInputError("Cirq's decomposition differs from its matrix")

    def _list_decompositions(self, operation: cirq.Operation, qubits: Sequence[cirq.Qid]) -> Iterator[str]:
        """Yield the text of the decomposition on `qubits`, unless there is none or it allocates qubits."""
        originals = dict(zip(qubits, operation.qubits, strict=True))
        try:
            parts = cirq.decompose_once(operation.with_qubits(*qubits), None)
        except ValueError:
            # Cirq's synthesis of a matrix has a tighter tolerance than its constructor.
            if not cirq.has_unitary(operation):
                raise
            return
        if parts is not None and all(originals.keys() >= set(part.qubits) for part in parts):
            yield "".join(self._format_operation(part.transform_qubits(originals)) for part in parts)

    def _format_statement(self, operation: cirq.Operation, indices: list[int]) -> str | None:
        gate = operation.gate
        if not cirq.is_parameterized(operation):
            text = cirq.qasm(operation, args=self._qasm_args, default=None)
            return text and f"{text.rstrip()}\n"
        if names := [name for kind, name in _ROTATION_NAMES.items() if isinstance(gate, kind)]:
            return format_call(names[0], [self._format_value(gate.exponent * sympy.pi)], indices)
        if isinstance(getattr(gate, "sub_gate", None), cirq.GlobalPhaseGate):
            # Cirq decomposes a controlled rotation into gates without a global phase, and this.
            angle = self._format_value(_compute_phase_angle(gate.sub_gate.coefficient))
            modifiers = (
                "".join("ctrl @ " if bit else "negctrl @ " for bit in bits) for bits in gate.control_values.expand()
            )
            return "".join(format_call(f"{prefix}gphase", [angle], indices) for prefix in modifiers)
        return None

    def _format_value(self, value: Any) -> str:
        return format_expression(value, self._checker.input_names)


class _NameResolver(cirq.ParamResolver):  # type: ignore[misc]
    """Replaces a symbol by its value, or drops its assumptions.

    With assumptions, Cirq neither finds a symbol in a function nor extracts a controlled phase.
    """

    def __bool__(self) -> bool:
        """Without values, it still drops assumptions and evaluates constant expressions."""
        return True

    def value_of(self, value: Any, recursive: bool = True) -> Any:
        if not isinstance(value, sympy.Basic):
            return super().value_of(value, recursive)
        values = {symbol: self.param_dict.get(symbol.name, sympy.Symbol(symbol.name)) for symbol in value.free_symbols}
        if not (value := sympy.sympify(value.xreplace(values))).is_number:
            return value
        return number if (number := complex(value)).imag else number.real


def _apply_operation(operation: cirq.Operation, point: Point, state: Matrix) -> Matrix | None:
    if not cirq.has_unitary(operation := cirq.resolve_parameters(operation, _NameResolver(point))):
        return None
    return np.asarray(
        cirq.apply_unitary(operation, cirq.ApplyUnitaryArgs(state, np.empty_like(state), range(state.ndim)))
    )


def _normalize_controls(operation: cirq.Operation) -> cirq.Operation:
    """Return `operation` with integers as control values. Cirq's decomposition takes Booleans for NumPy masks."""
    if not isinstance(operation.gate, cirq.ControlledGate) and not isinstance(operation, cirq.ControlledOperation):
        return operation
    if not isinstance(operation, cirq.ControlledOperation):
        operation = operation.gate.on(*operation.qubits)
    if isinstance(operation.sub_operation.gate, cirq.WaitGate):
        raise InvalidInputError("a wait takes no control")
    values = type(operation.control_values)([tuple(map(int, item)) for item in operation.control_values])
    return cirq.ControlledOperation(operation.controls, operation.sub_operation, values)


def _compute_phase_angle(coefficient: Any) -> Any:
    """Return a real expression for the argument of `coefficient`, which is a product of powers."""
    powers = (factor.as_base_exp() for factor in sympy.Mul.make_args(sympy.sympify(coefficient)))
    terms = (-sympy.I * exponent if base is sympy.E else sympy.arg(base) * exponent for base, exponent in powers)
    return sympy.Add(*map(sympy.expand_mul, terms))
