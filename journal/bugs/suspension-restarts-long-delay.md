# A suspension restarted a long delay, and made an admitted deadline late

Found by an independent model, testing preemption.

**Symptom.** A program had 70 delays of 1 s on one qubit, one of 70 s on another, and `deadline_s = 95`. Another user's program of 1 ms suspended it after 33 s, and it took 103 s.

**Cause.** The shard read the remaining critical path at the rank `committed_count`, as if operations committed in the order of their ranks. That skipped the uncommitted long delay.

**Fix.** The graph of a program with a deadline lists its operations by rank, and the shard reports the path from the first uncommitted one. The program now takes 70 s,
and the other is refused with 429, because it would wait beyond `max_backlog_s`. The priority on links still follows the count, since it discards no work.

**Cost.** 4 bytes for each operation of such a circuit in ledger format 5, and one scan of its states by each leader. A program that an earlier release accepted keeps the old measure.

**Tests.** `test_suspension_allows_for_a_long_delay_that_other_operations_have_overtaken` and `tests/ledger/test_progress.py`.

**Still open.** Another independent model showed a cost of this fix: a running delay counts as if it had to restart, so the deadline becomes urgent, and a program of 0.1 s waited 28.5 s for its idle link.
The fix stays, because a missed deadline is worse. Deadlines were also still missed, by 6.2 and 1.7 s, with a link much faster than the default and with overlapping executions,
because a share of the nominal path is applied to the placement's estimate. The first two cases are expected failures in `tests/verify/test_deadlines.py`.

**Later.** A deadline whose remote operations have all committed now conflicts with nobody on its links, which fixes the reported case. With one more gate after the delay, the other program still waits.
A general fix needs the elapsed time of every running delay, since any chain on the frontier can be the longest. `test_deadline_in_a_long_delay_leaves_its_idle_link_to_others` has both cases.
