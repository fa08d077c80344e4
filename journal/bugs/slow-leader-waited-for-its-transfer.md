# A leader with a slow disk committed at that disk's pace while a follower waited for its snapshot

Found by the simulator, in seed 5002044.

**How it showed.** Of three replicas, the leader took 600 ms for each write, and a restarted follower needed a snapshot from it. 706 pairs were final late, by about 1 s, although both followers were healthy voters.

**Cause.** A voter that is far behind gets the newest entries at once if no majority stores them without it. That test always counted the leader as storing them.

**Fix.** The leader counts only if its own disk has them, like any follower. The two followers then commit, and the leader hands over.

**Test.** `test_follower_that_needs_a_snapshot_from_a_slow_leader_stores_the_newest_entries_meanwhile` in `tests/verify/test_seeds.py`.
