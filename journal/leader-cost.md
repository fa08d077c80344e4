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

## Bytes

I had assumed that a frame costs the same at any size. But the tunnel of those hosts sends segments of 1,500 bytes, at about 10 us each. On 400 hosts a leader moved 15,800 a second, and spent 22% of its host in the kernel.
These are its bytes in the one-core model, for the full rate of `service` on `xlarge` with 38 shards, in one window of 1 s.

| Sent to | MB/s | Frames/s |
|---|---|---|
| Four followers: entries, of which two thirds are compiled programs | 6.0 | 84 |
| Four followers: deltas | 3.5 | 14 |
| Workers | 0.7 | 90 |
| Gateways, samplers and schedulers | 0.4 | 264 |

The gains below are from a replay of one shard's log of 32,340 remote operations, or from captured messages. None was measured by itself on real hosts.

| Option | Result | Verdict |
|---|---|---|
| Zstandard over a delta's row blocks | 83 to 45 bytes per operation, for about 2.5 ns per byte on the leader and 1 on each follower | Chosen |
| Row blocks in reports | 57 to 53 bytes | No; it needs a new format of the log |
| Compiled programs at level 5 or 9 | 83 to 82 or 80 bytes, for 2.4 or 4.2 times the compressor's time | No |
| Differences in compiled programs, chosen for each 4 KiB | 83 to 74 bytes, for twice the time | No |
| A follower forwards each delta | A sixth of the remaining bytes | Not built. Its failure would make three others apply entries during a failover |

A leader's computing is flat: joins 19%, result pages 10%, requests 10%, Raft's steps 8%, grants 5%, deltas 4% and statuses 4%. It now replicates once per step instead of two or three times, sums its counters by column,
and packs a small table in 39 us instead of 61. The replay's time did not change measurably, and I estimate the whole gain at 5%. **What stands in the way** is four copies of every entry, and the interpreter's time in about 30 small functions.

## Relays

A relay computes for 0.04 to 0.06 of a core. The rest was 1,240 frames and 9 MB a second. These are per relay on `large`, in single windows of 1 to 2.5 s.

| Option | Frames/s from executors; to them | Verdict |
|---|---|---|
| Before | 192 to 205; 469 to 490 | |
| A hold of a tenth of the slack, instead of a 24th | 203; 441 | No. Executors send once per tick, so only a hold above a tick combines much |
| A new run opens paths only to new peers | 168; 416 | Chosen |
| And the second copy is held four times as long | 167; 374 | No. That is 5% of all frames, and a stall of the first relay would cost a sixth of the slack |

Rows are now compressed to 21% of their bytes, for 21 us per batch at the sender and 9 at the receiver. Row blocks took as long, and left 33%.

## Queries from many shards

On 400 hosts the backbone's reports lagged by 325 ms. Each of 36 shards then asked its five relays 20 times a second, and as often through a follower. Those 1,400 queries a second delayed the relays' receipts by 240 ms,
and the reports wait for the receipts. So the lag never ended.

A query asked only for the heralds that were 325 ms old, which is why it had to be so frequent. It now asks for all past heralds. The first three are still 50 ms apart and go both ways, because a dead controller's heralds are old by then.
Later ones are 150 to 250 ms apart, by the number of shards, and alternate between the two ways. A full answer brings the next query forward.

| Option | Queries per second, shard and relay | Verdict |
|---|---|---|
| Before | 40 | |
| No detour to a relay that has just answered | 20 to 40 | Tried first. A relay without a missing copy does not answer |
| Every query is answered, and the leader stops at a majority | | Not built. Late answers would cause retries exactly when the relays are saturated |
| **All past heralds, at a longer interval** | 4, with 36 shards in the simulator | Chosen. The load still grows with the shards |

Answers are compressed too, since all five holders send the same copies.

## A preferred leader on a bad host

On 400 hosts, one preferred replica led again about 15 s after each replacement, and often lost its term within 2 to 8 s. Its stalls count against it for 15 s, and as a follower it has none. That time also hid the first steps of the backoff, 3 to 12 s.
A leader that is replaced with three or more recent stalls now waits at least 96 s.

Two broader rules failed existing tests, rightly. A long backoff after any replacement also delays the return after a single pause or a repaired disk. And measuring a disk's lag by its oldest missing entry,
so that a busy leader is not taken for one with a slow disk, kept a leader whose every write takes 45 to 100 ms.
