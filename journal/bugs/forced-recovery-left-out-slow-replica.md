# A forced recovery left out another host's slow replica

Found by a model that read why `test_forced_recovery_does_not_abandon_a_replica_that_waits_for_a_dead_host[upgrade]` depends on the load.

**Cause.** Its two recorded failures came from a wait of 10 s for a starting replica, which [is 120 s since](forced-recovery-skipped-starting-replica.md). But that wait covers only the command's own host.
Another host's replica was left out if it missed two queries of 1 s, although it may have the only log.

**Fix.** The kernel accepts a connection for a process that is too slow to answer, and refuses one for a dead process at once. So the command waits up to 30 s for a silent replica whose port accepts one.
A longer timeout for every query would have delayed each recovery beside a dead host, and a refusal would let a hung or foreign process block the last resort.

**Test.** `tests/cluster/test_forced_recovery_wait.py`.
