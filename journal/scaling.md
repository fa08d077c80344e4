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

## What would break at 10,000
This is reasoning, not measurement.

- The catalog leader has already broken. It needs regions with their own placement, and each worker's status once.
- Programs go to shards by hash, so each gateway, and over time each worker, connects to all of some 600 shards. Shards should own regions.
- Some machine would always be missing at the first start, so a new group must be able to form with a majority.
- One late correction rolls back a whole program, so slow hosts waste their neighbors' pairs. Placement should avoid them.
- Every node loads the whole layout, and `doctor` had not finished after 20 s with 81 hosts.
