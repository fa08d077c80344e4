# After a disk was replaced, a restore undid a deployment's deletions

**Found by** a model that tested the archive's ownership on real deployments.

**How it showed.** A coordinator got an empty disk, and led a shard at the first `archive set`. Three archived programs were deleted. A backup from before that command brought them back, although the command was repeated.

**Cause.** The leader at the first `archive set` decided whether the shard was a copy, by the age of its own `location.json`. That was newer than the programs, so nobody claimed the shard's name, and the backup named no instance.

**Fix.** A deployment's first leader of this release registers its instance at its election, with or without an archive. In a new deployment that precedes every program, and each later backup names the instance.

**Test.** `test_deletion_holds_through_a_backup_of_a_deployment_whose_leader_has_a_newer_disk` in `tests/archive/test_copies.py`.

**Cost.** One log entry for each shard. The archiver's jobs now also poll in a deployment without an archive, as they did in a restored one.
