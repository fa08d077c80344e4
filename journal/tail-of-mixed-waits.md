# The p99 wait of `mixed`

## Problem

The p99 wait of `mixed --rate 21` is set by about 13 programs a minute. I wanted to know how much of it the program scheduler can remove.

## Method

The driver of [one-share-measure.md](one-share-measure.md): the real scheduler and the real kernel, no ledger, compiler or sampler. Seeds 1 to 3, 60 s each, pooled into 3,853 programs. The runs are
deterministic, but any change moves the p99 by about 0.5 s. Unless stated, the kernel is the first one, which booked at most two attempts per link.

## Bounds

| Case | p99 of all programs, s |
|---|---|
| Critical paths and link loads: 2 ms per pair, the expected slowest hop, the fastest coordinator path | 5.8 |
| Each program alone on the testbed, in the kernel | 9.8 |
| All programs | 14.3, with a median of 1.08 |
| All programs, on the kernel that replaced the old engine | 12.0, with a median of 1.08 |

| Class | Programs | Median, s | p99, s | Over 15 s | Median alone, s |
|---|---|---|---|---|---|
| `pinned` | 294 | 4.8 | 28.1 | 19 | 3.0 |
| `deep` | 268 | 3.8 | 21.1 | 13 | 3.1 |
| All others | 3,291 | 0.7 to 1.5 | 3 to 8 | 0 | |

No program waited in the queue, and about 38 ran on links that were 42% busy. So neither the number of concurrent programs nor the start order matters. `deep` programs are
40% of the tail, and they wait for their declared coordinator paths, not for links.

## What I tried

| Change | p99, s |
|---|---|
| Remove all but `pinned` and `deep` programs, which is the most that keeping others off their links can give | 27 instead of 32 programs over 15 s; `pinned` median 4.2 |
| Up to 12 routes per edge; up to 2 | 13.9; 16.6 |
| Long programs weigh their own latency and hops up to eight times more | 14.8 |
| Long programs lead on links by 75 ms; by 400 ms | 13.8; 13.7 |
| A lead of 400 ms, and three times the price of a hop | 13.2 |
| A lead of 200 ms, and long programs count up to five times in the prices that others see | 13.3 |
| The kernel books 3 attempts per link; 4 | 12.7; 13.5 |

I expected one-hop traffic on the pinned routes to be the cause. Most of the loss is between pinned programs, whose bookings fill each other's windows, so it belongs to the kernel.
I built the lead of 75 ms and removed it again, because its gain is within the noise. A longer one would pass deadlines. The scheduler's placement and routing are unchanged for this workload.
