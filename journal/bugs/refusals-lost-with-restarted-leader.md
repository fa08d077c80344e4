# Recent refusals vanished after two failovers

Found by a model that watched the dashboard while it killed catalog replicas.

**Cause.** Refusals are only in memory, and travelled only from the leader to its followers. A restarted replica that won the election had none, and they were gone once the last survivor failed.

**Fix.** From protocol version 10, a follower answers hints that lack some of its refusals with those.

**Test.** `test_restarted_leader_gets_the_recent_refusals_from_a_follower`.
