# Catching up at peak load

## Problem

A coordinator that was down for 2 s at peak load took 13 to 62 s to vote again, and the cluster tolerated one failure fewer
meanwhile. An emptied replica of a shard with 100,000 programs took 43 to 62 s, and started again at every leader change.

All figures are from 32 cores, with fsync on and `time_scale` 1. Peak load is `adjacent` with 200 programs on 5 coordinators,
5 shards and 16 workers.

## Where the time went

Polling each returning replica's applied index and `/proc/PID/schedstat` showed that it had the whole log within about a second.
It then ran for 0.4 s of every second and was runnable for the rest. Keeping up also took 0.4 s, so its lag stayed at 230 to 440
entries, or 6 to 11 s of load: the outage, the start of the process, and the age of its last snapshot. The wrong guess had been
that a snapshot alone would do. Sending one takes over a second, and leaves that much to replay with no CPU to spare.

## Changes

| Change | Reason |
|---|---|
| A replica votes when the recovery entry is committed and on its disk, not when it is applied | Safety depends on the log only |
| A replica with entries to apply campaigns later, by that time and at most three election timeouts | It would win and then serve nothing. A paused follower always had this flaw. The limit exists because it may have the best log |
| A follower that needs more than 1 s to apply its backlog receives a snapshot, and stops applying meanwhile | The leader estimates this from its own time per byte, so a cheaper state machine moves the threshold by itself |
| The leader first creates a new snapshot if its last is over 250 ms of applying old | The stored one is as old as the follower's own |
| Eight chunks are in flight, not one | Each round trip waited for a starved process |
| The follower reports the version up to which it has received rows | Versions are log indexes, so any leader can continue from there. It is kept in memory: a restart of the follower starts again |

`qlease experiment failover --run kill --trials 2` on an idle machine, three runs of each version, alternately:

| | Before | After |
|---|---|---|
| Until all six replicas vote, s | at most the next row | 2.0, 2.3, 2.5, 2.7, 2.9, 3.2 |
| Until they have applied the log, s | 14.9, 15.4, 20.0, 20.6, 23.3, 39.9 | 4.2, 4.2, 4.8, 4.9, 4.9, 5.1 |
| Longest time that a shard answered no read, ms | 274 to 705 | 143 to 259 |
| Added latency p99 meanwhile, ms | 2 to 4 | 2 to 2.5 |

The first row is the gain of the voting rule, and the second that of the snapshot; the changes were not measured apart otherwise.
On a busy machine a restarted replica spent 0.5 s starting, 1.2 to 1.7 s loading its own snapshot and log, 0.7 to 1 s receiving
25 MB, and 0.5 to 0.7 s restoring it.

## Many small rows

Keys are random, so a transaction of 3 MiB rewrote about one index page per row. Importing 500,000 rows (350 MB) offline, once each:

| Batch | Time, s | Written, GB |
|---|---|---|
| 3 MiB | 44.8 | 10.3 |
| 12 MiB, sorted by key, 32 MiB page cache | 15.5 | 2.4 |
| 24 MiB, sorted (chosen) | 13.0 | 2.6 |
| 24 MiB, sorted, 32 MiB page cache | 12.1 | 1.6 |
| 48 MiB, sorted | 16.6 | 2.7 |

Batches of that size are verified, encoded and decoded in the storage thread. An emptied replica of an idle three-replica group then
received those rows in 18.3, 18.7 and 14.0 s, against 52.0, 53.5 and 60.0 s, alternately, at a load average of 27 to 89. The
price is memory during the transfer: 102 MiB instead of 48 on the leader, and 133 instead of 59 on the follower.

Not built: copying the database file. It would be faster still, but it cannot resume under another leader, it copies corrupt rows
unverified, and an old disk needs the transfer of rows anyway.

## Testing

The simulator's clock stands still in `apply`, so no backlog ever looked slow. `SlowReplayRun` in `tests/consensus/random_faults.py`
charges 1 or 10 ms per entry and sends a snapshot at 8 ms. Seeds 1000-2999 of it and of the plain run passed.
