# Unsigned values were refused as possibly negative

**Found by** an independent model, testing recent fixes. A `uint` count of 6 measured bits was refused, and so was `uint k; if (c) k = 5; else k = 7; k -= 1;`. No release has these bugs.

**Cause.** The sign checks did not recognize a predicate that had simplified to False. And a bit that every arm initialized to 1 remained a function of the conditions.

**Fix.** All sign checks use `can_be_negative`, which reads constant predicates. In a variable that is first assigned under a condition, a bit becomes a constant once a decision diagram shows that all shots have set it.

**Cost.** At most 1,000,000 more diagram steps per circuit.

**Tests.** `test_count_of_measured_bits_is_not_negative` and `test_bit_that_every_arm_initializes_to_one_is_a_constant` in `tests/compiler/test_stored_guards.py`.
