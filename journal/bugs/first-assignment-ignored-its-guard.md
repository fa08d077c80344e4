# A variable's first assignment ignored its condition

**Found by** an independent model, testing answers. After `bool b; if (c) b = true;`, `b` was true in every shot.

**Cause.** Without an old value to select, the compiler stored the new one unconditionally.

**Fix.** When the arm ends, the value becomes 0 in the other shots, like a `bit`. A float, a duration or a swept value cannot depend on a measurement, so a later read is refused.
Selecting at the assignment would have refused valid programs that use the value as an index or an angle within the arm.

**Cost.** After the arm, such a value cannot be an index or an angle, even under the same condition.

**Tests.** The last two of `tests/compiler/test_stored_guards.py`.
