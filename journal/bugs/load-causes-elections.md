# Load alone changed a shard's leader

**Found by** runs of `service` on 400 one-core hosts.

**Symptom.** Without a fault, shards had 66 elections in ten minutes, and 170 in 110 s under overload. No log or metric gave the cause of most.

**Cause.** A deposed preferred replica returned after 3 s whatever the load. A leader's grace for long steps halved in 2 s. Its heartbeats left only after the entries of a late step, and a busy leader looked like one with a slow disk.

**Fix.** [Each of those changed](../load-and-elections.md), and elections record their cause. A leader whose steps stay above about 190 ms is still replaced, because P5 needs that. So an overloaded shard can still have elections.

**Tests.** `test_deposed_preferred_leader_returns_only_after_the_load_has_ended` in `tests/raft/test_slow_faults.py`, and `test_recurring_long_step_of_a_loaded_leader_causes_no_election` in `tests/verify/test_successive_leaders.py`.
