# Followers did not notice a leader whose every step was slow

**Found by** a model, when a change to the timing of reports failed an existing test.

**Symptom.** A leader that stalled for 200 ms at a time, within its grace, was never replaced.

**Cause.** A follower starts a survey if it finds the leader silent for an election timeout. But it set no timer for that, and depended on waking for another reason during the silence.

**Fix.** The health monitor returns that time as its deadline.

**Test.** `test_starved_leader_is_replaced_before_pairs_are_late` in `tests/verify/test_successive_leaders.py`.
