# The audit of a running cluster passed a corrupt log

Found by an independent model, testing the operator's tools. One flipped bit in a follower's log gave status 0 and one unreadable replica.

**Cause.** The audit took any inconsistency of a running replica for a transfer.

**Fix.** Only the transfer's marker, seen before or after the read, excuses an inconsistency.

**Cost.** None.

**Test.** `test_corrupt_log_of_a_running_replica_is_reported` in `tests/verify/test_replica_audit.py`.
