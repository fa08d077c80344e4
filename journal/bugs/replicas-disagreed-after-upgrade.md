# Replicas disagreed on two times after an upgrade

`executed_at` was found in [a review](../independent-review.md), and `physical_time_s` by an independent model, testing the operator's tools.

**How it showed.** A program from 0.3.0 or earlier had `physical_time_s` null on one replica and 0.06 on another. After an upgrade through 0.4.0, `executed_at` of its local
results differed too.

**Cause.** A replica that replays an old log computes fields that the old release lacked. One whose snapshot covers the program cannot.

**Fix.** Reads give what every replica can know, so rows that are already stored need no rewriting. A program of format 1 or 2 has no `physical_time_s`. Its local results are
executed at their finish time in every page whose times are whole microseconds. That spares the results that such a program added after the upgrade, which have nanoseconds.

**Cost.** Those values change once for clients that had read them from a replaying replica. A page of an old program is unpacked once more per read.

**Test.** `test_every_ledger_replica_replays_to_the_programs_that_were_served` compares a replica without a snapshot with two that have one.
