# A restore brought a deleted program back, and charged for deleted ones

**Found by** a model that tested backups of a cluster with an archive.

**Symptom.** A deletion got 204 while the store was read-only, and the restored cluster served the program. A user whose archived programs were all deleted after the backup listed none after the restore, and still got 422
for `max_stored_mib`.

**Cause.** Until the rewrite, only a row recorded the deletion. A later generation has tombstones without a user or a size, so the restored shard never released their bytes.

**Fix.** A deletion is acknowledged only after a marker is in the store, and readers of inherited bundles apply markers. A new instance follows each bundle to its last generation and recounts the users' bytes, which also
repairs the quotas of earlier restores at the upgrade. See [the design](../archive-ownership.md#a-deletion-that-survives-a-restore).

**Tests.** `tests/archive/test_copies.py`.

**Cost.** Deleting an archived program gets 503 while the store rejects writes. After an upgrade or a restore, each shard reads each of its manifests once.

**Still open.** Bundles that were begun after the backup [stay in the store](../archive-ownership.md#what-a-take-over-leaves), and so does an upload with a manifest that a change of the URL interrupted.
