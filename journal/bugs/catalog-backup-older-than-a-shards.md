# A restore with an older backup of the catalog looked healthy and served nothing

**Found by** a model that added a shard between the backups of two hosts, on real processes.

**Symptom.** The manual asks for the catalog's host last. In that order the restore was right, or it waited because no backup had the new shard. In the other order, which independent schedules on the hosts can give,
every group had a leader and `doctor` found nothing, but listings got 503 and clients waited for ever.

**Cause.** The shard had committed a generation that the restored catalog did not have, and it never goes back to an earlier one. By the code, a change of the workers has the same effect, and a testbed update leaves two testbeds with one version.

**Fix.** A replica's recovery status has the generation and the testbed version of its data. A restored catalog replica waits if a restored shard has a later one, and `cluster status` gives the reason.
`restore` itself cannot refuse, because it sees one host's backup.

**Rejected.** Comparing the maps' versions would refuse backups around a repair or a changed setting, on which no shard's log depends.

**Cost.** One field in a status, which 0.7.0 ignores and omits. `force-recovery` still ends the wait.

**Tests.** `test_backups_around_an_added_shard_restore_only_if_that_of_the_catalog_is_the_later` in `tests/promises/changes/test_restore.py`, and `test_restored_catalog_waits_if_the_backup_of_a_shard_has_a_later_layout`.
