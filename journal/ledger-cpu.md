# CPU time of the ledger replicas

## Problem

At peak on `adjacent` the 25 replicas used 10.3 of 32 vCPUs at 60,454 remote operations/s: 34 us per remote operation and
replica, as much in all as the workers. The aim was half of that. Tuning the per-record code reached only 29-31 us,
9-15% less (the runs before them had more arrivals). It was then replaced by [a columnar join](#the-columnar-join).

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
and the snapshot layout at once. It was the only option found that could halve the total.

## The columnar join

A later profile put applying reports at 74% of a follower's event loop, so that part had to go.

| Option | Estimate | Verdict |
|---|---|---|
| Only the leader joins, and logs the joined rows | Followers nearly free, the leader slower | Not built. Half-joined attempts must survive a failover, so each entry would carry them or the raw reports too; they grow a hundredfold while one worker is late. Commands that end a run would race with rows that were joined in advance |
| Every replica joins a whole entry with NumPy | About the same total | Chosen. Failover is untouched, the leader gains too, and the old code can check the new |

Three ideas removed the prototype's need for a scalar path beside it.

- **Positions.** A worker packs each herald, swap and end as one fixed-width row with its position along the route. After one
  sort, a complete attempt is a run of consecutive keys from end to end, for any number of hops.
- **No levels.** Operation numbers are a dependency order. NumPy gathers the edges among the reported operations, and one
  scalar pass over them propagates finish times, with infinity for "blocked". Depth costs nothing.
- **Pools in front.** Reservations stay per record and feed rows to the same table, which is joined every 10 ms.

Logs of the simulator, 4 s of one shard, replayed by both versions in one process, taking turns every 20 entries. The times
are CPU milliseconds, three replays each on a busy machine, and include creating the programs.

| Log | Remote operations | Per record | Columnar |
|---|---|---|---|
| `adjacent`, 40 programs | 50,552 | 1,067, 955, 1,011 | 518, 515, 471 |
| The same with entries every 10 ms | 49,926 | 780, 760, 725 | 442, 420, 391 |
| `pinned`, 40 programs | 15,948 | 701, 783, 710 | 416, 425, 394 |
| `deep`, 40 programs | 18,421 | 376, 382, 270 | 256, 251, 197 |
| `reserve-after-herald`, 40 programs | 22,805 | 1,921, 1,742, 2,018 | 1,838, 1,680, 1,915 |
| One chain of 126,976 local operations | 0 | 115, 118, 121 | 77, 75, 76 |
| One `deep` program alone | 553 | 10, 10, 9 | 37, 38, 37 |

Whole runs on an otherwise idle 32-core machine, alternating, with 5 coordinators, 5 shards, 16 workers, fsync on and
`time_scale` 1, and windows of 12 s and 8 s. **The aim of half was missed**: `adjacent` takes a third less.

| | Goodput | All replicas, us per remote operation | Workers, the same |
|---|---|---|---|
| `adjacent`, per record | 69,077, 69,563, 69,458 | 157, 155, 155 | 158, 159, 159 |
| `adjacent`, columnar | 69,844, 69,176, 69,294 | 100, 104, 103 | 160, 164, 165 |
| `mixed`, per record | 41,010, 40,278, 40,220 | 272, 237, 244 | 288, 272, 270 |
| `mixed`, columnar | 40,079, 39,590, 40,761 | 204, 220, 208 | 277, 280, 270 |

An earlier series was useless, because the host withheld a quarter of the CPU time. What remains is mostly a cost per log
entry, not per operation: with `pinned` at a tenth of the goodput the replicas still use 4.4 cores, as they did before.

The prototype's factor of five became two. It had left out creating programs, pages, sweeps, aborts and the copy into each
program's rows, and no line of what remains is above 7%. The costs:

- A join takes about 0.2 ms however small it is, and several times that with cold caches. A lone program costs a replica
  1% of a core instead of 0.25%, and 200 simulator seeds take 158 CPU seconds instead of 130. A real `pinned` log with 20
  operations per entry replayed no faster than before.
- Packing costs a worker 1.9 us per remote operation instead of 0.5, and reports take 270 bytes instead of 155. Snapshots
  follow the log's size, so they are about half again as frequent.

| Later change | Result | Verdict |
|---|---|---|
| The scalar pass over memoryviews instead of lists, and one integer type in all columns | 7.5-8.7 us per remote operation to 6.3-7.0 | kept |
| Faulted runs roll back after the entry's join, where each had forced its own | Not measured by itself; runs with thousands of rollbacks had gained little | kept |
| `busy_log_batch_ms` 50 | 97 us to 86 for all replicas, at 69,502/s and 69,297/s, one run each | dropped: every request waits longer, and CPU no longer limits goodput |
| 3 shards instead of 5, on a busy machine | 123 and 126 us to 102 and 106, at 69,800 to 71,200/s in all four runs | not adopted: a leader's failure would stop a third of the programs, and the runs had 15 and 2 rollbacks against none |

### Replaying version 1

Clients have read the results in a version 1 log, and replicas hold snapshots of different ages, so a replay must give
the same lines in the same order. Keeping the old join would have been a second copy of the commit rule. Instead each old
report is joined by itself, and its results are put in the old breadth-first order. Both versions gave identical statuses,
results and pairs for four real replicas at peak, and for 1,956 replicas copied during 187 simulations with faults, under both
policies. Such a replay is up to five times slower than it was, once.

## Reading a whole result

A stream paid one read barrier for each page of 4,096 results. Stored pages never change, so only its first read has one now,
and lines are built a column at a time (90 ms to 76 for 20,000 lines). On a busy machine, with both versions running at once,
the median for a whole program of that size went from 147 ms to 119 with the first change. With both changes and a lighter
client it went from 112 to 102, and the slowest of 60 from 159 to 127. Formatting is now most of it.

On an idle machine with Debian's Python the same code was already faster: medians of 69, 77 and 80 ms over 40 HTTP requests for 20,138 lines. Building each
page's repeated tuples once gave 62, 69 and 71 ms, alternated with those, and the slowest requests went from 94-107 ms to 93-101. Through the Python
client the difference was within the noise. The second read barrier, for the program's status, was left: it bounds the stream of a running program.

## Snapshots

A shard's snapshot at peak was 26 MB for 99 programs: compiled programs 12.7, progress 6.3, rows not yet in pages 6.3.
Encoding it took 4-28 ms. Snapshots every 12 MiB of log would write twice as many bytes as the log itself, on fast machines
too. The interval stays at 32 MiB, and the limit of 4 s of apply time between snapshots bounds the replay on slow ones.
