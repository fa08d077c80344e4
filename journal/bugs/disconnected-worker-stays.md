# A worker that had lost only its relays or its shard did not move

Suspected by an independent model, and shown in the simulator: with either partition, in one direction or both, a pinned program failed after about 70 s.

## Cause

The catalog moved a worker only if its node answered no probe. Without relays the worker was down and stayed so. Without its shard it was down for moments at most,
because a shard stops listing a silent worker once it has no programs there.

## Fix

The catalog counts the ticks in which a worker answers but reaches no relay or is silent for a shard. Other ticks lower the count and do not reset it. At 3 s the worker moves,
provided that at least as many other workers are known to be healthy. In the simulator the same programs now complete after 8 to 10 s.

Nothing tests the home's paths while the worker is away, so it returns after a minute. A lasting partition therefore interrupts its programs about once a minute.

## A worker that no grant reached

The shard judged it by the lag of its reports. Without a lease it still reported each attempt that timed out, so it looked current until the stall timeout.
The leader now also measures for how long a worker's heartbeats have shown no newer grant, and lists it as silent after a lease's duration.

## A worker that lost some messages

In the simulator a program of 1.9 s took 51 s with 10% of loss, and failed with 27%. A late correction does not show which participant was at fault, but pings do.
A worker counts how often each relay becomes overdue, which covers both a dropped message and TCP's retransmission. With three recent losses on its best path it counts as disconnected,
if as many other workers have none. It is not marked down, because there may be no better node.

A share of lost pings would have counted one outage many times. Relays that become overdue together are ignored, since a stall of the worker looks like that.

With 10 to 27% of loss the worker now moves after 4 to 8 s, and that program takes 7 to 10 s (18 runs). On real processes with TLS, and nftables dropping 10 or 25% of one worker's packets,
it moved after 5.7 and 5.4 s. While two relays have a recent loss, a worker pings all of its relays ten times a second.

## Moves that did not help

An independent model cut one shard from every node. Idle workers counted as healthy, so the busy one moved every 5 s, and rolled back the other shard's programs.
A worker that has moved because it was disconnected now makes no second move within a minute, unless [probes show that it helps](worker-stayed-on-cut-off-spare.md).
The other shard's rollbacks had [a second cause](one-shard-suspended-other-shards-programs.md).

A later case: [a worker whose spare failed returned to its cut-off home](worker-returned-to-cut-off-home.md).

## What remains

[Little loss](low-packet-loss-undetected.md) is detected late or never. Loss only between a worker and its neighbors or its shard is not measured.
If every node loses 5% of its messages, programs make little progress, and no move can help. A cluster's only worker has no other to be compared with, and stays too.

## Test

`tests/cluster/test_disconnected_worker.py`.
