# A deployment served a partial restore, or mixed two histories

The second case was found by an independent model, testing upgrades and restores; the first by reading.

## How it showed

If one of a coordinator's hosts was not restored, its groups started empty. If `cluster init` ran while the restored host was still down, the empty peers founded the group again, the restored replica joined it,
and programs that a majority had acknowledged gave 404.

## Cause

An empty disk looks like a new deployment, and both histories begin in term 1.

## Fix

A restored replica answers only probes until its peers are empty or restored and every other group has a restored replica. `cluster init` founds no group with a replica that has voted since its host booted, which the voter record's file shows.

That record ends with a reboot, so groups with data are also marked outside the data directories: by each replica in a writable configuration directory, and by `cluster status`, `doctor` and `deploy.yml` in the plan.
`init` also overlooked a restored replica that was running but waiting, because it probed only replicas that reported a status. It now probes all, and one restored or erased replica stops it for every group.

A restored replica now waits for all its peers, as its first election did already.

A plan of an earlier release has no markers although its deployment has served, so `init` refuses it until the operator states that it is new.

**Still open.** If the hosts were started without `deploy.yml`, no such command has used the plan, and every running host is new, then `init` founds empty groups. The restored replica stays out, unchanged, and logs why.

No fix keeps both documented ways to start. Hosts start without the plan's machine, so serving need not change the plan. New hosts have only the plan's files, and a host that is down sends nothing.
Every input of `init` then equals that of a new deployment with a missing host, which it must found. `restore` cannot leave evidence either, because it may run after `init`.
A required flag would only repeat what running `init` already states.

A second attempt looked for other evidence. The access time of `admin.token` shows a use of the plan only on some mounts, and a copy changes it. A returning restored replica could stop the empty groups,
but then any stale restored host could stop a healthy cluster. What changed instead is that `cluster status` names that replica and its reason, and that `deploy.yml` carries the markers to new hosts.

A third attempt considered a one-time record that `plan` writes and `init` consumes. A plan has one already: `init` needs `records-starts`, which no host or backup holds, and `founders.json` consumes it.
But a deployment whose hosts all run elects without `init`, so the record stays unused. Requiring `init` at every first start would consume it, and break the start of hosts in any order without the plan's machine.

That attempt found evidence that was ignored: hosts without a catalog replica, which are most hosts, recorded nothing. One node of each now marks the catalog once it has seen its data, and `init` asks those nodes
unless a running catalog replica has data. The case that remains needs every running host to be new, or to have rebooted with a read-only configuration directory.

In that case `init` now names the hosts that did not answer, and what to do if the deployment has served. The restored replica's advice, to empty every directory and restore again, would have discarded
what the empty groups had acknowledged since. It now says to back them up first.

## Test

`test_deployment_serves_only_after_every_host_of_a_coordinator_is_restored` and `test_init_founds_no_group_*`, one case of which is expected to fail, in `tests/cluster/test_deployment.py`, and `test_init_*` in `test_deployment_faults.py`.
