"""The built-in functions and constants of OpenQASM, and the functions that Qiskit's exporter writes."""

import functools
import math
from collections import deque
from collections.abc import Callable

import numpy as np

from qlease.compiler.qasm import words
from qlease.compiler.qasm.operators import apply_binary
from qlease.compiler.qasm.predicates import Truth, combine_truths
from qlease.compiler.qasm.values import (
    INT,
    Clbits,
    Qubits,
    Sized,
    Value,
    Word,
    build_type_error,
    get_type,
    require_finite,
    require_integer,
    require_real,
)
from qlease.compiler.swept import Swept

CONSTANTS = {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau, "euler": math.e, "\u2107": math.e}


def _define_real_function(on_number: Callable[[float], float], on_column: np.ufunc) -> Callable[[Value], Value]:
    def apply_function(value: Value) -> Value:
        number = require_real(value)
        return number.apply(on_column, number) if isinstance(number, Swept) else float(on_number(number))

    return apply_function


def _sum_bits(bits: words.Bits) -> Value:
    """Use a tree of carry-save adders, because the terms of a running sum of measured bits grow exponentially."""
    column, result = deque(bits), []
    while column:
        carries: deque[Truth] = deque()
        while len(column) > 1:
            # The first adder of an even column has two inputs.
            inputs = (column.popleft() if len(column) % 2 else False, column.popleft(), column.popleft())
            column.append(combine_truths("xor", inputs))
            carries.append(words.compute_majority(*inputs))
        result.append(column[0])
        column = carries
    return words.build_word(INT, [*result, False])


def _count_ones(value: Value) -> Value:
    if isinstance(value, Clbits | Word | Sized):
        return _sum_bits(words.list_bits(value))
    if require_integer(value) < 0:
        raise build_type_error("an unsigned integer", value)
    return require_integer(value).bit_count()


def _rotate_bits(direction: int, value: Value, count: Value) -> Value:
    bits = words.list_bits(value)
    split = -direction * require_integer(count) % max(len(bits), 1)
    return words.build_word(get_type(value), bits[split:] + bits[:split])


def _get_size(value: Value, dimension: Value = 0) -> Value:
    if not 0 <= require_integer(dimension) < 7:
        raise build_type_error("a dimension from 0 to 6", dimension)
    for _ in range(require_integer(dimension)):
        value = value[0] if isinstance(value, list) and value else None
    if isinstance(value, list):
        return len(value)
    return len(value.indices if isinstance(value, Qubits | Clbits) else words.list_bits(value))


_REAL_FUNCTIONS = {
    **{name: (getattr(math, name), getattr(np, name)) for name in ("sin", "cos", "tan", "exp", "log", "sqrt", "floor")},
    **{
        prefix + name: (getattr(math, "a" + name), getattr(np, "arc" + name))
        for name in ("sin", "cos", "tan")
        for prefix in ("a", "arc")
    },
    "ln": (math.log, np.log),
    "ceiling": (math.ceil, np.ceil),
    "abs": (abs, np.abs),
    "sign": (np.sign, np.sign),
    "conj": (require_finite, np.positive),
}
OPERATOR_FUNCTIONS = {"mod": "%", "pow": "**"}
# Name -> (allowed numbers of arguments, function)
FUNCTIONS: dict[str, tuple[tuple[int, ...], Callable[..., Value]]] = {
    **{name: ((1,), _define_real_function(*functions)) for name, functions in _REAL_FUNCTIONS.items()},
    "popcount": ((1,), _count_ones),
    **{name: ((2,), functools.partial(apply_binary, symbol)) for name, symbol in OPERATOR_FUNCTIONS.items()},
    "rotl": ((2,), functools.partial(_rotate_bits, 1)),
    "rotr": ((2,), functools.partial(_rotate_bits, -1)),
    "sizeof": ((1, 2), _get_size),
}
