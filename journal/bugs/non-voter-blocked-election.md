# One slow disk and a rebooted leader left a shard without a leader for 33 s

Found by the simulator's slow disks, seed 3002106.

**Cause.** The preferred leader returned as a non-voter before the others had elected one of them. It won each pre-vote, but a non-voter needs every vote, and one
follower took 3 s to store its own. Its rank put it first in every round, so three voters with fast disks never campaigned.

**Fix.** After a failed election, a non-voter starts none while a majority of voters answers it. If those voters cannot reach each other either, the group now waits for the partition's end.

**Test.** `test_non_voter_that_waits_for_a_slow_disk_does_not_block_the_election`.
