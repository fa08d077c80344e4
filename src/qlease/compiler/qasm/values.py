"""The values of OpenQASM expressions, and conversions between them."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from qlease.compiler import limits
from qlease.compiler.builder import check_limit
from qlease.compiler.qasm.predicates import Truth, combine_truths, compare_clbits, negate_truth
from qlease.model.errors import InvalidInputError


@dataclass(slots=True)
class Qubits:
    """One qubit, or a register, slice or alias."""

    indices: Sequence[int]
    is_register: bool


@dataclass(slots=True)
class Clbits:
    """Classical bits that measurements write, least significant first."""

    indices: Sequence[int]
    is_register: bool


@dataclass(slots=True)
class Word:
    """An integer or a Boolean that is computed from measured bits, least significant bit first."""

    bits: Sequence[Truth]
    is_signed: bool = False


@dataclass(slots=True)
class Span:
    """The range `start:step:stop`. It includes `stop`, and a bound that is None is the end of the register."""

    start: int | None
    step: int
    stop: int | None


Value = int | float | Qubits | Clbits | Word | Span | list["Value"]
_DESCRIPTIONS = {
    Qubits: "a qubit operand",
    Clbits: "a value that depends on a measurement",
    Word: "a value that depends on a measurement",
    Span: "a range",
    list: "an array",
}


def build_type_error(expected: str, value: Value) -> InvalidInputError:
    """Return the error for a `value` that is not `expected`."""
    found = _DESCRIPTIONS.get(type(value)) or f"the number {value!s:.40}"
    return InvalidInputError(f"expected {expected}, found {found}")


def require_number(value: Value) -> int | float:
    """Return `value`, which must be known at compile time."""
    if not isinstance(value, int | float):
        raise build_type_error("a number", value)
    return value


def require_integer(value: Value) -> int:
    """Return `value`, which must be an integer that is known at compile time."""
    if not isinstance(value, int):
        raise build_type_error("an integer", value)
    return int(value)


def require_finite(value: Value) -> float:
    """Return `value` as an angle or an exponent."""
    number = float(require_number(value))
    if not math.isfinite(number):
        raise InvalidInputError(f"expected a finite number, found {number}")
    return number


def require_qubits(value: Value) -> Qubits:
    """Return `value`, which must be a qubit operand."""
    if not isinstance(value, Qubits):
        raise build_type_error("a qubit or a quantum register", value)
    return value


def convert_to_truth(value: Value) -> Truth:
    """Return whether `value` is nonzero."""
    if isinstance(value, Clbits):
        return negate_truth(compare_clbits("equals", value.indices, 0))
    if isinstance(value, Word):
        return combine_truths("or", value.bits)
    return bool(require_number(value))


def convert_to_bits(value: Value) -> Sequence[Truth]:
    """Return the bits of an unsigned `value`, least significant first."""
    if isinstance(value, Clbits):
        check_limit(len(value.indices), limits.MAX_CONDITION_TERMS, "terms in a condition")
        return [compare_clbits("equals", (clbit,), 1) for clbit in value.indices]
    if isinstance(value, Word):
        return value.bits
    number = require_integer(value)
    if number < 0:
        raise build_type_error("an unsigned integer", value)
    return [bool(number >> index & 1) for index in range(number.bit_length())]


def wrap_truth(truth: Truth) -> Value:
    """Return `truth` as a value."""
    return truth if isinstance(truth, bool) else Word((truth,))


def measure_size(value: Value) -> int:
    """Return the number of elements or terms in `value`, to which the work on it is proportional."""
    if isinstance(value, Qubits | Clbits):
        return len(value.indices)
    if isinstance(value, Word):
        return sum(1 if isinstance(bit, bool) else bit.size for bit in value.bits)
    if isinstance(value, int):
        return value.bit_length()
    return len(value) if isinstance(value, list) else 1


def cast_value(type_name: str, width: int | None, value: Value) -> Value:
    """Convert `value` to the classical type `type_name[width]`."""
    if type_name == "bool":
        return wrap_truth(convert_to_truth(value))
    if type_name == "float":
        return require_finite(value)
    if type_name == "angle":
        return require_finite(value) % math.tau
    if isinstance(value, Clbits | Word):
        is_signed = type_name == "int" and width is not None
        if isinstance(value, Clbits) and (width is None or width >= len(value.indices) + is_signed):
            return value
        bits = convert_to_bits(value)
        return Word(bits[:width], is_signed and len(bits[:width]) == width)
    number = value if isinstance(value, int) else int(require_finite(value))
    if width is None:
        return int(number)
    check_limit(width, limits.MAX_INTEGER_BITS, "bits in an integer")
    offset = 1 << (width - 1) if type_name == "int" else 0
    return (number + offset) % (1 << width) - offset


def select_elements(value: Value, index: Value) -> Value:
    """Return `value[index]`, where `index` is an integer, a range or a set."""
    if isinstance(value, Qubits | Clbits):
        if not value.is_register:
            raise InvalidInputError("only a register can be indexed, not a single qubit or bit")
        if isinstance(index, int):
            return type(value)((value.indices[_check_index(index, len(value.indices))],), False)
        return type(value)([value.indices[i] for i in _list_indices(index, len(value.indices))], True)
    if isinstance(value, list):
        return value[_check_index(index, len(value))]
    if isinstance(value, Word):
        return Word([value.bits[i] for i in _list_indices(index, len(value.bits))])
    bit_index = require_integer(index)
    if bit_index < 0:
        raise build_type_error("a bit index of 0 or more", index)
    return require_integer(value) >> bit_index & 1


def _check_index(index: Value, size: int) -> int:
    number = require_integer(index)
    if not -size <= number < size:
        raise InvalidInputError(f"index {number!s:.40} is out of range for size {size}")
    return number % size


def _list_indices(index: Value, size: int) -> Sequence[int]:
    indices: Sequence[int]
    if isinstance(index, Span):
        first, last = (0, size - 1) if index.step > 0 else (size - 1, 0)
        start = first if index.start is None else _check_index(index.start, size)
        stop = last if index.stop is None else _check_index(index.stop, size)
        indices = build_range(start, index.step, stop)
    else:
        indices = [_check_index(element, size) for element in (index if isinstance(index, list) else [index])]
    if not indices:
        raise InvalidInputError("the slice is empty")
    return indices


def build_range(start: int, step: int, stop: int) -> range:
    """Return the integers from `start` up to and including `stop`."""
    if step == 0:
        raise InvalidInputError("the step of a range must not be 0")
    return range(start, stop + (1 if step > 0 else -1), step)
