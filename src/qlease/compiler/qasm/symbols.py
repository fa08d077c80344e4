"""The identifiers of an OpenQASM program, in nested scopes."""

from dataclasses import dataclass

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError, quote_text
from qlease.compiler.qasm.functions import CONSTANTS
from qlease.compiler.qasm.values import Clbits, Qubits, ScalarType, Value
from qlease.model.errors import InvalidInputError


@dataclass(slots=True)
class Variable:
    """A scalar or an array of `type`. `guard_depth` counts the measured conditions around its declaration."""

    type: ScalarType
    guard_depth: int
    value: Value = None
    is_constant: bool = False
    has_guarded_initialization: bool = False


Symbols = dict[str, Value | Variable]


class SymbolTable:
    """`scopes[0]` is the global scope. Qubits, `bit` variables and aliases are stored as plain values.

    While a subroutine runs, `scopes` holds only the global scope and the subroutine's own.
    """

    def __init__(self, builder: CircuitBuilder) -> None:
        self.scopes: list[Symbols] = [{}]
        self.call_depth = 0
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
        symbol = self.find_symbol(name, position)
        if not isinstance(symbol, Variable):
            return symbol
        if symbol.value is None:
            raise SourceError(f"{quote_text(name)} has no value", position)
        return symbol.value

    def get_symbol(self, name: str) -> Value | Variable:
        """Return what the program has declared as `name`, or None."""
        return next((scope[name] for scope in reversed(self.scopes) if name in scope), None)

    def find_symbol(self, name: str, position: int) -> Value | Variable:
        for scope in reversed(self.scopes):
            if name in scope:
                symbol = scope[name]
                if self.call_depth and scope is self.scopes[0] and _is_mutable(symbol):
                    raise SourceError(f"a subroutine cannot use the global variable {quote_text(name)}", position)
                return symbol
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


def _is_mutable(symbol: Value | Variable) -> bool:
    return isinstance(symbol, Clbits) or (isinstance(symbol, Variable) and not symbol.is_constant)
