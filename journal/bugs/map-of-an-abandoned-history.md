# A host that missed a restore replaced the cluster map

Found by two independent models, testing backups and changes of running deployments.

## How it showed

A deployment was changed twice after its backup, and restored while one worker host was off. The restored cluster added a shard. When the host returned, the shard stopped:
9 of 20 acknowledged programs gave 404, and their idempotency keys accepted other programs.

## Cause

A map had no history. The catalog committed any higher version that a node reported, and the first shard then undid its seal.

## Fix

Maps carry the history ID of the catalog's log, the catalog takes no map from a node, and a node acts on a cached map only once the leader has confirmed it.
Forced recovery hands the catalog its map explicitly. [The design](../map-authority.md) has the options.

## Test

`tests/verify/test_map_histories.py`, under protocol versions 9 and 10, and the simulator's seeds from 300,000,000.
`test_added_shard_outlives_the_cached_map_and_the_catalog` covers a forced recovery without any catalog data.
`test_catalog_commits_a_map_that_only_another_node_has` asserted the bug, and now asserts the opposite.

## Cost

A changed cluster commits one more map after a restore, a forced recovery or the upgrade. A host with a cached map starts up to 1 s later if the catalog has no leader.

## A returning host that runs 0.7.0

Its probes look like those of a leader of 0.7.0, so every node took its map for about a second. A node whose last leader marked its probes now asks the catalog first, and takes such a map only after a second without a marked answer.
That delays a change by a second if it directly follows the election of a leader of 0.7.0.

Nodes of 0.7.0 still take the map, and so does any node while no leader of a later release answers: nothing in the probe tells the two senders apart.
The tests are the two that begin with `test_node_takes_no_map`.
