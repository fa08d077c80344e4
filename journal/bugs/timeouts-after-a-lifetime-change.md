# A shard's timeouts mixed three pair lifetimes

Found by reading the sweep, while fixing the late pairs of a program that arrives during a `testbed update`.

**How it showed.** After an update from `pair_lifetime_ms` 1000 to 40, a simulated program had 17 of its 700 operations after 20 s and 130 rollbacks.
From 400 to 40 it completed. The random seeds only change the lifetime between 40 and 50 ms, so none showed it.

**Cause.** A leader's `Sweep` has a timeout that includes the devices' lifetime. The state machine moved it by a run's lifetime less that of the testbed's *first* version.
After a decrease of about 0.5 s, every open attempt was overdue at once. After an increase, overdue attempts waited too long for P5. The timeout for reports and
the queries for heralds did not follow a run's lifetime at all.

**Fix.** The sweep subtracts the devices' lifetime and adds each run's own. The leader fetches heralds by the shortest lifetime of its programs.
Logs with one version of the testbed replay as before.

**What remains.** A relay's push and a controller's timeout for its copies still follow the devices' lifetime. They matter only if the leader's queries fail too,
for a program that arrived within about 0.1 s of an increase.

**Tests.** `test_timeouts_of_pairs_follow_a_large_change_of_the_lifetime` and `test_program_that_arrives_while_the_lifetime_rises_has_final_pairs_in_its_own_time`.
