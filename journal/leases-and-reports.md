# How leases are represented and where reports are joined

## Problem

50,000 remote operations/s come with about 170,000 operations/s in all. Each needs a lease, up to three reports per hop,
a dependency check and a result, on five replicas, in Python.

## Leases

| Option | Cost per remote operation | Verdict |
|---|---|---|
| One log record and one message per operation | at least one object on five replicas and three workers | not built |
| A set of operation numbers per batch | one set insertion on each | not built |
| A rank limit per program | none; one integer moves every 512 operations | chosen |

Sorting by longest remaining path gives the earliest-deadline order, and it is also topological, because the path
shrinks along every edge. So "the most urgent operations within a window" is always a prefix. The lowest uncommitted rank
is never above the committed count, so the window cannot starve a program.

The consequence for measurements: a reservation costs almost nothing, so reservations/s is not a figure of merit. It
follows goodput, plus one window for each start or rollback. The first overloaded run showed 245,802 reservations/s at a
goodput of 26,839/s, all of it from 11,877 rollbacks.

Pair IDs are (program, epoch, execution, operation, attempt, hop, sequence). No table maps pairs to operations, so no
retry can change such a mapping. A duplicate could only come from a worker that runs an epoch twice, which is why a lease
is bound to worker incarnations and a new incarnation commits a rollback before it is granted anything.

## Joining reports

| Option | For | Against |
|---|---|---|
| The leader joins and logs only results | followers do a fifth of the work | half-joined attempts are volatile, so a report can be acknowledged only when its operation commits, and failover needs a second protocol |
| Reports enter the log raw; every replica joins | no volatile state; one sequence number per worker deduplicates | five times the CPU |

I chose the second, on an estimate of 12 us per remote operation and replica. That guess was wrong by a factor of three.
Replaying a real log took 20-22 us on a busy machine, and the live replicas used 37 us including storage threads and
wake-ups: 12.4 cores at 66,000/s. It still fits 32 cores, and links limit goodput first, so the design stayed. It is the
first thing to change for small machines. The join later became columnar; see ledger-cpu.md.

## Changes, one at a time

All on `adjacent`, 32 cores shared with other jobs (load average 30-45), 5 coordinators, 5 shards, 12 workers, fsync on,
`time_scale` 1.

| Change | Before | After |
|---|---|---|
| Log entries at most every 10 ms instead of 4, reports every 25 ms instead of 15 (measured together, and with real-time workers) | 273 us of ledger CPU per remote operation | 167 us |
| Programs compressed in the log and in snapshots | 1,692 kB per 19,000 operations; snapshots of 50 MB that stalled a replica for 70-500 ms | 500 kB |

For that program zlib level 1 gave 472 kB and decoded in 14.9 ms, zstd level 1 gave 500 kB in 2.9 ms, and zstd level 3 gave
431 kB in 4.9 ms. Five replicas decode on their event loops, so level 1 of zstd won.

## Frames between a worker and a shard

On one-core hosts a frame costs a shard leader about 170 us. With reports every 100 ms, a worker also sent a heartbeat and
received a grant every 100 ms, each in a write of its own. Reports already show that a worker is alive, and a lease lasts
1.5 s, so a heartbeat now shares a report's write and both it and the renewal follow every third report. With the default
25 ms nothing gets rarer. The resend timeout grows with the renewal interval, from 250 to 450 ms, so on such hosts a report
that is lost without a change of leader now usually costs a rollback.

In the simulator, with 96 workers, 4 shards and 40 programs, per second and pair of worker and shard:

| | Reports | Heartbeats | Grants | Writes | Goodput |
|---|---|---|---|---|---|
| Before | 8.0 | 8.1 | 9.0 | 25.2 | 16,465/s |
| After | 8.1 | 2.9 | 4.1 | 12.5 | 16,483/s |

Seeds 0 to 299 pass with reports every 100 ms. Rarer reports would not fit the 600 ms after which a lease is revoked.

## Results leave memory in pages

My first plan archived a program when it finished. The largest program that the limits allow, on a 12-hop route, would
have held 1.7 GB of pair rows until then and stalled every replica while they were encoded. Pages of 4,096 rows bound both.
A page is self-contained, so the leader sends it as stored and the gateway does the formatting.

## Single lost messages

A worker that lost 2% of its messages slowed a program of 1.69 s by more than half in 7 of 40 simulated runs. A lost frame between two workers waited for a timeout of 80 ms, which is
longer than an idle lookahead. A lost report made the leader drop all later ones, and a second loss among the resent ones outlasted the shard's timeout.

| Version | Mean time with loss at the controller; at an executor | Rollbacks |
|---|---|---|
| Timeouts only, 20 runs each | 2.40; 2.17 s | 69 |
| A gap in a channel is reported at once, 12 runs each | 2.46; 2.31 s | 26 |
| **The leader also keeps the reports behind a gap**, 20 runs each | 1.88; 1.79 s | 15 |

The first change alone gained nothing: the remaining rollbacks came from reports, and those cost more. A leader does not ask for a missing report, because it also drops reports
under overload, and the resent ones would add to that. TCP loses single messages only when a connection or a send queue fails, so this matters little on real hosts.
