# Waits, `service`, and a load generator in several processes

## Problem
The report had turnarounds of completed programs only. They omit sampling, and they improve when the cluster refuses its slowest programs.
The generator was one process with every circuit in memory: 600 s of `service` would be 168,000 large circuits, about 11 GB of text. Building one takes 2.5 ms, so 280 a second need 0.7 cores before any request.

## Decisions
| Question | Chosen | Not chosen |
|---|---|---|
| When a wait ends | When the generator has the response with the counts | The server's `finished_at`, which omits the last read and a gateway's delays |
| A program's class | Its name without the number | A field in `jobs.jsonl`, which 0.6.0 would refuse, so that one directory could not serve alternating runs |
| Dividing the load | By user, greedily by expected jobs | By arrival. It balances better, but every host would need every token, and obtaining a token revokes the last. The most active user has 12% of `service`, so more than eight processes do not lighten the busiest |
| Merging | One short record per job, and exact percentiles | Histograms. They need constant memory, but the report's groups and windows would each need their own |
| Where the load runs | Always in child processes; the parent only monitors | In the parent for one process: a second code path, in which reading `/proc` delays arrivals |
| Optimizer loops | Poisson starts and 20 steps | A fixed number of endless loops. Their share would grow with the cluster's speed, and the stream would have no digest |
| Checking noisy counts | Mirror circuits, whose ideal outcome must be as frequent as `estimated_fidelity` says | Only the sum of the counts, which a wrong correction passes |
| The bound | The first 2,000 large programs, with pinned routes as hop counts; 13 to 19 s | The whole stream: 7 minutes of CPU time without parsing. A flow over the sample's pinned pairs is no bound for a stream that uses other pairs |

Small circuits have a barrier between their halves, so that a future peephole pass may not cancel them.

## Figures
A quarter of seed 1 (42,125 large programs) has 1,402 remote operations and 2,000 pairs per program, counting automatic partitions by the layout that generated them.
The 2,016 links make 1,006,992 pairs/s, so they bound the mix at 706,000 operations/s. 300 small programs had 4.0 remote operations each after rewriting.
That gives 395,400 remote operations/s. But the compiler cuts only 24.9% of the operations of 238 automatic programs, and not 30%, so the offer is 390,000, and a goodput of 400,000 needs `--scale 1.03`. The process that built those circuits stayed at 157 MiB.

The sample's own span gave 374,000 to 399,000/s for the arrivals, so that term now uses the mean rate.

## CPU time that the report missed
Pools start and end children while they run. One that lived between two samples was not counted, and any other lost up to its last second. The report now adds each fork server's times for its exited children.

## Whether the generator keeps up
Against a stub gateway on loopback that completes each program after 0.1 s and serves a 441 kB summary. Three processes on three cores of a busy machine, 16 s, single runs.

| `--scale` | Programs/s | Busy, each | p99 send delay | Reported as the limit |
|---|---|---|---|---|
| 0.5, first version | 500 | 42% | 150 ms | Yes |
| 0.35 | 350 | 42% | 18 ms | No |
| 0.5 | 500 | 55% | 29 ms | No |
| 1 | 1,000 | 96% | 930 ms | Yes |

The first version yielded to the event loop twice for each arrival, so a late process started one job per two iterations, although its timers were punctual. Late jobs now start together for up to 5 ms.
Full scale needs about 3.3 cores of work, so six to nine processes with a core each. Each took about 185 MiB. No run had that many cores, several hosts, or a cluster on `xlarge`.

## At full scale in the simulator
With free CPU time, 11 regions, 4 shards and `--scale 1.02`, the devices were offered 394,000 operations/s for 48 s, and served 388,000 at the end. Backlog still grew slowly. `adjacent` then waited 2.5 s at the median and 11 s at p99,
`pinned` 8 and 25 s, and small programs 0.4 and 0.5 s, all without sampling. One pinned program had waited for 43 s. Pinned runs covered nearly every processor, so nearly all slots were divided with the backbone.
Once regions could use the backbone's idle slots, the same arrivals gave 385,000/s instead of 370,000 in seconds 21 to 25, with 239 open `adjacent` programs instead of 352, and 234 `pinned` ones instead of 251.

The one-core model gave these means per node, with 37 shards. CPU time is that of the simulating machine, without the network.

| Role | Cores | Frames/s | MB/s |
|---|---|---|---|
| Backbone | 0.71 | 1,900 | 26 |
| Regional controller | 0.57 | 1,300 | 13 |
| Shard leader; follower | 0.38; 0.04 | 1,500; 140 | 14; 3 |
| Executor | 0.21 | 1,100 | 8 |
| Relay | 0.05 | 1,600 | 15 |

A frame takes a real host about 200 us with its tunnel, so the first three rows would each fill one. A pinned program's shard has no relation to its route, so every controller reports to about 20 shards, and the backbone to all.
Compiling takes 7 ms for a small program and 11 to 35 ms for a large one, and sampling a large one 5 ms on average and 22 ms at most. Neither limits the run.
