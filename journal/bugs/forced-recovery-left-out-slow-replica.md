# A forced recovery left out another host's slow replica

Found by a model that read why `test_forced_recovery_does_not_abandon_a_replica_that_waits_for_a_dead_host[upgrade]` depends on the load.

**Cause.** Its two recorded failures came from a wait of 10 s for a starting replica, which [is 120 s since](forced-recovery-skipped-starting-replica.md). But that wait covers only the command's own host.
Another host's replica was left out if it missed two queries of 1 s, although it may have the only log.

**Fix.** The kernel accepts a connection for a process that is too slow to answer, and refuses one for a dead process at once. So the command waits for a silent replica whose port accepts one.
A longer timeout for every query would have delayed each recovery beside a dead host.

The first version went on without that replica after 30 s, so that a hung process could not block the last resort. A tester paused the only full copy for 60 s: the command succeeded, 8 of 8 programs gave 404,
and its output advised emptying that directory. It now refuses after 120 s, as for a local replica, and the operator stops a hung one.

**Test.** `tests/cluster/test_forced_recovery_wait.py`.
