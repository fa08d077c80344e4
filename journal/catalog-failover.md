# The catalog through a failure at 320 processors

## Problem
On 993 one-core machines, killing one coordinator and 7 workers cut goodput from 138,000/s to 76,503/s for 17 s, and 638 programs
were refused because the placement queue was full.

## What the logs of that run showed
I expected a slow election and a cold new leader. But the catalog's leader had not been killed. Times are from the kill.

| Time | Evidence | Cause |
|---|---|---|
| Before | The leader's host was 71 to 85% busy, with 5 ms of user time per program | No reserve for anything else |
| 2 to 6 s | 1,740 new TCP connections on the leader's host, and 2,548 and 2,895 on two followers', tunnels included | Dead workers started a reachability survey. A busy leader lost its first stage, so every replica probed all 760 nodes |
| 4 s | 22 processors down instead of 7; eight were neighbors of dead ones | A worker that named a dead neighbor had to answer a probe, which needed a new connection |
| 8 to 13 s | No status; then another leader | Probably the stalls of that survey. The log lines of the election were not kept |
| From 16 s | A faulty worker went down and came back every 3.5 s | It answered probes, so it returned as the least loaded processor. Each change also rebuilt the network's tables |
| From 16 s | About 260 programs queued behind saturated links; the leader 76 to 90% busy | A queued program was planned twice |
| 39 s | The new leader handed back to the preferred one: 2.5 s without a tick, and 212 more refusals | That one also had to find the dead workers again |

Reading the survey's code showed one more fault: a shard leader whose preferred replica was dead probed all 320 workers every few seconds, for ever.

## Reproduction
`benchmarks/catalog_load.py --slowdown S --fail leader` delays each simulated replica by S times its measured CPU time, 0.15 ms per frame and
5 ms per new peer. At 2.5 the old leader is 68 to 74% busy, and at 4 it is full; the real one lay between. The modelled shards and workers have no
limit, so they make up for lost work faster than real ones would. The killed leader is found by the full election timeout, as after a power loss.

My first model abandoned a gateway's call after 1 s instead of 10 s. That alone made the old code collapse, for a reason that does not exist.

## Changes
1. **Bounded surveys.** Eight suspects, then a fixed sample of 48 nodes plus recent suspects. With a fixed sample alone, a leader that lacks one shard of 88 would
   never hand over; with only the present suspects, two replicas could hand over to each other for ever.
2. **Stable knowledge of workers.** A fresh status from a shard counts as an answer, and replaces the probe. Followers get the down workers and the shards' leaders as
   hints. A log command would have changed the stored format for something that a probe verifies in 250 ms.
   A worker that went down twice within a minute is avoided. Holding it down instead would have failed pinned programs.
3. **A retransmitted admission is queued once**, and a large cluster's catalog has no preferred leader.
4. **Followers plan.** Planning was 47% of the leader's CPU time, and no other part was above 13%.
5. **Smaller costs**: progress in steps of up to 20%, each worker's status recorded once, a cached mean load, one rate instead of all.
6. **A warm successor.** Followers have every footprint and a connection to each shard's leader, and a new leader waits up to 1 s for them before it plans itself.

Single runs on a busy machine, with the leader killed, at a slowdown of 2.3. Lost work here is net of what was made up within 20 s.

| Code | Leader's CPU before the kill, ms/s | Lost work | Lowest second |
|---|---|---|---|
| Old | 315 | 10.5 s, with refusals | 31% |
| 1 to 3 | 317 | 3.1 s | 45% |
| 1 to 5 | 172 | 2.4 s | 47% |
| 1 to 6 | 143 | None | 67% |

Change 4 without 5, when the leader still measured each proposed placement itself, took its CPU time from 497 to 325 ms/s side by side. It hardly
helped a failover: the election's backlog arrived before any follower had reported, so the new leader planned all of it.

Old and new alternated three times on an idle AMD EPYC machine. The old code ran with a warm-up of 16 s instead of 24 s. Its lost work is a net sum, while the new code's
counts only the seconds below the earlier mean, which is stricter.

| Case | Old | New |
|---|---|---|
| Leader's CPU at 100 programs/s, ms/s | 244, 233, 218 | 115, 106, 113; the followers together 208, 199, 207 |
| Lost work, leader killed, slowdown 2.5 | 4.4, 2.3, 2.7 s | 0.9, 0.8, 0.9 s |
| The same at slowdown 4 | 14.6, 13.9, 15.0 s | 1.7, 1.2, 1.1 s |
| A follower's coordinator killed, slowdown 4 | 14.3, 10.1, 10.5 s | 0.6, 0.6, 0.7 s |
| Completed per second of 150 offered, slowdown 2.5 | 128, 148, 62 | 154, 156, 155 |
| Of 200 | 0, 38, 10 | 196, 197, 197 |
| Of 300 | 0, 0, 0 | 310, 296, 296 |
| Of 400 | 0, 0, 0 | 290, 287, 38 |

In the last run the followers were idle and the leader planned alone. It had taken back the whole queue at once, presumably after a timeout. It now takes back one batch at a time,
after which single runs at a slowdown of 2 completed 315 of 400 and 186 of 600. Refusals and retransmissions still cost the leader frames.

## Where to plan
| Option | Why not, or cost |
|---|---|
| Faster planning on the leader | The profile is flat: dozens of small NumPy calls. Even free planning leaves half |
| The gateways' pools | Thirty planners with a stale load would all choose the same idle region |
| Followers, with the load sent in each request | 22 kB per request, and the leader would still solve the queueing model |
| Followers, with the load from the log | Chosen. The log lags by about 100 ms, so a follower adds its own proposals, and one follower plans everything until it has a backlog |

The standard deviation of the planned link load measures what concurrent planning costs. At 100 programs/s it was 0.217 on the leader and 0.218, 0.219 and 0.228 on followers. At 200/s, with
all four followers busy, it was 0.203 against 0.290. Every edge had one hop in all of them. Goodput was not measured at that size. Up to 128 processors the leader plans as before.

## Not done
- **A shorter `DOWN_AFTER_NS`.** A seventh of the programs stands still for 3 s, which is about half of the remaining loss. But a restarted worker is back within that time.
- **Cheaper regions after a change of the network.** A region takes 0.4 ms to build, a quarter of a plan, and changes are now rare.
- **Fair refusals by the placement queue.** When it is full it refuses every user alike.
