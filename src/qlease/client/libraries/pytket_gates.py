"""Writes the gates and boxes of a pytket circuit. A decomposition is used only if it equals the operation."""

import math
from collections.abc import Callable
from functools import cache, partial
from typing import Any

import numpy as np
import sympy
from pytket import Circuit, OpType
from pytket.circuit import CircBox, Op, QControlBox, StatePreparationBox
from pytket.passes import AutoRebase, RemoveRedundancies

from qlease.client.libraries.expressions import format_expression, is_polynomial
from qlease.client.libraries.gate_check import (
    GateChecker,
    Point,
    format_call,
    format_matrix,
    format_state,
)
from qlease.compiler import limits
from qlease.compiler.gates.factor import Matrix
from qlease.model.errors import InvalidInputError

# The gates that OpenQASM has, up to a global phase. The tests compare them with pytket's, not each export.
_LOWERCASE_NAMES = "X Y Z H S Sdg T Tdg SX SXdg Rx Ry Rz U1 U2 U3 CX CY CZ CH CSX CRx CRy CRz CU1 CU3 CCX SWAP CSWAP"
_GATE_NAMES = {OpType.__members__[name]: name.lower() for name in _LOWERCASE_NAMES.split()} | {
    OpType.noop: "id",
    OpType.V: "sx",
    OpType.Vdg: "sxdg",
    OpType.PhasedX: "prx",
    OpType.XXPhase: "rxx",
    OpType.ZZPhase: "rzz",
    OpType.ZZMax: "rzz(pi / 2)",
}
# The gate on the last operand, under the control of all others.
_TARGET_NAMES = {OpType.__members__[f"Cn{name}"]: name.lower() for name in ("X", "Y", "Z", "Rx", "Ry", "Rz")}

# pytket's matrix of these ignores the implicit swaps of a nested box, so it cannot replace their circuits.
_WRAPPER_TYPES = (OpType.QControlBox, OpType.MultiplexorBox)


class GateFormatter:
    """`format_block` writes a circuit on the given operands."""

    def __init__(self, checker: GateChecker, format_block: Callable[[Circuit, list[Any]], str]) -> None:
        self._checker = checker
        self._format_block = format_block

    def format_gate(self, operation: Op, operands: list[Any]) -> str:
        if text := self._format_statement(operation, operands):
            if not all(map(is_polynomial, operation.params)):
                self._checker.lower_text(text, operands)
            return text
        circuit = _decompose_operation(operation, len(operands))
        text = self._format_block(circuit, operands)
        if isinstance(operation, StatePreparationBox) and not operation.is_inverse():
            return self._check_state(text, operation, operands)
        # pytket computes the whole matrix, for most boxes by simulating their circuits.
        if circuit.bits or len(operands) > limits.MAX_MATRIX_QUBITS:
            return text
        names = list(map(str, operation.free_symbols()))
        if self._checker.is_exact(text, operands, partial(_apply_operation, operation), names):
            return text
        if names or operation.type in _WRAPPER_TYPES:
            raise InvalidInputError("pytket's decomposition of it differs from pytket's matrix")
        return format_matrix(operation.get_unitary(), operands)

    def _format_statement(self, operation: Op, indices: list[int]) -> str | None:
        if operation.type == OpType.TK1:
            first, second, third = operation.params
            name, angles = "u3", [second, first - 0.5, third + 0.5]
        elif operation.type in _TARGET_NAMES:
            name, angles = "ctrl @ " * (len(indices) - 1) + _TARGET_NAMES[operation.type], operation.params
        elif operation.type in _GATE_NAMES:
            name, angles = _GATE_NAMES[operation.type], operation.params
        else:
            return None
        arguments = (format_expression(angle * math.pi, self._checker.input_names) for angle in angles)
        return format_call(name, arguments, indices)

    def _check_state(self, text: str, box: StatePreparationBox, indices: list[int]) -> str:
        """Return `text`, or another preparation of the state of `box` after the same resets."""
        resets = "".join(format_call("reset", (), [index]) for index in indices) if box.with_initial_reset() else ""
        gates = "".join(line for line in text.splitlines(keepends=True) if not line.startswith("reset"))
        if self._checker.is_exact(gates, indices, lambda *_: box.get_statevector(), zero_count=len(indices)):
            return text
        return resets + format_state(box.get_statevector(), indices)


def _decompose_operation(operation: Op, qubit_count: int) -> Circuit:
    if hasattr(operation, "get_circuit"):
        return operation.get_circuit()
    if not operation.is_gate() or operation.type == OpType.Collapse:
        raise InvalidInputError(f"{operation.type.name} is not supported")
    symbols, template = _build_template(operation.type, qubit_count, len(operation.params))
    (circuit := template.copy()).symbol_substitution(dict(zip(symbols, operation.params, strict=True)))
    return circuit


@cache
def _build_template(gate_type: OpType, qubit_count: int, angle_count: int) -> tuple[list[sympy.Symbol], Circuit]:
    """Return the circuit for any angles that pytket's exporter defines a gate by, and its symbols."""
    symbols = [sympy.Symbol(f"qlease_angle_{index}") for index in range(angle_count)]
    circuit = Circuit(qubit_count).add_gate(gate_type, symbols, list(range(qubit_count)))
    AutoRebase({OpType.CX, OpType.U3}).apply(circuit)
    RemoveRedundancies().apply(circuit)
    return symbols, circuit


def _apply_operation(operation: Op, point: Point, state: Matrix) -> Matrix | None:
    circuit = Circuit(state.ndim).add_gate(_substitute_symbols(operation, point), list(range(state.ndim)))
    try:
        return np.asarray(circuit.get_unitary() @ state.ravel())
    except RuntimeError:
        # A box may hold a reset.
        return None


def _substitute_commands(original: Circuit, point: Point) -> Circuit:
    """Return a copy of `original`, which has no implicit swaps, in which each operation has the values of `point`."""
    circuit, indices = Circuit(original.n_qubits), {qubit: index for index, qubit in enumerate(original.qubits)}
    for command in original.get_commands():
        if command.op.type != OpType.Barrier:
            circuit.add_gate(_substitute_symbols(command.op, point), [indices[qubit] for qubit in command.qubits])
    phase = sympy.sympify(original.phase)
    return circuit.add_phase(float(phase.subs({symbol: point[str(symbol)] for symbol in phase.free_symbols})))


def _substitute_symbols(operation: Op, point: Point) -> Op:
    if not operation.free_symbols():
        return operation
    if isinstance(operation, QControlBox):
        # pytket's substitution resets the control state to all ones.
        return QControlBox(
            _substitute_symbols(operation.get_op(), point), operation.get_n_controls(), operation.get_control_state()
        )
    if isinstance(operation, CircBox) and not operation.get_circuit().has_implicit_wireswaps:
        return CircBox(_substitute_commands(operation.get_circuit(), point))
    circuit = Circuit(operation.n_qubits).add_gate(operation, list(range(operation.n_qubits)))
    circuit.symbol_substitution({symbol: point[str(symbol)] for symbol in operation.free_symbols()})
    return circuit.get_commands()[0].op
