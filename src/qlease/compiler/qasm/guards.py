"""The conditions of the enclosing `if` statements, and the masks of the enclosing loops."""

from collections.abc import Callable
from dataclasses import dataclass, field

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.qasm.predicates import Truth, combine_truths, negate_truth

# Expansion steps per term each time that a condition is rebuilt.
_TERM_STEPS = 4


@dataclass(slots=True)
class Guard:
    """`truth` holds in the shots that run an arm. Nothing reads it after the statement `last_reader`."""

    truth: Truth
    last_reader: object = None
    exit_callbacks: list[Callable[[], None]] = field(default_factory=list)


class GuardStack:
    """Keeps the builder's condition equal to the conjunction of the guards and the masks."""

    def __init__(self, builder: CircuitBuilder) -> None:
        self._builder = builder
        self._guards: list[Guard] = []
        # By the nesting level of a loop, the shots that still run it. The bits of these truths are pinned.
        self.masks: dict[int, Truth] = {}

    def __len__(self) -> int:
        return len(self._guards)

    def get_truth(self, depth: int = 0) -> Truth:
        """Return the conjunction of every guard but the first `depth`."""
        return combine_truths("and", [guard.truth for guard in self._guards[depth:]])

    def get_condition(self) -> Truth:
        """Return the conjunction of all guards and masks."""
        return combine_truths("and", [*self.masks.values(), *(guard.truth for guard in self._guards)])

    def set_mask(self, level: int, truth: Truth) -> None:
        self.masks[level] = truth
        self._set_condition()

    def remove_mask(self, level: int) -> None:
        del self.masks[level]
        self._set_condition()

    def list_guards(self, depth: int) -> list[Guard]:
        """Return every guard but the first `depth`."""
        return self._guards[depth:]

    def push(self, guard: Guard) -> None:
        self._guards.append(guard)
        self._set_condition()

    def negate_innermost(self) -> None:
        """Enter the `else` arm of the innermost guard."""
        self.push(Guard(negate_truth(self._pop_guard().truth)))

    def truncate(self, depth: int) -> None:
        """Remove every guard but the first `depth`."""
        while len(self._guards) > depth:
            self._pop_guard()
        self._set_condition()

    def _pop_guard(self) -> Guard:
        guard = self._guards.pop()
        for callback in guard.exit_callbacks:
            callback()
        return guard

    def is_tested(self, clbit: int, finished_statement: object) -> bool:
        """Return whether a guard tests `clbit` after `finished_statement`."""
        return any(
            (finished_statement is None or guard.last_reader is not finished_statement) and self._reads(guard, clbit)
            for guard in self._guards
        )

    def _reads(self, guard: Guard, clbit: int) -> bool:
        if isinstance(guard.truth, bool):
            return False
        self._builder.count_steps(_TERM_STEPS * guard.truth.size)
        return clbit in guard.truth.condition.list_clbits()

    def _set_condition(self) -> None:
        truth = self.get_condition()
        if isinstance(truth, bool):
            self._builder.set_condition(None)
        else:
            self._builder.count_steps(_TERM_STEPS * truth.size)
            self._builder.set_condition(truth.condition)
