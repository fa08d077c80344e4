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
