"""Removes redundancy from Boolean functions of measured bits, by way of a reduced ordered binary decision diagram.

A condition is a tree. An assignment under a guard that reads the same variable repeats the old value in the new one,
so the tree of a repeat-until-success loop would grow exponentially, although its function has a linear form.
"""

from collections.abc import Mapping
from typing import NamedTuple

from qlease.compiler.frame import is_parity
from qlease.compiler.limits import MAX_NESTING
from qlease.compiler.qasm.predicates import (
    Predicate,
    Truth,
    build_constant_predicate,
    combine_truths,
    compare_clbits,
    select_truth,
)
from qlease.model.circuit import Condition
from qlease.model.errors import LimitExceededError

# A function is simplified only if it has more terms than this, in total and for each bit that it reads.
_MIN_SIZE = 64
_MIN_TERMS_PER_BIT = 4
# This bounds the depth of recursion.
_MAX_BIT_COUNT = 256
# The steps on diagrams for each term of a function, and for a whole circuit.
_MAX_TERM_STEPS = 50
_MAX_TOTAL_STEPS = 1_000_000
_FALSE, _TRUE = 0, 1


class Simplifier:
    """`levels` orders the bits. Loops have short forms if that is the order of their measurements."""

    def __init__(self, levels: Mapping[int, int]) -> None:
        self._levels = levels
        self._remaining_steps = _MAX_TOTAL_STEPS

    def simplify_truth(self, truth: Truth) -> Truth:
        """Return an equal function with fewer terms, or `truth` if the remaining steps find none."""
        if isinstance(truth, bool) or truth.size <= _MIN_SIZE or self._remaining_steps <= 0:
            return truth
        result = self._simplify_predicate(truth)
        if isinstance(result, bool):
            return build_constant_predicate(result, max(truth.condition.list_clbits(), key=self._levels.__getitem__))
        return result

    def _simplify_predicate(self, truth: Predicate) -> Truth:
        if is_parity(truth.condition):
            # Only a parity joins the Pauli frame. Any other form would make its gates wait for a coordinator.
            return _flatten_parity(truth.condition)
        clbits = sorted(truth.condition.list_clbits(), key=self._levels.__getitem__)
        if len(clbits) > _MAX_BIT_COUNT or truth.size <= _MIN_TERMS_PER_BIT * len(clbits):
            return truth
        diagram = _Diagram(clbits, min(self._remaining_steps, _MAX_TERM_STEPS * truth.size))
        try:
            result = diagram.build_truth(diagram.add_condition(truth.condition))
        except LimitExceededError:
            result = truth
        self._remaining_steps -= diagram.step_count
        if isinstance(result, bool):
            return result
        # Later operators need the other half of the nesting limit.
        return result if result.size < truth.size and result.depth <= max(truth.depth, MAX_NESTING // 2) else truth


class TautologyChecker:
    """Has its own step budget, so that its checks do not reduce what `Simplifier` can simplify."""

    def __init__(self) -> None:
        self._remaining_steps = _MAX_TOTAL_STEPS

    def is_tautology(self, truth: Truth) -> bool:
        """Return whether the remaining steps prove that `truth` holds for all values of its bits."""
        if isinstance(truth, bool):
            return truth
        clbits = sorted(truth.condition.list_clbits())
        if len(clbits) > _MAX_BIT_COUNT:
            return False
        diagram = _Diagram(clbits, min(self._remaining_steps, _MAX_TERM_STEPS * truth.size))
        try:
            return diagram.add_condition(truth.condition) == _TRUE
        except LimitExceededError:
            return False
        finally:
            self._remaining_steps -= diagram.step_count


def _flatten_parity(condition: Condition) -> Truth:
    """Return the parity as one `xor`, in which no bit occurs twice."""
    clbits: set[int] = set()
    is_inverted, pending = False, [condition]
    while pending:
        term = pending.pop()
        is_inverted ^= term.operator == "not" or (term.operator == "equals" and not term.value_bits[0])
        clbits.symmetric_difference_update(term.clbits)
        pending += term.operands
    return combine_truths("xor", [is_inverted, *(compare_clbits("equals", (clbit,), 1) for clbit in sorted(clbits))])


class _Node(NamedTuple):
    """The function `high` if the bit of `level` is 1, and otherwise `low`. Both are indices of nodes."""

    level: int
    low: int
    high: int


class _Diagram:
    """Equal functions have the same index in `_nodes`. Past `max_steps`, methods raise `LimitExceededError`."""

    def __init__(self, clbits: list[int], max_steps: int) -> None:
        self.step_count = 0
        self._max_steps = max_steps
        self._clbits = clbits
        self._levels = {clbit: level for level, clbit in enumerate(clbits)}
        self._nodes = [_Node(len(clbits), index, index) for index in (_FALSE, _TRUE)]
        self._indices: dict[_Node, int] = {}
        self._selections: dict[tuple[int, int, int], int] = {}
        self._truths: dict[int, Truth] = {_FALSE: False, _TRUE: True}

    def add_condition(self, condition: Condition) -> int:
        """Return the node of `condition`."""
        self._count_step()
        operator = condition.operator
        result = _TRUE if operator in ("equals", "and", "not") else _FALSE
        # For `less`, the most significant bit that differs decides.
        for clbit, value in zip(condition.clbits, condition.value_bits, strict=True):
            differing = _TRUE if operator == "less" and value else _FALSE
            bit = self._add_node(self._levels[clbit], _FALSE, _TRUE)
            result = self._select(bit, result, differing) if value else self._select(bit, differing, result)
        # From the lowest level up, each operand adds only its own nodes.
        for operand in sorted(map(self.add_condition, condition.operands), key=self._get_level, reverse=True):
            if operator == "and":
                result = self._select(operand, result, _FALSE)
            elif operator == "or":
                result = self._select(operand, _TRUE, result)
            else:
                result = self._select(operand, self._select(result, _FALSE, _TRUE), result)
        return result

    def build_truth(self, index: int) -> Truth:
        """Return the tree of a node. A part that all of its undecided paths share occurs once."""
        if index not in self._truths:
            level, low, high = self._nodes[index]
            if (shared := self._find_dominator(index)) is None:
                bit = compare_clbits("equals", (self._clbits[level],), 1)
                self._truths[index] = select_truth(bit, self.build_truth(high), self.build_truth(low))
            else:
                decided, possible = (self._replace_node(index, {shared: value}) for value in (_FALSE, _TRUE))
                undecided = combine_truths("and", [self.build_truth(possible), self.build_truth(shared)])
                self._truths[index] = combine_truths("or", [self.build_truth(decided), undecided])
        return self._truths[index]

    def _find_dominator(self, index: int) -> int | None:
        """Return the first node below `index` that every path passes, unless it ends above that node's level."""
        frontier = {index}
        while frontier:
            self._count_step(len(frontier))
            frontier.remove(first := min(frontier, key=self._get_level))
            frontier.update(child for child in self._nodes[first][1:] if child > _TRUE)
            if len(frontier) == 1:
                return frontier.pop()
        return None

    def _replace_node(self, index: int, replacements: dict[int, int]) -> int:
        """Return the function of `index` with `replacements` for its nodes. This adds the nodes that it visits."""
        if index > _TRUE and index not in replacements:
            level, low, high = self._nodes[index]
            low, high = self._replace_node(low, replacements), self._replace_node(high, replacements)
            replacements[index] = self._add_node(level, low, high)
        return replacements.get(index, index)

    def _select(self, selector: int, if_true: int, if_false: int) -> int:
        if selector <= _TRUE or if_true == if_false:
            return if_true if selector == _TRUE else if_false
        key = (selector, if_true, if_false)
        if key not in self._selections:
            level = min(map(self._get_level, key))
            nodes = [
                self._nodes[index] if self._get_level(index) == level else _Node(level, index, index) for index in key
            ]
            _, lows, highs = zip(*nodes, strict=True)
            self._selections[key] = self._add_node(level, self._select(*lows), self._select(*highs))
        return self._selections[key]

    def _add_node(self, level: int, low: int, high: int) -> int:
        self._count_step()
        if low == high:
            return low
        index = self._indices.setdefault(node := _Node(level, low, high), len(self._nodes))
        if index == len(self._nodes):
            self._nodes.append(node)
        return index

    def _get_level(self, index: int) -> int:
        return self._nodes[index].level

    def _count_step(self, count: int = 1) -> None:
        self.step_count += count
        if self.step_count > self._max_steps:
            raise LimitExceededError(f"the decision diagram takes more than {self._max_steps:,} steps")
