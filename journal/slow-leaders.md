# Final states in time under a slow leader

## Problem

On 60 one-core hosts at 57,000 remote operations/s, 0.4.0 made 66,000 to 285,000 pairs final late after failovers (promise-check.md).
A sweep should have revoked their runs after half a second. But it stood in the log behind up to 8 MiB of unapplied reports, and it judged
ages by its entry's time, at which they were still young. The throttle reacted only after 600 ms of lateness.

## Options

| Option | Verdict |
|---|---|
| A window over leased operations at all times | Not built. It must cover a grant's cycle of about 0.4 s, and an election adds as much, so a leader at a third of the speed needs over a second to drain it. A grant can instead be withdrawn within one message |
| Bound the *log* by the measured speed, and let sweeps overtake the other reports | Chosen. A revocation finalizes every pair of a run without reading its reports |
| A window that starts at a backlog | Chosen, only to avoid those rollbacks |
| Hand over from a slow leader | Not built. After a loss the other candidates are as busy |
| Real-time priority for leaders on one core | Not built. With three replicas left, the follower beside it is part of another shard's majority. A lower niceness was chosen |

In the simulator, with a leader that needs 3 and 6 times its core, 0.4.0 has 2,699 and 2,934 late pairs, and now none. At 1.5 to 10 times, an intermediate version settled without rollbacks
at 51 to 68% of what the leader could join.

## On real machines

`reference`, 60 one-core hosts, 5 coordinators, 6 shards, TLS, fsync on, `time_scale` 1, `adjacent` at 42 programs/s beside `pinned` and three recorders. In 135 s: a coordinator loses power, another is
cut off, a leader is paused, a worker loses power and another is paused, a coordinator returns with empty disks, and two lose power a second apart. Each row is one run, and all but the last two
used different machines. So a row shows the gain of its changes together, with that noise; none was measured alone.

| Changes, cumulative | Goodput | Late pairs | Oldest, s | Rollbacks of `adjacent` | p99 of submission; of turnaround, s |
|---|---|---|---|---|---|
| A. Bounded log and window | 55,917 | 10,447 | 1.34 | 2,917 | 12.1; 25.3 |
| B. Deferred runs, refusal by a congested shard, grace for slow leaders, paced transfers | 57,277 | 3,801 | 1.53 | 518 | 2.6; 15.5 |
| C. Plan for a lost coordinator (7 hosts each, not 6), leaders' niceness, deltas through an election | 57,522 | 5,553, all after the double loss | 1.60 | 460 | 1.7; 16.8 |
| D. Bulk revocation, longer apply slices, slower growth, two connected successors | 58,559 | **0** of 8.2 million | | 149 | 0.7; 8.0 |
| D on the layout of 0.4.0; 70 s with the single loss, the partition and the double loss, each loss with a worker | 56,334 | 2,025 of 4.3 million; 38 before the double loss | 1.31 | 345 | 3.9; 12.5 |

A first run of A, with only two single faults, was clean, and I nearly stopped there. What each row taught:

- **A.** A substitute got 18% of its core. Revoking and restarting 70 runs took it 515 ms, which caused an election, whose winner revoked them again. The shard collected 158 runs.
- **B.** Every follower began to replay the log 100 ms into a silence. The first in rank was then busy at its timeout and deferred, so a replica on a crowded host won (inferred from the code). Reading 24 MiB for a returning
  replica took a leader from 60 steps a second to 8.
- **C.** A third-ranked leader needed a second for its first sweep. It applied one entry in each step of 150 ms, and listed revoked pairs one by one.
- **D.** The third-ranked host was faster in the clean run than in C, so that run does not prove these changes. In the last row, late pairs came from leaders with about 15 to 28% of a core and steps of 220 to 370 ms.
  An entry needs two steps. No design commits without CPU time, and that limit is in the guarantees. Reads can also wait: in the clean run, one recorder saw final states up to 1.76 s after their expiry.

A new leader first assumed that it could apply 64 KiB in time. At a tenth of the needed speed that first step deposed it, 15 times in a row in the simulator. It now starts with 8 KiB.

## The budget

| Milliseconds from the herald, by default | 0.4.0 | Now |
|---|---|---|
| Sweep; after a stall or with a backlog | 525; 625 | 525; 575, less the leader's grace but at least 465 |
| Wait for the next batch | 50 | 50 |
| Silence and election | 240, or 465 in a snapshot | 240, plus the grace of up to 175 |
| Left for the commit, of 1,040 | 125, or -100 | 175, or 110 at the full grace |

The old sum had no allowance for a stall or for the commit. That fits the 28 late pairs of finality.md, which were 0.72 s old when 0.34 s without a leader began; their data is gone, so it is an inference.
A shard's snapshot has no grace of its own any more. The 166 pairs that were read as live fit the backlog: a read confirmed only the entries that were applied when it arrived. The 723 under heavy steal
fit it too. Neither was reproduced.

## The planner

It now places nodes by their load with all coordinators and after the worst loss of one. Estimates for 60 hosts after a loss were 52,500/s with a weight of 0.3 for the latter, and 76,424 with 0.5, which I chose.
On 30 hosts that costs peak: 51,269/s in both states, where the old layout measured 62,075.

With a worker per device on 330 hosts it then chose 23 shards, predicted 70,291/s and made 38,208, with 1,842 rollbacks. A lightly loaded shard writes entries more often, so its followers cost
nearly as much as a busy one's. The refitted model gives 44,794 for that layout and 41,400 for the one that made 43,900. Both were used for the fit. It now chooses 16 shards, which I did not run.

## CPU time

A busy leader woke 500 times a second. Reading at intervals of 6 ms took the ledger from 68.9, 47.8 and 50.4 us per `adjacent` operation to 46.3, 46.8 and 43.5 (32 cores, 5 shards, about 78,500/s, alternating).
Programs are 80% of the log's bytes. Shuffling their columns before compression would save a third of that, but every replica would pay for undoing it, so I did not build it. The longest steps, 50 to 65 ms, are mostly snapshots:
encoding 5 MB took 3 ms in a replay, so I suspect faults on fresh pages.
