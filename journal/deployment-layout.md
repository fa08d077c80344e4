# Planning a deployment

## Problem
One command must lay out anything from three machines to 1,000 one-core machines, and say whether they suffice.

## Layout
A host serves at most one coordinator. That single rule keeps the replicas of every group apart and makes "a majority of
coordinators" a statement about machines. Placing each replica freely would pack hosts better, but then two lost racks
could hold three replicas of a shard. Within a coordinator, nodes go largest first to the least loaded host, and a relay
counts as a whole core so that nothing runs in front of it. If hosts are short, the role with the most slack shrinks first.

## Cost model
The first constants were guesses. They were replaced after three TLS runs of adjacent traffic at 21,300 operations/s on one
shared 32-core machine (5 coordinators, 5 shards, 12 workers, fsync on, `time_scale` 1).

| CPU us per remote operation | Guess | Measured | Provisioned |
|---|---|---|---|
| Workers | 240 | 359 to 370 | 370 |
| Ledger, per coordinator | 75 | 54 to 55 | 65 |
| Relays | 100 | 89 to 92 | 110 |
| Gateways and compilers | 100 | 22 to 24 | 50 |
| Samplers | 25 | 9 to 10 | 20 |
| Catalog, per coordinator | 5 | 6 | 5 |

The guesses overrated compilation fourfold and underrated the workers. Workers and the catalog get no headroom, on the
assumption that their cost at this load is mostly wake-ups and periodic work, which do not grow with it. The model is linear
and comes from one load and from loopback. It ignores that a worker with one device batches far less, which will raise the
relays' cost. So the verdict is labelled an estimate.

## Idle cost by size
One worker per device on one machine, 5 coordinators, 5 shards, one relay per coordinator, no programs. Each cell gives the
most connections and the most frames sent per second of any node of the role, over 4 s.

| Role | 321 nodes | 965 nodes |
|---|---|---|
| Worker | 16, 39 | 18, 38 |
| Ledger replica | 16, 186 | 16, 180 |
| Catalog replica | 35, 191 | 35, 190 |
| Relay | 277, 286 | 921, 915 |

Only the relay grows: every worker pings one relay on each coordinator. The planner adds relays with size, which divides
the pings, but any relay may still forward to any worker.

## Planning from a cost per role
The linear model said that 60 one-core hosts would make 46,154/s, and they made 9,545/s. It had one table for loopback and another, with its own
allocation and a dozen settings, for a host per processor. Neither covered the sizes between. After the devices' rewrite I measured layouts
that were sized by hand, each until one role was full (`adjacent`, TLS, 5 coordinators, 20 s, single runs).

| Workers, shards, relays | Remote operations/s | Worker host | Leader host | Note |
|---|---|---|---|---|
| 30, 5, 10 | 27,800, as offered | 48% | about 55% | |
| 30, 5, 10 | 46,700, as offered | 64% | about 63% | |
| 30, 5, 10 | 74,300 | 73% | | The links' limit |
| 16, 5, 10 | 74,400 | 80% | 65% | The same with half of the workers |
| 20, 2, 5 | 42,300 | 70% | 100% | Submissions took 7 s |
| 8, 5, 5 | 5,600 | 90% | | 7,921 rollbacks: overloaded workers collapsed |

Load is concave in goodput, because nodes batch more when they are busy. So each role now costs a time per operation, plus a time per frame up to a limit.
I expected workers to need a host for every two or three processors; six to a host reach the links' limit. The last row is why a plan now stores how many programs
may run at first.

One search replaced both allocations: size every role for a falling series of goodputs, assign, and keep the best that fits. It sets no settings.

| Planned layout | Estimate | Measured | |
|---|---|---|---|
| 12 hosts, 9 used | 13,143 | 16,990 | As offered, so the peak is higher |
| 20 | 31,718 | 31,865 | A host with a gateway, a replica and a sampler was full, as predicted |
| 30 | 63,529 | 62,075 | |
| 150, 123 used | 76,424 | 71,401 | |
| 330, per device, 4 shards | 76,424 | No result in 120 s | Not diagnosed. I assume that 276 peers overloaded each leader, and raised a leader's cost for such layouts |
| 330, per device, 14 shards | 61,695 | 43,900 | A host with a gateway, a replica and a relay was full. The model is still 41% too high there |

The doctor used to print the worst worker's latency beside the tightest link's budget, while its verdict judged each worker by its own links. Figures and verdict now come from one
record per worker, computed by the devices' `Pacing` and admission's `RouteModel`. Its CPU probe took the median of cold calls, which ranged from 50 to 437 ns over one
set of hosts; the fastest of warm calls gave 44 to 129, with a median of 50.


## After the kernel

On 24 hosts the planner made equal coordinator groups. It reserved a spare only from 12 executors on, and then preferred a split by load that put two workers on one host. Its costs were those of one-hop
programs on the old devices.

| Change | Why |
|---|---|
| A role costs frames, plus a time per operation, swap and program | `pinned` has 5.9 pairs per operation, and `service` 3.5 times the programs of `adjacent` |
| Frames reach their limit at 4,000 operations/s for every role | On one machine, a whole cluster took 2.2 cores at 5,600/s and 2.1 at 20,000/s. One constant replaced nine |
| Hosts go one by one to the coordinator with the most load per core | Three shard leaders and the catalog's leader do not divide by five |
| The search ignores a controller or a catalog replica that has its own host | No size relieves them, so every layout tied at their limit, and the first one won, with all hosts as full as they were |
| Headroom 2 instead of 2.5 | A leader's frames are two thirds of its load, so more shards add connections and little relief |

| `reference`, 24 hosts | Estimate | Measured |
|---|---|---|
| `adjacent` | 68,581, by the controller | 68,404 |
| `pinned` | 7,924, by the links | 7,260; 8,427; 8,815 |
| `mixed` | 51,113, by the links | Not at its peak. One machine makes 50,800 to 51,500 |

**These are the runs that the costs were fitted to**, so they show no more than a consistent fit. The costs per swap and per small program come from one machine, doubled for those hosts.
A regional controller is assumed to cost what the single one does for its share, and the backbone what that one does for the pinned routes that cross a border.

A run of `service --scale 0.2` on `large` and 100 hosts then showed that the first fit was 20 to 40% too low there, because nodes with more peers send more frames. I raised the frames of every role but the gateway.
In that run every gateway still pinged every node, which I put at 0.07 of each host and 0.2 of a gateway. The costs below are therefore fitted too, and the planner does not model peers.

| Share of a host | First fit | Second fit | Measured, with the pings |
|---|---|---|---|
| Shard leader | 0.58 | 0.66 | 0.8 |
| Regional controller; backbone | 0.47; 0.38 | 0.55; 0.55 | 0.65; 0.5 |
| Executor | 0.28 | 0.33 | 0.4 |
| Relay | 0.27 | 0.35 | 0.45 |
| Gateway; sampler | 0.29; 0.23 | 0.29; 0.28 | 0.47; 0.4 |

With that fit, `service` got 49 shards instead of 37. In the one-core model a leader then took more CPU time and frames, 0.46 and 1,650 a second against 0.38 and 1,520, because it committed more often.
The backbone's frames rose from 1,890 to 2,220. The two runs also differ in an hour of other changes. Shards now have a headroom of 1.6. With 1.5, `large` got 7 shards, and one of them 31 peers instead of 24.

## One machine

`doctor` promised 4,400/s on three cores that made 42,000. One machine has no tunnel and cheap frames, and a saturated node sends fewer. One factor now stands for all of that.
On a busy machine its CPU probe gave 38 to 67 ns within a minute, so a host counts with its slower measurement. Before that rule, two of four estimates were within 17% of the following run, and two were twice too high.

## Unequal hosts

The hosts' speeds differ by a factor of 2 or more, and one slow controller or shard leader slows every program that it serves. With 60 such nodes on 400 hosts, some are always slow. The inventory now takes a `speed`.
The search still assumes equal hosts, and afterwards exchanges them by load and speed. Packing by speed would use fast hosts better, but would put two latency-critical nodes on one core.
`doctor` now scales each host by its own measurement instead of the median. Neither change has been measured on real hosts.
