"""Conversions between the classical types of OpenQASM 3, for casts and for assignments."""

import math
import struct

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm import words
from qlease.compiler.qasm.values import (
    BOOL,
    FLOAT,
    INT,
    Clbits,
    Duration,
    ScalarType,
    Sized,
    Unsigned,
    Value,
    Word,
    build_type_error,
    get_type,
    require_finite,
    require_real,
)
from qlease.compiler.swept import Swept
from qlease.model.errors import InvalidInputError

_FLOAT_FORMATS = {16: "<e", 32: "<f"}
# Below a float's precision, so that multiples of pi / 2^k are exact despite the rounding of their expressions.
_DEFAULT_ANGLE_WIDTH = 48


def build_type(name: str, width: int | None) -> ScalarType:
    """Return the type that the source writes as `name[width]`."""
    if width is None:
        return BOOL if name == "bit" else ScalarType(name, _DEFAULT_ANGLE_WIDTH if name == "angle" else None)
    if name == "float" and width == 64:
        return FLOAT
    check_limit(width, limits.MAX_INTEGER_BITS, "bits in an integer")
    if not width or name in ("bool", "duration", "stretch") or (name == "float" and width not in _FLOAT_FORMATS):
        raise InvalidInputError(f"the type {name}[{width}] is not supported")
    return ScalarType(name, width)


def cast_value(target: ScalarType, value: Value) -> Value:
    """Convert `value` to `target`. An integer that does not fit a width keeps its low bits."""
    if type(value) is int and target.name in ("int", "uint") and (target.width or target == INT):
        return words.wrap_integer(target, value)
    if target == FLOAT:
        return require_real(value)
    if isinstance(value, Swept):
        return value.map_points(lambda point: cast_value(target, point), value)
    if target == BOOL:
        return words.wrap_truth(words.convert_to_truth(value))
    if target.name in ("duration", "stretch"):
        if not isinstance(value, Duration):
            raise build_type_error("a duration", value)
        return value
    source = get_type(value)
    if source == target:
        return value
    if target.name == "float":
        return Sized(target, round_float(require_finite(value), target.width or 0))
    if target.name == "angle" and source.name != "bit":
        return _convert_to_angle(target, value)
    _check_bit_copy(target, source, value)
    if isinstance(value, Clbits | Word):
        return _cast_measured(target, value)
    number = value.value if isinstance(value, Sized) else value
    assert isinstance(number, int | float)
    return _cast_number(target, number)


def _check_bit_copy(target: ScalarType, source: ScalarType, value: Value) -> None:
    """Refuse the conversions to and from bits that the language forbids, except those that add leading zeros."""
    names = {source.name, target.name}
    if "angle" in names:
        is_valid = "bit" in names and source.width == target.width
    elif target.name != "bit":
        is_valid = True
    elif isinstance(value, int):
        is_valid = (~value if value < 0 else value).bit_length() + (value < 0) <= (target.width or 0)
    else:
        is_valid = source.name != "float" and (source.name != "bit" or (source.width or 0) <= (target.width or 0))
    if not is_valid:
        raise build_type_error(f"a value that converts to {target}", Sized(source, 0) if source.width else value)


def round_float(number: float, width: int) -> float:
    """Return the nearest `float[width]`."""
    layout = _FLOAT_FORMATS[width]
    return float(struct.unpack(layout, struct.pack(layout, float(number)))[0])


def round_angle(radians: float, width: int) -> int:
    """Return `radians` in units of `angle[width]`, rounded as by `resize_angle`."""
    numerator, denominator = (math.fmod(radians, math.tau) / math.tau).as_integer_ratio()
    return resize_angle(numerator, denominator.bit_length() - 1, width)


def resize_angle(pattern: int, old_width: int, width: int) -> int:
    """Round to the nearest multiple of the unit of `angle[width]`, with ties to even. The result is not wrapped."""
    if (shift := old_width - width) <= 0:
        return pattern << -shift
    return (pattern + (1 << shift - 1) - 1 + (pattern >> shift & 1)) >> shift


def _convert_to_angle(target: ScalarType, value: Value) -> Value:
    if isinstance(value, Sized) and value.type.name == "angle":
        return words.wrap_integer(target, resize_angle(int(value.value), value.type.width or 0, target.width or 0))
    return words.wrap_integer(target, round_angle(require_finite(value), target.width or 0))


def _cast_number(target: ScalarType, number: int | float) -> Value:
    integer = int(number if isinstance(number, int) else require_finite(number))
    result = words.wrap_integer(target, integer)
    is_wrapped = isinstance(result, Sized) and result.value != integer
    # C99 leaves the first undefined, and the second depends on the width that a machine chooses.
    if (is_wrapped and isinstance(number, float)) or (target == ("uint", None) and integer < 0):
        raise InvalidInputError(f"{number!s:.40} is out of the range of {target}")
    return Unsigned(integer) if target == ("uint", None) else result


def _cast_measured(target: ScalarType, value: Clbits | Word) -> Value:
    if target.width is not None:
        return words.build_word(target, words.convert_to_bits(value, target.width))
    if target.name == "uint" and words.can_be_negative(value):
        raise InvalidInputError("a measured value that may be negative needs a uint with a width")
    return words.build_word(INT, words.convert_to_bits(value, words.count_signed_bits(value)))
