# A slow leader never resigned after its follower's disk recovered

This follows [an earlier fix](slow-leader-in-partial-partition.md).

Seed 5004597 showed that the limit could feed itself. It was twice the age of the first uncommitted entry, meant as the follower's latency. Once both disks had been slow or full together, every such entry had
already waited for the leader's disk, so the leader never resigned. The latency is now the age of the newest entry that a follower stores.

Tests: `test_slow_leader_resigns_once_the_disk_of_its_only_follower_recovers`, and that seed. On real processes it resigned within 0.55 s, and before the fix not within 8 s.
