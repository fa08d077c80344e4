# A shard that reached no worker rolled back the other shards' programs

**Found by** an independent model, testing partitions. A healthy shard's program on the same worker rolled back every 2.5 s.

**Cause.** One shard's report took the worker out of service for all shards. The report ended with the suspension of that shard's program, so the cycle repeated.

**Fix.** If the worker answers the catalog and reaches its relays, only the programs of the shards that report it are suspended. It [moves](worker-stayed-on-cut-off-spare.md) only to a node that such a shard reaches.
On real processes, a partition of 30 s cost the other shard's program 11 rollbacks before, and none after.

**Rejected.** Ignoring a shard that hears none of its workers. If it is cut from only those, its programs would fail instead of being placed again.

**Remains.** Placement has one view for all shards, so no program starts on the worker while it is down.

**Test.** `test_shard_that_reaches_no_worker_causes_no_rollback_in_another_shard` in `tests/cluster/test_disconnected_worker.py`.
