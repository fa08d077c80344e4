# What a controller's time goes to

## Problem

On 400 one-core hosts, `service` at 0.6 of its rate took 0.7 to 0.95 of each regional controller's core ([the runs](service-at-scale.md)).

## Method

The simulator ran `service` on `xlarge` at its full rate, with 11 regions, 88 executors and 38 shards, and sampled each role's stack. A simulated second took 50 s, so I recorded the inputs of three workers and replayed them.
The machine had a load of 50 to 77 on 32 cores, and equal runs differ by 10%. Times are without the network.

A regional controller woke 1,700 times a second, and nearly all of its time was per wakeup, per turn, per report and per program. Each small call of NumPy found the caches cold.

## Changes around the kernel

Milliseconds per second, from one profile of the whole simulation before and one of a replay after. That sampler counted a long native call once, so it understates the rows with such calls.

| Work | Change | Region | Backbone |
|---|---|---|---|
| The status in each heartbeat | Under load, heartbeats share one for 100 ms | 32 to 6 | 131 to 22 |
| Sealing and encoding reports | A part needs 32 heralds for each controller, so most reports have one | 88 to 49 | 239 to 111 |
| Splitting and packing the schedule | One compiled pass, and a tick of 30 ms instead of 16 and 25 | 122 to 35 | 137 to 59 |
| Heralds and their copies | Converted once for all shards, and that tick | 69 to 35 | 108 to 58 |
| Loading plans | Compiled loops fill the rows and edges | 128 to 90 | 34 to 22 |
| Forgetting the sections of ended runs | Reference counts, instead of a new table each time | 24 to under 6 | |
| Wakeups per second | Under load a worker polls every 4 to 8 ms | 1,587 to 189 | 2,624 to 152 |

**A bug.** The backbone read its ring of slot use with `take(mode="wrap")`. NumPy wraps an index by repeated subtraction, and the index is network time in milliseconds. That took 22 ms/s after 5 s of uptime,
and 16% of the backbone's samples on the real hosts. No test runs a cluster with regions for long enough to show it.

The whole simulation on `large` with 14 shards and 3 coordinators, one run each, before the changes to the kernel. Goodput and waits were the same.

| | Cores: before, after | Frames/s in and out: before, after |
|---|---|---|
| Region | 0.75, 0.47 | 1,782, 1,217 |
| Backbone | 0.31, 0.18 | 902, 766 |
| Executor | 0.22, 0.16 | 790, 683 |

## The kernel

My sampler gave the kernel 5%, and the real hosts 25%. Signals merge during a native call, so I then weighted each sample by CPU time. `perf` put over a quarter of the kernel in removing the root of the heap of events.
The scheduler alone, with recorded plans for 3 s of declared time. The variants ran side by side, twice.

| Change, cumulative | Region, us per operation | Backbone |
|---|---|---|
| None | 5.0; 5.2 | 16.4; 16.9 |
| No negative indices, no check for a division by zero, and the arrays' addresses marked as invariant | 4.6; 4.5 | 13.5; 13.9 |
| **A timing wheel of heaps** | **4.2; 3.9** | **11.3; 11.4** |
| 21 small functions always inlined. Not kept: it compiled for 51 s instead of 43 | 3.9; 3.9 | 10.6; 11.1 |

## On one machine

`role_costs.py adjacent --rate 14` on 4 cores, with 5 coordinators, 1 shard, 2 workers, fsync on and `time_scale` 1, at 20,000 operations/s. In alternating runs the workers took 27.6, 28.7 and 28.8 us per operation
before, and 22.9, 22.8 and 23.9 after. That includes the compression of the relays' batches, which came in between. The simulator's peaks were 83,736 and 84,259/s for `adjacent`, and 58,786 and 57,883 for `mixed`, in one run each.

## Stalls

An executor cannot pause a step that has left: its pair expires in real time. So only the lead covers a stall, and a busy controller runs at its least lead, which was half of the lookahead. That is now the lookahead less 80 ms,
so a remembered stall counts in full. Three stalls of 180 ms of an executor, each just after one of the controller, then caused no rollback instead of 2. The price is that links pause sooner: a controller that
was stopped for almost half of the time made 21,700 operations on saturated links instead of 25,651.

With idle controllers it gains little. Twelve stalls of 70 to 200 ms on `large` caused 14 rollbacks instead of 17, because the first stall in each region is not remembered yet.
Sharing the memory between regions would end most of those, and add up to 180 ms to every small program. I did not build it, nor a way to postpone steps that have left.

## What is left

A region's replay takes 374 ms/s: the kernel 124, loading plans 57, expanding them 26, reports 40, the schedule 25, heralds 21, and the backbone's parts 20.

A step travels in 46 bytes. Zstandard would make that 27 for 220 ns, about what those bytes cost the sender's tunnel, and relative times alone 40. I kept neither.
