# Moving a dead worker

## Problem
A worker's host that died took its processors and links with it until an operator replaced it. Pinned programs failed after
`unavailable_timeout_s`. On 330 machines, losing one coordinator's hosts and 2% of the workers removed 45 of 180 links and halved goodput.
Simulated devices keep nothing on disk, so any host can run them.

## What moves
| Option | Verdict |
|---|---|
| Single devices | The map of devices to workers is in every plan, grant and report, and replicas replay their logs with it |
| The whole worker, as a new process on another host | Needs a port on every host for every possible worker, a command channel to supervisors and a second of imports. The simulator could not run it |
| The whole worker, inside the process of a spare or of another worker | Chosen. It uses the existing connections, with or without TLS, and the simulator runs the same code |

To a shard a move is a restart: a new incarnation appears and its programs roll back. A grant is valid for one incarnation and a
rollback issues new pair IDs, so P1 and P2 never depended on fencing. Fencing is for progress: two owners' heartbeats would replace each other's
incarnation for ever. Up to 0.6.0 the new owner also waited for one lease duration and one pair lifetime, so that no device existed twice.

## How nodes learn of a move
| Option | Verdict |
|---|---|
| The catalog tells every node | A thousand connections from one core, at the moment of a failure, and a restarted node knows nothing |
| Every node polls the catalog | The same connections, all the time |
| The new owner announces itself | It would dial every replica of every shard |
| A node asks when a worker that it sends to is silent, and every misdirected message is answered with the table | Chosen. The catalog also tells relays and shard leaders, which otherwise lose the first messages of a new program |

Tables merge by epoch, so any node can correct any other. Messages between nodes at home carry no epoch and cost one set insertion at each end.

## Details that mattered
- A restarted home has no table. It must start at once, since a running cluster does not depend on the catalog, and it stops when first corrected.
- The catalog returns a worker only after its home has confirmed the epoch in which it was away. A home that runs its worker when it learns
  of the return is therefore a later process, and need not restart it.
- The decision counts the leader's own ticks and needs the silence of both the shards' statuses and direct probes. A worker that only the
  catalog cannot reach keeps running.
- Stopping a fenced worker loses its unreported heralds, as a crash does. Three seeds of the fault simulation reported that as a P5 violation,
  because the simulator's audit tied a worker's life to its process. It now ends when the worker moves.
- A return costs a second rollback. A worker that fails again within a minute stays away for 10 s.

## An idle worker that only the catalog cannot reach

No shard hears an idle worker, so the catalog moved it although it was healthy. The partition test showed this once faster devices finished its program early.
Giving that test three times the gates only hid the fault, and it has its first workload again.

| Option | Verdict |
|---|---|
| Idle workers send heartbeats to a shard | Steady traffic from up to a thousand hosts for a rare case |
| Move a worker only once a shard reports it silent | The first program on a dead idle worker would wait for the whole detection |
| Probe through a relay or another worker | Their reach says nothing about leases, so a worker that no shard reaches could stay |
| Probe through the shards' leaders, in turn, after a direct probe goes unanswered | Chosen, like SWIM's indirect probe. At most six more probes per outage, and a dead worker moves as early as before |

## Resuming within 1.5 s

A move took 4.1 to 4.4 s, and the loss of the controller now stops every program. Of that time, a status stayed fresh for 1 s, probes took 1 s, and the new owner waited for 1.6 s.

| Step | Decision |
|---|---|
| The wait before adoption | Removed. A shard leases to the new owner only by committing its incarnation, which revokes the old runs, exactly as after a restart. An executor follows one controller at a time, and a report waits for its declared times, so committed results of the two owners never overlap on a device |
| A shorter `lease_duration_ms` | Rejected: a lease must outlast two elections |
| Detection | A shard reports 450 ms of silence, by which time it has revoked the runs anyway. Two ticks of direct and indirect probes follow. The spare must answer in the same ticks, or the fault may be the catalog's |
| The same detection without a spare | Rejected: a false move would double the load of a host when hosts are already stalling |
| The table goes to relays and shard leaders at the commit | Up to 125 ms |

In the simulator a result commits 0.85 to 0.97 s after the crash, and after 1.05 to 1.16 s if the shard's leader dies too.

The supervisor loads the kernel before it forks workers and spares, and restarts a crashed one by a fork unless the installed files have changed. One child of it fills an empty cache.
Compiling in the supervisor would block its commands for 20 s. Letting the first worker compile would make it ready before the others, which the catalog would then move to it.
