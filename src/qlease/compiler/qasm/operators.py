"""The operators and functions of OpenQASM expressions, on numbers and on measured bits."""

import itertools
import math
import operator
from collections.abc import Callable
from typing import Any, Literal

from qlease.compiler import limits
from qlease.compiler.builder import check_limit
from qlease.compiler.qasm.predicates import Truth, combine_truths, compare_clbits, negate_truth
from qlease.compiler.qasm.values import (
    Clbits,
    Qubits,
    Value,
    Word,
    convert_to_bits,
    convert_to_truth,
    require_integer,
    require_number,
    wrap_truth,
)
from qlease.model.errors import InvalidInputError

Number = int | float


def _check_bit_count(bit_count: float) -> None:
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


def divide_exactly(left: Number, right: Number) -> Number:
    """Divide within an OpenQASM 3 angle, where truncation is what the language defines but never what is meant."""
    if isinstance(left, int) and isinstance(right, int) and left % right:
        raise InvalidInputError(
            f"{left!s:.40}/{right!s:.40} is an integer division in OpenQASM 3 and would be truncated; "
            "write a floating-point operand, as in 1.0/2"
        )
    return _divide_truncating(left, right)


def _restrict_to_integers(function: Callable[[int, int], int]) -> Callable[[Number, Number], int]:
    return lambda left, right: function(require_integer(left), require_integer(right))


# Each operator's precedence and its function on numbers.
BINARY_OPERATORS: dict[str, tuple[int, Callable[[Any, Any], Number]]] = {
    "||": (1, lambda left, right: bool(left or right)),
    "&&": (2, lambda left, right: bool(left and right)),
    "|": (3, _restrict_to_integers(operator.or_)),
    "^": (4, _restrict_to_integers(operator.xor)),
    "&": (5, _restrict_to_integers(operator.and_)),
    "==": (6, operator.eq),
    "!=": (6, operator.ne),
    "<": (7, operator.lt),
    "<=": (7, operator.le),
    ">": (7, operator.gt),
    ">=": (7, operator.ge),
    "<<": (8, _shift_left),
    ">>": (8, _restrict_to_integers(operator.rshift)),
    "+": (9, operator.add),
    "-": (9, operator.sub),
    "*": (10, _multiply),
    "/": (10, _divide_truncating),
    "%": (10, operator.mod),
    "**": (12, _exponentiate),
}
UNARY_PRECEDENCE = 11
VERSION_2_OPERATORS = BINARY_OPERATORS | {"/": (10, operator.truediv), "^": (12, math.pow)}

FUNCTIONS: dict[str, tuple[int, Callable[..., Number]]] = {
    **{name: (1, getattr(math, name)) for name in ("sin", "cos", "tan", "exp", "log", "sqrt", "floor")},
    **{prefix + name: (1, getattr(math, "a" + name)) for name in ("sin", "cos", "tan") for prefix in ("a", "arc")},
    "ln": (1, math.log),
    "ceiling": (1, math.ceil),
    "popcount": (1, lambda value: require_integer(value).bit_count()),
    "mod": (2, operator.mod),
    "pow": (2, _exponentiate),
}
CONSTANTS = {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau, "euler": math.e, "\u2107": math.e}

_BITWISE: dict[str, Literal["and", "or", "xor"]] = {"&": "and", "|": "or", "^": "xor"}
_MIRRORED = {"==": "==", "!=": "!=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}


def apply_unary(symbol: str, value: Value) -> Value:
    """Apply `+`, `-`, `!` or `~`."""
    if symbol == "!" or (symbol == "~" and isinstance(value, bool)):
        return wrap_truth(negate_truth(convert_to_truth(value)))
    if symbol != "~":
        return -require_number(value) if symbol == "-" else require_number(value)
    if isinstance(value, Clbits | Word):
        return Word([negate_truth(bit) for bit in convert_to_bits(value)])
    return ~require_integer(value)


def concatenate_registers(left: Value, right: Value) -> Value:
    """Return `left ++ right`."""
    if isinstance(left, Qubits | Clbits) and isinstance(right, Qubits | Clbits) and type(left) is type(right):
        indices = [*left.indices, *right.indices]
        if len(set(indices)) == len(indices):
            return type(left)(indices, True)
    raise InvalidInputError("'++' needs two registers of the same kind that do not overlap")


def apply_to_measured(symbol: str, left: Value, right: Value) -> Value:
    """Apply a binary operator whose operands are not both numbers."""
    if symbol in ("&&", "||"):
        return wrap_truth(combine_truths(_BITWISE[symbol[0]], map(convert_to_truth, (left, right))))
    if symbol in _MIRRORED:
        is_mirrored = isinstance(left, int)
        return wrap_truth(_compare(_MIRRORED[symbol], right, left) if is_mirrored else _compare(symbol, left, right))
    if symbol in _BITWISE:
        return Word([combine_truths(_BITWISE[symbol], pair) for pair in _pair_bits(left, right)])
    if symbol in ("<<", ">>") and isinstance(right, int) and right >= 0:
        bits = convert_to_bits(left)
        padding = [False] * min(right, len(bits))
        return Word([*padding, *bits][: len(bits)] if symbol == "<<" else [*bits[len(padding) :], *padding])
    raise InvalidInputError(f"{symbol!r} is supported only on numbers that are known at compile time")


def _pair_bits(left: Value, right: Value) -> list[tuple[Truth, Truth]]:
    return list(itertools.zip_longest(convert_to_bits(left), convert_to_bits(right), fillvalue=False))


def _compare(symbol: str, left: Value, right: Value) -> Truth:
    if symbol in ("!=", ">=", ">"):
        return negate_truth(_compare({"!=": "==", ">=": "<", ">": "<="}[symbol], left, right))
    if isinstance(left, Clbits) and isinstance(right, int):
        return compare_clbits("equals" if symbol == "==" else "less", left.indices, right + (symbol == "<="))
    if symbol != "==" and any(isinstance(value, Word) and value.is_signed for value in (left, right)):
        raise InvalidInputError("measured bits can be ordered only as unsigned integers; cast them to uint")
    if isinstance(left, Word) and isinstance(right, int) and right < 0:
        if not left.is_signed or right < -(1 << (len(left.bits) - 1)):
            return False
        right += 1 << len(left.bits)
    pairs = _pair_bits(left, right)
    if symbol == "==":
        return combine_truths("and", (combine_truths("xor", (*pair, True)) for pair in pairs))
    result: Truth = symbol == "<="
    for first, second in pairs:
        terms = (negate_truth(first), second)
        result = combine_truths(
            "or", (combine_truths("and", terms), combine_truths("and", (combine_truths("or", terms), result)))
        )
    return result
