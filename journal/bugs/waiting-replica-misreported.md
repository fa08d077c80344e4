# A waiting replica was reported as missing, with a hint that could lose data

Found by two independent models, testing upgrades and restores.

## How it showed

A deployment was upgraded with one coordinator dead and another far behind. The two running replicas share no log entry, so both wait. Each logged that an empty directory should replace
its own, also the one with the only current data. `cluster status` and the 503 said that they did not answer and should be started, and `doctor` found no problem.

## Cause

One hint served every refused log, and a waiting replica answered no status request.

## Fix

The hint names the silent peer to start, the replica with the longest log, and the one whose files to move away. A waiting replica answers a status request with its reason, which
`cluster status`, `doctor`, `/statusz` and the 503 show. That includes the waits of restored and of erased replicas.

The wait itself stays. Without a third log, a replica that has fallen behind cannot be told from a directory of another cluster.

## Tests

`test_replica_that_is_far_behind_a_single_peer_is_named_as_the_one_to_empty` in `tests/upgrade/test_misplaced_data.py`, and `test_erased_groups_start_empty_only_if_forced` in `tests/cluster/test_deployment.py`.
