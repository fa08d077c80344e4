# A deployment's backup from before the upgrade undoes deletions until a take-over

**Open.** **Found by** a model that tested the archive's ownership on real deployments.

**How it shows.** A deployment of 0.7.0 is backed up and upgraded. Users delete 3 archived programs before `archive take-over`. A restore of that backup serves them again, even after its own take-over.

**Cause.** The backup names no instance, and the upgraded one has no claim yet. So the restored shard ignores its markers.

**Why it is not fixed.** An upgraded original and an upgraded copy start from the same bytes, and leave the same objects. A rule that applies the first one's markers also [applies a rehearsal's](upgraded-copy-shared-its-instance.md), and then loses programs for good.
Refusing deletions until the take-over would stop them for as long as an upgrade can be rolled back.

**Workaround.** Run `archive take-over` right after `cluster upgrade`. Its claim covers the earlier deletions too. A backup that is taken after that also names the instance.

**Test.** `test_deletion_in_an_upgraded_deployment_holds_through_a_backup_of_release_0_7` in `tests/archive/test_copies.py`, an expected failure without the take-over.
