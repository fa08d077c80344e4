# The audit of a deployment reported pairs that an outage had delayed

This was a known issue, left by [an earlier fix](audit-of-backup-lacked-outages.md). A deployment's nodes log to standard error, so neither its backup nor its collected data showed any start or exit.

Each replica of a deployment now appends its starts to `processes-v1.jsonl` in its directory, and the supervisor appends its exits. `collect.yml` copies that file with the rest. A backup fetches it from every member that answers,
with the events from before a restore, and stores them as logs. The audit infers outages from them as on one machine.

The first version still reported 356 pairs after two of three supervisors were killed. It dated each unrecorded exit at the shard's last commit before the next start, and one replica had let the shard commit before the other returned.
A replica now dates that exit at the end of its own log.

A replica without events counts as running, so missing evidence excuses nothing: an outage that needed a replica which has since lost its disk, or is down at the backup, still takes `--outage`. Hosts can have wrong clocks or old disks, but an inferred outage contains no commit.

Two sources were rejected. One replica's restart, which the expected failure had asked the audit to accept, also occurs in a rolling restart. A gap between two terms also occurs in a slow election. Both would excuse real violations.

The cost is one synced write for each start, and up to 3 s for a backup while a replica is down.

Tests: `test_backups_show_the_outages_of_a_majority_and_no_other`, `test_restart_of_one_replica_proves_no_outage` and `test_unrecorded_exit_is_dated_at_the_end_of_the_replicas_own_log`.

## After a second restore

A tester restored twice from backups under load, and the audit reported the pairs that had been live in the first. A restore put the earlier events into the host's `logs`, which `collect.yml` does not take.
It now copies them into the replica's directory too, so the playbooks of existing plans need no change.
The tester's script still failed on busy cores: the restored shard had waited 3 s for the catalog's replicas to start. A restored replica now records its start when that wait ends.
The tests are `test_collected_replicas_keep_the_outages_that_their_backup_has_brought` and the next.
