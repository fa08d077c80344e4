# What a program costs the catalog

## Problem

`service` on `xlarge` needs 1,000 admissions a second. The scheduler alone took 1.8 ms for each, and 1.4 ms for a program of two parts and four remote operations.
Prices, routers and footprints were arrays over all 2,016 links. Each processor could center a region, so a cache of 512 regions kept missing, at 2.5 ms each.

## Changes

The scheduler alone, with 1,090 running programs, on a busy AMD EPYC machine. Single runs; I measured the changes only together.

| Program | Before, us | After, us |
|---|---|---|
| Small | 1,418 | 337 |
| `adjacent` | 1,770 | 803 |
| `all-pairs` | 2,687 | 1,555 |
| With a deadline | 6,181 | 4,455 |
| Mean, with progress and removal | 1,802 | 705 |

- Regions have fixed centers, two hops apart, and prices cover only a region's links. Two parts take the best link if it beats a lower bound on every longer route.
- The router computes prices only for an edge that is not between neighbors.
- Progress and ends cannot make a deadline urgent, so a program without one checks a stored time instead of a new schedule.
- A shard's home is one search from all of its processors. It was one from each, which stopped replicas for 5 s at 4,096 processors.

With consensus and statuses, the leader takes 0.9 ms per program, a third of it for admission, and the planning follower 0.6 ms (`benchmarks/catalog_load.py --rate 1000`).

## What failed

Solving the queueing model is a sixth of the leader's time on `reference`, so I kept a solution for several programs there, as large testbeds do. The median wait of `mixed` rose from 1.08 to 1.38 s.
The correction between two solutions multiplied queue lengths, so a link that had been idle stayed free of charge. An additive correction gives 1.11 s, and shortens the median of `service`'s
`adjacent` programs from 0.85 to 0.81 s. The peak of `adjacent` still fell by 0.8%, so small testbeds go on solving for every program.

Numba would make the search several times faster, but costs each catalog replica 175 MiB, and most of a small program's time is outside the search.

## Overload

Offered more than it can admit, the leader queued 1,024 requests, whose retransmissions took its time. It now refuses once a backlog has lasted 2 s. On modelled one-core hosts
that completed 191 instead of 140 of 420 programs/s, in one run each. Goodput still falls under overload, because a refused program costs four frames. See [regional-scheduling.md](regional-scheduling.md).
