# An election during an upgrade hid programs on the disks while the store was down

**Found by** a model that tested the upgrade on real deployments. Release 0.7.0 does not have it.

**Symptom.** All hosts ran this release, before `cluster upgrade`. The store failed, and then the shard's leader. Five programs that had never been archived gave 503 until the store returned.

**Cause.** The next leader's host was upgraded later, so it [began an instance](copy-after-a-rollback-shared-its-instance.md) in case the deployment is a copy. Every new instance made reads wait for the deletions of earlier ones, as after a restore.

**Fix.** If the leader has the registered instance and no sign of a copy, reads wait only if they did before. The new instance still reads and applies those deletions, and owns nothing more.

**Cost.** A deployment's copy that is made after a rollback to 0.7.0 serves programs that its original has deleted since, until its store answers. An exact clone does too.

**Test.** `test_leader_that_was_upgraded_later_needs_the_store_only_after_a_restore` in `tests/archive/test_copies.py`.
