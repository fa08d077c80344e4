# A condition that simplified to a constant dropped its operations

**Found by** a model that read the simplifier. A skipped `delay` of twice T1 left an excited qubit at P(1) = 0.135, as documented. With a few more
rounds of the loop that computed its condition, P(1) was 1.

**Cause.** A stored value of over 64 terms is simplified. If it was constant, it became a compile-time Boolean, so `if` omitted an arm with its time, pairs and errors.
No release has this bug.

**Fix.** Such a value stays a condition: a constant parity of one of its bits. Operators fold it like a Boolean, but their constant results stay conditions too.

**Cost.** It cannot decide a `while`, an angle or an index, like its shorter forms. The longest accepted repeat-until-success loops are unchanged.
A simplified condition still waits only for the bits that remain in it; `docs/sampling.md` now says so.

**Test.** `test_skipped_operations_keep_their_time_and_pair_whatever_the_size_of_the_condition` in `tests/sampler/test_equivalence.py`.
