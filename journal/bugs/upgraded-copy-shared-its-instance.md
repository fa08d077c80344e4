# Deletions in an upgraded copy of a deployment removed the original's programs

**Found by** a model that tested the archive's ownership on real deployments.

**How it showed.** A deployment of 0.7.0 was copied host by host, to rehearse the upgrade. The copy ran this release, and 4 of 6 archived programs were deleted there.
Once the original was upgraded, it gave 404 for those 4, and its take-over erased them.

**Cause.** A deployment has no directory ID, and 0.7.0 wrote no `location.json`, so both derived the same instance. The original found the copy's heartbeat, took itself for a reverted snapshot, and applied that instance's markers as its ancestor's.

**Fix.** A leader that finds no registered instance and is not the founder begins one whose ID includes the present time. That covers a copy of a deployment that 0.7.0 has restored, too.

**Test.** `test_deletion_in_an_upgraded_copy_of_a_deployment_does_not_reach_the_upgraded_original` in `tests/archive/test_copies.py`.

A copy that is made after a return to 0.7.0 has the registered instance, and needed [another fix](copy-after-a-rollback-shared-its-instance.md).
