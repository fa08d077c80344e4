"""The identifiers of an OpenQASM program, in nested scopes."""

from dataclasses import dataclass

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.qasm.operators import CONSTANTS
from qlease.compiler.qasm.values import Clbits, Qubits, Value, Word, cast_value, convert_to_bits, measure_size
from qlease.model.errors import InvalidInputError


@dataclass(slots=True)
class Variable:
    """A classical variable that is evaluated at compile time.

    `guard_depth` counts the measured conditions around its declaration, and `assigned_at` the operations before its
    last assignment.
    """

    type_name: str
    width: int | None
    guard_depth: int
    is_constant: bool = False
    value: Value | None = None
    assigned_at: int = 0


class SymbolTable:
    """`scopes[0]` is the global scope. Registers, aliases and loop indices are stored as plain values."""

    def __init__(self, builder: CircuitBuilder) -> None:
        self.scopes: list[dict[str, Value | Variable]] = [{}]
        self._builder = builder
        self._has_physical_qubits = False

    def declare(self, name: str, symbol: Value | Variable) -> None:
        """Add `name` to the innermost scope."""
        if name in self.scopes[-1] or name in ("pi", "π"):
            raise InvalidInputError(f"{quote_text(name)} is already defined")
        self.scopes[-1][name] = symbol

    def declare_qubits(self, name: str, size: int | None) -> None:
        """Allocate a quantum register, or one qubit if `size` is None."""
        if self._has_physical_qubits:
            raise InvalidInputError("a program with physical qubits cannot also declare qubits")
        self.declare(name, Qubits(self._builder.add_qubits(1 if size is None else size), size is not None))

    def get_value(self, name: str, position: int) -> Value:
        """Return the value of the identifier or physical qubit `name`, which is at offset `position`."""
        symbol = self._find_symbol(name, position)
        if not isinstance(symbol, Variable):
            return symbol
        if symbol.value is None:
            raise SourceError(f"{quote_text(name)} has no value", position)
        if isinstance(symbol.value, Clbits | Word) and self._is_stale(symbol.value, symbol.assigned_at):
            raise SourceError(
                f"{quote_text(name)} was computed from bits that have been measured again; measure into other bits",
                position,
            )
        return symbol.value

    def assign(self, name: str, position: int, value: Value, guard_depth: int) -> None:
        """Assign `value` to a variable, within `guard_depth` measured conditions."""
        symbol = self._find_symbol(name, position)
        if isinstance(symbol, Clbits):
            raise InvalidInputError(f"only a measurement can be assigned to the bits {quote_text(name)}")
        if not isinstance(symbol, Variable) or (symbol.is_constant and symbol.value is not None):
            raise InvalidInputError(f"{quote_text(name)} is not a variable")
        if guard_depth != symbol.guard_depth:
            raise InvalidInputError(f"{quote_text(name)} cannot be assigned under a condition on measured bits")
        if isinstance(value, Clbits | Word):
            self._builder.count_bounded_steps(10 * measure_size(value))
        symbol.value = cast_value(symbol.type_name, symbol.width, value)
        symbol.assigned_at = len(self._builder.rows)

    def _find_symbol(self, name: str, position: int) -> Value | Variable:
        for scope in reversed(self.scopes):
            if name in scope:
                return scope[name]
        if name in CONSTANTS:
            return CONSTANTS[name]
        if name[0] == "$":
            return self._add_physical_qubit(name)
        raise SourceError(f"{quote_text(name)} is not defined", position)

    def _add_physical_qubit(self, name: str) -> Qubits:
        if self._builder.qubit_count and not self._has_physical_qubits:
            raise InvalidInputError("a program that declares qubits cannot also use physical qubits")
        self._has_physical_qubits = True
        index = int(name[1:].lstrip("0")[:20] or 0)
        self._builder.add_qubits(max(0, index + 1 - self._builder.qubit_count))
        qubit = self.scopes[0][name] = Qubits((index,), False)
        return qubit

    def _is_stale(self, value: Clbits | Word, assigned_at: int) -> bool:
        self._builder.count_bounded_steps(10 * measure_size(value))
        predicates = [bit for bit in convert_to_bits(value) if not isinstance(bit, bool)]
        clbits = {clbit for predicate in predicates for clbit in predicate.condition.list_clbits()}
        return self._builder.is_written(clbits, assigned_at)
