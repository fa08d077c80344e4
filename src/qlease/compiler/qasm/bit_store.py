"""The current values of a program's `bit` variables.

Processors only measure bits and test them. So an assignment emits nothing: it records a Boolean function of measured
bits, which later conditions use and the sampler evaluates at the end. A measured bit that such a function reads is
pinned, and a further measurement into its variable goes to a new scratch bit. So does one into a bit that a guard
still tests. The new bit gets the previous value in the shots that skip the measurement.

In a loop on measured bits or a running count, such functions would grow with each iteration. A large one is therefore
stored in a scratch bit, by a measurement that every shot skips.
"""

from collections.abc import Iterable, Sequence
from typing import cast

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.frame import is_parity
from qlease.compiler.limits import MAX_CONDITION_TERMS
from qlease.compiler.qasm import words
from qlease.compiler.qasm.guards import GuardStack
from qlease.compiler.qasm.predicates import Predicate, Truth, build_constant_predicate, compare_clbits, select_truth
from qlease.compiler.qasm.simplification import Simplifier
from qlease.compiler.qasm.values import Clbits, Value, Word, get_type
from qlease.model.circuit import Condition, Gate
from qlease.sampler.circuit.conditions import evaluate_condition

# Expansion steps per term of a stored value.
_TERM_STEPS = 4
# In a loop on measured bits, a function with more terms is stored in a bit.
_MAX_LOOP_TERMS = 16
# A store delays a qubit, so other variables are stored only once one is a few additions below the limit on terms.
_MAX_VARIABLE_TERMS = MAX_CONDITION_TERMS // 10


class BitStore:
    """A variable's bit is named by the classical bit that it got when declared. `version` counts the changes.

    Unless `can_store`, no function is stored in a bit.
    """

    def __init__(self, builder: CircuitBuilder, guards: GuardStack) -> None:
        self.version = 0
        self.can_store = True
        self._builder = builder
        self._guards = guards
        self._max_terms = _MAX_VARIABLE_TERMS
        self._assigned: dict[int, Truth] = {}
        self._relocated: dict[int, int] = {}
        # The pinned bits, each with its index in the order of pinning.
        self._pinned: dict[int, int] = {}
        self._simplifier = Simplifier(self._pinned)

    def is_plain(self, clbit: int) -> bool:
        """Return whether a measurement into `clbit` needs nothing but the operation."""
        return not (clbit in self._assigned or clbit in self._relocated or clbit in self._pinned)

    def read_bits(self, clbits: Clbits) -> Value:
        """Return the value of a variable, in terms of measured bits."""
        if not (self._assigned or self._relocated):
            return clbits
        self._builder.count_steps(len(clbits.indices))
        if self._assigned.keys().isdisjoint(clbits.indices):
            return Clbits([self._relocated.get(clbit, clbit) for clbit in clbits.indices], clbits.is_register)
        return words.build_word(get_type(clbits), list(map(self._read_bit, clbits.indices)))

    def pin_value(self, value: Clbits | Word) -> Value:
        """Keep the measured bits that `value` reads from being overwritten, and return it as a function of them."""
        if isinstance(value, Word):
            return words.build_word(value.type, list(map(self._bound_variable_bit, self.pin_truths(value.bits))))
        self._pin_clbits(value.indices)
        return Word(get_type(value), words.list_bits(value))

    def assign_bits(self, clbits: Sequence[int], truths: Sequence[Truth]) -> None:
        """Give `clbits` new values in the shots in which the guards hold."""
        guard = self._guards.get_condition()
        selected = [
            select_truth(guard, truth, self._read_bit(clbit)) for clbit, truth in zip(clbits, truths, strict=True)
        ]
        self._assigned.update(zip(clbits, self.pin_truths(selected), strict=True))
        self.version += 1

    def measure_qubit(self, qubit: int, clbit: int, finished_statement: object) -> None:
        """Measure `qubit` into `clbit`. `finished_statement` is the statement that ends with this measurement."""
        location = self._relocated.get(clbit, clbit)
        is_conditional = self._builder.condition is not None
        is_kept = location in self._pinned or (is_conditional and clbit in self._assigned)
        if is_kept or self._guards.is_tested(location, finished_statement):
            previous = self._read_bit(clbit) if is_conditional else False
            self._count_terms(previous)
            location = self._relocated[clbit] = self._builder.add_scratch_bits(1)[0]
            self._builder.add_measurement(qubit, location, None if previous is False else convert_truth(previous))
            self.version += 1
        else:
            self._builder.add(Gate.MEASURE, qubit, location)
        self._assigned.pop(clbit, None)

    def compute_final_bits(self) -> dict[int, Condition]:
        """Return the value of each bit of a register that is not simply what was measured into it."""
        changed = (clbit for clbit in {*self._assigned, *self._relocated} if clbit < self._builder.clbit_count)
        return {clbit: convert_truth(self._read_bit(clbit)) for clbit in changed}

    def _read_bit(self, clbit: int) -> Truth:
        truth = self._assigned.get(clbit)
        return compare_clbits("equals", (self._relocated.get(clbit, clbit),), 1) if truth is None else truth

    def pin_truths(self, truths: Sequence[Truth], is_loop_state: bool = False) -> list[Truth]:
        """Pin the bits that `truths` read, and return them simplified. `is_loop_state` bounds their size."""
        for truth in truths:
            self._count_terms(truth)
            if not isinstance(truth, bool):
                self._pin_clbits(sorted(truth.condition.list_clbits()))
        simplified = list(map(self._simplifier.simplify_truth, truths))
        if not ((is_loop_state or self._guards.masks) and self.can_store):
            return simplified
        return [
            truth if isinstance(truth, bool) or truth.size <= _MAX_LOOP_TERMS else self._store_predicate(truth)
            for truth in simplified
        ]

    def _bound_variable_bit(self, truth: Truth) -> Truth:
        # A parity grows only linearly, and a stored one could not join the Pauli frame.
        if isinstance(truth, bool) or truth.size <= self._max_terms or not self.can_store or is_parity(truth.condition):
            return truth
        self._max_terms = _MAX_LOOP_TERMS
        return self._store_predicate(truth)

    def _store_predicate(self, predicate: Predicate) -> Truth:
        clbit = self._builder.add_store(predicate.condition)
        if clbit is None:
            # Nothing has been measured, so every bit is still 0.
            clbits = predicate.condition.list_clbits()
            value = evaluate_condition(predicate.condition, cast(Sequence[int], dict.fromkeys(clbits, 0)))
            return build_constant_predicate(bool(value), min(clbits))
        self._pin_clbits((clbit,))
        return compare_clbits("equals", (clbit,), 1)

    def _count_terms(self, truth: Truth) -> None:
        self._builder.count_steps(_TERM_STEPS * (1 if isinstance(truth, bool) else truth.size))

    def _pin_clbits(self, clbits: Iterable[int]) -> None:
        count = len(self._pinned)
        for clbit in clbits:
            self._pinned.setdefault(clbit, len(self._pinned))
        self.version += len(self._pinned) > count


def convert_truth(truth: Truth) -> Condition:
    """Return `truth` as a condition, which reads no bit if it is a `bool`."""
    return Condition("and" if truth else "or") if isinstance(truth, bool) else truth.condition
