# Final states on starved hosts

## Problem

After a leader's kill on four saturated cores, 3 of 9 trials had late pairs, for [no known reason](ledger-blocks.md). Three trials on four idle cores had none for me. Both with a second job on those cores had over 15,000.

## Causes

I logged the CPU time, the wait for a core and the stack of every step of over 100 ms. I had expected the cold start of a new leader. The long steps came seconds later, while the killed coordinator restarted.

- **Workers outranked the leader.** With traces, three real-time workers filled most of four cores. The leader's steps took 15 to 40 ms of CPU time and 100 to 250 ms in all. Its successor was no faster.
- **One entry stored a page for every run.** A revocation of 120 runs took 120 ms of CPU time and 530 ms in all. The followers elected another leader, which had to apply the same entry, and was deposed in turn.
  A revoked run's last page now waits for a sweep or for its next run, and a sweep stores pages of at most eight programs. Runs that restart at once, after a reported fault, still store theirs in that entry.

## Priorities

`experiment failover --run kill --programs 120 --load 0.2`: 4 cores beside four busy loops, 5 coordinators, 1 shard, 3 workers, fsync on, `time_scale` 1, with the bounded pages. The machine's load was 55 to 75 on 32 cores. Each cell has one value per trial.

| Leader | Its longest step, ms | Rollbacks in the outage and the catch-up | Late pairs, where audited |
|---|---|---|---|
| A lower niceness, as before | 438; 417 | 174; 222 | 12,503 of 353,828 |
| **Real-time, below the workers** | Under 100 in both | 51; 20 | 0 of 751,485 |
| Real-time, above the workers | 116 | 30 | |

A last trial of the chosen row, audited with its traces, had no late pair of 603,857. Above the workers, a follower stalled for 715 ms and goodput was the lowest, so I chose the middle row. It applied only from eight cores on, and now whenever the leaders leave one core. A user who may not
use real-time priority still has the first row. So does a deployment, whose leader may share its one core with a follower that another shard needs.

## Half of the CPU time, simulated

Three programs at 1,230 operations/s, while some nodes stop for half of the time, in random slices. No pair was late, and no shard had an election.

| Stopped | Operations/s with slices of 20, 50, 100 and 200 ms | Rollbacks in 5 s |
|---|---|---|
| The leader's coordinator, every ledger replica, or the controller | At least 1,180 | None |
| Every coordinator | 1,180; 1,210; 1,270; 1,120 | 0; 0; 0; 8 |
| The executor | 1,240; 1,230; 1,210; 880 | 0; 0; 0; 7 |
| Every node | 1,170; 1,280; 710; 180 | 0; 1; 13; 14 |

Stalls of the controller, a relay and an executor add up, and the lookahead is at most 300 ms. Beyond that, runs roll back.
