# Saturated shard leaders

## Problem

On 400 one-core hosts, 2,657 pairs were late without a fault. Two of the three episodes were in one shard, while its leader's host had under 5% of idle time.
I expected a missing limit on load to be the cause. A probe in throttled replicas showed three more.

1. [The leader took fixed costs for slowness](bugs/slow-leader-goodput-collapse.md), and shrank its batches until it did almost nothing else.
2. [Its own delay made it fetch heralds](bugs/slow-leader-fetched-its-own-heralds.md) from every relay, which delayed it further.
3. A successor began with small batches, and logged the waiting submissions before the reports that were nearly late.

## Options

The trials ran `service --scale 0.04` on one shard with 3 coordinators, fsync on and `time_scale` 1, on 6 cores of a busy machine. Each replica ran for 30% or 45% of the time. They are single runs, and the changes are cumulative.

| Option | Result | Verdict |
|---|---|---|
| Date a final state when a majority has its entry, before it is applied | | No. It would move `finalized_at`, and no reader would see the state sooner |
| Time only the intake and the joins | At 30%: 29 to 3,185 pairs/s | Chosen |
| Give requests a share of each step, and let a short batch only raise the limit | At 45%: 1,567 to 6,604 pairs/s, but 2,440 late pairs | Chosen, with the next |
| A small batch waits for the last to apply, and the window shrinks when steps are long | No late pair, and the slowest final after 0.76 s | Chosen |
| Let a late controller's whole reports overtake the queue | Late pairs in the model of a leader at ten times its capacity | No. Only their heralds do |
| One entry for a whole low capacity | The model's goodput fell from 310 to 297 of 400/s | Only in a term's first half second |
| The successor applies its log during the silence, measures its speed on that, and holds back submissions | A failover at 45%: from 20 rollbacks and 271 late pairs to none | Chosen. Its first delta at first fitted no follower, so all of them replayed the log |
| Call a leader saturated by its busy share | | No. Leaders are 75% busy at a twentieth of the peak |
| By the delay of its timer alone | [Stalls caused refusals](bugs/stalls-taken-for-saturation.md) | Landed first. It now needs little idle time too |
| A threshold of 44 ms | On 400 hosts, three of four leaders that fell behind had been at 20 to 40 ms for seconds | Lowered to 25 ms for admission |

With the finished design but before the fix of the first delta, I ran three seeds at 45% alternately with the former code, and stopped the leader in each.
Goodput was 3,926, 10,947 and 4,303 pairs/s before, and 14,091, 12,480 and 13,473 after. Of the programs, 4 to 18% were refused before, and 13 to 28% after.
The former code had no late pair there, and the new one 3,772 in one run. With the fix of the delta, one of three runs had 2,368, which were up to 90 ms late, at 7,663 to 13,156 pairs/s.
**So a leader that keeps its goodput has less margin in a failover than one that has collapsed.**

## On 400 hosts

The question for many machines was whether leaders with 21 controllers and 30 relays still make pairs late. One machine's leaders have one controller, and frames cost it a tenth as much.

Both series had 5 coordinators, 57 shards, TLS, 2 ms of round trip, fsync on and `time_scale` 1. They are single runs of `service`, and no checked answer was wrong. The commits also differ in the workers' code, and 966579ef ran with a probe that logged twice a second.
The second series had other hosts. The first one's backbone was 99% busy with either commit, so a third to a half of its pinned programs were unfinished at the end.

| Commit | Scale | Goodput | Refused | Rollbacks | Late pairs, of those checked | The latest, s |
|---|---|---|---|---|---|---|
| b052caac, before | 0.75 | 283,338 | 12 | 181 | 0 of 1,486,091 | |
| 966579ef, with a threshold of 44 ms | 0.75 | 280,393 | 0 | 123 | 0 of 1,268,306 | |
| b052caac | 1.4 | 373,289 | 5,213 | 1,317 | 10,725 of 3,794,323 | 0.84 |
| 966579ef | 1.4 | 442,960 | 1,168 | 530 | 14,047 of 2,291,579 | 0.88 |
| 966579ef, with power failures | 1.04 | 376,572 | 175 | 1,540 | 4,939 of 5,335,620 | 0.46 |
| **Second series:** 7fb952fa | 0.75 | 292,583 | 0 | 135 | **0** of 1,119,447 | |
| 7fb952fa | 1.4 | 408,740 | 1,601 | 216 | **0** of 1,532,004 | |
| 7fb952fa, with power failures | 1.04 | 345,476 | 768 | 1,536 | 1,501 of 6,589,603 | 0.11 |

The backbone, a controller, a shard's leader and a whole coordinator lost power in turn. The load generator's timers were up to 67 ms late in the last two runs, so it offered somewhat less.
The backbone's failure made 4,826 of the 4,939 pairs late, in 12 shards whose leaders were mostly healthy. Its five relays had no idle time for up to 2 s.
I took that for TLS handshakes with 285 replicas, so leaders now keep those connections open, and use no detour while a relay answers. The relays were as busy afterwards, and 480 pairs were late then. **I have not established that cause.**
The other 1,021 were at two elections without a fault of those shards.

### Where the time goes

This is 7fb952fa at `--scale 0.75`. [The earlier series](waits-at-full-size.md) has the method.

| Median / 90% / 99% / last, s | Submit | Run | The least that physics allows | Wait |
|---|---|---|---|---|
| Small | 0.08 / 0.15 / 0.33 / 4.2 | 0.24 / 0.37 / 0.53 / 3.0 | | 0.39 / 0.56 / 0.90 / 4.4 |
| Large, adjacent | 0.19 / 0.30 / 0.51 / 3.9 | 1.40 / 3.5 / 6.6 / 17 | 0.24 / 0.66 / 1.24 / 1.8 | 1.67 / 3.9 / 7.1 / 17 |
| Large, pinned | 0.20 / 0.29 / 0.52 / 1.9 | 5.5 / 16 / 32 / 41 | 0.56 / 1.6 / 2.8 / 2.9 | 5.9 / 16 / 33 / 42 |

| Hosts, % | Computing | Kernel and sending | Disk | Idle |
|---|---|---|---|---|
| Backbone | 38 | 19 | 0 | 41 |
| Controllers | 36 | 17 | 0 | 44 |
| Executors | 30 | 19 | 0 | 47 |
| Shard leaders | 39 | 23 | 1 | 32 |
| Gateways | 31 | 12 | 0 | 54 |

The last programs were pinned ones. They hardly queued and the backbone had time to spare, so they waited for links and slots.

## What stands in the way

- A failover needs the leader's lag, 325 ms of silence, and about 300 ms for the successor. A saturated leader's lag of 400 ms leaves nothing of the second, and admission takes a second or two to lower it.
- A host can lose half of its speed within 200 ms. One leader on 400 hosts went from a delay of 12 ms to its replacement in 0.7 s.
- All shards query the backbone's five relays at once.

## Cost on one machine

These are three alternating runs on 8 cores of a separate, noisy machine, with 5 coordinators, fsync on and `time_scale` 1. The later commit has other fixes too.

| | b052caac | 1674ad03 |
|---|---|---|
| `adjacent`, per second | 67,908; 51,370; 62,663 | 73,789; 74,872; 65,728 |
| `mixed` | 53,353; 47,280; 50,761 | 51,846; 49,590; 49,286 |
| `pinned` | 9,136; 9,411; 9,317 | 9,147; 8,841; 9,474 |
| A Bell circuit on an idle cluster, ms | 42; 42; 44 | 64; 75; 62 |
| Bell circuits per second | 222; 193; 217 | 159; 114; 154 |

The last two rows did not repeat on a quiet machine, with a3aa178e: 45, 49 and 43 ms against 50, 45 and 45 ms, and 209, 189 and 218 per second against 187, 207 and 211.
With synced writes of 5 ms, the simulator shows 5 ms more from [the lead for slow disks](bugs/slow-disks-stopped-programs.md).
