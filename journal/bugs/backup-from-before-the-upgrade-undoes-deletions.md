# A deployment's backup from before the upgrade undoes deletions until a take-over

**Open.** **Found by** a model that tested the archive's ownership on real deployments.

**How it shows.** A deployment of 0.7.0 is backed up and upgraded. Users delete 3 archived programs before `archive take-over`. A restore of that backup serves them again, even after its own take-over.

**Cause.** The backup names no instance, and the upgraded one has no claim yet. So the restored shard ignores its markers.

**Why it is not fixed.** An upgraded original and an upgraded copy start from the same bytes, and leave the same objects. A rule that applies the first one's markers also [applies a rehearsal's](upgraded-copy-shared-its-instance.md), and then loses programs for good.
Refusing deletions until the take-over would stop them for as long as an upgrade can be rolled back. A take-over within `cluster upgrade` would run in a rehearsal too.
A backup from during the upgrade names an instance, but a leader that is upgraded later [begins another](copy-after-a-rollback-shared-its-instance.md), exactly as a copy's leader does.

**Workaround.** Run `archive take-over` right after `cluster upgrade`. Its claim covers the earlier deletions too. A backup that is taken after that also names the instance.

**Tests.** The two that begin with `test_deletion_in_an_upgraded_deployment_holds` in `tests/archive/test_copies.py`, both expected failures without the take-over.
