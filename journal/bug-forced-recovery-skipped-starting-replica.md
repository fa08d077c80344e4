# `force-recovery` skipped a replica that was still starting

Suspected by an independent model, testing the operator's tools. The command asked each replica once, for 1 s, and reported success while the outage lasted.

It now waits up to 10 s for this machine's running replicas, and names those that stay silent. It does not refuse then, because a hung replica may be the reason for the recovery.

The test is `test_forced_recovery_waits_for_a_replica_that_is_slow_to_start` in `tests/cluster/test_storage_outages.py`.
