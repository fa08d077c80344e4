"""Writes a SymPy expression as an OpenQASM 3 expression of floats.

SymPy's own text has the user's names, fractions that OpenQASM divides as integers, and functions that it lacks.
"""

import math
from collections.abc import Mapping
from typing import Any

import sympy

from qlease.model.errors import InvalidInputError

_OPERATORS = {sympy.Add: " + ", sympy.Mul: " * ", sympy.Pow: " ** "}
_FUNCTION_NAMES = {
    **{getattr(sympy, name): name for name in ("sin", "cos", "tan", "exp", "log", "floor", "ceiling", "sign")},
    sympy.asin: "arcsin",
    sympy.acos: "arccos",
    sympy.atan: "arctan",
    sympy.Abs: "abs",
}


def format_expression(value: Any, input_names: Mapping[str, str]) -> str:
    """Return `value` with the input of each symbol. As in Cirq, a symbol's name identifies it, not its assumptions."""
    if not isinstance(value, sympy.Basic) or value.is_number:
        number = complex(value)
        if number.imag or not math.isfinite(number.real):
            raise InvalidInputError(f"{value} is no finite real number")
        return f"({number.real!r})" if math.copysign(1, number.real) < 0 else repr(number.real)
    if value.is_Symbol and value.name in input_names:
        return input_names[value.name]
    if value.func not in (*_OPERATORS, *_FUNCTION_NAMES, sympy.Mod):
        raise InvalidInputError(f"the expression {value} is not supported; substitute its symbols")
    arguments = [format_expression(argument, input_names) for argument in value.args]
    if value.func is sympy.Mod:
        # OpenQASM's remainder has the sign of the dividend, and SymPy's that of the divisor.
        return "({0} - {1} * floor({0} / {1}))".format(*arguments)
    return f"{_FUNCTION_NAMES.get(value.func, '')}({_OPERATORS.get(value.func, '').join(arguments)})"


def is_polynomial(value: Any) -> bool:
    """Return whether `value` is defined for all values of its symbols."""
    return not isinstance(value, sympy.Basic) or bool(value.is_polynomial())
