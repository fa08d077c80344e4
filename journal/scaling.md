# Scaling to a thousand one-core machines

## Problem
With one device per worker nothing batches. All figures are single runs of `adjacent` with fsync on and `time_scale` 1; there was
no time to repeat them. docs/scaling.md describes the machines.

## In the simulator
At 184,000 operations/s with 920 workers, the 15 relays handled 1,351,000 frames/s. Waiting longer for a batch would add latency
that the lifetime cannot spare. But every correction already waits out a declared delay of 5 to 25 ms at its receiver, and that
wait can be spent in the sender and the relay instead. Only the planned hold is deducted, so real queueing still comes on top.

| Busiest node, frames/s | Before | Holds, neighbors sharing relays, fewer pings, reports every 100 ms |
|---|---|---|
| Relay | 93,079 | 20,719 |
| Shard leader | 37,093 | 21,247 |
| Worker | 8,806 | 5,528 |

Goodput was unchanged. Placement took about 5 ms per program at 320 processors and 4 ms at 96. Its search region then shrank from
96 to 40 processors; the effect of that on time and on placement quality was not measured by itself.

## 24 processors
I guessed 80 us per frame. From relay CPU over estimated frames it is about 170 us, with the tunnel and the kernel. A machine that
exceeds its core is stopped for tens of milliseconds, which outlasts a pair.

| Run | Remote operations/s | Pairs consumed |
|---|---|---|
| A worker per device, 1 shard, TLS: the leader was deposed 20 times in 14 s | 2,552 | 49% |
| A worker per processor, 4 shards, TLS, tick 250 us | 2,799 | 38% |
| The same without real-time priority | 3,529 | 43% |
| The same as the second, with an idle-priority busy loop to avoid wake-up latency (a wrong guess) | 397 | 7% |
| Tick 1 ms, coalesced wake-ups, log batch 25 ms, no TLS | 8,482 | 94% |
| TLS again, 5 shards, requests held 6 ms, holds of at least 7 ms, generation from the credit's due time | 9,096 | 89% |
| The same without coalescing | 7,541 | 76% |
| The same with coalescing and a tick of 2 ms | 6,902 | 87% |

## 96 processors
| Run, 24 shards | Remote operations/s |
|---|---|
| A worker per device, TLS: the catalog saturated and submissions took 13 s | 20,677 |
| Catalog log batched, shards polled on its tick, graphs reused after a rollback, less offered load | about 23,900 |
| The same with one copy of each correction and holds of at least 5 ms | about 25,100 |
| A worker per processor, no TLS, one copy | 42,168 |

The two approximate figures are means of progress lines; those runs were stopped before their reports. Link workers double the
peers of every shard leader and take no frame away from a processor, so the planner gives one-core hosts a worker per
processor. TLS and the layout changed together in the last row, so their shares are unknown.

I had made workers send a heartbeat to followers every 10 s, so that a failover would find its connections open. That is a full
mesh of workers and replicas, and idle tunnels are not free. It was removed before the next size, and never measured by itself.

## 320 processors
| Run, a worker per processor, no TLS, one copy | Remote operations/s |
|---|---|
| 965 machines, 72 shards, 30 gateways, catalog batch 40 ms, programs of 10,000 operations or more | 49,081 |
| 855 machines, 56 shards, 20 gateways, catalog batch 100 ms, 14,000 or more | 115,266 |

Both times the catalog leader was at 95% or more. In the first run the median worker was at 38%, and the gateways refused 1,925 of
3,119 jobs. Goodput also fell to 3,400/s for 10 s of it, for a reason that I did not find. Shards relieve their leaders and burden
the catalog, which receives each worker's status from every shard that uses it.

A coordinator and 2% of the workers were meant to be killed at peak. Both times the load started late, so the kill came 1 s after
its start and 2 s before it. These runs show a degraded cluster at load, and not a failover at load. The first run's data was
overwritten before its audit, through a mistake in my script.

Machines that vanished before the nodes started left one and then two shards without a first election. Submissions whose IDs
hashed to those shards timed out, while the catalog kept probing them.

## Second attempt: what limits a link
24 processors and 42 links on 72 to 75 machines, 3 coordinators, TLS, two copies, 64 running programs, windows of 13 to 16 s. The same
code on the same machines gave 208 to 225/s per link, and later code 213 and 254 twenty minutes apart, because the time that the
hypervisor took from a machine moved between 0 and 30% within minutes. Differences under 6% below are therefore not evidence.

Sampled in the generators, a link generated for half of its time, waited for a slot credit for a third, and had no request for the rest.
A median worker was 59% busy, of which its own process took 28 points; the tunnel and the kernel took the rest, for some 3,000 packets
per second. Its event loop stopped for 6 to 30 ms with about 1 ms of CPU time, up to four times a second, and more often the more packets it
had. Neither garbage collection nor our own work caused those stalls. They caused 50 to 80 rollbacks per second.

| Change, by itself unless noted | Per link, against the run before it | Consumed | Kept |
|---|---|---|---|
| One slot at the end that hosts the generator and three at the other | 219 against 208 | 92% | No |
| The same with delayed TCP acknowledgements | 214 against 225 | 91% | No |
| Uneven slots, tick 0.5 ms | 164 against 219 | 75% | No |
| Uneven slots, delayed acknowledgements, tick 1.5 ms | 203 against 214 | 92% | No |
| Uneven slots, delayed acknowledgements, no real-time priority | 174 against 214 | 80% | No |
| Uneven slots, delayed acknowledgements, no TLS, one copy | 246 against 214 | 95% | No |
| Lookahead 8 ms, delayed acknowledgements, one copy | 252 against 264 with two | 94% | No |
| Heralds sent 2 or 3 ms before the birth | 260 against 254; 236 against 227 | 92%; 94% | Yes |
| Delayed acknowledgements | 201 against 225; with lookahead 255 against 236 | 86%; 96% | Yes, for 4 to 8% fewer packets |
| Fault notices | 226 against 229 and 222 | 96% against 91% | Yes |
| Real transit counted as part of a correction's declared delay | 224 against 229 and 222 | 93% | No |

- I expected 20% from uneven slots, because the generator's own end frees a slot without a round trip. But the tick makes even that
  take 1.1 ms, and with one slot nothing hides it.
- A rollback discarded about 18 pairs, most of them results that other workers had not yet reported. A fault notice makes them stop and
  report first. That halves the waste, but the program pauses 40 ms longer, so goodput is unchanged.
- Counting transit lowered the median added latency from 5 to 2 ms. It was dropped because the declared delay is defined to come on top
  of real latency, so it would have changed the model.
- Real-time priority is worth a fifth here, and the systemd unit did not permit it. The unit now has `LimitRTPRIO`.

## Second attempt: 320 processors
995 machines (994 in the third run and 993 in the last), the planner's settings, ordinary program sizes. The kill was timed from the start
of the load, and removed one coordinator and 7 workers. Every accepted program had the right answer in all four runs.

| Run | Programs/s | Before the kill | After it | Refused | Audit |
|---|---|---|---|---|---|
| 1 | 104 | 142,489 | 94,408 for 15 s, then 95,563 and falling to 42,000 | 2,214 | P5: at least 69 pairs, up to 1.43 s |
| 2: queueing-model placement, half the polls, successor heartbeats | 101 | 120,175 | 9,600 at worst; 104,241 over the run | 2,426 | Not run |
| 3: run 2 with the placement of run 1 | 100 | 112,582 | 15,500 at worst; 100,612 over the run | 2,413 | Not run |
| 4: run 2 with the catalog changes below | 100 | 138,352 | 76,503 for 17 s, then 132,646 | 639 | P5: at least 109 pairs, up to 1.96 s |

The changes were tested together, so their separate gains are unknown.

**New shard leaders flapped.** In run 1 all 18 orphaned shards elected within 0.8 s, and most deposed that leader a second later, repeatedly. Some
60 workers and 24 gateways connected to it at once, and to its followers too, because workers searched after 600 ms. A leased worker now
sends the likely successor a heartbeat every 20 s, and searches only after a renewal and two election timeouts. The logs' last lines
show 152 changes of leadership, counting both ends, within a minute of the kill in run 1. In run 4 they show 4 of those shards with further elections.
This doubles a worker's idle connections, which is what I had removed earlier in a wider form.

**P5 still failed.** An election takes half of its second. Five of the seven shards with late pairs in run 4 had not lost their leader to
the kill, and two of those had been deposed earlier by a stall. I did not trace the individual pairs.

**The catalog leader collapsed.** I blamed the new placement for run 2, since solving its queueing model for each program had doubled the
leader's CPU time. That was real, and a large testbed now keeps the solution until 3% of the programs have changed, but run 3 showed that it was
not the cause. In run 3, and judging by its followers' traffic in run 2, the leader was deposed during the load. Each new leader probed all 440 replicas, and after that every former leader
still sent 800 packets a second, apparently the tunnels' keepalives. Placement ran one step per turn of the event loop, so the retries of waiting gateways
left it less and less time. The leader now takes up to 20 ms of steps per turn. With many shards it tries the preferred leader before it
searches, and its timeouts are three times as long. In run 4 it lasted until the kill, and was deposed once after it.

Not tried: dropping a retried admission that is already queued, a shorter placement queue, and not handing leadership back to a slow preferred host.

Each request for the cluster status made its gateway probe all 445 replicas, and every new client sends one. They now pass `replicas=false`.
A first start failed because I had left a library off most hosts, which cost the budget for a second cluster.

## Third attempt: `reference`
slot-credits.md has the two changes to a link's credit loop, which took 24 processors from 242 to 282 operations per link and second. All runs below
use the planner's settings unless noted, and a limit of 200 programs on 96 processors or 50 on 24. These have windows of 13 to 18 s and cancelled what still ran.

| Change, by itself | Remote operations/s | Against | Kept |
|---|---|---|---|
| 24 processors: tick 1.5 ms | 11,219 | 11,837 | No |
| One copy of each correction | 11,314 | 11,837 | No |
| No real-time priority | 11,956 | 12,129 | No, though it is no longer worth a fifth |
| No minimum relay hold | 12,467 | 12,129 | Yes; the frames were the same |
| A limit of 70 programs, 64 running | 13,185 | 12,129 | |
| 96 processors: followers packed three to a host, on 226 machines | 48,390 | 45,950 on 311 | Yes; I read the difference as noise |
| One device on each of 330 machines, with relays and followers on the links' hosts | 45,255 | The planner had estimated 10,000 | Yes |
| The same with one copy, 35 relays and 5 gateways | 46,578 | 45,255 | No; a relay's failure would roll programs back |
| Long polls of the shards, catalog batch 20 ms | 47,820 | 48,704 | No; the catalog leader went from 43 to 65% |
| The default limit, 281 running | 52,834 | 48,704 | |
| Placement assumes 360 pairs/s per link, not 480 | 50,317 | 50,268 and 49,821 | No |

The baseline rose from 45,950 to about 50,000/s during these runs, with changes to scheduling that were not separated. The 60 s runs in docs/scaling.md
came out lower on 311 machines. The worse one fell to 36,000-41,000/s for 15 s, while a worker and a relay each lost 30% of their time to the hypervisor; I did not
prove that this was the cause.

I expected rollback pauses to idle a fifth of the programs. Logging every start and stop of a run showed a median pause of 85 ms and 4 to 7 paused
programs of 200. About 10 more count as running while they start or end. A link's queue is now empty for 40% of the time, which includes waiting for the birth
of pairs that it has assigned. More programs raise goodput, so with 200 the latency of a dependent operation limits it as well as the slots.

A processor's host has 1,400 link frames, 800 relay frames and 160 frames of shards per second, and 500 bare TCP acknowledgements. Datagrams would remove
the last, but need their own encryption. Choosing relays by compact blocks of processors would save about one of seven senders. Neither was built.

**Sharing hosts.** A follower takes 14% of a core and its leader 58%, and a link's worker 21%, beyond an idle host's 6%. The old planner gave every node a host,
and so cut the shards. Sharing keeps them, but ties a fifth of the links to each coordinator: losing one coordinator's hosts halved goodput, and survivors logged stalls of up to 438 ms.

**Doctor** judged every link by the worst host's slower relay. It now judges each worker's own links by its faster relay, and repeats a host that would fail. Starting the unit under a real
systemd showed that a worker can lack real-time priority without any message, so doctor warns of that too.

## Third attempt: 320 processors
Two runs of one unpatched commit, both in docs/scaling.md; there were no others. The shards' failover, the catalog, the placement near homes and the
credit loop had all changed, so their shares of the gain are unknown. Nothing broke: the 18 orphaned shards and the catalog each held one election, and no other leader
changed. The 17 s dip became one of about 4 s, to 139,000/s. The counters have no samples for 3 to 4 s of it, so that figure is their mean over the gap.

A rehearsal on 311 machines, which killed a coordinator without the catalog's leader and 2 workers, kept 51,169/s with 229 programs and had a clean audit.

`pinned` is the workload that this network defeats. A first run refused 313 of 341 programs for latency and made 648/s at 84% consumed. After the latency model was refitted it refused 268
and made 1,827/s, but consumed only 57%. `mixed` went from 23,982 to 29,094/s, on other machines.

## What would break at 10,000
This is reasoning, not measurement.

- The catalog leader would be full near 1,000 processors. It needs regions with their own placement.
- Each gateway, and the catalog's leader, would talk to all of some 900 shards.
- Any search for leaders opens a connection to every replica, and at 440 that already stalls a node for longer than an election timeout.
- In the second attempt, up to four machines of 1,000 had a faulty network at a time, and two vanished within an hour. One late correction rolls back a whole program,
  so such hosts waste their neighbors' pairs, and placement does not avoid a host that is merely slow. `doctor` would always find one.
- P5 allows one second, and some shard would always be in a failover.

## After the rewrite of the devices
one-core-roofline.md and deployment-layout.md have the costs. Everything here is single runs with TLS. Two sets of machines differed as much as two versions did: the
median worker lost 1% of its time to the hypervisor in one set and 7% in another, and the worst 12% and 36%.

| Change, on one set of 150 hosts, about 70,000/s offered | Remote operations/s | Rollbacks | Worker host |
|---|---|---|---|
| 39 workers, lookahead 40 ms, traces on | 60,500 | 385 | 79% |
| 96 workers, lookahead 100 ms | 65,900 | 7 | 59% |
| 40 workers, lookahead 100 ms, tick 3 ms | 66,100 | 0 | 56% |

The devices then derived both durations from the measured round trip. The first version of that had no limit, and every worker adopts the slowest host's lookahead. Reports
came later than the shards' timeout, and goodput fell to between 0 and 400/s with every correction on time. The simulator's equal hosts had not shown it. A limit restored the offered 62,000/s.

| `pinned`, 200 programs | Remote operations/s | Pairs consumed |
|---|---|---|
| 30 workers, quiet hosts, lookahead 40 ms; 100 ms | 4,120; 4,850 | 88%; 83% |
| 39 workers, noisy hosts | 2,170 | 63% |
| 26 workers, limited lookahead | 2,840 | 80% |
| 52 workers, cutoffs that wait for late heralds | 3,180 | 94% |

The consumed share counts the pairs of programs that were cancelled at the end. The waste is gone and the rate is not back; workers were 63% busy, so I suspect the real latency of a booking.

The first audits with traces found 483 operations of some 9 million whose pair seemed up to 0.16 ms older than its `pair_age_ms`. The audit had ordered declared instants on
different clocks as if they were real events. With traces that record when an event was computed, a later run of 8 million operations was clean.

## Relay peers under the planner's own layouts

`tests/cluster/test_scaling.py` pins one worker per processor. Without that pin its relay case fails: the busiest relay has 29 peers on `reference` and 84 on `large`,
and the test allows a factor of 2. The other five cases pass. The pin therefore hides this growth. It is not fixed, and the test should cover both layouts once it is.

## Measurements for 0.5.0

Commit a4e618b, the planner's layouts, one-core hosts, 5 coordinators, TLS, fsync on, `time_scale` 1. Offered 150 hosts, the planner used 137. It predicted 76,424/s for both
`reference` layouts. The hosts were noisy: during `pinned`, the three worst of 52 workers lost 32, 36 and 54% of their time to the hypervisor, and the median one was 61% busy.
0.4.0 was not run on these hosts, so a lower figure than its own does not prove a regression. The 137 hosts had a limit of 200 running programs. Added latency at p99 was at most 0.25 ms wherever it was read.

| Hosts | Workload, seed | Traces | Goodput | Running | On time, % | Consumed, % | Rollbacks | Completed |
|---|---|---|---|---|---|---|---|---|
| 60 | `adjacent` at 56/s, 611 | On | 39,013 | 87 | 99.975 | 98.1 | 424 | All 1,144 |
| 60 | 612 | On | 53,380 | 123 | 99.985 | 99.3 | 248 | All 1,083 |
| 60 | 613 | On | 42,619 | 83 | 99.986 | 97.6 | 501 | 1,098; 5 refused |
| 137 | `adjacent` at 56/s, 621 | Off | 67,252 | 177 | 99.994 | 99.0 | 187 | All 1,357 |
| 137 | 622 | Off | 71,366 | 165 | 99.999 | 99.7 | 48 | All 1,388 |
| 137 | 623 | On | 70,751 | 181 | 99.984 | 99.1 | 303 | All 1,352 |
| 137 | `mixed` at peak, 631 | Off | 35,239 | 200 | 99.983 | 93.6 | 666 | 1,082; 297 refused |
| 137 | 632 | Off | 37,130 | 200 | 99.993 | 91.8 | 326 | 1,107; 233 refused |
| 137 | 633, not drained | On | 36,059 | 184 | 99.992 | 95.3 | 81 | 555; 565 refused |
| 137 | `pinned` at peak, 1, not drained | Off | 2,525 | 108 | 99.858 | 80.0 | 339 | 24 |
| 137 | The same | Off | 2,437 | 82 | 99.868 | 80.2 | 394 | 21 |
| 137 | The same | On | 1,830 | 74 | 99.624 | 75.8 | 507 | 25 |
| 137 | `adjacent` at 37/s, 641 | On | 50,001 | 89 | 99.999 | 99.5 | 50 | All 917 |
| 137 | `mixed` at 21/s, 641 | On | 27,304 | 90 | 99.994 | 84.0 | 283 | 513; 6 cancelled |
| 137 | `adjacent` at 37/s, 642, a worker's power loss, not drained | On | 50,106 | 109 | 99.995 | 97.3 | 366 | 986 |

- Admission held the 60 hosts and `pinned` far below 200 running programs. promise-check.md, finding 11, has the likely cause.
- The six cancelled `mixed` programs had 5 to 10 hops. On an otherwise idle cluster they made 6 to 12 operations/s each, and lost about half of their pairs as `too_old` or `route_timeout`.
- **Crossing routes.** 200 programs of 2,000 operations were pinned along rows (4 to 6 hops) and columns (3 to 7), and submitted at once. 188 completed, half of them within 28 s and the last after 134 s.
  77% of the pairs were consumed. Seven failed after 70 s without one remote operation: their attempts ended as `too_old` or `route_timeout` at a steady rate, also after the load had gone. Each had
  pairs at processor 55 or 67. Five more had 47 to 180 rollbacks and were unfinished when a timeout in my script stopped the cluster after 170 s, so the benchmark checked no answer of this run. The cause is unknown.

With the correction of finding 12, the traced audit of the three runs on 60 hosts was clean (4.7 million pairs). On 137 hosts, that of all traced runs (8.2 million pairs) reported only 7 pairs under P5, which were open during the accidental stop.

On 430 other hosts, one run each, without traces:

| Testbed, load, seed | Goodput | Predicted peak | On time, % | Consumed, % | Rollbacks | Completed |
|---|---|---|---|---|---|---|
| `large`, `adjacent` at 158/s for 55 s, 661 | 208,199 | 254,745 | 99.996 | 99.2 | 963 | All 8,715 |
| `reference` with a worker per device and 45 shards, `adjacent` at 56/s, 671 | 68,609 | 76,424 | 99.985 | 99.0 | 284 | All 1,163 |

On `large`, the coordinator that the catalog prefers was cut off from 12 to 24 s, and lost power at 42 s. The partition took up to 6 s to reach every host, and its end 4 s.
The audit of all 30 shards was clean: none of 12.2 million pairs was late. The second run was not audited.
