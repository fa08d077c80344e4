# A congested network made leaders resign for a slow disk

Found by repeating the case of [bulk data on a slow link](bulk-data-elections.md), which had passed earlier.

**Symptom.** Five coordinators shared 100 Mbit/s while they stored three outputs of 12 MB. Ten of 12 runs had 1 to 7 elections in 40 s, each logged as a wait for a slow disk.

**Cause.** TCP shares such a link unequally, so one follower stored an entry 300 ms before the others. A follower whose appends were late probed its peers, and they reported it as a voter that does not reach the leader.
The leader concluded that the first follower had a better majority. A busy disk on the test machine was a wrong guess: its writes took 1 ms.

**Fix.** A leader that has stored the entry counts only voters that have stopped answering it. Whether a leader's link is slow remains the followers' decision.

**Cost.** If one follower's link is slow and the rest of a majority has slow disks, the leader now stays.

**Test.** `test_connections_that_congestion_delays_unequally_cause_no_election` in `tests/consensus/test_slow_links.py`. On real processes, 12 of 12 runs had no election.
