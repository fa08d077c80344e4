# The first program after a restart is archived two minutes late

**Open.** **Found by** a model that tested the archive on real clusters.

**How it shows.** With `--after 1s`, the first program after `cluster down` and `up` was archived after 123 s, and not after 3 s. Reads and deletions work meanwhile.

**Cause.** The shard leases the program to the worker's incarnation from before the restart, and rolls it back when the new one answers. No process reports the end of that first run.
So its `open_workers` keeps the program in memory for `OPEN_WORKER_LINGER_NS`, and only closed programs move.

**Why it is not fixed.** The shard cannot tell a dead incarnation from a paused one that still has heralds of that run. An earlier close needs a proof that none exist, and would otherwise trade a delay for lost pairs.

**Tried and undone.** 4dab3354 closed the run once its last lease had expired and *all* relays had confirmed its heralds. A real restart then archived in 4 s.
An independent model broke it: a worker never shortens its expiry, so after `lease_duration_ms` was lowered, a new run inherited the long one. A cut-off controller went on after the close, and 102 pairs were never listed.
The proof needs the longest lease that any leader has granted, which is not in the log. Lost pairs are worse than the delay.

**Test.** `test_program_whose_first_run_was_leased_to_a_dead_worker_is_archived_on_time` in `tests/archive/test_faults.py`, an expected failure.
