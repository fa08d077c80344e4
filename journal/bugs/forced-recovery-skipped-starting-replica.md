# `force-recovery` overlooked replicas that were starting or waiting

Found by two independent models, testing the operator's tools.

The command saw only replicas that gave their status within 1 s. It skipped one that was still starting, and reported success while the outage lasted. It also skipped a restored replica that
waited for a dead host, and three of that replica's empty peers then started an empty group.

It now probes the leaderless groups before it changes anything. It waits up to 10 s for this machine's running replicas, and refuses if one stays silent.
A replica that waits with data is forced before its peers, on any host. Only naming a silent replica was not enough, because its log may be the most recent. A hung one must now be stopped first.

The tests are `test_forced_recovery_waits_for_a_replica_that_is_slow_to_start` in `tests/cluster/test_storage_outages.py` and
`test_forced_recovery_does_not_abandon_a_replica_that_waits_for_a_dead_host` in `tests/cluster/test_deployment.py`.
