# One lost correction failed a program on a testbed with long-lived pairs

**Found by** following the observation that a shard's stall timeout can exceed the catalog's. With `pair_lifetime_ms = 100000`, 0.1 s of lost relay messages failed a program after 61 s and no rollback.

**Cause.** A worker notices a lost correction when the pair expires. A shard notices a stalled run after about eight lifetimes. The catalog's `unavailable_timeout_s` came first.

**Fix.** The catalog restarts a run that has had neither a commit nor a rollback for half of its limit. The simulated program completes after 34 s.
A longer timeout would have left it waiting for a lifetime, which has no useful bound.

**Cost.** The program is suspended for 1 s, because a shard does not end a run for a new version of the same placement.

**Test.** `tests/catalog/test_stalled_runs.py`.
