# The cost of a shard's leader on a small host

## Problem

On 100 real one-core hosts, a leader used 0.8 of its host at only 7,500 operations/s and 20 programs/s, and an overloaded leader caused most rollbacks.
I expected the rows to be the cause. But the leader made 100 log entries a second: its pacing followed the number of runs, and 15 runs count as a lightly loaded shard.

All figures are per leader in the one-core model: `service` on `large`, with 9,500 operations/s and 27 programs/s for each of 3 shards. CPU time is that of the simulating machine, which was busy, so it varies by a quarter.

## Pacing

| Option | Cores | Frames/s | Median wait of a small program |
|---|---|---|---|
| Before | 0.64 | 2,070 | 0.22 s |
| Always the longest interval | 0.25 | 870 | 0.31 s |
| **Each run counts up to four times, by the share of time that the leader spends on applying entries** | 0.29 | 970 | 0.31 s |

A floor on the interval by that share alone would slow a lone large program, whose cost is in its rows. So the share multiplies the runs, and a shard with one run is unchanged.
My first version also counted the time of a backlog. A leader that suddenly became five times too slow then rolled runs back for 5 of 16 seeds instead of 3, because later reports use up P5's margin.

A deadline that had passed kept the shard at an idle one's pacing until its program ended. That happens exactly under overload.
