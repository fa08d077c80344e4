# The catalog leader's load at 320 processors

## Problem
On one-core machines the catalog leader was at 95% CPU with 41 programs/s and 24 shards, and with 25 and 56 shards. The `large`
testbed needs about 95 programs/s. A frame costs about 170 us there.

## Measurement
Real workers at that size need about 40 s of CPU per simulated second, so `benchmarks/catalog_load.py` runs real catalog replicas
against modelled shards, workers and gateways: 72 shards, 25 gateways, 300 Zipf users, about 667 running `adjacent` programs and
four cluster statuses a second. It reports the leader's thread CPU time, without sockets and disks, and its frames. The catalog's log
batch is 100 ms. For the old code, the model followed the old protocol, with one token check per waiting program and second.

Old and new ran side by side, three times, on a machine with a load average of about 50. The same new code took 1.6 ms per program
at 200/s in a quieter minute. The new rows include the faster planner of placement.md.

| Programs/s | Code | CPU, ms/s | Per program, ms | Frames/s with gateways | With shards | With followers |
|---|---|---|---|---|---|---|
| 95 | Old | 727, 737, 893 | 8.4 to 10.4 | 1,684 | 968 | 160 |
| 95 | New | 285, 332, 342 | 3.3 to 3.9 | 407 | 576 | 160 |
| 200 | Old | 1,312, 1,313, 2,441 | 6.3 to 11.8 | 2,358 | 1,408 | 160 |
| 200 | New | 434, 481, 531 | 2.1 to 2.6 | 627 | 624 | 160 |
| None | New | 17 | | 108 | 576 | 110 |

## Changes
The times are each part's share in one profile of the old code at 95 programs/s, in which planning was 39%. The changes were not
timed one by one, but their frames can be counted.

| Cost | Before | Change |
|---|---|---|
| Token checks, per user and gateway | About 1,300 frames/s, the largest share; I had expected shard statuses | A gateway keeps all credentials, and asks twice a second whether their digest has changed |
| `CheckAdmission` | 2 frames per program | Sent only for 5 s after a refusal, for a large body, or after a long wait for a compiler |
| `GetDemand` and `PlaceProgram` | 4 frames per program, and a wait for the next poll | The admission's response holds the placement, which the gateway sends with the program |
| Each worker's status from every shard | 3,450 recorded per tick; about 12% with decoding | A poll names the workers that other shards report: 440 per tick |
| Cluster status | 10%, partly garbage collection | Device summaries are reused for 1 ms per device |
| Delay allowances | 11% | The table keeps each user's load, and a tick reviews 100 programs |
| Sums over all programs in each admission | Only under overload | Reused until 1/64 of the programs have changed |

A placement that travels with the gateway can arrive after its admission has lapsed and the ID has been admitted again. With
versions that start at 1, the shard and the catalog would then agree on the version and differ on the placement, for good. So a
version is now at least the log time in microseconds. Equal versions prove equal records, which also spares a new leader one
`GetDemand` per running program. A shard drops the placement if another creation of that ID is in its log.

In the simulator, the median time from an admission request to the program's start in its shard fell from 11.5 to 1.5 ms with default
settings, and from 194 to 18 ms with those for one-core hosts (20 programs each, on an idle cluster).

## A thousand programs per second
On 400 hosts the leader took 0.75 of its core at 600 programs/s, although regional schedulers plan them all. The model had lacked the users'
memory in the shards' statuses, and had a fifth of the cluster statuses. With both, these are single runs of
`catalog_load.py --rate 1000 --shards 38 --workers 110 --warm-up 4 --window 3` side by side, on a machine with a load average of 60:

| Leader | Before | After | Change |
|---|---|---|---|
| Frames/s with schedulers and followers | 648 | 418 | Up to 80 ms between entries, not 50. The median admission takes 123 ms, not 78 |
| Frames/s with gateways | 400 | 227 | Credentials are refreshed after 0.75 s, not 0.5. All gateways together ask for the unreachable shards 25 times a second |
| kB/s with schedulers | 3,908 | 1,444 | Round trips are compressed, and a shard's memory names only the users with 1/1,024 of its budget |
| CPU, ms/s | 211 | 169 | Also one round trip per pair of workers, and no scan of all records for each shard's status |

The model has none of these three, so their gain is counted and not timed:

- A deployment probed 160 nodes a second for their cluster map. One with nothing to report is now probed a fifth as often.
- A busy leader reads its sockets twelve times per batch interval, and no longer wakes for each frame.
- Each change of a user sent all credentials to every gateway, which was 136 MB while the benchmark created 2,000 users. A gateway
  now gets the users that have changed since its digest. The digest is an XOR of the users' hashes, so a change costs one hash.

The log still takes 750 bytes per program to each follower, which is 3 MB/s.

## A long step moved every scheduler
In the next run on 400 hosts the leader had steps of 220 to 270 ms, lost its term, and its successor moved all 11 regions. Snapshots were suspected, but take 20 ms.
The backbone's worker was silent for a changing set of shards. Each change listed the devices that are down for each of the 38 shards, with a scan of all
links that took 7.7 ms. An index by worker and connection takes 0.09 ms, and gave equal results for 450 random faults.

- A scheduler has one call in flight, so it was "silent" while the leader committed its batch. That time no longer counts.
- If most schedulers are silent at once, the leader is the likelier cause, and waits for 3 s.
- The devices are sent only when they change, and a scheduler builds a new `Network` only if those for new placements do.
- The list of congested shards scanned all programs for each request, which was 10% of the leader's profile. It is now kept for a tick.

## Not done
- **Deltas instead of whole statuses.** A shard has about 10 programs at this size, so a status is small, and repeating it is what
  repairs lost messages and failovers.
- **Shards that push.** It would halve the 576 frames/s of polls, which is 5% of a slow core.
- **One plan for a queued program.** It is planned at admission, to know that it is feasible, and again when it starts, and it needs
  `GetDemand` and `PlaceProgram`. With 200 arrivals/s and a limit of 600, the leader took 2.8 to 3.2 ms per program.

## Failure at peak
With `--fail`, the leader's coordinator and 7 workers die at 95 programs/s. About 100 programs stand still. The workers count as down
after 2 s, and all those programs ran again by the end of the third second, which took 729 ms of CPU (1,762 before).

## A shard without a majority
Its submissions waited 10 s for the lookup of their key, and were then retried. A refusal is true only if no earlier attempt was
stored, which only that shard or the client can know. So a client now marks its first attempt. That attempt gets a 429 and the
Python client takes another key; later attempts get a prompt 503.

My first version refused after 1.5 s of silence. On 2 cores an overloaded single shard was silent for that long, and 9 to 20
programs were refused for the wrong reason. The limit is now 3 s, and applies only while another shard answers.
