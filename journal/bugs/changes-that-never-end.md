# Changes that never ended, or were undone

Found by two independent models, testing changes and restores of deployments.

| How it showed | Cause | Fix |
|---|---|---|
| A testbed update that added a region blocked every later change | Only the command line chose hosts for new nodes, and a gateway requests this change. | The catalog places them, also for an update that 0.7.0 began. It does not wait for a silent scheduler, since nothing can abort the update. |
| After a restore, a shard of the abandoned history could not be added | Its marker and voter records kept the empty replicas from electing. | A confirmed map that is adding the shard overrides them. |
| `resize --abort` succeeded, and the waiting command requested the change again | A change had no identity. | The command draws an ID, and the map lists the last 16 aborted ones. |
| A host that was removed and added again started no node | Its cached map had no node for it, and only a node could receive a later one. | A spare runs if the cluster file has an address that the cached map lacks. |
| `cluster up` without `cluster-map` waited for removed nodes | It listed the nodes of the first layout once. | It reads the catalog's log first, and follows later maps while it waits. |

## Tests

`test_testbed_update_that_adds_a_region_gets_hosts_for_its_schedulers`, `test_shard_is_added_again_although_its_hosts_have_marked_the_abandoned_one` and `tests/cluster/test_map_copies.py`.

## Cost

While a leader of 0.7.0 runs during an upgrade, it records no abort.
