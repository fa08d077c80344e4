# An election during an upgrade hides programs on the disks while the store is down (open)

**Found by** a model that tested the upgrade on real deployments. Release 0.7.0 does not have it.

**Symptom.** All hosts ran this release, before `cluster upgrade`. The store failed, and then the shard's leader. Five programs that had never been archived gave 503 until the store returned.

**Cause.** The next leader's host was upgraded later, so it [began an instance](copy-after-a-rollback-shared-its-instance.md) in case the deployment is a copy. Every new instance makes reads wait for the deletions of earlier ones, as after a restore.

**Tried and undone.** With 38e1bce5, a leader that had the registered instance and no sign of a copy served meanwhile. The next tester copied a deployment during its upgrade, and that copy served a program which the original had deleted, until its store answered.
A host that only 0.7.0 has run cannot tell the two apart, and a wrong answer is worse than a 503. The message now names the upgrade.

**Test.** Two cases of `test_leader_that_was_upgraded_later_needs_the_store_only_after_a_restore` in `tests/archive/test_copies.py` are expected failures.
