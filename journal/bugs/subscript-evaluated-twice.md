# A compound assignment evaluated its subscript twice

**Found by** an independent model, testing answers. `a[f(q)] += 1` applied the gates of `f` twice, and could read one element and write another.

**Cause.** The statement ran as `a[f(q)] = a[f(q)] + 1`.

**Fix.** The subscripts are evaluated once, after the right side, for both the read and the write.

**Test.** `test_compound_assignment_evaluates_its_subscript_once` in `tests/compiler/test_documented_input.py`.
