"""The binary operators on Python's `int` and `float`, and their precedence."""

import math
import operator
from collections.abc import Callable
from typing import Any

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm.values import require_integer
from qlease.model.errors import InvalidInputError

Number = int | float


def _check_bit_count(bit_count: float) -> None:
    if bit_count > limits.MAX_INTEGER_BITS:
        check_limit(bit_count, limits.MAX_INTEGER_BITS, "bits in an integer")


def _multiply(left: Number, right: Number) -> Number:
    if isinstance(left, int) and isinstance(right, int):
        _check_bit_count(left.bit_length() + right.bit_length() - 1)
    return left * right


def _exponentiate(base: Number, exponent: Number) -> Number:
    if isinstance(base, int) and isinstance(exponent, int) and exponent >= 0:
        _check_bit_count(exponent * max(base.bit_length() - 1, 1))
        return int(base**exponent)
    return math.pow(base, exponent)


def _shift_left(value: int, count: int) -> int:
    _check_bit_count(require_integer(value).bit_length() + require_integer(count))
    return value << count


def _divide_truncating(left: Number, right: Number) -> Number:
    if isinstance(left, int) and isinstance(right, int):
        return abs(left) // abs(right) * (1 if (left < 0) == (right < 0) else -1)
    return left / right


def _divide_exactly(left: Number, right: Number) -> Number:
    if isinstance(left, int) and isinstance(right, int) and left % right:
        raise InvalidInputError(
            f"{left!s:.40}/{right!s:.40} is an integer division in OpenQASM 3 and would be truncated; "
            "write a floating-point operand, as in 1.0/2"
        )
    return _divide_truncating(left, right)


def _compute_remainder(left: Number, right: Number) -> Number:
    if isinstance(left, int) and isinstance(right, int):
        return left % abs(right) if left >= 0 else -(-left % abs(right))
    return math.fmod(left, right)


def _restrict_to_integers(function: Callable[[int, int], int]) -> Callable[[Number, Number], int]:
    def apply_function(left: Any, right: Any) -> int:
        if isinstance(left, float) or isinstance(right, float):
            require_integer(left if isinstance(left, float) else right)
        return function(left, right)

    return apply_function


# Two operators that no source writes. `/` in an angle is EXACT_DIVISION, because there a truncation is what the
# language defines but never what is meant. `/` in OpenQASM 2 and in the exponent of `pow` is REAL_DIVISION.
EXACT_DIVISION, REAL_DIVISION = "exact /", "real /"
COMPARISONS = frozenset({"==", "!=", "<", "<=", ">", ">="})
FUNCTIONS_BY_SYMBOL: dict[str, Callable[[Any, Any], Number]] = {
    "||": lambda left, right: bool(left or right),
    "&&": lambda left, right: bool(left and right),
    "|": _restrict_to_integers(operator.or_),
    "^": _restrict_to_integers(operator.xor),
    "&": _restrict_to_integers(operator.and_),
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "<<": _shift_left,
    ">>": _restrict_to_integers(operator.rshift),
    "+": operator.add,
    "-": operator.sub,
    "*": _multiply,
    "/": _divide_truncating,
    EXACT_DIVISION: _divide_exactly,
    REAL_DIVISION: operator.truediv,
    "%": _compute_remainder,
    "**": _exponentiate,
}

_LEVELS = ("++", "||", "&&", "|", "^", "&", "== !=", "< <= > >=", "<< >>", "+ -", "* / %", "", "**")
UNARY_PRECEDENCE = _LEVELS.index("") + 1
# Token -> (precedence, symbol)
OperatorTable = dict[str, tuple[int, str]]
INTEGER_OPERATORS: OperatorTable = {
    symbol: (precedence, symbol) for precedence, level in enumerate(_LEVELS, 1) for symbol in level.split()
}
ANGLE_OPERATORS = INTEGER_OPERATORS | {"/": (INTEGER_OPERATORS["/"][0], EXACT_DIVISION)}
EXPONENT_OPERATORS = INTEGER_OPERATORS | {"/": (INTEGER_OPERATORS["/"][0], REAL_DIVISION)}
VERSION_2_OPERATORS = EXPONENT_OPERATORS | {"^": INTEGER_OPERATORS["**"]}
