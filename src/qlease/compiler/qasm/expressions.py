"""Parsed OpenQASM expressions, references and types, and the scope in which they are evaluated."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.qasm.casts import build_type
from qlease.compiler.qasm.indexing import select_elements
from qlease.compiler.qasm.values import (
    Clbits,
    Qubits,
    ScalarType,
    Sized,
    Value,
    measure_size,
    require_integer,
)
from qlease.model.errors import InvalidInputError

REAL_TYPES = frozenset({"float", "angle"})
CLASSICAL_TYPES = REAL_TYPES | {"bit", "bool", "int", "uint", "duration", "stretch"}


class Scope(Protocol):
    """Resolves the identifiers of an expression."""

    def get_value(self, name: str, position: int) -> Value: ...

    def read_bits(self, clbits: Clbits) -> Value: ...

    def run_call(self, callee: Any, arguments: list[Value]) -> Value:
        """Run the declaration of a subroutine, or the block of a `durationof`."""


Expression = Callable[[Scope], Value]
# Evaluates the assigned value and the subscripts of its target.
Assignment = Callable[[Scope], tuple[Value, Sequence[Sequence[Value]]]]


def attach_form(expression: Expression, *form: object) -> Expression:
    """Keep the kind and the parts of `expression` with its closure, for `dry_run`."""
    expression.__dict__["form"] = form
    return expression


def get_form(expression: Expression) -> tuple[Any, ...]:
    """Return the arguments of `attach_form`, or an empty tuple."""
    return getattr(expression, "form", ())


def build_constant(value: Value) -> Expression:
    return attach_form(lambda _: value, "constant", value)


@dataclass(slots=True)
class Reference:
    """An identifier with its subscripts. Calling it gives qubits and `bit` variables by name, not by value."""

    name: str
    position: int
    subscripts: list[list[Expression]]
    builder: CircuitBuilder

    def evaluate_subscripts(self, scope: Scope) -> list[list[Value]]:
        return [[index(scope) for index in indices] for indices in self.subscripts]

    def __call__(self, scope: Scope) -> Value:
        value = scope.get_value(self.name, self.position)
        for expressions in self.subscripts:
            indices = [index(scope) for index in expressions]
            try:
                selected = select_elements(value, indices)
            except InvalidInputError as error:
                raise SourceError(f"{quote_text(self.name)}: {error}", self.position, type(error)) from None
            if not isinstance(value, Qubits | Clbits | list):
                self.builder.count_steps((value.type.width or 0) if isinstance(value, Sized) else measure_size(value))
            elif type(indices[-1]) is not int or len(indices) > 1:
                self.builder.count_steps(measure_size(selected))
            value = selected
        return value


class TypeSyntax(NamedTuple):
    """`name[width]`, where `name` is `qubit` or a classical type. An array has `dimensions`; None is any size."""

    name: str
    width: Expression | None = None
    dimensions: tuple[Expression | None, ...] = ()

    def evaluate_width(self, scope: Scope) -> int | None:
        return None if self.width is None else evaluate_size(self.width, scope)

    def evaluate_type(self, scope: Scope) -> ScalarType:
        """Return the type, or that of an array's elements."""
        return build_type(self.name, self.evaluate_width(scope))


def evaluate_size(size: Expression, scope: Scope) -> int:
    """Return the size of a register or an array, or the width of a type."""
    value = require_integer(size(scope))
    if value < 0:
        raise InvalidInputError("a size must not be negative")
    return value
