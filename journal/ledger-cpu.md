# CPU time of the ledger replicas

## Problem

At peak on `adjacent` the 25 replicas used 10.3 of 32 vCPUs at 60,454 remote operations/s: 34 us per remote operation and
replica, as much in all as the workers. The aim was half of that. **It was missed**: the changes below reach 29-31 us,
9-15% less (the runs before them had more arrivals). A columnar prototype shows where the rest is.

All runs: 32 vCPUs shared with other jobs (load average 30-60), 5 coordinators, 5 shards, 12 workers, 77 processes, fsync
on, `time_scale` 1. A remote operation comes with 2.4 local ones and 150 bytes of reports.

## Where the time goes

| View | Shares |
|---|---|
| Threads, in cores (user + system) | event loop 6.28 + 0.74; log writer 0.07 + 0.30; SQLite and snapshots 0.28 + 0.18 |
| `perf` | interpreter 69%, kernel 15%, msgspec 4%, libc 4%, NumPy 3%, zstd 2.5%, SQLite 0.4% |
| `py-spy`, two live replicas | applying entries 47% and 58%; receiving messages 35% and 16% (few samples) |
| `py-spy`, replay | dependency graph 23%, join 19%, rows of consumed pairs 20%, decoding 10%, sweep and pages 8%, other commands 4% |

I had suspected SQLite and snapshots. Their thread is 6%. No line of the replay but the decoder is above 4%.

## Measuring on a busy machine

Five versions replayed in separate processes took 22-49 us per remote operation in no meaningful order, and whole
cluster runs were also noisy. Two methods worked:

- **Code:** all versions in one process, taking turns every 50 commands of one real log (72,908 remote operations), with
  thread CPU time, and a hash of the stored pages to show equal output.
- **Timing:** both variants in one cluster run, on different replicas of a shard or on different shards, then swapped.

## Changes to the code, one at a time

Microseconds per remote operation, in three replays.

| Change | Before | After | Verdict |
|---|---|---|---|
| The report flag is the low bit of the pending count | 25.5, 23.3, 20.7 | 24.6, 22.9, 19.6 | kept |
| No `max` calls and fewer attribute stores per pair | 24.6, 22.9, 19.6 | 23.3, 21.1, 18.7 | kept |
| Local operations grouped by run in a report | 28.2, 28.2, 24.8 | 28.7, 27.5, 24.8 | no gain |
| Sweep timeouts computed once | 26.0, 25.1, 22.0 | 26.2, 25.7, 22.0 | no gain |
| Lists instead of memoryviews, converted when a program is created | 22.1, 22.9, 27.2 | 22.8, 23.2, 28.2 | slower |
| Garbage collector off | 22.1, 22.9, 27.2 | 21.7, 21.7, 27.3 | 0-5%; not worth leaking cycles |
| No pair row for a consumed pair (the bound on deriving it from the result) | 22.1, 22.9, 27.2 | 20.8, 20.7, 25.5 | at most 6-9%, for a second source of pairs |
| A separate, inlined join and consume for one hop | 22.1, 22.9, 27.2 | 20.5, 20.4, 25.0 | 7-11%, for a second copy of the commit rule |

Joining on the worker was not built, because it moves work to the processes that limit goodput.

## Changes to the timing

| Change | Result | Verdict |
|---|---|---|
| Followers apply every 100 ms, for warm caches | 0-10% less CPU than an eager follower of the same shard, median 3% | dropped |
| Log entries every 25 ms instead of 10 | follower CPU seconds per MB of log: 0.094 to 0.073, and with the shards swapped 0.086 to 0.076 | kept, on busy shards |
| 3 shards instead of 5 | 144 us against 158 us for all replicas, at 48,047/s against 54,602/s, one run each | dropped: the busiest replica already used 0.6 cores |

Cold caches were my main guess, and deferring hardly helped. It also failed the simulator's convergence check in 49 of 600
seeds, because followers were never level with the leader until empty entries were exempted.

The longer interval delays every commit, and with it the lease window of a mostly local program. So `busy_log_batch_ms`
applies only while a shard runs at least 16 programs and none has a deadline.

Whole runs, alternating, with 200 programs at time zero and 30 arrivals/s. There are only two of each.

| `busy_log_batch_ms` | Goodput | All replicas, us per remote operation | Median turnaround |
|---|---|---|---|
| 10 | 54,146/s, 52,262/s | 165, 167 | 2.33 s, 2.24 s |
| 25 | 54,849/s, 53,452/s | 146, 156 | 2.47 s, 2.40 s |

An earlier run with 10 gave 158 us, so the gain is not far above the noise of whole runs.

## Columnar against per-record state

The prototype keeps all programs of a shard in one set of arrays and takes reports as int64 tables. It joins by sorting
keys, commits the graph one level at a time, and splits the rows by program. It committed the same 249,445 operations as
the ledger. It handles one hop only, without aborts, timeouts or pools, and its input was converted beforehand.

| Batch | Remote operations | Graph levels | us per remote operation, three replays |
|---|---|---|---|
| Per record, as built | | | 15.8, 15.5, 19.9 |
| Columnar, one report | 27 | 7.6 | 14.9, 12.9, 15.4 |
| Columnar, one log entry | 239 | 11.2 | 4.2, 2.6, 3.0 |
| Columnar, 25 ms | 362 | 12.1 | 2.9, 3.5, 3.1 |
| Columnar, 100 ms | 1,350 | 18.7 | 2.1, 2.2, 2.3 |

I expected a factor of two, and it is about five: some 14 of the 34 us. But a batch costs about 0.4 ms however small it is,
and a chain of dependent operations is one level each. `reserve-after-herald` (an entry every 0.5 ms), long local chains and
the simulator would all be slower without a scalar path beside it. It also replaces the report format, the join, the pool
and the snapshot layout at once. It is not adopted yet; it is the only option found that can halve the total.

## Snapshots

A shard's snapshot at peak was 26 MB for 99 programs: compiled programs 12.7, progress 6.3, rows not yet in pages 6.3.
Encoding it took 4-28 ms. Snapshots every 12 MiB of log would write twice as many bytes as the log itself, on fast machines
too. The interval stays at 32 MiB, and the limit of 4 s of apply time between snapshots bounds the replay on slow ones.
