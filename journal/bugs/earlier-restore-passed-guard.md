# A host that was restored once passed every later restore's check

Found by an independent model, testing the operator's tools.

## How it showed

Backup A was restored on one host and served. Backup B was then restored on another, and the first host was not emptied. No replica waited, the cluster served A's history,
and B's programs gave 404.

## Cause

A restored replica must still count as restored after its wait, because those of other groups may ask later. Its marker did not say to which restore it belonged.

## Fix

`restore` gives each copy a random ID. A replica that ends its wait stores the IDs of the restored replicas that it has seen. It then counts as restored only for a replica
whose ID is stored together with its own. Removing the marker at the first write would not do: one group can serve before another's replica has asked.

Replicas that all still wait count as one restore, since the hosts of a coordinator have separate backups.

## Test

`tests/cluster/test_partial_restore.py`.
