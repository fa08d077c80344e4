"""Values that differ between the points of a parameter sweep.

A `Swept` passes through the lowering of gates in place of an angle. As a float it is NaN, so it equals no special
angle and every point gets the same, generic operations. Its arithmetic acts on the column of all points.
"""

import math
import operator
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from qlease.compiler import limits
from qlease.compiler.diagnostics import quote_text
from qlease.compiler.limits import check_limit
from qlease.model.circuit import Points
from qlease.model.errors import InvalidInputError

_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
# The cost of a column that Python computes, relative to one that NumPy computes.
_SLOW_COLUMN_WEIGHT = 50


class StructuralInputError(InvalidInputError):
    """An input decides more than angles, such as a branch or an index, so each point needs its own compilation."""


@dataclass(slots=True)
class InputSweep:
    """`value_count` is the number of values that have been computed over all points."""

    point_count: int
    value_count: int = 0

    def count_columns(self, column_count: int) -> None:
        """Account for the time and memory of `column_count` more columns."""
        self.value_count += column_count * self.point_count
        check_limit(self.value_count, limits.MAX_SWEPT_VALUES, "values computed from inputs over all points")


def _define_operator(function: Callable[[Any, Any], Any], is_reflected: bool = False) -> Callable[..., "Swept"]:
    def apply_operator(self: "Swept", other: float) -> "Swept":
        return self.apply(function, *((other, self) if is_reflected else (self, other)))

    return apply_operator


class Swept(float):
    """One value for each point, computed from the input `name`. `column` is float64, or holds values of other types."""

    __slots__ = ("column", "name", "sweep")
    column: NDArray[Any]
    name: str
    sweep: InputSweep

    def __new__(cls, column: NDArray[Any], name: str, sweep: InputSweep) -> "Swept":
        sweep.count_columns(1)
        self = super().__new__(cls, math.nan)
        self.column, self.name, self.sweep = column, name, sweep
        return self

    @property
    def is_real(self) -> bool:
        return self.column.dtype == np.float64

    def map_points(self, function: Callable[..., object], *operands: object) -> "Swept":
        """Return `function` of the values of `operands` at each point. This is slow, but takes values of any type."""
        self.sweep.count_columns(_SLOW_COLUMN_WEIGHT)
        count = self.sweep.point_count
        results = list(map(function, *(x.column.tolist() if isinstance(x, Swept) else [x] * count for x in operands)))
        is_real = all(type(result) is float for result in results)
        return Swept(np.fromiter(results, np.float64 if is_real else object, count), self.name, self.sweep)

    def apply(self, function: Callable[..., Any], *operands: float) -> "Swept":
        """Return the NumPy `function` of the float64 columns and numbers in `operands`."""
        with np.errstate(all="ignore"):
            column = function(*(operand.column if isinstance(operand, Swept) else operand for operand in operands))
        if not np.isfinite(column).all():
            point = np.flatnonzero(~np.isfinite(column))[0]
            raise InvalidInputError(
                f"a value computed from the input {quote_text(self.name)} is not finite at point {point}"
            )
        return Swept(column, self.name, self.sweep)

    def get_common_value(self) -> Any:
        """Return the value that all points have, for a use that decides which operations the circuit has."""
        self.sweep.count_columns(1 if self.is_real else _SLOW_COLUMN_WEIGHT)
        if (self.column == self.column[:1]).all():
            return self.column.item(0)
        raise StructuralInputError(
            f"the input {quote_text(self.name)} changes the structure of the circuit here, and only angles can differ "
            "between points; submit each of its values as its own program"
        )

    def __neg__(self) -> "Swept":
        return self.apply(operator.neg, self)

    __add__ = __radd__ = _define_operator(operator.add)
    __mul__ = __rmul__ = _define_operator(operator.mul)
    __sub__ = _define_operator(operator.sub)
    __rsub__ = _define_operator(operator.sub, is_reflected=True)
    __truediv__ = _define_operator(operator.truediv)


class UnresolvedSwept(Swept):
    """A value that depends on both the point and measured bits. It has no `column`: every use raises `error`."""

    __slots__ = ("_error",)
    _error: StructuralInputError

    def __new__(cls, value: Swept, error: StructuralInputError) -> "UnresolvedSwept":
        self = float.__new__(cls, math.nan)
        self.name, self.sweep, self._error = value.name, value.sweep, error
        return self

    def __getattr__(self, name: str) -> NoReturn:
        raise self._error if name == "column" else AttributeError(name)


def list_placeholders(count: int) -> NDArray[np.float64]:
    """Return distinct angles that are no multiples of pi/2."""
    return np.asarray(0.2 + np.arange(1, count + 1) * _GOLDEN_RATIO % 1)


def extract_points(parameters: list[float], sweep: InputSweep) -> Points:
    """Replace each `Swept` in `parameters` by its own non-Clifford placeholder, and return the values of all points."""
    columns = {index: angle.column for index, angle in enumerate(parameters) if isinstance(angle, Swept)}
    check_limit(len(columns) * sweep.point_count, limits.MAX_SWEPT_VALUES, "angles that vary, over all points")
    angles, placeholders = np.empty((sweep.point_count, len(columns))), list_placeholders(len(columns)).tolist()
    for number, (index, column) in enumerate(columns.items()):
        angles[:, number] = column
        parameters[index] = placeholders[number]
    return Points(sweep.point_count, np.array(list(columns), dtype=np.int32).tobytes(), angles.tobytes())
