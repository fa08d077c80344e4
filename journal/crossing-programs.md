# Long and crossing programs

Pinned programs waited longest at full size: a median of 8.5 s, and a p99 of over 50 s. The plan was to replace the single backbone.
The measurements moved the work to routes, admission and the size of regions. The backbone remains, and [is the next limit](#what-remains).

## The limit without hosts

`benchmarks/service_limits.py` runs the large programs of `service --scale 0.75` on the kernels and the placement alone, so no host, lease or message costs anything.
These are single runs of 60 s with the routes below: the median, 90% and 99% of the turnaround, in seconds.

| Scheduling | Large programs | Pinned programs |
|---|---|---|
| Each alone on the idle testbed | 0.80, 2.98, 9.33 | 2.65, 7.49, 13.66 |
| One controller for all | 1.06, 3.80, 11.71 | 3.23, 8.80, 15.65 |
| 11 regions and the backbone | 1.13, 4.19, 13.38 | 4.17, 11.52, 21.70 |
| 16 regions | 1.16, 4.40, 14.06 | 4.31, 11.88, 22.70 |
| 21 regions | 1.19, 4.46, 14.60 | 4.37, 12.65, 24.35 |
| 11 regions, `--scale 1.04` | 1.66, 5.65, 15.93 | 5.59, 13.87, 26.97 |
| 21 regions, `--scale 1.04` | 1.75, 5.85, 17.01 | 5.68, 15.85, 29.15 |

So a p99 of 12 s for large programs leaves 0.3 s for compiling, commits and sampling, even with one ideal controller. Deep programs alone have a p99 of 15.2 s on an idle testbed.
A pinned median of 4 s needs slots that no region and backbone divide.

## Routes

The figure is the geometric mean of the pinned programs' turnaround in that model, with 11 regions, in runs of 40 s.

| Change | Seconds | Kept |
|---|---|---|
| None | 5.70 | |
| The kernel books the least contended of an edge's routes, and not the first with capacity | 5.61 | Yes |
| Also, a region's scheduler [averages prices over its own links](bugs/diluted-regional-prices.md) | 4.66 | Yes |
| Also, a later route pays for swapping where an earlier one of its edge does. This takes 2% more pairs | 4.25 | Yes |
| That price, but no route longer than the shortest | 4.75 | No |
| Every scheduler knows all regions' load | 4.22 | No |
| A region lends the backbone five slots; six at a route's ends | 4.38; 4.24 | No |
| No shares of links, and a backbone that computes 60 ms ahead | 4.11 | No: hosts stall for longer |
| The backbone may use all eight slots; a region keeps all eight | 3.85; 3.96 | No: either overbooks slots |
| Processors with 16 slots | 3.55 | No: another testbed |

A lead that follows a program's size was worse than none (6.35 s against 5.70), and weighting routes by their latency gained nothing.
The simulator's peaks on `reference` changed by less than 2%: `pinned` from 8,851 to 8,904, and `mixed` from 55,036, 50,183 and 54,534 to 54,855, 51,107 and 53,568.

**Wrong guess:** that pinned programs waited for the backbone's core. In the first runs it was idle for over half of the time.

## Admission

The backbone held new runs in a gate of its own while it was slow. Held runs had leases, so they cost reports and were rolled back with the others, and small programs passed the schedulers' limit.
Now each scheduler limits its running crossing programs, and the rest stay `queued`. The limit falls while the backbone's links pause for a third of the time, or its queue of loads is over 250 ms old.
The gate and the fixed share of crossing programs are deleted. The [rollback storm](bugs/rollback-storm.md) has the effect on one machine, and [the second series](waits-at-full-size.md#overload) that on 400 hosts.

## The size of a region

With 11 regions, controllers were 84% busy and their lookahead stood at its limit of 250 ms, which every small program waits for. With 21 they are 54 to 60% busy, and it is 156 ms.
The model above shows the price: 5 to 12% on pinned programs. More of them also cross a boundary, and the backbone exchanges frames with twice as many regions.
So new deployments get regions of 49 processors. An existing cluster keeps its own.

## What remains

With 21 regions, the backbone's host was 48, 86 and 95% busy in three runs at `--scale 0.75`, with 10 and 13% lost to the hypervisor in the last two. Pinned programs' median wait was 6.2 s in the first and 10.8 s in the last.
When every program crosses, it makes 14,000 operations/s, or 9% of the links' bound. I did not build several backbones.
Reports and heartbeats for every shard were 40% of the backbone's frames, so a first step is to give crossing programs only a few shards.
