# Immutable testbed versions

## Problem

After `initial_fidelity` was edited in `cluster.json`, a finished program's fidelity changed from 0.989 to 0.800, and
the audit passed. A stored page has its own fidelities and lifetime, so I first thought that only programs in memory
were exposed. But a restart replays the log since the last snapshot, and writes those pages again with the node's
present layout. Saved records took their testbed from the gateway's file, whatever the program's age.

The commands of a shard read these values of the layout, and an edit of any of them can make replicas diverge:

| Value | Used for |
|---|---|
| Link fidelities, coherence time, gate durations | Results and `physical_time_s` |
| Pair lifetime, `time_scale`, coordinator round trips | Which attempts count, timeouts, archival, lease windows of deadlines |
| `links`, `processor_workers`, `link_workers` | Link numbers, and the workers whose loss rolls a run back |
| `shard_count` | Run numbers and submission times |
| `policy`, `latency_margin_ms`, `lease_window` | Pools, reservations and leases |

The catalog's commands read none. The audit reads `corrections`, and a saved record lists every setting, so all the
settings that `cluster up --set` already refused to change are fixed too. Timeouts enter the log in `StartTerm` and
`Sweep`, so they stay free.

## Where the versions are stored

| Option | Result |
|---|---|
| In each program | The `reference` testbed is larger than most programs. |
| In the catalog only | A shard could not replay its log or be audited by itself. |
| In `ShardRecord` | Every delta has a copy of that record. |
| **A `LayoutHistory` beside the state, in the catalog and in every shard** | Chosen. Followers take it from the commands that a delta covers, as they do programs. |

Each group's first leader commits version 1 from its own file, which also upgrades earlier data. A shard need not wait
for the catalog, and the handshake keeps two groups from adopting different files.

## How an edit is refused

Replicated state alone cannot refuse an edit in time: a worker's host has none, and a replica finds the difference only
after its replay. So there are three checks, each for a case that the others miss.

1. `layout_seal` in the file is a compressed copy of the fixed values. It refuses on any host, before a process starts,
   and names the earlier values. A plain copy would follow a global replace, and a digest cannot name values.
2. A node's handshake has a digest of each value. It isolates a host whose unsealed plan of an earlier release differs.
3. A replica compares its file with its group's state, and exits.

I first meant to keep the seal in each data directory. A new host would then adopt an edited file, and refuse the right
one afterwards. That remains only for the plans of earlier releases, which a host cannot write.

## Updates

`time_scale` cannot change, since every timeout follows it. [The cluster map](cluster-map.md#testbed-updates) adds the later versions.
