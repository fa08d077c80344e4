"""Boolean functions of measured bits, with their size tracked so that no source can build a huge one."""

from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

from qlease.compiler import limits
from qlease.compiler.limits import check_limit, check_nesting
from qlease.model.circuit import Condition


class Predicate(NamedTuple):
    """A `Condition` with its number of terms and its depth. `constant` is its value if simplification has found one."""

    condition: Condition
    size: int
    depth: int = 0
    constant: bool | None = None


# A truth value is a `bool` when it is known at compile time.
Truth = Predicate | bool


def compare_clbits(operator: Literal["equals", "less"], clbits: Sequence[int], value: int) -> Predicate:
    """Compare the unsigned integer in `clbits` with `value`, which may be out of its range."""
    check_limit(len(clbits), limits.MAX_CONDITION_TERMS, "terms in a condition")
    if value < 0 or value >> len(clbits):
        # The operations stay in the circuit, under a condition that is constant.
        never = compare_clbits("less", clbits, 0)
        return _build_node("not", [never]) if operator == "less" and value > 0 else never
    value_bits = tuple(value >> index & 1 for index in range(len(clbits)))
    return Predicate(Condition(operator, tuple(clbits), value_bits), len(clbits))


def build_constant_predicate(value: bool, clbit: int) -> Predicate:
    """Return `value` as a parity of `clbit`. Unlike a `bool`, it keeps the operations that it skips in the circuit."""
    terms = [compare_clbits("equals", (clbit,), bit) for bit in (0, value)]
    return _build_node("xor", terms)._replace(constant=value)


def is_known_false(truth: Truth) -> bool:
    """Return whether `truth` is False, or a predicate that simplification has found to be False."""
    return (truth if isinstance(truth, bool) else truth.constant) is False


def negate_truth(truth: Truth) -> Truth:
    """Return the complement of `truth`."""
    if isinstance(truth, bool):
        return not truth
    condition = truth.condition
    if truth.constant is not None:
        return build_constant_predicate(not truth.constant, min(condition.list_clbits()))
    if condition.operator == "not":
        return Predicate(condition.operands[0], truth.size - 1, truth.depth - 1)
    if condition.operator == "equals" and len(condition.clbits) == 1:
        return compare_clbits("equals", condition.clbits, 1 - condition.value_bits[0])
    return _build_node("not", [truth])


def combine_truths(operator: Literal["and", "or", "xor"], truths: Iterable[Truth]) -> Truth:
    """Return the conjunction, disjunction or parity of `truths`."""
    predicates: list[Predicate] = []
    constants: list[bool] = []
    constant_clbit = None
    for truth in truths:
        if isinstance(truth, bool):
            constants.append(truth)
        elif truth.constant is not None:
            constants.append(truth.constant)
            constant_clbit = min(truth.condition.list_clbits())
        else:
            predicates.append(truth)
    constant = all(constants) if operator == "and" else any(constants) if operator == "or" else sum(constants) % 2 == 1
    if not predicates or (operator, constant) in (("and", False), ("or", True)):
        return constant if constant_clbit is None else build_constant_predicate(constant, constant_clbit)
    result = predicates[0] if len(predicates) == 1 else _build_node(operator, predicates)
    return negate_truth(result) if operator == "xor" and constant else result


def select_truth(selector: Truth, if_true: Truth, if_false: Truth) -> Truth:
    """Return `if_true` in the shots in which `selector` holds, and `if_false` in the others."""
    if if_true == if_false:
        return if_true
    arms = ((selector, if_true), (negate_truth(selector), if_false))
    return combine_truths("or", [combine_truths("and", arm) for arm in arms])


def _build_node(operator: Literal["not", "and", "or", "xor"], predicates: list[Predicate]) -> Predicate:
    size = 1 + sum(predicate.size for predicate in predicates)
    check_limit(size, limits.MAX_CONDITION_TERMS, "terms in a condition")
    operands: list[Condition] = []
    depth = 0
    for condition, _, operand_depth, _ in predicates:
        is_merged = condition.operator == operator != "not"
        operands += condition.operands if is_merged else (condition,)
        depth = max(depth, operand_depth + (not is_merged))
    check_nesting(depth, "operators in a condition")
    return Predicate(Condition(operator, operands=tuple(operands)), size, depth)
