# A replica from before a restore replaced the restored group's data

Found by an independent model, testing deployments.

## How it showed

A host was replaced and kept its disk. The deployment was later restored from a backup, and the host then returned. Its replica was elected, the others installed its snapshot,
and every program since the restore gave 404. Without a snapshot, the intact replicas exited and advised emptying them.

## Cause

A restore forks the log. The abandoned branch had the higher term, and a deployment's `identity` is equal on both branches.

## Fix

A restored replica stores a random history ID before it joins, and empty replicas take it from the first peer that they meet. Both sides of a handshake state theirs, and replicas with different IDs do not connect.
One that then finds a majority with another ID restarts, sets its files aside and is refilled. That also repairs a corrupt ID. Data that was never restored has the empty ID, so no file is converted.

Rejected:

- Comparing logs at every start. A branch that a snapshot has passed looks like a replica that has fallen behind, and every restart would wait for its peers.
- Ordering the branches, by a jump of the term or by the time of the restore. The old replica could still follow and mix its records, and a wrong clock would prefer it.
- Binding a directory to its host's epoch. That misses a disk that was rolled back in place.

A forced recovery starts no new history, because it runs on each host separately and leaves voters running. The directories of missing replicas must still be emptied.

## Test

`test_replica_of_another_history_is_set_aside_and_refilled` in `tests/cluster/test_deployment.py`.
