"""Exponentials and logarithms that return the same bits on every host, for served values and replicated state.

NumPy and the C library choose their implementations by instruction set, and those round differently. These functions
use only operations whose rounding IEEE 754 defines, in a fixed order.
"""

import math
from decimal import Context, Decimal, localcontext
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

_TABLE_BITS: Final = 10
_TABLE_SIZE: Final = 1 << _TABLE_BITS
# The exponential of every lower value is 0 as a float.
_MIN_EXPONENT: Final = -746.0
# A product of this many mantissas, each at least 0.5, is a normal float.
_MAX_MANTISSA_COUNT: Final = 1000


def _split_decimal(value: Decimal, fraction_bits: int) -> tuple[float, float]:
    """Return the nearest multiple of 2**-`fraction_bits`, and the remainder."""
    high = math.ldexp(round(value * 2**fraction_bits), -fraction_bits)
    return high, float(value - Decimal(high))


with localcontext(Context(prec=40)):
    _LOG_2: Final = float(Decimal(2).ln())
    # `math.e` is a little less than e. This is its logarithm minus 1.
    _BASE_ERROR: Final = float(Decimal(math.e).ln() - 1)
    # `_STEP_HIGH` has 32 significant bits, so its product with a count of steps is exact.
    _STEP_HIGH, _STEP_LOW = _split_decimal(Decimal(2).ln() / _TABLE_SIZE, 32 + _TABLE_BITS)
    _ROOT: Final = (Decimal(2).ln() / _TABLE_SIZE).exp()
    # Item i is 2**(i / _TABLE_SIZE), as the sum of two floats.
    _POWERS: Final = [_split_decimal(_ROOT**index, 52) for index in range(_TABLE_SIZE)]

_HIGH_POWERS, _LOW_POWERS = np.array(_POWERS).T.copy()


def compute_exp(exponent: Any) -> Any:
    """Return `math.e ** exponent` for a float or an array that is at most 709, within 0.502 units in the last place.

    The base is the float `math.e`, with which releases up to 0.7.0 computed the fidelities that they served.
    """
    if isinstance(exponent, np.ndarray):
        exponent = np.maximum(exponent, _MIN_EXPONENT)
        steps = np.rint(exponent * (_TABLE_SIZE / _LOG_2))
        counts = steps.astype(np.int32)
        indexes = counts & (_TABLE_SIZE - 1)
        mantissas = _compute_mantissa(exponent, steps, _HIGH_POWERS.take(indexes), _LOW_POWERS.take(indexes))
        return np.ldexp(mantissas, counts >> _TABLE_BITS)
    exponent = max(float(exponent), _MIN_EXPONENT)
    count = round(exponent * (_TABLE_SIZE / _LOG_2))
    return math.ldexp(_compute_mantissa(exponent, count, *_POWERS[count & (_TABLE_SIZE - 1)]), count >> _TABLE_BITS)


def _compute_mantissa(exponent: Any, steps: Any, high_power: Any, low_power: Any) -> Any:
    """Multiply the power of `steps` by the Taylor series of the remainder, whose magnitude is below 0.00034."""
    remainder = (exponent - steps * _STEP_HIGH) + (exponent * _BASE_ERROR - steps * _STEP_LOW)
    series = remainder + remainder * remainder * (1 / 2 + remainder * (1 / 6 + remainder * (1 / 24)))
    return high_power + (low_power + high_power * series)


def compute_log(value: float, binary_exponent: int = 0) -> float:
    """Return the natural logarithm of `value * 2**binary_exponent`, within 4 units in the last place."""
    if value == 0:
        return -math.inf
    mantissa, exponent = math.frexp(value)
    if mantissa < math.sqrt(0.5):
        mantissa, exponent = 2 * mantissa, exponent - 1
    # The logarithm of `mantissa` is 2 artanh(ratio).
    ratio, series = (mantissa - 1) / (mantissa + 1), 0.0
    for denominator in range(23, 1, -2):
        series = ratio * ratio * (1 / denominator + series)
    return (exponent + binary_exponent) * _LOG_2 + 2 * (ratio + ratio * series)


def sum_logs(values: NDArray[np.float64]) -> float:
    """Return the sum of the natural logarithms of `values`, which must not be empty."""
    mantissas, exponents = np.frexp(values)
    binary_exponent = int(exponents.sum())
    while len(mantissas) > 1:
        products = np.multiply.reduceat(mantissas, np.arange(0, len(mantissas), _MAX_MANTISSA_COUNT))
        mantissas, exponents = np.frexp(products)
        binary_exponent += int(exponents.sum())
    return compute_log(float(mantissas[0]), binary_exponent)
