# An input that was a variable's first value under a condition became 0

**Found by** an independent model, testing recent fixes. After `int n; if (c) n = a; else n = 2;`, `n` was 0 instead of the input `a`. No release has this bug.

**Cause.** At the end of the arm, an input's value was removed, so the next assignment counted as the first and gave the other shots 0.

**Fix.** A value that is equal at all points is treated as a constant. Any other becomes an `UnresolvedSwept`, whose use or partial overwrite is refused.
Refusing at the end of the arm would have refused sweeps that use the variable only within it.

**Cost.** None measured.

**Test.** `test_input_as_first_value_under_a_guard_is_kept_unless_it_varies` in `tests/compiler/test_stored_guards.py`.
