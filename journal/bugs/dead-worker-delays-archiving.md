# The first program after a restart was archived two minutes late

**Found by** a model that tested the archive on real clusters. **Partly fixed.**

**Symptom.** With `--after 1s`, the first program after `cluster down` and `up` was archived after 123 s, and not after 3 s. Reads and deletions worked meanwhile.

**Cause.** The shard leases the program to the worker's incarnation from before the restart, and rolls it back when the new one answers. No process reports the end of that first run.
So its `open_workers` kept the program in memory for `OPEN_WORKER_LINGER_NS`, and only closed programs move. The shard cannot tell a dead incarnation from a paused one that still has heralds of that run.

**Fix.** It need not: a controller reports only heralds that a majority of its relays has synced. The run's last lease expires within `lease_ns` of the program's end, and a relay stores a copy within `sweep_ns` of its birth.
After both, the leader sends the queries that it [already sent after 120 s](closed-before-relays-returned.md), and closes the run once *all* relays have confirmed. That holds even if a minority has lost its disks.

| Rejected | Flaw |
|---|---|
| Close a run whose worker never got a valid lease from this leader | A worker's expiry covers all its leases, so one from the previous leader lets it start the run |
| Accept a majority at once | One relay of it may have lost its disk, while the only other copy is cut off |

**Cost.** While a relay is down, the queries for such a program repeat each second from its end, and not only after 120 s.

**Still open.** The delay remains while one of the controller's relays is down, and until `cluster upgrade`. It also remains for a run from before an election or a change of the layout: log time may have jumped, and former relays may have its copies.

**Tests.** `test_program_whose_first_run_was_leased_to_a_dead_worker_is_archived_on_time` in `tests/archive/test_faults.py`, an expected failure with a lost relay. The last test of `tests/verify/test_lost_heralds.py` guards against the second rejected option.
