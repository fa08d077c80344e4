"""Unrolls the loops whose `while` condition, `break` or `continue` depends on measured bits.

Such a loop has a *mask*: the truth of the shots that still run its statements. Operations and assignments to `bit`
variables are conditioned on it. Other variables hold their values for those shots only, so a counter stays a
compile-time constant. Their values in the shots that leave are saved, and merged where those shots rejoin.
"""

import itertools
from dataclasses import dataclass, field

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.qasm import syntax
from qlease.compiler.qasm.guards import GuardStack
from qlease.compiler.qasm.predicates import Truth, combine_truths, negate_truth
from qlease.compiler.qasm.symbols import SymbolTable, Variable
from qlease.compiler.qasm.values import Clbits, Value
from qlease.compiler.qasm.variables import Variables
from qlease.compiler.qasm.work_bounds import list_written_names, walk_statements
from qlease.model.errors import InvalidInputError, LimitExceededError

# The limits on the values of `CircuitBuilder.get_usage`.
_USAGE_LIMITS = (
    (limits.MAX_OPERATIONS, "operations after expansion"),
    (limits.MAX_CLASSICAL_DEPENDENCIES, "classical bits read by conditions"),
    (limits.MAX_LOOP_ITERATIONS, "loop iterations"),
    (limits.MAX_EXPANSION_STEPS, "expansion steps"),
)
# The first iteration can have a setup that the others lack, so the usage is projected from this many.
_MIN_OBSERVED_ITERATIONS = 2


@dataclass(slots=True)
class LoopState:
    """One run of `loop`. `active` holds in the shots that have not left it, and `mask` in those of this iteration.

    `exit_values` and `continue_values` have the values of `variables` in the shots that left the loop or iteration.
    """

    loop: syntax.ForLoop | syntax.WhileLoop
    guard_depth: int
    scope_depth: int
    first_row: int
    value_count: int | None
    iteration_count: int = 0
    active: Truth = True
    mask: Truth = True
    has_break: bool = False
    variables: list[Variable] | None = None
    exit_values: list[Value] | None = None
    continue_values: list[Value] | None = None
    usages: list[tuple[int, ...]] = field(default_factory=list)

    @property
    def is_measured(self) -> bool:
        """Whether the number of iterations depends on measured bits."""
        return self.exit_values is not None


class MeasuredLoops:
    """Tracks every running loop. `exhausted` holds in the shots in which `max_iterations` has stopped one."""

    def __init__(
        self,
        builder: CircuitBuilder,
        symbols: SymbolTable,
        guards: GuardStack,
        variables: Variables,
        max_iterations: int | None,
    ) -> None:
        self.exhausted: Truth = False
        self._builder = builder
        self._symbols = symbols
        self._guards = guards
        self._variables = variables
        self._max_iterations = max_iterations
        self._states: list[LoopState] = []

    def enter_loop(self, loop: syntax.ForLoop | syntax.WhileLoop, value_count: int | None = None) -> LoopState:
        """`value_count` is the number of values of a `for` loop."""
        state = LoopState(loop, len(self._guards), len(self._symbols.scopes), len(self._builder.rows), value_count)
        self._states.append(state)
        return state

    def exit_loop(self, jump: str | None) -> str | None:
        """End the innermost loop, whose last iteration ended with `jump`. Return the jump that leaves its block."""
        state = self._states.pop()
        if state.variables is not None:
            if jump == "return" and state.mask is not True:
                raise InvalidInputError("'return' under a condition on measured bits is not supported")
            if state.exit_values is not None:
                self._restore_values(state, state.active, state.exit_values)
            self._guards.remove_mask(len(self._states))
            # The first iterations ran before anything showed that measured bits control the loop.
            self._builder.loop_rows.append(slice(state.first_row, len(self._builder.rows)))
        return jump if jump == "return" else None

    def apply_condition(self, state: LoopState, truth: Truth) -> None:
        """Let the shots in which the `while` condition `truth` is false leave the loop."""
        self._add_exit(state, negate_truth(truth))
        # The bits of a shot that has left no longer change, so a condition on nothing else stays false.
        is_latched = not state.has_break and self._reads_only_bits(state.loop)
        state.active = self._pin_truth(truth if is_latched else combine_truths("and", [state.active, truth]))
        self._set_mask(state, state.active)

    def apply_jump(self, keyword: str) -> str:
        """Let the shots that reach `break` or `continue` leave. Return the jump for the statements around it."""
        state = self._states[-1]
        is_guarded = len(self._guards) > state.guard_depth
        if not is_guarded and (keyword == "continue" or state.continue_values is None):
            return keyword
        truth = self._guards.get_truth(state.guard_depth)
        leaving = combine_truths("and", [state.mask, truth])
        if keyword == "break":
            self._add_exit(state, truth)
            state.has_break = True
        else:
            state.continue_values = self._save_values(state, leaving, state.continue_values)
        mask = self._pin_truth(combine_truths("and", [state.mask, negate_truth(truth)]))
        if state.continue_values is None:
            state.active = mask
        elif keyword == "break":
            state.active = self._pin_truth(combine_truths("and", [state.active, negate_truth(leaving)]))
        self._set_mask(state, mask)
        # Without a guard, the shots that reached `continue` earlier still need the next iteration.
        return "continue"

    def finish_iteration(self, state: LoopState) -> None:
        """Let the shots that reached `continue` rejoin."""
        if state.continue_values is not None:
            self._restore_values(state, state.mask, state.continue_values)
            state.continue_values = None
            self._set_mask(state, state.active)

    def check_bound(self, state: LoopState) -> bool:
        """Return whether `max_iterations` allows another iteration of a measured loop. If not, record its shots."""
        if self._max_iterations is not None and state.iteration_count >= self._max_iterations:
            self.exhausted = self._pin_truth(combine_truths("or", [self.exhausted, self._guards.get_condition()]))
            return False
        if len(state.usages) <= _MIN_OBSERVED_ITERATIONS:
            state.usages.append(self._builder.get_usage())
            if len(state.usages) > _MIN_OBSERVED_ITERATIONS:
                self._check_projected_usage(state)
        return True

    def _check_projected_usage(self, state: LoopState) -> None:
        """Refuse a bound if the remaining iterations exceed a limit, each with the least usage observed so far."""
        count = self._count_remaining_iterations(state)
        for outer in self._states[:-1]:
            # The current iteration of `outer` is included in its `iteration_count`.
            count *= self._count_remaining_iterations(outer) + 1 if outer.is_measured else 1
        for (limit, description), values in zip(_USAGE_LIMITS, zip(*state.usages, strict=True), strict=True):
            increment = min(after - before for before, after in itertools.pairwise(values))
            if values[-1] + count * increment > limit:
                raise LimitExceededError(
                    f"{count:,} further iterations exceed the limit of {limit:,} {description}; "
                    "set a lower `max_iterations`"
                )

    def _count_remaining_iterations(self, state: LoopState) -> int:
        bounds = (bound for bound in (self._max_iterations, state.value_count) if bound is not None)
        return max(min(bounds) - state.iteration_count, 0)

    def _add_exit(self, state: LoopState, truth: Truth) -> None:
        if self._max_iterations is None and state.value_count is None:
            raise InvalidInputError(
                "a 'while' loop on measured bits needs a bound; set the submission field `max_iterations`"
            )
        state.exit_values = self._save_values(state, combine_truths("and", [state.mask, truth]), state.exit_values)

    def _reads_only_bits(self, loop: syntax.ForLoop | syntax.WhileLoop) -> bool:
        assert isinstance(loop, syntax.WhileLoop)
        symbols = map(self._symbols.get_symbol, loop.condition_names)
        return not loop.condition_has_calls and all(isinstance(symbol, Clbits) for symbol in symbols)

    def _set_mask(self, state: LoopState, mask: Truth) -> None:
        state.mask = mask
        self._guards.set_mask(len(self._states) - 1, mask)

    def _pin_truth(self, truth: Truth) -> Truth:
        return self._variables.bits.pin_truths([truth], is_loop_state=True)[0]

    def _save_values(self, state: LoopState, leaving: Truth, saved: list[Value] | None) -> list[Value]:
        """Return `saved` with the current values in the `leaving` shots."""
        if state.variables is None:
            state.variables = self._list_written_variables(state)
        if saved is None:
            return [self._variables.copy_value(variable.value) for variable in state.variables]
        return [
            self._variables.merge_values(variable.type, leaving, variable.value, value)
            for variable, value in zip(state.variables, saved, strict=True)
        ]

    def _restore_values(self, state: LoopState, remaining: Truth, saved: list[Value]) -> None:
        """Give the variables their `saved` values in all but the `remaining` shots."""
        for variable, value in zip(state.variables or (), saved, strict=True):
            merged = self._variables.merge_values(variable.type, remaining, variable.value, value)
            variable.value = _replace_elements(variable.value, merged)

    def _list_written_variables(self, state: LoopState) -> list[Variable]:
        """Return the variables from outside the loop that it may assign. A subroutine may assign any array."""
        statements = list(walk_statements(state.loop.body))
        names = {name for statement in statements for name in list_written_names(statement)}
        scopes = self._symbols.scopes[: state.scope_depth]
        self._builder.count_bounded_steps(len(statements) + sum(map(len, scopes)))
        return [
            symbol
            for scope in scopes
            for name, symbol in scope.items()
            if isinstance(symbol, Variable)
            and not symbol.is_constant
            and (name in names or (state.loop.has_calls and isinstance(symbol.value, list)))
        ]


def _replace_elements(old: Value, new: Value) -> Value:
    """Return `new`. An array is changed in place, because subroutines share it."""
    if not (isinstance(old, list) and isinstance(new, list)):
        return new
    old[:] = map(_replace_elements, old, new)
    return old
