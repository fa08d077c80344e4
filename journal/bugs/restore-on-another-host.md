# A backup that was restored on another host was ignored

Found by an independent model, testing deployments.

## How it showed

One coordinator's backup was restored on the host of another, or on a worker's. Every replica was then empty, so the cluster started as a new one: programs gave 404, and the replaced first admin token worked again.

## Cause

The wait for a complete restore runs in the restored replica's process, and no host started one for that directory. Empty replicas elected a leader even if they knew that their group had had data.

## Fix

- `restore` refuses a machine that is another host of the backup's plan, by host name or address. A machine that the plan lacks may be a replacement, and is accepted.
- `qlease node` refuses a data directory with a restored replica of another host, or with the data of one that has never moved, as after swapped disks.
- An erased replica joins its group only once a peer has data. It is erased if its directory has no identity and no log, although its voter record or a marker shows that the group has had data.
  This also covers a forgotten restore and a wrong `--data-dir`. Under systemd no replica could write a marker, so `deploy.yml` now makes that directory writable, and copies the plan's markers to new hosts.

Starting a group again without its data now takes `force-recovery`, or a new plan.

The first fix had only the second part, which left the worker's host open: it failed, and the coordinators started empty. Two other designs were rejected. A first election that waits for every worker's host
would let one dead machine of a thousand block a new deployment. A misplaced host that warns the coordinators comes too late if they start first.

New hosts without markers still start empty if nothing was restored on them; see `restore-forked-history.md`.

## Tests

`test_restore_refuses_another_host_of_the_plan`, `test_data_directory_of_another_host_is_refused` and `test_erased_groups_start_empty_only_if_forced` in `tests/cluster/test_deployment.py`.
