"""Runs Qiskit's OpenQASM 3 exporter with each angle printed from its expression tree.

`str(ParameterExpression)`, which the exporter uses, omits parentheses: it gives `x/-a*b` for `x / -(a * b)`.
"""

import io
from enum import IntEnum, auto
from typing import Any, NamedTuple

from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction, Parameter, ParameterExpression
from qiskit.circuit.parameterexpression import op_code_to_method
from qiskit.qasm3 import ast
from qiskit.qasm3.exporter import QASM3Builder
from qiskit.qasm3.printer import BasicPrinter

from qlease.client.qiskit.vendor_instructions import NoiseChannel
from qlease.model.errors import InvalidInputError


class _Precedence(IntEnum):
    SUM = auto()
    PRODUCT = auto()
    NEGATION = auto()
    POWER = auto()
    ATOM = auto()


class _Operand(NamedTuple):
    text: str
    precedence: _Precedence = _Precedence.ATOM


class _Operator(NamedTuple):
    """An operand with a precedence below `left_precedence` or `right_precedence` needs parentheses."""

    symbol: str
    precedence: _Precedence
    left_precedence: _Precedence
    right_precedence: _Precedence


# A sum or product of any length has no parentheses, because their depth is limited.
_OPERATORS = {
    "__add__": _Operator(" + ", _Precedence.SUM, _Precedence.SUM, _Precedence.SUM),
    "__sub__": _Operator(" - ", _Precedence.SUM, _Precedence.SUM, _Precedence.PRODUCT),
    "__mul__": _Operator("*", _Precedence.PRODUCT, _Precedence.PRODUCT, _Precedence.PRODUCT),
    "__truediv__": _Operator("/", _Precedence.PRODUCT, _Precedence.PRODUCT, _Precedence.POWER),
    "__pow__": _Operator("**", _Precedence.POWER, _Precedence.ATOM, _Precedence.ATOM),
}
_REFLECTED_METHODS = {"__rsub__": "__sub__", "__rtruediv__": "__truediv__", "__rpow__": "__pow__"}
_FUNCTION_NAMES = {"conjugate": "conj"}
_ZERO = _Operand("0.0")


def format_circuit(circuit: QuantumCircuit) -> str:
    builder = _Builder(
        circuit, includeslist=["stdgates.inc"], basis_gates=["U"], disable_constants=True, allow_aliasing=False
    )
    return _format_node(builder.build_program())


def _format_node(node: ast.ASTNode) -> str:
    stream = io.StringIO()
    _Printer(stream, indent="  ").visit(node)
    return stream.getvalue()


class _Printer(BasicPrinter):  # type: ignore[misc]
    def _visit_Pragma(self, node: ast.Pragma) -> None:  # noqa: N802
        """Qiskit's method ends the line with a semicolon."""
        self._start_line()
        self.stream.write(f"#pragma {node.content}")
        self._end_line()


class _Builder(QASM3Builder):  # type: ignore[misc]
    def build_gate_call(self, instruction: CircuitInstruction) -> ast.ASTNode:
        if instruction.is_standard_gate() or not isinstance(instruction.operation, NoiseChannel):
            return super().build_gate_call(instruction)
        operands = [_format_node(self._lookup_bit(qubit)) for qubit in instruction.qubits]
        return ast.Pragma(instruction.operation.format_pragma(operands))

    def _rebind_scoped_parameters(self, expression: Any) -> Any:
        """The exporter calls this for each argument of a gate, and prints the result."""
        return self._format_operand(expression).text if isinstance(expression, ParameterExpression) else expression

    def _format_operand(self, value: Any) -> _Operand:
        if isinstance(value, Parameter):
            return _Operand(self.symbols.get_variable(value).string)
        if not isinstance(value, ParameterExpression):
            return _format_number(value)
        if not value.parameters:
            return _format_number(value.numeric())
        stack: list[_Operand] = []
        # These steps are the tree in postfix order, as QPY stores it. An operand of None is already on the stack.
        for step in value._qpy_replay:
            stack += [self._format_operand(operand) for operand in (step.lhs, step.rhs) if operand is not None]
            method, last = op_code_to_method(step.op), stack.pop()
            if method in _OPERATORS:
                stack.append(_format_operation(method, stack.pop(), last))
            elif method in _REFLECTED_METHODS:
                stack.append(_format_operation(_REFLECTED_METHODS[method], last, stack.pop()))
            else:
                stack.append(_Operand(f"{_FUNCTION_NAMES.get(method, method)}({last.text})"))
        # Qiskit lists a constant such as `sign(t - t)` twice, so the operands of the later steps are ambiguous.
        if len(stack) != 1:
            raise InvalidInputError(
                f"cannot export the angle {str(value)[:80]}, which has a function of a constant; replace that by its "
                "value, or submit each point with assign_parameters"
            )
        return stack[0]


def _format_number(value: complex) -> _Operand:
    """Return a float literal, because OpenQASM truncates a quotient of integers."""
    if value.imag:
        raise InvalidInputError(
            f"an angle has the complex coefficient {value}, but the expressions of a batch are real; submit each point "
            "with assign_parameters"
        )
    if not value:
        return _ZERO
    return _Operand(repr(float(value.real)), _Precedence.NEGATION if value.real < 0 else _Precedence.ATOM)


def _format_operation(method: str, left: _Operand, right: _Operand) -> _Operand:
    # Qiskit appends `+ t*0` for a parameter that has cancelled out, which would make a constant angle variable.
    if right == _ZERO and method in ("__add__", "__mul__"):
        return left if method == "__add__" else _ZERO
    operator = _OPERATORS[method]
    left_text = left.text if left.precedence >= operator.left_precedence else f"({left.text})"
    right_text = right.text if right.precedence >= operator.right_precedence else f"({right.text})"
    return _Operand(left_text + operator.symbol + right_text, operator.precedence)
