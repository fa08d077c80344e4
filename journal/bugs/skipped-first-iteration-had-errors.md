# A skipped first iteration kept its one-qubit gate errors

Found by a model that tested the clients.

**Symptom.** In `if (flag) { while (retry) {...} }` with `flag` always 0 and a gate error of 0.05, an untouched qubit flipped in 5% of the shots.

**Cause.** A condition was marked as part of a loop on measured bits only once that loop had a mask. In its first iterations, nothing has yet shown that measured bits control it.

**Fix.** When such a loop ends, all of its rows are marked. This replaces the test of the masks.

**Test.** `test_skipped_first_iteration_adds_no_error_unlike_a_plain_condition` in `tests/sampler/test_loops.py`.
