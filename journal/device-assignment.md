# Which worker hosts which device

## Problem

Workers got equal numbers of processors, grown greedily into compact groups. That suits a grid. On the `random` topology a worker had
9 to 40 link ends, and on `hub-heavy` 6 to 86. The busiest worker sets the added latency.

## Options

| Option | Verdict |
|---|---|
| Mt-KaHyPar, which the compiler uses | Not tried. Every cluster start and every simulator seed would load it, and the model package has no heavy imports. |
| Simulated annealing from the greedy groups (chosen) | 20 to 30 ms for 96 processors, and about 100 ms for 320 |

It minimizes the sum of the squared loads, so one objective covers both balance and cut links. A link end counts 1, or 1.3 if the
link leaves the worker; that factor is an estimate from the profile and was not swept. The links of a processor with more links than
slots count in proportion less. Generators then went to the end whose worker had fewer; the controller now hosts them all.

| Testbed, workers | Cut links before | After | Link ends per worker before | After |
|---|---|---|---|---|
| Grid, 16 | 68 | 68 | 21-24 | 21-24 |
| Grid, 12 | 74 | 61 | 26-32 | 28-33 |
| Grid, 24 | 98 | 91 | 13-16 | 12-16 |
| `large`, 16 | 141 | 108 | 67-80 | 71-78 |
| `random`, seeds 1 and 2, 16 | 108, 108 | 94, 90 | 9-40, 8-34 | 20-24, 20-27 |
| `hub-heavy`, seeds 1 and 2, 16 | 126, 128 | 103, 98 | 6-86, 7-86 | 15-66, 15-68 |

Real runs of `mixed` at peak: 32 vCPUs, 5 coordinators, 5 shards, 16 workers, 86 processes, fsync on, `time_scale` 1. These are single
8 s windows on a machine with other jobs.

| Topology | Assignment | Workers' CPU | Goodput | Added latency p99, ms |
|---|---|---|---|---|
| `hub-heavy` | Before | 29-79% | 19,525 | 4 |
| | After | 42-60% | 19,398 | 1.5 |
| `random` | Before | 55-84% | 34,107 | 4 |
| | After | 62-75% | 32,874 | 7.5 |

The load is more even, but these runs show no gain in goodput, and the latencies disagree. The generators have been spread more
evenly since. Worker CPU rarely limits 32 cores any more (worker-transport.md), so I expect a gain only with fewer or slower cores.

## One processor per worker

Consecutive workers share their two relays, and a relay sends one frame to a worker for all of its senders. But consecutive workers were
a row of the grid, so most neighbors used other relays. They are now numbered in compact groups of eight. On `large` with 40 relays a
worker hears from 3.9 relays instead of 5.8. In the simulator, with 160 processors and 20 relays, the relays' frames per worker fell
from 517 to 381 a second at equal goodput. Giving each group a pair of relays of its own changed the 3.9 by less than 0.1.

## A relay's peers

With the planner's own worker counts, 28 on `reference` and 91 on `large`, the busiest relay had 29 and 84 peers. The scaling test had hidden
that by pinning one worker per processor, and no longer does. In the simulator:

| Change, cumulative | Relay's peers | Messages of the busiest worker on `large` |
|---|---|---|
| 0.4.0: each worker's five relays are a sliding window | 29; 84 | 259 |
| The five relays of one index serve one region, from a recursive bisection | 24; 61 | 261 |
| Annealing also counts pairs of workers that share a link, and relays are sized for the workers that the planner adds last | 24; 38 | 185 |

Annealing had scattered small groups, so that a worker had up to 12 neighbors; now it has 6. With a weight of 1 instead of 0.5 the
busiest worker of `hub-heavy` had a load of 22.7 instead of 19.5, against 18.4 before.
