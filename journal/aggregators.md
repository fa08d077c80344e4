# Dashboards on many gateways

## Problem

The plan for `service` has 65 gateways, 37 shards and 366 nodes, and a load balancer gives each gateway about five of the 300 dashboards. Every cache was per gateway, so none had enough requests to share. I found this by reading, and counted:

| Request | Each gateway asked | In all, per second |
|---|---|---|
| `/statusz` | Every node | 20,000 pings, over 24,000 connections |
| `/v1/cluster` | The catalog's leader | 300 summaries, and each new version of the devices 65 times |
| Listings | Every shard. At 9 listings a second, half were below the index's threshold | 11,000 to 22,000 requests. A user's index expired before the user came back |
| A long poll | The shard's leader, every 100 ms, whether it still leads | 350 probes at each leader |
| The first call to a shard | All five replicas | 12,000 handshakes, once |

## Options

| Option | Verdict |
|---|---|
| Tell users to open dashboards at five URLs | No code, but a load balancer or a failover undoes it |
| Redirect | A browser drops the token when the origin changes |
| Proxy over HTTP | An operator's own certificate need not name the other gateways |
| The catalog reports the nodes' health | `/statusz` must work without it |
| **Forward three reads over the node protocol, to one gateway per coordinator** | Chosen. Each read has other gateways, because those also compile. Listings go by user, so one index has each user |

An aggregator may be slow because a shard is, and moving its users would refill their indexes. So a timeout does not replace it; a failed ping does.

A round of the index used to end after 1 s, and the listings then went to every shard separately. One stalled leader could so load all the others until they stalled too. A round now waits for a shard that has a leader.
**While a shard has none, listings still ask every shard.** A listing also asked each shard for a whole page, 37 times what it needs. It now asks for twice the shard's share, and continues where a shard's list was full.

After an election, a shard's feed of changes starts again, and every index was filled anew from all shards. That is 11,000 listings, about a second for each leader by estimate, just when stalls cause elections.
An index now replaces only that shard's programs, with one short page for each user.

Gateways and samplers call a shard's preferred leader first, and probe every 250 ms while they have only long polls there. A waiting client then notices a failover up to 150 ms later.

## Result

`xlarge`, 3 coordinators, 8 shards, 24 gateways and 110 dashboards in turn, without programs, on 4 cores of a busy machine. One run each, with all changes together.

| | Before | After |
|---|---|---|
| All nodes, cores | 3.03 | 1.75 |
| Ledger leaders; followers | 1.13; 0.93 | 0.54; 0.39 |
| Gateways | 0.70 | 0.60 |
| Connections of a gateway; a sampler; a relay | 86; 49; 29 | 38; 13; 8 |
| Refresh, p50 and p99, s | 0.09, 0.21 | 0.14, 0.26 |

A refresh is slower because a busy index sends its rounds less often.
