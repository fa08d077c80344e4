# A forced recovery elected an empty log beside intact replicas

Found by an independent model, testing the core.

**Symptom.** The three most recent of five replicas had corrupt snapshots or databases, after their logs were compacted. `force-recovery` succeeded, and in two of three runs up to all 432 programs gave 404.

**Cause.** The damaged replicas are forced first, and restore nothing if an intact peer can fill them. Empty, they were a majority of voters, and elected one of themselves while the intact ones restarted.

**Fix.** The command passes an index that an intact replica has committed, and a forced replica supports no shorter log. The intact log's last index was rejected for that:
a stale, uncommitted tail would exclude the most recent log. Forcing the intact replicas first would not stop the race, and would give up logs that can be salvaged.

**Further testing.** Another independent model lost the shard again if the usable replica had a full disk or a truncated log, because the index came only from writable, undamaged ones. Every running log now counts.
The first version also copied the records of a replica without a snapshot, which filled the disk, and did so only without an intact peer, however old that was. They are now always renamed.
A restart forgot the index, so it is now the name of an empty file. Repeating the command lowers it once no running replica reaches it.
A third model showed that this file blocked an election in a later, shorter history, so a follower removes it once it has caught up.

**Cost.** A forced majority without a usable log waits until the peer that has one is forced too, which `cluster status` says. The renamed records keep their disk space, and a replica whose disk then has no room for a new database exits.

**Still open.** Without a usable snapshot on any replica, the group starts empty. That has an expected failure.

**Tests.** `test_forced_majority_without_snapshots_waits_for_the_intact_peer` in `tests/consensus/test_damage.py`, and the two after it.
