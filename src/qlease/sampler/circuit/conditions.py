"""Evaluate a classical condition for many shots at once."""

import operator
from collections.abc import Sequence
from functools import reduce

from qlease.model.circuit import Condition


def evaluate_condition(condition: Condition, clbits: Sequence[int], all_shots: int = 1) -> int:
    """Return the mask of shots in which `condition` holds.

    Bit s of `clbits[i]` is classical bit i in shot s, and `all_shots` has one bit set for each shot.
    """
    if condition.operator in ("equals", "less"):
        is_equal, is_less = all_shots, 0
        for clbit, value_bit in zip(reversed(condition.clbits), reversed(condition.value_bits), strict=True):
            if value_bit:
                is_less |= is_equal & ~clbits[clbit]
                is_equal &= clbits[clbit]
            else:
                is_equal &= ~clbits[clbit]
        return is_equal if condition.operator == "equals" else is_less
    operands = [evaluate_condition(operand, clbits, all_shots) for operand in condition.operands]
    if condition.operator == "not":
        return all_shots ^ operands[0]
    if condition.operator == "and":
        return reduce(operator.and_, operands, all_shots)
    return reduce(operator.or_ if condition.operator == "or" else operator.xor, operands, 0)
