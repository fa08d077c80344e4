# Claiming a multi-hop route

## Problem

An operation on the `pinned` workload needs about six pairs within a window of 10-25 ms, from links whose generation time
is exponential with a mean of 2 ms. The first protocol booked one start time in every link's calendar, 1.6 mean
generation times apart. Less slack only traded idle links for timeouts: at 1.3, 16-23% of pairs were lost.

## Method

Unless stated otherwise: the simulator (no CPU cost, 12 workers, 50 us between them), `reference`, one seed, one run.
Repeats of nearly equal settings differ by about 2%. Cells give remote operations per second and the share of pairs consumed.

- *Burst*: 200 programs at time zero, measured for 0.8-1.2 s after 1.2-1.5 s. The bound is 10,532/s.
- *Steady*: 700 programs of 250-2,500 operations, 200 running at once, measured from 3 s to 4.5 s. The bound is 12,249/s.

The burst flatters every protocol, because short routes run faster: its completed operations average 5.2 hops, and the
workload 6.1. I tuned on the burst and reached 81% of its bound before the steady run showed that this was 56%.

## Where the loss was

| Burst, first protocol, margin 2 ms | Slack | Result |
|---|---|---|
| Declared testbed | 1.6 | 6,428, 97.1% |
| Declared testbed | 1.45 | 6,936, 93.7% |
| Diagnosis only: 12 slots | 1.3 | 7,858, 96.3% |
| Diagnosis only: 64 slots | 1.3 | 7,972, 97.3% |
| Diagnosis only: 64 slots, 200 ms lifetime, margin 4 ms | 1.1 | 9,597, 100% |

So slots came first. A half waits for its swap, or at an end for the whole route, and two waiting halves stopped a link
while its neighbors' slots were empty. Queueing tails came second.

## Changes, each by itself

Burst, margin 3 ms.

| Change | Slack | Before | After | Kept |
|---|---|---|---|---|
| Freed slots join a pool, and links borrow up to two credits | 1.3 | 6,844, 83.5% | 7,549, 92.0% | yes |
| A cutoff per processor, without the pool | 1.3 | 6,844, 83.5% | 6,795, 83.0% | |
| A cutoff per processor, with the pool | 1.3 | 7,549, 92.0% | 7,778, 94.6% | yes |
| One credit per link instead of two | 1.3 | 7,778, 94.6% | 7,042, 85.9% | no |
| A link keeps no slot instead of one | 1.3 | 7,778, 94.6% | 7,731, 95.1% | no: unmatched one-hop requests could deadlock it |
| Priority by start plus half of the window, not by deadline | 1.3 | 7,778, 94.6% | 7,725, 95.4% | yes |
| Release a booking if the backlog is large for its window | 1.2 | 7,775, 88.8% | 8,160, 97.0% | replaced |
| Release at a backlog of 4, whatever the window | 1.1 | 8,372, 95.6% | 8,567, 97.5% | yes |
| The same at 3 | 1.1 | 8,372, 95.6% | 8,138, 98.6% | no |
| Never release a retry | 1.1 | 8,519, 96.1% | 8,169, 91.2% | only from the fifth attempt |
| Retries go first | 1.1 | 8,519, 96.1% | 8,172, 93.7% | no |
| Take the route whose latest booking is earliest | 1.2 | 7,775, 88.8% | 7,975, 90.1% | yes |
| The same, weighting each route's wait 5 times | 1.2 | 7,975, 90.1% | 7,855, 89.3% | no |
| 12 routes per edge instead of 6 | 1.2 | 7,855, 89.3% | 7,879, 89.7% | no |
| Cheaper detours (`HOP_PENALTY` 5) | 1.2 | 7,775, 88.8% | 7,534, 88.5% | no |
| A link may use the booked period or the next | 1.1 | 8,519, 96.1% | 8,336, 88.8% | no |

Releasing by window starved routes through slow processors: the slowest program finished 2-4 operations in 1.2 s, against
8 with a fixed limit. I expected calendar fragmentation to be the main loss in the steady run, where the median link is
50% busy. Looser packing raised it to only 53% and gave 6,997/s at 94.5%, against 6,830/s at 98.1%.

I first designed the pool with revocation of unused credits, which needs acknowledged cancellations. Pooling a slot at
the moment its half is measured needs no new message.

Not built: a cutoff from the oldest actual birth, since the first of six hops heralds about 0.3 ms after the start; and
regenerating one hop, since swap-asap has usually merged the old pair with the others by then.

## Protocols

`try-release` and `wound-wait` allow three claims per link, which I did not tune. All use the slot pool and the cutoffs.
Slack 1.25, margin 4 ms. The first protocol has slack 1.6.

| Workload | Bound | First protocol | `calendar-release` | `calendar` | `try-release` | `wound-wait` |
|---|---|---|---|---|---|---|
| `pinned`, steady | 12,249 | 5,455, 94.8% | 6,349, 96.7% | 6,605, 92.2% | 5,963, 96.7% | 5,232, 92.8% |
| `pinned`, burst | 10,532 | 6,392, 93.7% | 7,921, 96.2% | 7,862, 91.4% | 8,161, 96.5% | 5,990, 91.5% |
| `pinned`, burst, `random` | 11,716 | 7,072, 96.6% | 8,268, 94.5% | | 9,051, 93.1% | |
| `pinned`, burst, `hub-heavy` | 6,059 | 4,361, 96.5% | 5,114, 94.7% | | 3,634, 67.0% | |
| `pinned`, burst, `weak-links` | 9,382 | 5,119, 91.6% | 6,314, 93.7% | | 6,944, 90.4% | |
| `all-pairs`, burst | 56,799 | 40,834, 99.6% | 40,876, 99.4% | 40,568, 99.8% | 40,674, 99.8% | 40,354, 99.9% |
| `mixed`, burst | 62,636 | 55,820, 96.9% | 56,264, 96.8% | 56,682, 96.9% | 59,830, 98.6% | 58,984, 98.3% |

`all-pairs` and `mixed` were measured from 1 s to 1.5 s. `adjacent` is unchanged (78,158 before, 77,508 after). On
`thin-cut` the burst gives 5,592 before and 6,878 after, far above its bound of 2,620, because programs that avoid the cut
dominate; that figure says nothing about the cut.

`try-release` is the surprise: it matches the calendars on the burst and beats them on `mixed`. It does so by serving short
routes. Its operations average 4.5 hops against 5.2, and the slowest tenth of its programs finish 6 operations against 15.
It falls behind when the long routes must finish too, with some programs making no progress, and collapses at hubs. The default is therefore the combination:
calendars for fairness and pacing, with a release when a link is really behind. `all-pairs` is the same under all four, so
its gap is not in the claim.

`greedy` gives 3,279/s on the burst with 38% of pairs consumed and 271 rollbacks in 0.8 s, while its links are as busy
as the default's.

## Sweeps

Burst, `calendar-release`, margin 4 ms.

| `calendar_slack` | 1.0 | 1.1 | 1.25 | 1.4 | 1.6 |
|---|---|---|---|---|---|
| Result | 8,630, 94.9% | 8,265, 95.6% | 7,921, 96.2% | 7,339, 96.8% | 6,626, 97.2% |

| `lease_window` | 16 | 64 | 256 | 2,048 |
|---|---|---|---|---|
| Result | 7,240, 95.6% | 7,862, 96.4% | 7,850, 96.1% | 7,921, 96.2% |

Slack 1.0 has the most goodput here. The default is 1.25, because released bookings cost CPU and real workers are short
of it. With margin 3 ms and no margin per hop, the steady run gives 6,830/s at slack 1.15 and 7,073/s (58% of the bound) at 1.0.

## A case that misses 95%

Eight short programs that start together on a line of eight processors with 20 ms round trips consume 93% of their pairs
(mean of 8 seeds, 91-96%), and `greedy` 51%. A test first asserted 95% there, which held only for its one seed; it now
asserts a mean of 90%. Releasing for 16 attempts gave 93.7%, and a backlog limit of 3 gave 94.1%. My untested guess is
that simultaneous probes book the same near period, too late for a refusal or a release.

A review kept the 95% limit as an expected failure. At slack 1.35, an unrelated change to the workers' random draws moved
the mean of the 8 seeds from 92.7% to 94.6%. Programs four times as long do not reliably reach the limit either: 14 runs
consumed 93.1% to 98.0%, with a mean of 95.9%. Nearly every wasted pair ended as `route_timeout`.

## Real processes

The simulator hid the largest problem. A hop takes about 20 events and 3 frames, or about 300 us of a worker, so 12
workers saturate below the links' rate. Late events then cause timeouts and rollbacks, whose retries add load.

`pinned --burst 200`, 32 cores shared with other jobs, 5 coordinators, 5 shards, fsync on, `time_scale` 1, single runs of
12-20 s. The load average includes the cluster's own 18-24 cores. The bound is 10,800-10,900/s.

| Version | Workers | Load average | Goodput | On time | Consumed |
|---|---|---|---|---|---|
| First protocol | 12 | 33 | 5,299 | 99.56% | 80% |
| Pool and release, slack 1.15, with further arrivals | 12 | 24 | 1,915 | 97.71% | 31% |
| Throttle that tolerates 1 late sample in 5 | 12 | 20 | 5,385 | 98.90% | 77% |
| The same | 20 | 24 | 6,710 | 99.91% | 88% |
| Throttle at 1 in 12, slack 1.25, 10% more margin per hop | 12 | 18 | 5,658 | 99.71% | 88% |
| The same | 20 | 29 | 7,053 | 99.998% | 91% |
| The same with a 500 us tick, coalesced wakeups, margin 5 ms | 12 | 23 | 5,377 | 99.70% | 79% |
| Throttle at 1 in 12, with probes and bookings sharing frames | 12 | 24 | 6,131 | 99.83% | 88% |
| Final (4% more margin per hop), with further arrivals | 12 | 30 | 5,137 | 99.68% | 90% |
| Final | 12 | 33 | 4,004 | 99.56% | 86% |
| Final without shared frames | 12 | 43 | 5,241 | 99.26% | 80% |
| Final | 20 | 46 | 4,686 | unknown | 69% |

The runs on a busier machine vary more than the changes do, so the gain from shared frames is not established. About half
of a worker's samples are in socket writes, timer calls and the event loop. Fewer frames per hop is the next step.

The margin per hop is expensive: with 250 us between workers in the simulator, 10% per hop consumed 91.5% of pairs and 4%
consumed 94.9% (slack 1.15).

## The default slack

The simulator favored 1.25, which the tables above use. With 16 real workers that consumed only 91-94.6% of the pairs
(seven runs), so the default is 1.35. It became 1.1 once hops were cheaper and cutoffs later; see long-route-limit.md.
