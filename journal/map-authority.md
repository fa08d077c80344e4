# The catalog's log is the only source of the map

## Problem

A map had a version and nothing else, and every copy counted: the catalog committed any later version that a node sent it, and commands read `cluster-map`.
Testers showed five results on real processes. A host that had missed a restore [removed a shard](bugs/map-of-an-abandoned-history.md), a
[backup omitted one](bugs/backup-omits-added-shards.md), [voters differed from the map](bugs/voters-differ-from-the-map.md), and [changes never ended](bugs/changes-that-never-end.md).

## Ordering the maps of two histories

| Option | Result |
|---|---|
| A restored catalog takes its next version from the clock | Needs no change in the nodes, but rests on clocks, and a catalog cannot tell a restored 0.7.0 backup from an upgrade. Every version would have ten digits. |
| A history ID, and the leader's map replaces any other, even a later one | The cache, the address book and a group's target all rely on rising versions. A node of 0.7.0 would keep its map. |
| **A history ID, and the leader commits its own map again above any version that a node reports** | Chosen. Versions still rise on every host, and nodes of 0.7.0 are corrected too. It costs one commit for each such host. |

The ID is that of the catalog's log, which a restore and a forced recovery already replace. It is an extra JSON field of the map and of the probes, which 0.7.0 ignores.
So the fix applies under protocol version 9. A map of the same version and another history is replaced without a commit; otherwise each host of a rolling upgrade would cause one.

A replica without a leader still sends its map, because a unanimous election can need a host that lacks it. A node takes such a map only within its own history.

## Until the leader has answered

A cached map is *unconfirmed* until an authoritative probe names it. I first held back only what is durable: a shard's `ShardMap`, and changes of members.
Seed 300,000,043 then crashed a worker with a `KeyError`: both histories had reached the same generation with other devices, so it accepted grants.

| Option | Result |
|---|---|
| A random step in each history's generations | Only improbable collisions, and a gateway would still compile for an abandoned testbed version. |
| No node serves until it is confirmed | A gateway could not describe an outage of the catalog. |
| **A worker takes no grant of a generation above 0, and a gateway no credentials** | Chosen. Both ask the catalog at once, and a gateway [keeps asking](bugs/gateway-with-an-old-map.md). A worker of a resized cluster that restarts while the catalog has no leader waits for one. |

A node whose layout differs restarts with the new map, because each role applies in place only a layout that follows its own.
`qlease node` also asks the catalog before it starts any node, for up to 1 s, if its host has a cached map.

## Forced recovery

It relied on the adoption: the recovered log can lack maps on which the shards have acted. Letting the catalog adopt maps of its parent history would bring the bug back, since a
restore has a parent too. Handing it the map after the recovery fails if the command is interrupted, because the new leader overwrites every copy.
So the command first stamps the best copy with the history ID that it is about to found, and gives it to the nodes. A leader commits a cached map of its own history, which only
an operator can have written. `cluster up --set` uses the same rule. A catalog that begins with an empty log takes its host's map.

## Markers of added shards

I planned to put the history ID into the markers. But a voter record and a majority of replaced hosts blocked the same shard, and each would have needed it.
A confirmed map that says "this shard is being added" now overrides all three: such a shard has no acknowledged data.

## Repair

| Option | Result |
|---|---|
| A `MapChange` in the phase `switching` | A repair must run during another change, and `add-host` must run during a repair whose spare has died. One change at a time allows neither. |
| **The map lists the outgoing replicas until their groups have settled** | Chosen. `cluster status` shows it as the change `repair`. |

For the same reason the catalog ends a change when the only missing voters are on a host that was declared lost. The command keeps waiting for them.

## Checks

Seeds from 300,000,000 restore a deployment, return hosts with abandoned maps and disks, and abort changes. With the old rules patched back in, 6 of the first 11 failed.
With the fix, 46 of 47 passed, on four shared cores. In seed 300,000,004 a pair was final 0.18 s late: its worker lost 30% of its packets, and a coordinator's host then restarted.
No worker waited for a confirmation there, and I did not find the cause.

The testers' 13 scripts pass. That of the aborted resize must stop a gateway before it first answers, and missed that twice on the loaded machine. A copy that stops it sooner passes.

## What remains

A host that missed the restore, still runs 0.7.0 and has a catalog replica can send its map to other nodes while protocol version 9 is active, because its probes look like those of a 0.7.0 leader.
The leader replaces that map within a second, but a shard may have committed it by then.
