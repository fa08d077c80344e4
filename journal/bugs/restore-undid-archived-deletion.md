# A restore brought a deleted program back, and charged for deleted ones

**Found by** a model that tested backups of a cluster with an archive.

**Symptom.** A deletion got 204 while the store was read-only, and the restored cluster served the program. A user whose archived programs were all deleted after the backup listed none after the restore, and still got 422
for `max_stored_mib`.

**Cause.** Until the rewrite, only a row recorded the deletion. A later generation has tombstones without a user or a size, so the restored shard never released their bytes.

**Fix.** A deletion is acknowledged only after a marker is in the store, and readers of inherited bundles apply markers. A new instance follows each bundle to its last generation and recounts the users' bytes, which also
repairs the quotas of earlier restores at the upgrade. See [the design](../archive-ownership.md#a-deletion-that-survives-a-restore).

**Tests.** `tests/archive/test_copies.py`.

**Cost.** Deleting an archived program gets 503 while the store rejects writes. After an upgrade or a restore, each shard reads each of its manifests once.

A deleted program also stayed in bundles that were begun after the backup, and in an upload that a change of the URL had interrupted. It is [now erased there](../archive-ownership.md#what-a-take-over-leaves) too; the tests are
`test_deletion_after_a_restore_erases_the_copy_that_was_archived_after_the_backup` and the next.

## A program that the backup has on disk

Its marker is under the prefix of a bundle that the backup does not know. A deletion now also stores an empty object under its instance's name, for ever. A new instance lists those of its ancestors, once in each term,
and deletes the programs that it has with the same ID and submission time. One that the backup has unfinished is deleted when it ends.

- Wrong guess: the ID alone. A restored cluster may accept the same key again, and the next leader would have deleted that new program.
- A tester restored one backup twice, and the second restore missed the deletions of the first. Its take-over had stored no claim, because the backup had no bundle. A take-over now claims every ancestor.
- Rejected: writing each deletion to the former URLs too. A store that has been shut down would then block every deletion.
- Rejected: reading the manifests of all later bundles. They also have the tombstones of retention and of programs that were never archived, and recovering those is what a backup is for.
- Cost: one more write for each deletion of an archived program, and one listing for each ancestor after an election of a restored shard.
- Tests: `test_deletion_holds_for_a_program_that_was_archived_after_the_backup` and the three after it.

## Before the store has answered, and backups from before the archive

Such a program was readable until the listing had answered, which is as long as the store is down. A new instance now records the stores that it has yet to read. Until then, a read of a closed program that it inherited waits
for up to 3 s, and gets 503. My first version answered 503 at once, which five tests met in the first milliseconds after a restore.
A store of 0.7.0 that has no identity yet blocks nothing, because that release stored no deletions, and its backups must open.

A backup from before the first `archive set` named no ancestor, because only the archive's jobs wrote the lineage. The founder now claims its shard's name in each store, and every other instance applies the deletions of that name's owners.
A restored or copied shard writes its lineage even without an archive. Rejected: writing it in every new shard, which would not help the backups that exist.

- Cost: after a restore or a forced recovery, earlier programs are unavailable while the store is, until `archive set none`.
- Open, and not fixable: until `archive set` is repeated, such a backup equals that of a cluster which never had that store, and must serve its programs. `test_deletion_holds_through_a_backup_from_before_the_archive_until_that_is_set_again` is the expected failure.
- Tests: `test_restored_cluster_serves_no_inherited_program_until_the_store_has_answered` and the one before it.

## A program that the restored cluster has archived itself

A tester restored a backup, let it archive the program at its own URL, and only then repeated the later `archive set`. The deletion was applied to programs on the disks alone, so this one stayed for good.
A store that is new to a restored shard, or that it has just taken over, is now also compared with the bundles that neither the founder nor the deleter created. That reads one manifest for each such bundle with a deleted ID, once.
The same tester's backup of 0.7.0, which names no instance either, needed only the founder's claim above. The test is `test_deletion_holds_for_a_program_that_the_restored_cluster_has_archived_itself`.
