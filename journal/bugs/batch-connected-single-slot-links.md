# A batch on single communication qubits needed a deadline of three times its duration

**Found** as the cost of [the bound for blocked slots](deadline-ignored-blocked-slots.md). On a 2 x 4 grid, a batch of 5.0 s needed a deadline of 16.6 s.

**Cause.** The first four plans used disjoint links. Further plans added no slot, but connected those links, which then counted as one.

**Fix.** `BatchPlanner` drops the plans from the first connecting one on, if the deadline schedule then gives a lower bound. The bound itself is unchanged.
That batch now takes 4.1 s and needs 7.7 s. Of 211 random batches on such testbeds, 30 were admitted with a tighter deadline and none was late.
One needed 10% more, and three that followed a now tighter batch were refused.

**Failed attempt.** Always stopping at a connecting plan made 21 of them worse.

**Remains.** The bound is as loose as before where the first plans are not disjoint.

**Test.** `test_batch_on_single_slots_is_admitted_with_twice_its_duration` in `tests/verify/test_batch_deadlines.py`.
