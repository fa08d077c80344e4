# A backup succeeded without the added shards

Found by two independent models, testing backups and changes of running clusters.

## How it showed

After `resize --shards 2`, one bit of `cluster-map` was flipped, or the file was deleted. `backup`, its audit and `restore` exited with 0, and 6 of 16 programs had no copy.

## Cause

Without a readable cache, commands saw the first layout. The backup's only check compared that layout with itself, and no running node wrote the file again.

## Fix

`backup` asks the running catalog, or reads the stopped one's log. It then writes the map of the catalog's copy into the backup, and fails unless it has copied exactly those groups.
`restore` and `audit` read that copy too, so they refuse such a backup of 0.7.0. `cluster up` and `replace-host` had the same mistake. Running nodes rewrite a deleted or overwritten cache within a second.

## Test

`test_added_shard_outlives_the_cached_map_and_the_catalog` in `tests/cluster/test_map_copies.py`.

## Cost

A host's backup needs the catalog's leader, even if the host has only shards. `cluster up` replays one catalog replica before it starts the nodes.
