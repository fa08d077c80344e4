# The wait of a small program on an idle cluster

The goals were 45 ms for a Bell circuit, and 70 ms for 20 to 100 operations and for a four-qubit VQE evaluation.
All figures are from 4 cores of a busy machine, with 5 coordinators, 1 shard, 1 worker, fsync on and `time_scale` 1.

## Where a Bell circuit's 71 ms went

I logged every frame of every node on one monotonic clock, and took the median of 41 programs.

| Step | ms | Now |
|---|---|---|
| HTTP, compilation, admission, creation | 14.4 | the same |
| Declared delay of the grant | 12.5 | 2.6 to 3.3, for the program's own processors |
| The controller's lead | 8.5 | overlaps that delay |
| Physical time | 7.8 | the same |
| Declared delay of the report | 12.5 | 2.6 to 3.3 |
| Commit of the report, sampling, commit of the counts, HTTP | 15 | the same |

The rest is four commits of 2.3 ms, and Python code that runs about three times slower after a sleep than in a loop.

## Changes

- **A message takes the longest delay of its runs' processors**, where it took that of the whole testbed. The testbed
  declares a delay for each processor, so the longest was never physical for a program on near ones. A loaded shard has runs everywhere, and is unchanged.
- **A grant applies one lead before its declared arrival**, and the run starts at that arrival or later. **A report's
  delay starts at the time of its last row**, not at the timer that seals it. With the first change: Bell 70 to 53 ms, and 97 to 83 ms for 20 to 100 operations.
- **The lead leaves out the holds that the shortest declared trip covers.** A bit is due a trip after its measurement, which is 5 ms on `reference`, like the five ticks
  that the lead had for holds. Medians of 50 programs, in alternating runs, none with a rollback:

| Workers | Bell | Ansatz | 20 to 100 operations |
|---|---|---|---|
| 1 | 55.3, 49.1 to 44.5, 43.0 | 63.8, 59.8 to 53.3, 57.7 | 74.0, 63.4 to 61.0, 61.8 |
| 3 | 47.5, 46.6 to 44.0, 45.0 | 57.8, 55.7 to 54.2, 56.6 | 75.6, 67.6 to 68.8, 66.5 |

The lookahead must not shrink with the lead. With `lookahead_ms=0` it fell below one tick, and a saturated link lost 8%.

## A batch's second program waited for its first

A VQE evaluation is a batch of two programs. The first is stored before the others, so it started 5 ms earlier, and the controller had computed all of its 19 ms when the
second arrived. No run starts before the events that are already computed, so the two ran one after the other.

| Option | Verdict |
|---|---|
| A shorter lookahead when idle | An executor's stall of 10 to 40 ms would roll back programs with T gates |
| A horizon that grows after an idle period | Saves about half, and costs turns |
| One program for both points | Its executions are serial too |
| **Store the first program unplaced, and send it again with the others** | They share one entry and one grant |

The second request is a `CreateProgram` and not a `PlaceProgram`. Another request with the same key may have stored another compilation, and the shard can then compare the blobs.
A wait for a batch also holds up to four long polls, which saves a read barrier at the end.

## Many clients

48 clients got 63 small programs/s. I suspected `running_limit`, and a limit of 300 changed nothing. Only 9 programs were running: the others waited for the one compiler that a user
could have on their gateway. With Bell circuits, 32 runs gave the shard its longest report interval, although that interval is then most of a program's wait.

| Step, 48 clients | Bell: programs/s; CPU ms | 20 to 100 operations |
|---|---|---|
| Before | 134; 20.4 | 63; 48.6 |
| Three compilers per gateway from 4 cores on | 136; 18.2 | 92; 33.4 |
| A small program counts as a quarter of a run in the pacing | 152; 18.0 | 104; 31.3 |

With 16 clients, the last step alone gave 107 and 71 programs/s instead of 94 and 64.

Small programs count fully where a commit takes several milliseconds, because a one-core leader's frames are its limit. Lengthening the interval by a commit's latency for *every* run
cost the one-core model 11% of its one-hop goodput, so I dropped that.

## CPU time

The goal was a third of 0.6.0's. It was 0.85 for Bell and 0.45 for 20 to 100 operations before the changes at the end of this section.
Every role's profile is flat, and a log entry costs five replicas about 2.2 ms whatever it holds.

- Bell had reached 18 ms, or 0.6, before leaders got real-time priority on four cores. With that switched off again it was 18.7 and 18.3 ms at 135 and 133 programs/s, against 24 to 28 ms at about 100.
  The priority [keeps pairs final in time](starved-hosts.md), so it stays. Such a leader reads each request at once, so few share an entry, and the clients get less of the cores.
- The time between entries now grows with the rate of new programs. In two pairs of runs that gave 26.9 and 21.0 ms instead of 28.1 and 30.4, which is near the noise.
  My first version counted the programs in memory, and so added 20 ms to each wait for 2 s after a burst.
- A four times longer batch interval in the catalog gained nothing.

Two later changes, in single runs with 48 clients:

| Step | Bell: programs/s; the ledger's CPU ms | 20 to 100 operations |
|---|---|---|
| Before | 82; 11.9 | 54; 19.7 |
| Entries 2 ms further apart for each program beyond 16 in half a second, up to 24 ms | 89; 9.1 | 69; 11.2 |
| Also one transport per request in the client, and 200 us per program between the catalog's entries | 138; 5.8 | 84; 8.9 |

At 50 programs/s the earlier rule had added only 2 ms, and the shard wrote 120 to 180 entries/s. It now writes about 40. Bell was limited by the client, whose threads waited
while httpcore's pool polled every idle connection for each request. Polling a shard every 40 ms instead of 10, with a five times longer interval in the catalog, gained nothing.

These are three alternating runs at a load average of about 70:

| | Idle wait, ms | 0.6.0 | 48 clients: programs/s; CPU ms | 0.6.0 |
|---|---|---|---|---|
| Bell | 47 to 52 | 75 to 88 | 133 to 143; 17 to 19 | 84 to 111; 28 to 36 |
| X, S, T, Z and CX | 76 to 88 | 122 to 140 | 74 to 97; 34 to 45 | 21 to 26; 98 to 122 |
| VQE evaluation | 88 to 117 | 135 to 153 | | |

So Bell now takes 0.52, 0.51 and 0.60 of 0.6.0's CPU time, and the other circuits 0.37, 0.30 and 0.34. Of Bell's 17 ms, the five ledger replicas take 5, the sampler 4 and the five catalog
replicas 4. An idle cluster takes 0.3 cores in those replicas, which is 2 ms per program at this rate. A VQE evaluation of 101 ms spent 9 in the client, 23 until its programs started, 44 in a run of
20 ms of physical time, 17 in sampling and its commit, and 8 in the reply.

## What the new timing exposed

- A worker kept the bits of an unknown run for ever. After a forced recovery reused the run's number, it gave them to another program. They now expire after a lease's duration.
- The test of a leader that is five times too slow passed for its seed, and failed for 6 of 10 others. The window closed only after the backlog had lasted 100 ms, in which it grew by
  400 ms of work. It now closes once the backlog is known to last, and 2 of 12 seeds still have rollbacks.
- Two tests paused a worker at a fixed phase, and expected late corrections. The controller's ticks lock to that phase, so the pause now waits until a step is open.
