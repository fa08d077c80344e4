"""The type rules of OpenQASM 3's operators.

The operands of an operator are converted to the greater of their types: any float is greater than any integer, a
greater width than a smaller one, and unsigned than signed. An integer without a width is unbounded, and a Boolean is
the least type. The result wraps around to that type. The exceptions are comparisons, which use numeric values, and
bitwise operators, where a constant without a width takes the type of the other operand if it fits.
"""

import functools
from fractions import Fraction
from typing import TypeGuard

import numpy as np

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm import words
from qlease.compiler.qasm.casts import cast_value
from qlease.compiler.qasm.indexing import concatenate_values
from qlease.compiler.qasm.numbers import COMPARISONS, EXACT_DIVISION, FUNCTIONS_BY_SYMBOL, REAL_DIVISION
from qlease.compiler.qasm.predicates import combine_truths, negate_truth
from qlease.compiler.qasm.values import (
    BOOL,
    FLOAT,
    INT,
    PLAIN_TYPES,
    Clbits,
    Duration,
    ScalarType,
    Sized,
    Unsigned,
    Value,
    Word,
    get_type,
    require_finite,
    require_integer,
    require_number,
    require_seconds,
)
from qlease.compiler.swept import Swept
from qlease.model.errors import InvalidInputError

_DIVISIONS = ("/", EXACT_DIVISION, REAL_DIVISION)
_COLUMN_FUNCTIONS = {"+": np.add, "-": np.subtract, "*": np.multiply, "**": np.power, "%": np.fmod} | dict.fromkeys(
    _DIVISIONS, np.divide
)


def apply_unary(symbol: str, value: Value) -> Value:
    """Apply `+`, `-`, `!` or `~`."""
    if symbol in "+-" and _is_real(value):
        return -value if symbol == "-" else value
    if isinstance(value, Swept):
        return value.map_points(functools.partial(apply_unary, symbol), value)
    if isinstance(value, Duration) and symbol in "+-":
        return Duration(-value.seconds, value.has_stretch) if symbol == "-" else value
    scalar_type = get_type(value)
    if symbol == "+":
        return value
    if symbol == "!" or (symbol == "~" and scalar_type == BOOL):
        return words.wrap_truth(negate_truth(words.convert_to_truth(value)))
    if symbol == "-":
        return apply_binary("-", cast_value(scalar_type, 0), value)
    if isinstance(value, Unsigned):
        raise InvalidInputError("'~' on a uint without a width depends on the machine; give it a width")
    if isinstance(value, int):
        return ~value
    if isinstance(value, Sized) and isinstance(value.value, int):
        return words.wrap_integer(scalar_type, ~value.value)
    bits = value.bits if isinstance(value, Word) else words.list_bits(value)
    return words.build_word(scalar_type, list(map(negate_truth, bits)))


def apply_binary(symbol: str, left: Value, right: Value) -> Value:
    """Apply an operator of `FUNCTIONS_BY_SYMBOL`, or `++`."""
    if symbol == "++":
        return concatenate_values(left, right)
    if type(left) in PLAIN_TYPES and type(right) in PLAIN_TYPES:
        return FUNCTIONS_BY_SYMBOL[symbol](left, right)
    if symbol in ("&&", "||"):
        truths = map(words.convert_to_truth, (left, right))
        return words.wrap_truth(combine_truths(words.BITWISE_OPERATORS[symbol[0]], truths))
    for operand in (left, right):
        if isinstance(operand, Swept):
            return _apply_to_points(symbol, operand, left, right)
    if isinstance(left, Duration) or isinstance(right, Duration):
        return _apply_to_durations(symbol, left, right)
    if symbol in ("<<", ">>"):
        return _shift_value(symbol, left, right)
    types = get_type(left), get_type(right)
    if "angle" in (types[0].name, types[1].name):
        return _apply_to_angles(symbol, left, right)
    float_widths = [width or 64 for name, width in types if name == "float"]
    if float_widths or symbol == REAL_DIVISION:
        common = ScalarType("float", max(float_widths)) if 0 < max(float_widths, default=0) < 64 else FLOAT
        result = FUNCTIONS_BY_SYMBOL[symbol](*(require_number(cast_value(common, value)) for value in (left, right)))
        return result if symbol in COMPARISONS else cast_value(common, result)
    return _apply_to_integers(symbol, left, right)


def select_value(selector: Value, if_true: Value, if_false: Value) -> Value:
    """Return one of two values of the same type, as the measured Boolean `selector` decides in each shot."""
    scalar_type = get_type(if_true)
    width = scalar_type.width or 1
    if scalar_type == INT:
        width = max(words.count_signed_bits(if_true), words.count_signed_bits(if_false))
    operands = (words.convert_to_bits(value, width) for value in (if_true, if_false))
    return words.build_word(scalar_type, words.select_bits(words.convert_to_truth(selector), *operands))


def _is_real(value: Value) -> TypeGuard[int | float]:
    """Return whether `value` is a plain number or a `Swept` of floats."""
    return value.is_real if isinstance(value, Swept) else isinstance(value, int | float)


def _build_operand_error(symbol: str, description: str) -> InvalidInputError:
    return InvalidInputError(f"{symbol.split()[-1]!r} is not supported on {description}")


def _apply_to_points(symbol: str, swept: Swept, left: Value, right: Value) -> Value:
    operands = [x for x in (left, right) if _is_real(x)]
    if symbol in _COLUMN_FUNCTIONS and len(operands) == 2:
        return swept.apply(_COLUMN_FUNCTIONS[symbol], *(x if isinstance(x, Swept) else float(x) for x in operands))
    if isinstance(left, Clbits | Word) or isinstance(right, Clbits | Word):
        return apply_binary(symbol, *(require_integer(x) if x is swept else x for x in (left, right)))
    return swept.map_points(functools.partial(apply_binary, symbol), left, right)


def _apply_to_durations(symbol: str, left: Value, right: Value) -> Value:
    function = FUNCTIONS_BY_SYMBOL[symbol]
    if isinstance(left, Duration) and isinstance(right, Duration):
        if symbol in ("+", "-"):
            return _build_duration(
                Fraction(function(left.seconds, right.seconds)), left.has_stretch or right.has_stretch
            )
        if symbol in COMPARISONS or symbol in _DIVISIONS:
            result = function(require_seconds(left), require_seconds(right))
            return result if symbol in COMPARISONS else float(result)
    elif symbol == "*" and isinstance(right, Duration):
        return _apply_to_durations(symbol, right, left)
    elif (symbol == "*" or symbol in _DIVISIONS) and isinstance(left, Duration):
        factor = Fraction(repr(require_finite(right)))
        return _build_duration(left.seconds * factor if symbol == "*" else left.seconds / factor, left.has_stretch)
    raise _build_operand_error(symbol, "a duration and this operand")


def _build_duration(seconds: Fraction, has_stretch: bool) -> Duration:
    check_limit(max(map(int.bit_length, seconds.as_integer_ratio())), limits.MAX_INTEGER_BITS, "bits in a duration")
    return Duration(seconds, has_stretch)


def _shift_value(symbol: str, value: Value, count: Value) -> Value:
    scalar_type, direction = get_type(value), 1 if symbol == "<<" else -1
    if scalar_type == BOOL:
        raise _build_operand_error(symbol, "a single bit; cast it first, as in uint[8](b)")
    if isinstance(count, Clbits | Word):
        count_bits = words.convert_to_bits(count, words.count_signed_bits(count))
        if words.can_be_negative(count):
            raise _build_operand_error(symbol, "a measured count that may be negative")
        bits: words.Bits = words.list_bits(value)
        fill = symbol == ">>" and scalar_type.name == "int" and bits[-1]
        # Any of the high bits of the count shifts every bit out.
        low_count = len(bits).bit_length()
        for index, bit in enumerate([*count_bits[:low_count], combine_truths("or", count_bits[low_count:])]):
            bits = words.select_bits(bit, words.shift_bits(bits, direction << index, fill), bits)
        return words.build_word(scalar_type, bits)
    distance = require_integer(count)
    if distance < 0:
        raise _build_operand_error(symbol, "a negative count")
    if isinstance(value, int | float):
        return FUNCTIONS_BY_SYMBOL[symbol](value, distance)
    if isinstance(value, Sized) and isinstance(value.value, int):
        distance = min(distance, scalar_type.width or 0)
        return words.wrap_integer(scalar_type, value.value << distance if symbol == "<<" else value.value >> distance)
    width = scalar_type.width or words.count_signed_bits(value) + distance * (symbol == "<<")
    check_limit(width, limits.MAX_CONDITION_TERMS, "terms in a condition")
    bits = words.convert_to_bits(value, width)
    fill = symbol == ">>" and scalar_type.name == "int" and bits[-1]
    return words.build_word(scalar_type, words.shift_bits(bits, direction * distance, fill))


def _apply_to_angles(symbol: str, left: Value, right: Value) -> Value:
    """Operate on the bit patterns. A product or quotient with a float, which the language lacks, is a float."""
    types = get_type(left), get_type(right)
    angle_type = max(scalar_type for scalar_type in types if scalar_type.name == "angle")
    pattern_type = ScalarType("uint", angle_type.width)
    is_scaling = symbol == "*" or symbol in _DIVISIONS
    if symbol in ("**", "%") or (is_scaling and "float" in (types[0].name, types[1].name)):
        return FUNCTIONS_BY_SYMBOL[symbol](require_finite(left), require_finite(right))
    if is_scaling and (types[0].name == types[1].name if symbol == "*" else types[0].name != "angle"):
        raise _build_operand_error(symbol, f"{types[0]} and {types[1]}")
    patterns: list[Value] = []
    for value, scalar_type in zip((left, right), types, strict=True):
        if scalar_type.name != "angle" and (is_scaling or symbol in words.BITWISE_OPERATORS):
            if symbol in _DIVISIONS and require_integer(value) < 0:
                raise _build_operand_error(symbol, "an angle and a negative integer")
            patterns.append(value)
            continue
        if symbol[0] in "<>" and scalar_type.name != "angle" and not 0 <= require_finite(value) < 2 * np.pi:
            raise _build_operand_error(symbol, "an angle and a number outside [0, 2*pi), which would wrap around")
        bit_type = ScalarType("bit", angle_type.width)
        patterns.append(cast_value(pattern_type, cast_value(bit_type, cast_value(angle_type, value))))
    result = _apply_to_integers("/" if symbol in _DIVISIONS else symbol, *patterns)
    if symbol in COMPARISONS or (symbol in _DIVISIONS and types[0].name == types[1].name):
        return result
    return words.build_word(angle_type, words.convert_to_bits(result, angle_type.width or 0))


def _is_representable(number: int, scalar_type: ScalarType) -> bool:
    """Return whether `scalar_type` has a width that holds `number`, or for an unsigned type the mask `~number`."""
    if scalar_type.width is None:
        return False
    return (~number if number < 0 else number).bit_length() <= scalar_type.width - (scalar_type.name == "int")


def _find_common_type(symbol: str, left: Value, right: Value) -> ScalarType:
    types = [get_type(left), get_type(right)]
    is_bitwise = symbol in words.BITWISE_OPERATORS
    for index, value in enumerate((left, right)):
        if is_bitwise and isinstance(value, int) and _is_representable(value, types[1 - index]):
            types[index] = BOOL
    if INT in types or (types == [BOOL, BOOL] and not is_bitwise):
        return INT
    common = max(types, key=lambda item: (item.width or 0, item.name != "int", item.name))
    return ScalarType("uint", common.width) if common.name == "bit" and not is_bitwise else common


def _apply_to_integers(symbol: str, left: Value, right: Value) -> Value:
    common = _find_common_type(symbol, left, right)
    if common.name == "uint" and (symbol in COMPARISONS or symbol in (*_DIVISIONS, "%", "**")):
        for value in (left, right):
            # C99 would keep the sign of a narrow operand and drop that of a wide one.
            if get_type(value).name == "int" and words.can_be_negative(value):
                raise _build_operand_error(symbol, f"{common} and an int that may be negative; cast one of them")
    if isinstance(left, Clbits | Word) or isinstance(right, Clbits | Word):
        if symbol in COMPARISONS:
            return words.wrap_truth(words.compare_integers(symbol, left, right))
        return _apply_to_measured(symbol, common, left, right)
    first, second = require_integer(left), require_integer(right)
    if symbol == "**" and common.width and second >= 0:
        check_limit(second.bit_length(), 64, "bits in an exponent")
        return words.wrap_integer(common, pow(first, second, 1 << common.width))
    result = FUNCTIONS_BY_SYMBOL[symbol](first, second)
    return result if isinstance(result, float) or symbol in COMPARISONS else words.wrap_integer(common, result)


def _apply_to_measured(symbol: str, common: ScalarType, left: Value, right: Value) -> Value:
    if symbol not in ("+", "-", "*", *words.BITWISE_OPERATORS):
        raise _build_operand_error(symbol, "values that depend on a measurement")
    width = common.width or 1
    if common == INT:
        if symbol in "+-*" and any(get_type(value).width for value in (left, right)):
            raise _build_operand_error(
                symbol,
                "measured bits and an integer without a width, because Qiskit wraps the result around and OpenQASM 3 "
                "does not; cast an operand, as in c + uint[8](1)",
            )
        sizes = words.count_signed_bits(left), words.count_signed_bits(right)
        width = sum(sizes) if symbol == "*" else max(sizes) + (symbol in "+-")
    operands = words.convert_to_bits(left, width), words.convert_to_bits(right, width)
    if symbol == "*":
        check_limit(width, limits.MAX_NESTING, "bits in a product of measured values")
        return words.build_word(common, words.multiply_bits(*operands))
    if symbol in "+-":
        return words.build_word(common, words.add_bits(*operands, is_subtraction=symbol == "-"))
    bits = [combine_truths(words.BITWISE_OPERATORS[symbol], pair) for pair in zip(*operands, strict=True)]
    return words.build_word(common, bits)
