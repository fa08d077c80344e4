# A backup that was restored on another host was ignored

Found by an independent model, testing deployments.

## How it showed

One coordinator's backup was restored on the host of another. Every replica was then empty, so the cluster started as a new one: programs gave 404, and the replaced first admin token worked again.

## Cause

The wait for a complete restore runs in the restored replica's process, and no host started one for that directory.

## Fix

`qlease node` refuses a data directory with a restored replica of another host, or with the data of one that has never moved, as after swapped disks. That host's replicas then do not run, so no group starts empty. `restore` names the replicas.

If the backup went to a host without replicas, that host fails with the same message, but the coordinators still start empty. They cannot tell that from a new deployment; see `bug-restore-forked-history.md`.

## Test

`test_data_directory_of_another_host_is_refused` in `tests/cluster/test_deployment.py`.
