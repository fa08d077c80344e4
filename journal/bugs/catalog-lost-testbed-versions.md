# A recovered catalog lacked testbed versions

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** After two updates of the testbed and a forced recovery of the catalog from an old or empty disk, `/v1/testbeds/latest` named version 1 while programs ran with version 3. The next update never ended, and blocked every other change.

**Cause.** The catalog took a version only from the map, and only the one after its last. Versions went from the catalog to the shards and never back, unlike the retention period, the archive policy and the credentials' version.

**Fix.** `ShardFollower.reconcile_testbeds` copies in both directions. The catalog asks a shard that is ahead for its next version, in an optional field of the status request. A shard of release 0.7.0 ignores that field,
so this needs no protocol version, and a cluster that is already blocked continues once its processes are upgraded.

**Cost.** None while the catalog has every version. After a recovery, each version takes one tick of the leader, and reads in that time still get an earlier one.

**Test.** `tests/catalog/test_lost_testbeds.py`.
