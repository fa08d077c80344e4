# Listings from an index by user

Each dashboard sent two listings a second, and each listing cost every shard a read barrier, a scan with its digest check, and up to 128 statuses.
300 dashboards halved the rate of Bell circuits. The record store already had an index by user, so the cost was in the number of requests.

| Option | Why not |
|---|---|
| Cache a listing for a second | A read could return less than an earlier read had acknowledged |
| An index in the catalog | It has no finished programs, and is already the busiest single process |
| Share barriers only | The scans and the statuses remain: dashboards times shards times 128 |
| A version for each user, and a new listing when it changes | The users with open dashboards are those whose programs change every second |
| Push changes to gateways | A gateway would still need a barrier to know that it is current, and shards would track subscribers |

## The design

A leader keeps a volatile feed of its finished programs' changes. A gateway keeps the newest 160 finished programs of each user who lists, as JSON.
Listings wait for the next *round*, in which each shard returns, after one barrier, the changes since the gateway's cursor and the unfinished programs of the waiting users.
Unfinished programs are never cached, because nearly every field of them changes.

An index is filled by an ordinary listing that starts after a round has named its user. Changes that arrive meanwhile take precedence, and deletions are remembered until then.
Whatever the index cannot prove complete takes the ordinary path: a cursor of another term, an overflowed feed, a silent shard, an older page, over 200 unfinished programs on a shard.
Below 8 listings a second the index is not used, so that a single `qlease list` neither waits nor fills anything.

## The summary

At 1,024 processors the devices are nearly all of `/v1/cluster`. The catalog already renewed them only every 3 s, but each gateway decoded them ten times a second and
encoded them for each request. They now travel only when renewed, and are encoded and compressed once. My first version copied the compressor for each caller's own
fields, which was 6% of the gateway's samples. Each response now appends its own deflate blocks.

## What remains

`benchmarks/dashboards.py`, with the cluster on two cores of a machine whose load average was 28 to 45:

| Testbed | Version | Programs/s without 300 dashboards | With them | The gateways' cores with them |
|---|---|---|---|---|
| `reference` | before | 42.3, 45.3 | 24.0, 22.5 | 0.51, 0.54 |
| | after | 44.3, 43.7 | 31.8, 32.3 | 0.45, 0.46 |
| `xlarge` | before | 26.0, 24.6, 33.4 | 11.8, 9.0, 8.6 | 0.73, 0.74, 0.69 |
| | after | 28.2, 15.6, 19.4 | 18.8, 5.8, 11.9 | 0.41, 0.46, 0.46 |

The aim was a loss below 5%, and on two saturated cores it is missed. With the gateways and the load generator on a third core, and 201 gates a program, the loss was 43% to 59% before.
Afterwards seven pairs of phases ranged from a gain of 36% to a loss of 32%, so that machine was too noisy to resolve 5%.
A profile of a gateway is mostly aiohttp's handling of 1,200 requests a second. The next step would be one stream for each dashboard.
The page already omits the second listing if the first is complete, and a hidden tab sends nothing. The benchmark uses neither saving.

On `xlarge` the page took 250 ms of the browser's main thread each second. Removing the graph's CSS transitions and its illegible labels left 100 ms.
