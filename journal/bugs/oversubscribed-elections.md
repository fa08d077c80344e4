# An oversubscribed machine kept electing

Seen in earlier measurements of failover and of deployment layouts.

A worker per device with four shards once gave no result in 120 s on 330 hosts. On one machine with three cores, that layout (276 workers) completed 16 concurrent programs of 201 remote gates within 12 s,
without a rollback or an election. So the layout alone does not hang. The original's load could not be repeated there, and its cause stays unknown.

With 20 workers, four shards and five coordinators on one core, the same programs completed within 58 s, but the catalog went through 18 terms. In the simulator, stalls of 100 to 600 ms on
every replica alike caused 22 terms in 30 s. A new leader is no better there, but nothing raised the election timeout.

## Fix

A replica that has itself stalled three times within 100 election timeouts waits for twice the third-longest of those stalls before it campaigns or, as leader, resigns. It still supports the campaign of a replica that does
not stall, so one sick host delays no failover. A shard limits the extension to what pairs' finality allows, so it still replaces a leader that stalls for longer.

Counting elections instead was rejected: real failures in succession would then slow each later failover.

## What remains

With 24 saturated workers of real-time priority on four cores, the catalog had 21 leaders and the shard 17 within about three minutes. All 200 programs of [that run](route-livelock.md#the-original-case) gave the right answer.

## Test

`tests/cluster/test_oversubscription.py`.
