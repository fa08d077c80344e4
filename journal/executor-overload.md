# An executor that needs more than its core

## Problem

A late controller pauses its links, but nothing told it of a late executor. That one's backlog grew until its steps had expired, every run was rolled back, and the next epoch did the same.

## Options

In the simulator: two saturated links, a lookahead of 40 ms, and an executor whose steps suddenly take 1.3, 2 or 3 cores. Rollbacks in 8 s, and the share of the executor's capacity that was used at the end. One deterministic run each.

| Option | 1.3 | 2 | 3 |
|---|---|---|---|
| Feedback on the busy time, with multiplicative decrease and additive increase | 4 in 2 s | 12; 75% | 9; 48% |
| Proportional feedback, and the lookahead of a loaded testbed | 2; 77% | 8; 70% | 21; 7% |
| A predicted backlog, from the mean cost of a row over 100 ms | 18; 83% | 26; 0% | 20; 77% |
| The same, with parts of at most two ticks, and without the rows of stopped runs | 2; 85% | 4; 82% | 3; 80% |
| A pause of four times the backlog | 0; 72% | 2; 58% | 2; 43% |
| Waiting until the backlog fits, and only then pausing | 2; 83% | 3; 85% | 4; 82% |
| **The same, with the cost of the last 25 ms** | **0; 83%** | **2; 85%** | **3; 83%** |

Feedback fails because a busy fraction of 1 does not say by how much, and because the rolled-back runs leave the executor idle, so the speed recovers just in time for their next epoch.
Lengthening the lookahead made things worse: the controller then computed the added time as one part. I did not try a window of unacknowledged frames, because it would pause a region for every stall of a host.

A sudden overload of two or more still rolls the runs back once. A worker that is starved without being busy, because many share one core, measures no cost.

## An idle executor stopped the backbone

On 400 hosts, 370 crossing programs made 1,000 operations/s together on an otherwise idle cluster, without a rollback. A region told the backbone the highest cost of its executors, and the backbone applied it to all of the region's rows.
An executor that is busy with its shards, or loses time to the hypervisor, and gets one row, has a cost of 10 ms or more. Fewer rows then raise every cost.

I reproduced it in the simulator with 20 crossing programs and 8 executors, each of which looked fully busy in a share of its intervals. Operations in the second second:

| Option | 0% | 5% | 20% | 50% |
|---|---|---|---|---|
| The highest cost | 4,576 | 4,292 | 509 | |
| **Each cost weighted by its executor's share of the recent rows** | | **4,493** | **4,543** | **4,437** |

A limit on the cost would have disabled the protection of an executor that is really slow.

## A stop of five seconds after the controller moved

With 230 running programs on real processes, 3 of 18 moves of the controller to a spare stopped every program for 4 to 7 s. About 300 operations committed first, and the executors were idle.
I suspected the fetching of plans, and then a lost `RunReady`. Neither would stop new programs too, which a predicted backlog does: an executor that loads 200 plans is busy and has few rows, and that cost met the first rows of all runs.
The cost was not logged, so this is inferred. The simulator shows the same stop with a planted cost. The predicted backlog now has a limit of 250 ms, after which the next rows measure the cost again. None of the next 8 such moves stopped every program, which is weak evidence.
