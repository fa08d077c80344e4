# `service` on 400 hosts

All runs: `xlarge`, 400 one-core hosts with TLS, 5 coordinators, 38 shards, 11 regions, 65 gateways, fsync on, `time_scale` 1, every answer checked.
The hosts' speeds differ twofold, their traffic passes through a tunnel on the same core, and they lose up to half of their time to the hypervisor.

## Before: 125 hosts

On `large`. The plan for `service` had 5 coordinators, 15 shards, 4 [regions](../docs/devices.md#regions) with their schedulers and 16 executors, with TLS, fsync on and `time_scale` 1. These are single runs of development versions. No checked answer was wrong.

| Programs/s | Goodput | Small programs' wait: median, p99, s | Large programs' | Rollbacks |
|---|---|---|---|---|
| 312, for 70 s | 117,415, which is 99% of what was offered | 0.67, 1.2 | 3.4, 42 | 465 |
| The same, while two executors' hosts lost half of their time | 110,187 | 0.68, 4.1 | 4.4; over 1% were refused or unfinished | 769 |
| 220, for 125 s, with five power failures | 86,066, which is all | 0.54, 1.2 | 2.1, 24 | 484 |

In the last run the hosts of a region's controller, the backbone, a shard's leader, a scheduler and the catalog's leader each lost power for 12 to 15 s. No program failed or was refused, and no second had under 62,000 operations.
The slowest programs are those pinned to the same two processors in different regions.

## The first run collapsed

At `--scale 1.03` goodput reached 299,420/s after 10 s and then averaged 70,996/s. Half of the programs were refused, and no answer was wrong.
I had predicted that the backbone would be the limit. It took 0.69 of its host, and the schedulers 0.9 to 1.0.

A scheduler sent 750 responses/s to gateways for 91 programs/s. Nearly all answered probes. A gateway whose call waited 370 ms searched for the leader, by probing every replica each 107 ms,
so 65 gateways sent 600 probes/s to every scheduler and catalog replica. That kept them slow, and the search going. The catalog had 19 elections, and regions moved 117 times.
The model of the catalog had 30 gateways and no cost for the tunnel, and `large` has 20, so neither showed it.

| Cause | Change |
|---|---|
| Probes grew with the number of gateways | The interval is 6 ms per gateway and sampler. A new leader answers the probes of the last 3 s again, so a slower search finds it sooner |
| Each redirect started another round of probes | Only the first does |
| A scheduler resigned after 8 ticks on which any shard was unreachable, and a shard counts as that until its first answer | The ticks count by shard |
| Restoring 300 programs took 730 ms, after which the catalog replaced the new scheduler too | The timeout grows with the records |

## The second run moved a healthy worker

At `--scale 0.6`, or 233,000/s, admission was no longer a limit. Goodput equalled the offer for 20 s, and then fell to about 200,000/s, with seconds of 115,000/s.
Controllers took 0.7 to 0.95 of their hosts, shard leaders 0.75 to 0.9, relays 0.45 to 0.84, executors up to 0.75, the catalog's leader 0.75, schedulers 0.45, gateways 0.37 and samplers 0.2.

At 22.9 s the catalog moved the backbone, which was alive. The log gave no reason, and my guess is that its late pings counted as packet loss. The move then fed itself:

| Cause | Change |
|---|---|
| The spare stalled for 268 to 588 ms in TLS handshakes | Spares, schedulers, catalog replicas and each shard's first two replicas keep the connections that they would need |
| All shards' replicas probed the stalled worker, 1,207 times a second | A shard waits 0.5 s for each 8 shards before it probes |
| The spare was therefore silent, and the worker moved to the next | An adopter has 2 s before a silence counts |
| Late pings of a busy worker look like loss | Loss counts only for a worker that is at most 30% busy |
| Stalls of the catalog's leader caused elections | Its longer timeout applies from 25 shards, and not 49 |

## The third run stalled the crossing programs

[Where the time goes](where-the-time-goes.md#before-the-changes-to-the-backbone) has its tables and both causes.

## A full backbone

With bounded queries and cheaper controllers, `--scale 0.8` made 308,386/s for a minute, and every accepted program completed. At 1.03 goodput reached 375,000/s and then fell.
The backbone's host was 89% busy, its receipts came 250 ms late, which I take for TCP's retransmission of dropped packets, and the shards revoked its runs again and again.
With 330 crossing programs and no other load it stayed so, also on a spare: each rollback started all of them at once, at the links' full rate.

| Option | Goodput at 1.03, one run each | Rollbacks | Pairs consumed |
|---|---|---|---|
| Every crossing run starts at once | 314,912 for 45 s, and 260,000 at worst | 5,342 | 88.9% |
| **The backbone limits its started runs by its own load** | **334,691 for 65 s, and 292,000 at worst** | **1,002** | **96.5%** |
| A lower share of the backbone's core | Not built. It would pause all regions | | |
| Smaller shares of the links | Not built. Pairs would wait longer and expire | | |
| A limit in the schedulers | Not built. It is the better place, because held runs still count as running there | | |

The second run also had the [limit on a predicted backlog](executor-overload.md), without which one stall of an executor could stop a region for 16 s. I did not measure the two apart.

## Held runs blocked the regions

Goodput still fell while the queues filled, and at `--scale 0.75` they began to fill after two minutes, with 1,700 programs running of 4,267 allowed. The refusals named saturated links.
A region counts 229 running programs as saturation, and a held crossing program counted in each of its regions. Beyond a fifth of that count, crossing programs now count only against each other.
With that and a kernel that is 20 to 30% cheaper, 1.03 gave 343,580/s over 100 s. The queues still filled, only later, so the gain is small: the regions' links are full by then.
The cheaper kernel alone let 0.75 run for [ten minutes](where-the-time-goes.md#version-070) without a queue.

## Faults

[Scaling](../docs/scaling.md#service-on-400-hosts) has the last run. The resume times are gaps between a program's commits, which the shards logged.

- The limit on started runs has a price. After the backbone's failure its 75 programs resumed after a median of 17 s, and at worst 33 s. The spare's limit probably stayed low while it loaded them. I did not trace it.
- A shard's new leader was elected in 0.3 s, but did not apply the waiting reports within the time that P5 allows, so it rolled back 56 runs. They resumed after 2.2 s.
- Three programs had no commit for 68, 93 and 124 s. Only pinned programs waited over a minute, and the slowest had 4 to 16 rollbacks. All completed. I did not find the cause; a suspension by a scheduler would look the same.
- Twice a healthy executor was moved for a silence, and returned within 1.1 s.

I did not audit the pairs of these runs, so they say nothing about P5.
