# A replicated cluster map

## Problem

`cluster.json` fixed the layout for a cluster's life. A shard was `id % shard_count`, a run's shard was `run % shard_count`, node names
followed from counts, and the handshake demanded equal versions. A new shard, worker or calibration took a new cluster, which refused the
old one's backup, and each of five upgrades was a full stop.

## What the map is

About 50 files take a `Layout`. I kept that type, and made the map a numbered `Layout` with addresses. The first layout stays in it as `origin`.
The seal of the cluster file, the handshake's fingerprints, the superblock's digest and the replay of logs from before `AdoptLayout` all read
`origin`, so no stored format of an earlier release changed its meaning. I had meant to delete the first two checks. They still cover the
second in which a host without a cache runs on its own file.

| How nodes get it | Result |
|---|---|
| Each node polls the catalog | Every worker needs a connection to it for good, and a new host knows no address to ask. |
| Gossip, as for the owners of workers | No node knows when all have it, and that is what a change waits for. |
| **The catalog's leader pushes, and probes each node once a second** | Chosen. Version 0 is the file, so a cluster that never changed sends nothing. |

A replica without a leader pushes too: after a restore, its peers start only when they have the map. A node that has a later version than the
catalog sends it back, and the catalog commits it. That covers a forced recovery, and `cluster up --set` on a stopped cluster.
It also let a host that had missed a restore replace the map, so [release 0.8.0 removed it](map-authority.md).

| Who drives a change | Result |
|---|---|
| The command | It needs its own log to resume, and the simulator would not run it. |
| A stored list of steps | An automatic repair in the middle invalidates the rest. |
| **The map holds the other layout and a phase** | Chosen. Any leader derives the next step, and the command only waits. |

## How a node applies it

A rolling restart would have been general, but a worker's process takes seconds to load its kernel. So each role applies a map in place.

| Role | Action |
|---|---|
| Catalog | The leader rebuilds its table as after an election, behind a read barrier, so that no proposed record is missed. |
| Shard | The leader commits a `ShardMap`. Its views are replaced in place, because reloading the record would drop the writer of deltas. |
| Worker | Its host creates it again, and the shards roll back its programs, as after a crash. |
| Gateway, sampler | They replace their lists of replicas. |

Workers and shards do not switch at the same instant, and a stale worker would take a run of shard 1 for one of shard 0. A fixed stride of 256 for
run numbers avoids that for shards only, and changes every user of them. Instead a layout has a *generation*. Grants and payloads between workers carry it,
and each generation's run numbers begin above the last one's, so bits that are still in a relay match no new run. `devices/` did not change.

I first stopped a worker at once. Seed 100,000,026 then kept 20 pairs live for 1.7 s: the shard's leader could receive but not send, so it could not fetch
the heralds from the relays. A replaced worker now stops its runs and has up to 140 ms, at the default settings, to send its last reports.

## Added shards

| Option | Result |
|---|---|
| Move stored programs | Results, pairs, blobs and tombstones would cross logs while they are read. |
| A table of slots, with a history for each | The same lookups as below, and more state. |
| **Hash the ID again for each addition, and move it only into an added shard** | Chosen. The state is the list of former counts, shares are equal, and an ID's owners ascend. |

Asking the newest owner first is cheaper for new programs, but a gateway with an old map then reports a program as unknown, and two requests
with one key can create it twice. Asking the oldest first needs no agreement between gateways: a sealed shard's "moved" is final, so it can be cached, and
a gateway that runs out of owners knows that its map is old. Two cases were not obvious:

- An ID with a stored refusal must stay with the old owner. The new one would accept a delayed copy of the refused request.
- An added shard lacks the earlier revocations. It rejects every caller whose credentials are older than itself, and the gateway then verifies the token again.

The cost is that former owners stay on the path of IDs that a gateway has not seen. The first attempt of a new key skips them, if it was sent after the seals.

### Who owns an ID

That shortcut [hid programs](bugs/added-shards-hid-programs.md), because it trusted a client's header. The repair had to work under protocol version 9, and on the data that 0.7.0 had left.

| Option, of which only the last was built | Result |
|---|---|
| The client drops the header after a refusal | Clients of 0.7.0 and proxies still send it, and hidden programs stay hidden. |
| A refusal no longer keeps an ID | The next owner would need the refusal. A replica of 0.7.0 that becomes the leader would claim the ID again. |
| The leader logs its lookup with `RefuseProgram` | It needs a new command. A stored ID needs no refusal, so correcting the response is enough. |
| **Only a shard's answer passes an ID on, and a gateway looks behind an owner without a program** | Chosen. It costs a round trip for each former owner of a client's key. |

The gateway's lookup is `GetProgram` with a digest that no program has. It tells "stored", "may create" and "moved" apart in one message that 0.7.0 answers too.

## Testbed updates

| Option for unfinished programs | Result |
|---|---|
| Wait until they have finished | Exact, but new programs wait for the longest one. |
| Workers run several versions | Two versions of one link would double its capacity. |
| Pin them to the new version | The compiled program holds its qubits' noise, so its record would name neither version truly. |
| **Keep their noise and lifetime, and resume on the new devices** | Chosen. `resumed_testbed_version` discloses it. A change of noise alone restarts nothing. |

Reports name a link by its index, and late heralds of a revoked run arrive after the switch. So a device keeps its number for good: a removed one stays in the
internal testbed, and the scheduler treats it as down. The audit holds a resumed program to each device's shortest delays among its versions.

Seed 100,001,156 raised the lifetime under a running program, whose devices then used a pair 0.6 ms after its own lifetime. The kernel has one lifetime for all
runs, so such an update is refused while programs are unfinished. One that is admitted during the 0.2 s of the `starting` phase is not covered: its shard still counts no
late pair, and rolls it back instead.

The catalog can place a program on an added processor before the shard has committed that map. `apply` would have raised on every replica, so the shard
refuses such a placement, and the catalog sends it again.

## Rolling upgrades

The handshake accepts overlapping ranges. `benchmarks/next_release.py` is a second build with one more version, a request that the first build cannot
decode, and a changed `apply`. Under load, the first rolling restarts paused a client for 3.3 to 7.9 s. I blamed the workers' start, and had each node's next
process load its code before the old one stops. The longest pause was then still 3.3 to 3.4 s: a shard had given a program to the open long poll of a
stopped sampler, whose claim lapsed after 3 s. The claim of a short job now lapses after 1 s, and the longest pause is 1.2 to 1.3 s. I did not measure
that without the early loading; with it, no restart of a worker paused a client for 1.2 s.

## Pauses under load

`python benchmarks/online_changes.py local|deployment|upgrade` makes each change under the load of four clients, and prints the longest time that one waits for a
program or a result. These are single runs on `small`, with 3 coordinators, fsync on and `time_scale` 1. All processes shared three cores with other work.

| Change | Longest pause (s) |
|---|---|
| None | 0.2 to 0.3 |
| `set`, `add-host`, `--gateways`, an update of noise, `upgrade` | 0.2 to 0.5 |
| An update of rates, links or processors | 0.4 to 0.6 |
| `--relays`, `--workers`, `remove-host` | 0.3 to 1.0 |
| `--shards`, from 1 to 2 and to 4 | 0.5 to 1.1 |
| A rolling restart to a later release, or back | 1.2 to 1.3 |

With `--testbed reference`, the longest was 1.5 s, for 4 shards. No program failed, and earlier results were byte-identical.
