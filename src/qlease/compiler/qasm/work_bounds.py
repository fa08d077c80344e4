"""Bounds from below the work of a statement, from its syntax and from the values that it does not change."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import SourceError
from qlease.compiler.gates.library import GateDefinition
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.expressions import Expression, Scope
from qlease.compiler.qasm.indexing import build_range
from qlease.compiler.qasm.symbols import SymbolTable, Variable
from qlease.compiler.qasm.syntax import Statement
from qlease.compiler.qasm.values import INT, Clbits, Span, Value, Word

# The iterations of outer loops that one analysis follows singly, to count inner ranges that depend on them.
_MAX_FOLLOWED_ITERATIONS = 10_000


class Work(NamedTuple):
    """Lower bounds."""

    operations: int = 0
    iterations: int = 0
    steps: int = 0

    def add(self, other: "Work", count: int = 1) -> "Work":
        """Return this work and `count` times `other`."""
        return Work(self[0] + count * other[0], self[1] + count * other[1], self[2] + count * other[2])


def count_values(values: Value) -> int:
    """Return the length of a range with both bounds or of an array, and otherwise 0."""
    if isinstance(values, Span) and values.start is not None and values.stop is not None and values.step:
        return max(0, (values.stop - values.start) // values.step + 1)
    return len(values) if isinstance(values, list) else 0


def walk_statements(body: list[Statement]) -> Iterator[Statement]:
    for statement in body:
        yield statement
        for nested in statement.list_bodies():
            yield from walk_statements(nested)


def can_leave(body: list[Statement], keywords: tuple[str, ...]) -> bool:
    """Return whether `body` has a `return`, or a jump in `keywords` that is not within a loop of its own."""
    return any(
        isinstance(statement, syntax.Return)
        or (isinstance(statement, syntax.Jump) and statement.keyword in keywords)
        or any(
            can_leave(nested, () if isinstance(statement, syntax.ForLoop | syntax.WhileLoop) else keywords)
            for nested in statement.list_bodies()
        )
        for statement in body
    )


def list_written_names(statement: Statement) -> list[str]:
    """Return the identifiers that `statement` assigns or declares, without its nested statements."""
    if isinstance(statement, syntax.AssignmentStatement | syntax.MeasureStatement):
        return [statement.target.name] if statement.target else []
    return [statement.name] if isinstance(statement, syntax.Declaration | syntax.Alias | syntax.ForLoop) else []


class WorkAnalyzer:
    """In its methods, `unknown` holds the names whose current values do not apply. None stands for all names."""

    def __init__(
        self, builder: CircuitBuilder, symbols: SymbolTable, gates: Mapping[str, GateDefinition], scope: Scope
    ) -> None:
        self._builder = builder
        self._symbols = symbols
        self._gates = gates
        self._scope = scope
        self._subroutine_work: dict[int, Work] = {}
        self._followed_iterations = 0
        self._has_assignments = False

    def bound_statement(self, statement: Statement) -> Work:
        """Return the work of `statement`, which is about to run."""
        self._followed_iterations = 0
        return self._bound_statement(statement, self._find_unknown_names(statement))

    def bound_iteration(self, loop: syntax.ForLoop | syntax.WhileLoop, is_complete: bool = False) -> Work:
        """Return the work of any one iteration of `loop`, or with `is_complete` of one that reaches no `break`."""
        self._followed_iterations = _MAX_FOLLOWED_ITERATIONS
        unknown = self._find_unknown_names(loop)
        body = loop.body
        if is_complete and not can_leave(body, ("continue",)):
            body = [statement for statement in body if not can_leave([statement], ("break",))]
        return self._bound_body(body, None if unknown is None else unknown.union(list_written_names(loop)))

    def bound_leaf(self, statement: Statement) -> Work:
        """Return the work of a statement without a block, whatever the values of the variables."""
        return self._bound_statement(statement, None)

    def _find_unknown_names(self, statement: Statement) -> set[str] | None:
        statements = list(walk_statements([statement]))
        self._builder.count_bounded_steps(len(statements))
        self._has_assignments = any(
            isinstance(item, syntax.AssignmentStatement | syntax.Declaration | syntax.Alias) for item in statements
        )
        names = {
            name for item in statements if not isinstance(item, syntax.ForLoop) for name in list_written_names(item)
        }
        if statement.has_calls:
            return None
        # A measurement into bits leaves them measured, so a condition on them still emits every arm.
        return {
            name for name in names if self._has_assignments or not isinstance(self._symbols.get_symbol(name), Clbits)
        }

    def _bound_body(self, body: list[Statement], unknown: set[str] | None) -> Work:
        total = Work()
        for statement in body:
            self._builder.count_bounded_steps(statement.step_count)
            total = total.add(self._bound_statement(statement, unknown)).add(Work(steps=statement.step_count))
            if can_leave([statement], ("break", "continue")):
                break
        return total

    def _bound_statement(self, statement: Statement, unknown: set[str] | None) -> Work:
        if isinstance(statement, syntax.GateCall):
            gate = self._gates.get(statement.name)
            return Work(gate.factor_count if gate and "pow" not in dict(statement.modifiers) else 0)
        if isinstance(statement, syntax.MeasureStatement | syntax.Reset | syntax.Delay):
            return Work(1)
        if isinstance(statement, syntax.BlockStatement):
            return self._bound_body(statement.body, unknown)
        if isinstance(statement, syntax.SubroutineCall):
            key = id(statement.subroutine)
            if key not in self._subroutine_work:
                self._subroutine_work[key] = Work()
                self._subroutine_work[key] = self._bound_body(statement.subroutine.body, None)
            return self._subroutine_work[key]
        if isinstance(statement, syntax.Branch) and not statement.has_calls:
            condition, body = statement.arms[0]
            value = self._evaluate_known(condition, statement.names, unknown)
            if value is True or isinstance(value, Clbits | Word):
                return self._bound_body(body, unknown)
        if isinstance(statement, syntax.ForLoop) and not (
            statement.values_have_calls or can_leave(statement.body, ("break",))
        ):
            return self._bound_for_loop(statement, unknown)
        return Work()

    def _bound_for_loop(self, loop: syntax.ForLoop, unknown: set[str] | None) -> Work:
        values = self._evaluate_known(loop.values, loop.value_names, unknown)
        count = count_values(values)
        total = Work(iterations=count)
        is_followed = (
            isinstance(values, Span)
            and 0 < count <= _MAX_FOLLOWED_ITERATIONS - self._followed_iterations
            and any(isinstance(statement, syntax.ForLoop) for statement in walk_statements(loop.body))
        )
        if (
            not is_followed
            or unknown is None
            or loop.name in unknown
            or (loop.type and (loop.type.name not in ("int", "uint") or loop.type.width))
        ):
            return total.add(self._bound_body(loop.body, None if unknown is None else unknown | {loop.name}), count)
        assert isinstance(values, Span) and values.start is not None and values.stop is not None
        self._followed_iterations += count
        for value in build_range(values.start, values.step, values.stop):
            self._symbols.scopes.append({loop.name: Variable(INT, 0, value)})
            total = total.add(self._bound_body(loop.body, unknown))
            self._symbols.scopes.pop()
        return total

    def _evaluate_known(self, expression: Expression, names: set[str], unknown: set[str] | None) -> Value:
        """Return the value that `expression` keeps, or None. A value from measured bits only stays such a value."""
        if names and (unknown is None or not names.isdisjoint(unknown)):
            return None
        try:
            value = expression(self._scope)
        except (SourceError, ValueError, ArithmeticError):
            # The statement reports this with its position, if it runs.
            return None
        for symbol in map(self._symbols.get_symbol, names):
            # Bits and arrays can change under another name.
            is_shared = isinstance(symbol.value, list) if isinstance(symbol, Variable) else isinstance(symbol, Clbits)
            if is_shared and (
                self._has_assignments or (isinstance(symbol, Clbits) and not isinstance(value, Clbits | Word))
            ):
                return None
        return value
