# Final states within a second on slow hosts

## Problem

On 993 one-core machines P5 failed in the run in which one coordinator and 7 workers were killed (scaling.md). The figure of 109
pairs was wrong: it counted the 20 violations that each shard's audit lists. The audits' totals add up to 1,096.

The first guess was the obvious sum: a dead worker's pairs wait 640 ms, and then an election takes 500 ms. Reading the audits
beside the replicas' logs showed something else.

| Shard | Late pairs | Up to | The listed ones were | Leadership, in seconds from the kill |
|---|---|---|---|---|
| 9, 19, 81 | 57, 1, 59 | 1.21 s | Consumed | Never changed |
| 79 | 8 | 1.09 s | Consumed | Changed at -44 and -35 |
| 71 | 518 | 1.55 s | Expired or discarded | Changed at -43 and -35 |
| 60 | 54 | 1.24 s | Expired or discarded | The leader resigned at 52.0 for lack of a majority, and was elected again at 53.1 |
| 40 | 399 | 1.96 s | Expired or discarded | No leader until 1.85 |

The other 17 shards that lost their leader elected one in 0.39 to 0.61 s, and of those only shard 60 had late pairs. The audit gave no
times, so matching pairs to events is an inference, but only shard 40 is clearly due to the kill.

A new leader's first entry expires every old pair, so a pair that is *consumed* after 1.1 s had one leader, which wrote nothing for a
second and was not replaced. The only rule that allows this is the grace for a snapshot. It was 1.5 election timeouts, chosen for 150 ms, and
with 400 ms followers waited a whole second. That a snapshot took so long there is an inference; nothing logged it. Why shard 40
needed 1.85 s is unknown. Replicas now log stalls and slow snapshots, and the audit prints them with each group of late pairs.

## Every path, with the settings for one-core hosts

Milliseconds from the herald, without a change of leader. Log entries are 40 ms apart.

| Path | Before | After |
|---|---|---|
| Consumed, aborted or lost in memory: the slowest worker's next report and one entry | 200 | 200 |
| A rollback that a worker asks for: one lifetime more | 240 | 240 |
| A worker is silent for `worker_timeout_ms`, counted by each leader anew | 515 | 400, by the next row |
| A worker's reports are behind, in log time | 640 | 400 |
| An attempt stays incomplete | 680 | 400 |
| A herald that a witness or a returning worker reports after its run was revoked | On arrival; after 640, at the revocation | The same |

To that add the period without a leader.

| The leader | Before | After |
|---|---|---|
| Is killed | 430 to 640 | 20 to 300; 84 in one trial on real processes |
| Stalls, loses power or is cut off | 430 to 640 | The same |
| The same in a snapshot | 1,030 to 1,240, or more after a slow one | 430 to 640 |
| Resigns for lack of a majority, which then returns | At least 400 after the resignation | About 100 after the return |
| A split vote | 400 more, at least | 70 more, and 67 per rank |

Timers in log time continue across leaders, and workers learn of a new leader from its first grant, so neither needed a change.

## Options

| Option | Verdict |
|---|---|
| Cap a shard's snapshot grace, so that the silence is at most 375 ms or the election timeout | Chosen. A slow snapshot now costs an election. The catalog keeps its grace |
| Hand over leadership before a snapshot | Not built. It needs two changes of leader for every snapshot, and most take 30 ms |
| Elect when the leader's connection closes | Chosen. It is only a hint: a replica that still hears the leader refuses the pre-vote |
| Lower the constants of 600 ms | No. Released logs would replay differently |
| The leader proposes `Sweep` with a timeout that leaves room for an election | Chosen. It is 360 ms on those hosts and 550 by default, and the snapshot format is unchanged |
| A shorter election timeout | Not tried. Those hosts already depose leaders without a fault |

My first `Sweep` was suspended for 150 ms under a new or stalled leader, so that waiting reports could save their runs. One trial in 40 then took
1.10 s, where the old code took 0.99: the new leader stalled after 57 ms without having finalized anything. Such a leader now only
allows 100 ms more. That still avoids a rollback after a kill, and the trial takes 0.65 s.

I first left the default settings without `Sweep`. A power loss during a snapshot, with a worker's reports missing, took 1.016 s there. It now takes 0.94.

## Result

In the simulator: 6 workers, 5 coordinators, 4 programs, round trips of 2 to 3.5 ms, and stalls of 10 to 25 ms, every 150 ms on replicas
and every 1.5 s on workers. A worker dies between 600 ms before the leader and 200 ms after it. Long stalls last 100 to 600 ms and hit each
replica and worker once in 8 s on average. Each cell has the trials of 100 with a late pair, and the latest final state in seconds after its herald.

| Faults | 0.2.0 | Now |
|---|---|---|
| Leader killed, worker dies | 0; 0.89 | 0; 0.61 |
| The same with long stalls | 0; 0.99 | 0; 0.74 |
| One follower down, leader loses power, worker dies | 0; 0.91 | 0; 0.84 |
| The same, but the worker only loses its reports | 6; 1.13 | 0; 0.87 |
| Leader loses power, worker dies, long stalls | 0; 0.99 | 0; 0.92 |
| Long stalls alone | 0; 0.85 | 0; 0.64 |
| A snapshot of 0.7 to 1.1 s on the leader | 44; 1.19 | 0; 0.62 |

A dead worker alone never gave a late pair, because its neighbors miss a correction and ask for a rollback long before any timeout.
Without `Sweep`, the fourth row stays at 6 and 1.13 and the sixth at 0.85. The sixth also shows its cost: 10.2 rollbacks per trial against 9.5.
The changes to elections were not measured one by one; each has a test that times it in the simulator.

## Timestamps

**`finished_at` after `expires_at`.** Each worker's estimate of log time lags by the shortest delay of a grant, which is long just after a restart. If the
generator's lags more than an end's, the difference is added to the pair's apparent age.

| Option | Verdict |
|---|---|
| Better estimates, from round trips or from neighbors | Not built. The error would shrink, but has no bound |
| Move the herald later, which is the more accurate time | No. A client may have read the live pair's expiry |
| Date the end from the herald and the age that monotonic clocks measured | Chosen, only where the two estimates put it after the expiry. Released rows carry no lag, so their results are unchanged |

A result that is moved can be dated before a predecessor if the estimates differ by more than the pair's age.

The first version moved every such result, so `finished_at` could never follow `expires_at`. The outside check showed the cost: with a planted defect that
uses pairs late and understates their age, 0.2.0 displayed 35 late results of 490, and that version none. A herald now carries the most by which its
worker's estimate can lag, which is the gap between the grants' lower bound and the heartbeats' upper bound. A result is moved only if that lag explains it.

**A herald after its final state.** Log time stands still while every coordinator is down, and a worker's estimate runs on. Stepping log time forward to the
workers' dates would age every open pair at once, and dating the reports again with the new offset would put them before the outage. Instead the
leader limits a report's times to its arrival before proposing it. It decodes a report only if the last heartbeat does not admit that report's offset.

## Not done

Under `reserve-after-herald` ends still do not report a lost generator's heralds. Prompt reports overtake one another, so a herald cannot name its
report. The shard would have to store each link's last herald per run, which is a new snapshot format.

## 28 late pairs on 420 hosts

slow-leaders.md has a later explanation, and the present budget.

With one coordinator down, a shard's leader stalled. Nothing became final for 0.34 s, and 28 pairs then timed out at ages of up to 1.062 s, where the limit is 1.04.
The run's data was not kept. In 100 simulator runs with one replica down, a paused leader and sometimes a paused worker, no pair was older than 0.61 s, so the cause is unknown.
I tried a sweep that is 50 ms earlier and withdrew it: a lost worker then cost two rollbacks, and the sweep's timeout does not explain 1.06 s.
