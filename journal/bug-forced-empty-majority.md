# A forced recovery elected an empty log beside intact replicas

Found by an independent model, testing the core.

**Symptom.** The three most recent of five replicas had corrupt snapshots or databases, after their logs were compacted. `force-recovery` succeeded, and in two of three runs up to all 432 programs gave 404.

**Cause.** The damaged replicas are forced first, and restore nothing if an intact peer can fill them. Empty, they were a majority of voters, and elected one of themselves while the intact ones restarted.

**Fix.** The command passes an index that an intact replica has committed, and a forced replica supports no shorter log. The intact log's last index was rejected for that:
a stale, uncommitted tail would exclude the most recent log. Forcing the intact replicas first would not stop the race, and would give up logs that can be salvaged.

**Cost.** If the intact replicas fail right after the command, the forced ones elect no leader until they restart.

**Still open.** Without a usable snapshot on any replica, the group starts empty. Its rows were deleted then, and are now kept in `salvaged-records.sqlite`, which needs the disk space.

**Tests.** `test_forced_majority_without_snapshots_waits_for_the_intact_peer` in `tests/consensus/test_damage.py`, and the two after it.
