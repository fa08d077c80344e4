# Deletions in a copy that was made after a rollback removed the original's programs

**Found by** a model that tested the archive's ownership on real deployments.

**How it showed.** One coordinator of a 0.7.0 deployment was upgraded, led a shard, and was rolled back. The deployment was then copied, the copy ran this release, and 4 of 6 archived programs were deleted there.
Once the original was upgraded, it gave 404 for those 4, and its take-over erased them.

**Cause.** The registered instance stayed in the log, but only that coordinator had a `location.json`. Another leader of the copy saw no sign of a copy, and stored its markers as that instance. The original later [applied them as its ancestor's](upgraded-copy-shared-its-instance.md).

**Fix.** Until `cluster upgrade`, a deployment's leader begins a new instance if its `location.json` is newer than the registered instance's `copy_time_us`. A take-over needs `cluster upgrade`, so neither a later leader nor a replaced disk undoes one.

**Cost.** A rolling upgrade can begin one instance for each coordinator. Each [must read the store](upgrade-hid-programs-while-the-store-was-down.md) before it serves inherited programs.
A backup from before `cluster upgrade` may not name the last instance, and then [undoes its deletions](backup-from-before-the-upgrade-undoes-deletions.md) until the take-over.

**Test.** `test_deletion_in_a_copy_made_after_a_rollback_does_not_reach_the_upgraded_original` in `tests/archive/test_copies.py`. The case that showed the bug also passed on a real deployment, in one run.
