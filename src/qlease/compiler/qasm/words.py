"""Integers as lists of Boolean functions of measured bits, least significant bit first."""

from collections.abc import Sequence
from typing import Literal

from qlease.compiler import limits
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm.predicates import (
    Truth,
    combine_truths,
    compare_clbits,
    is_known_false,
    negate_truth,
    select_truth,
)
from qlease.compiler.qasm.values import (
    BOOL,
    INT,
    Clbits,
    ScalarType,
    Sized,
    Value,
    Word,
    build_type_error,
    get_type,
    require_number,
    resolve_input,
)

Bits = Sequence[Truth]
BITWISE_OPERATORS: dict[str, Literal["and", "or", "xor"]] = {"&": "and", "|": "or", "^": "xor"}


def wrap_integer(scalar_type: ScalarType, number: int) -> Value:
    """Return the constant of `scalar_type` that has the low bits of `number` in two's complement."""
    if scalar_type.width is None:
        return bool(number & 1) if scalar_type == BOOL else number
    offset = 1 << scalar_type.width >> 1 if scalar_type.name == "int" else 0
    return Sized(scalar_type, (number + offset) % (1 << scalar_type.width) - offset)


def build_word(scalar_type: ScalarType, bits: Bits) -> Value:
    """Return the value with these `bits`: a constant if all of them are."""
    if not all(isinstance(bit, bool) for bit in bits):
        return Word(scalar_type, bits)
    number = int("".join("01"[bit is True] for bit in reversed(bits)) or "0", 2)
    return wrap_integer(scalar_type, number - ((bits[-1] is True) << len(bits)) if scalar_type == INT else number)


def count_signed_bits(value: Value) -> int:
    """Return a number of bits that holds the integer `value` in two's complement."""
    if isinstance(value, int):
        return value.bit_length() + 1
    if isinstance(value, Word):
        return len(value.bits) + (value.type.name != "int")
    return (get_type(value).width or 1) + 1


def convert_to_bits(value: Value, width: int) -> list[Truth]:
    """Return the low `width` bits of an integer or angle, extended according to its sign."""
    if isinstance(value, Clbits):
        check_limit(width, limits.MAX_CONDITION_TERMS, "terms in a condition")
        value = Word(BOOL, [compare_clbits("equals", (clbit,), 1) for clbit in value.indices[:width]])
    if isinstance(value, Word):
        return [*value.bits[:width], *[value.type.name == "int" and value.bits[-1]] * (width - len(value.bits))]
    number = value.value if isinstance(value, Sized) else value
    if not isinstance(number, int):
        raise build_type_error("an integer or bits", value)
    return [bool(number >> index & 1) for index in range(width)]


def can_be_negative(value: Value) -> bool:
    """Return whether the sign bit of the integer `value` is not known to be 0."""
    return not is_known_false(convert_to_bits(value, count_signed_bits(value))[-1])


def list_bits(value: Value) -> list[Truth]:
    """Return the bits of a value that has a width, or of a Boolean."""
    scalar_type = get_type(value)
    if scalar_type.width is None and scalar_type != BOOL:
        raise build_type_error("a value of a type with a width, such as uint[8]", value)
    return convert_to_bits(value, 1 if scalar_type.width is None else scalar_type.width)


def convert_to_truth(value: Value) -> Truth:
    """Return whether `value` is nonzero."""
    if isinstance(value, bool):
        return value
    value = resolve_input(value)
    if isinstance(value, Clbits):
        return negate_truth(compare_clbits("equals", value.indices, 0))
    return combine_truths("or", value.bits) if isinstance(value, Word) else bool(require_number(value))


def wrap_truth(truth: Truth) -> Value:
    """Return `truth` as a value."""
    return truth if isinstance(truth, bool) else Word(BOOL, (truth,))


def select_bits(selector: Truth, if_true: Bits, if_false: Bits) -> Bits:
    """Return `if_true` in the shots in which `selector` holds, and `if_false` in the others."""
    return [select_truth(selector, *pair) for pair in zip(if_true, if_false, strict=True)]


def add_bits(left: Bits, right: Bits, is_subtraction: bool) -> Bits:
    """Return the sum or difference, with the width of the operands."""
    carry: Truth = is_subtraction
    bits = []
    for first, second in zip(left, map(negate_truth, right) if is_subtraction else right, strict=True):
        bits.append(combine_truths("xor", (first, second, carry)))
        carry = compute_majority(first, second, carry)
    return bits


def multiply_bits(left: Bits, right: Bits) -> Bits:
    """Return the product, with the width of the operands."""
    product: Bits = [False] * len(left)
    for count, bit in enumerate(right):
        if bit is not False:
            term = [combine_truths("and", (bit, other)) for other in shift_bits(left, count, False)]
            product = add_bits(product, term, is_subtraction=False)
    return product


def shift_bits(bits: Bits, count: int, fill: Truth) -> Bits:
    """Shift left by `count` if that is positive, and otherwise right, filling with `fill`."""
    padding = [fill] * min(abs(count), len(bits))
    return [*padding, *bits][: len(bits)] if count > 0 else [*bits[len(padding) :], *padding]


def compare_integers(symbol: str, left: Value, right: Value) -> Truth:
    """Compare the numeric values of two integers."""
    if isinstance(left, int | Sized) and not isinstance(right, int | Sized):
        return compare_integers(symbol.translate(str.maketrans("<>", "><")), right, left)
    if symbol in ("!=", ">=", ">"):
        return negate_truth(compare_integers({"!=": "==", ">=": "<", ">": "<="}[symbol], left, right))
    if isinstance(left, Clbits) and isinstance(right, int | Sized):
        number = int(require_number(right)) + (symbol == "<=")
        return compare_clbits("equals" if symbol == "==" else "less", left.indices, number)
    width = max(count_signed_bits(left), count_signed_bits(right))
    pairs = list(zip(convert_to_bits(left, width), convert_to_bits(right, width), strict=True))
    if symbol == "==":
        return combine_truths("and", (combine_truths("xor", (*pair, True)) for pair in pairs))
    is_less: Truth = symbol == "<="
    for first, second in (*pairs[:-1], pairs[-1][::-1]):
        is_less = compute_majority(negate_truth(first), second, is_less)
    return is_less


def compute_majority(first: Truth, second: Truth, third: Truth) -> Truth:
    """`third` occurs once in the result, so a chain of carries grows linearly."""
    either = combine_truths("and", (combine_truths("or", (first, second)), third))
    return combine_truths("or", (combine_truths("and", (first, second)), either))
