"""Refuses a loop that will exceed a limit before it has done that work.

Whether a loop ends is undecidable, so these are sufficient conditions; the limits still stop every other loop.
"""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.gates.library import GateDefinition
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.dry_run import Loop, count_loop_work
from qlease.compiler.qasm.expressions import Scope
from qlease.compiler.qasm.numbers import FUNCTIONS_BY_SYMBOL
from qlease.compiler.qasm.symbols import SymbolTable, Variable
from qlease.compiler.qasm.syntax import Statement
from qlease.compiler.qasm.values import Duration, Sized, Value, get_type, require_number
from qlease.compiler.qasm.work_bounds import Work, WorkAnalyzer, can_leave, list_written_names, walk_statements
from qlease.model.errors import InvalidInputError, LimitExceededError

_NEGATIONS = {"<": ">=", "<=": ">", ">": "<=", ">=": "<", "==": "!=", "!=": "=="}


class LoopChecker:
    """Each method raises `LimitExceededError` if it finds that the work cannot fit the limits."""

    def __init__(
        self, builder: CircuitBuilder, symbols: SymbolTable, gates: Mapping[str, GateDefinition], scope: Scope
    ) -> None:
        self._builder = builder
        self._symbols = symbols
        self._scope = scope
        self._analyzer = WorkAnalyzer(builder, symbols, gates, scope)

    def check_statement(self, statement: Statement) -> None:
        """Check a statement that is about to run."""
        self._check_work(self._analyzer.bound_statement(statement))

    def check_repetitions(self, loop: syntax.ForLoop | syntax.WhileLoop, count: int) -> None:
        """Check `count` more iterations of `loop`."""
        if not can_leave(loop.body, ("break",)):
            self._check_work(Work().add(self._analyzer.bound_iteration(loop), count))

    def _check_work(self, work: Work) -> None:
        self._builder.check_work(work.iterations, 0)
        check_limit(len(self._builder.rows) + work.operations, limits.MAX_OPERATIONS, "operations after expansion")
        self._builder.check_work(0, work.steps)

    def watch_long_loop(self, loop: Loop, values: Sequence[Value] = ()) -> Iterator[None]:
        """Advance this before each iteration and its condition. `values` are those of a `for` loop."""
        builder, index = self._builder, 0
        last_step_count = builder.get_work()[1] + limits.UNCHECKED_STEPS
        while builder.get_work()[1] < last_step_count:
            yield
            index += 1
        maximum = Work(limits.MAX_OPERATIONS, limits.MAX_LOOP_ITERATIONS, limits.MAX_EXPANSION_STEPS)
        remaining = maximum.add(Work(len(builder.rows), *builder.get_work()), -1)
        read_bits, bound_leaf = self._scope.read_bits, self._analyzer.bound_leaf
        self._check_work(count_loop_work(loop, values[index:], self._symbols, read_bits, bound_leaf, remaining))
        yield from itertools.repeat(None)

    def watch_while_loop(self, loop: syntax.WhileLoop) -> Iterator[None]:
        """Advance this before each iteration whose condition holds."""
        for _ in range(limits.UNCHECKED_ITERATIONS):
            yield
        statements = list(walk_statements(loop.body))
        self._builder.count_bounded_steps(len(statements))
        written = [name for statement in statements for name in list_written_names(statement)]
        symbols = {name: symbol for name in written if (symbol := self._symbols.get_symbol(name)) is not None}
        variables = [
            item for item in symbols.values() if isinstance(item, Variable) and not isinstance(item.value, list)
        ]
        comparisons = self._list_comparisons(loop, written)
        if comparisons is not None:
            yield from self._check_counters(loop, comparisons)
        # Brent's algorithm finds a repeated state.
        is_whole_state = len(variables) == len(symbols) and not loop.has_calls
        period = 1
        while True:
            state = [variable.value for variable in variables]
            for _ in range(period):
                yield
                if is_whole_state and state == [variable.value for variable in variables]:
                    raise _build_endless_error()
            period *= 2

    def _list_comparisons(self, loop: syntax.WhileLoop, written: list[str]) -> list[syntax.Comparison] | None:
        """Return comparisons of counters that keep `loop` running while all hold, or None if it has another exit."""
        if loop.condition_has_calls:
            return None
        comparisons = [] if self._are_constant(loop.condition_names, written) else [loop.counter]
        for statement in loop.body:
            if can_leave([statement], ("break",)):
                if not isinstance(statement, syntax.Branch) or statement.counter is None or statement.has_calls:
                    return None
                first_body, *other_bodies = statement.list_bodies()
                counter = statement.counter
                if can_leave(first_body, ("break",)):
                    if any(can_leave(body, ("break",)) for body in other_bodies):
                        return None
                    counter = counter._replace(symbol=_NEGATIONS[counter.symbol])
                comparisons.append(counter)
        counters = [item for item in comparisons if item and self._has_constant_step(loop, item, written)]
        return counters if len(counters) == len(comparisons) else None

    def _has_constant_step(self, loop: syntax.WhileLoop, comparison: syntax.Comparison, written: list[str]) -> bool:
        """Return whether each iteration adds a constant to the counter of `comparison`, whose bound is constant."""
        name = comparison.name
        updates = [
            item for item in loop.body if isinstance(item, syntax.AssignmentStatement) and item.target.name == name
        ]
        step_names = updates[0].step_names if updates and written.count(name) == 1 else None
        return (
            step_names is not None
            and comparison.symbol != "=="
            and self._is_scalar(name)
            and self._are_constant(step_names | comparison.bound_names, written)
            and not can_leave(loop.body, ("continue",))
        )

    def _check_counters(self, loop: syntax.WhileLoop, comparisons: list[syntax.Comparison]) -> Iterator[None]:
        """Observe the step of each counter, and check the iterations for which all `comparisons` still hold."""
        previous_values = [self._scope.get_value(item.name, loop.position) for item in comparisons]
        yield
        count = math.inf
        for (name, symbol, bound, _), previous in zip(comparisons, previous_values, strict=True):
            values = [previous, self._scope.get_value(name, loop.position), bound(self._scope)]
            durations = [value.seconds for value in values if isinstance(value, Duration)]
            if len(durations) == len(values):
                # In units of their common denominator, durations are integers.
                denominator = math.lcm(*(seconds.denominator for seconds in durations))
                values = [int(seconds * denominator) for seconds in durations]
            if not all(
                type(value) in (int, float) or (isinstance(value, Sized) and value.type.name in ("int", "uint"))
                for value in values
            ):
                return
            count = min(count, _count_iterations(symbol, values[1], *map(require_number, values)))
        if count == math.inf:
            raise _build_endless_error()
        # A `break` can follow the counter's update, and then tests the value of the next iteration.
        count = max(0, int(count) - 1)
        self._builder.check_work(count, 0)
        self._check_work(Work().add(self._analyzer.bound_iteration(loop, is_complete=True), count))

    def _are_constant(self, names: set[str], written: list[str]) -> bool:
        # Bits have aliases, and a subroutine can change an array.
        return names.isdisjoint(written) and all(map(self._is_scalar, names))

    def _is_scalar(self, name: str) -> bool:
        symbol = self._symbols.get_symbol(name)
        return symbol is None or (isinstance(symbol, Variable) and not isinstance(symbol.value, list))


def _count_iterations(symbol: str, counter: Value, previous: float, current: float, bound: float) -> float:
    """Return a lower bound on the iterations for which `counter symbol bound` still holds."""
    step = current - previous
    if not FUNCTIONS_BY_SYMBOL[symbol](current, bound):
        return 0
    if isinstance(step, float):
        # Rounding changes the step, so only the direction and the order of magnitude are certain.
        is_approaching = step != 0 and (step > 0) == (bound > current if symbol == "!=" else symbol[0] == "<")
        return (bound - current) / step / 2 if is_approaching else math.inf if step else 0
    if symbol == "!=":
        is_approaching = step != 0 and (bound - current) % step == 0 and (bound > current) == (step > 0)
    else:
        is_approaching = step != 0 and (step > 0) == (symbol[0] == "<")
    count = (bound - current) // step if is_approaching else math.inf
    name, width = get_type(counter)
    if width and step:
        # The count holds only until the counter wraps around.
        minimum = -(1 << width >> 1) if name == "int" else 0
        count = min(count, ((minimum + (1 << width) - 1 if step > 0 else minimum) - current) // step)
    return count


def _build_endless_error() -> InvalidInputError:
    return LimitExceededError(
        f"the loop never ends, so it exceeds the limit of {limits.MAX_LOOP_ITERATIONS:,} loop iterations"
    )
