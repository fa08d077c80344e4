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

## Where the time goes under load

Real processes on 3 cores, 3 coordinators, 2 shards, 7 workers, fsync on, `time_scale` 1, with 100 crossing programs. Seconds after SIGKILL, in single runs.

| Worker | The catalog proposes the move | The spare starts it | First plans | Last plan started | Last plan loaded | Gap between results: median; longest |
|---|---|---|---|---|---|---|
| Backbone | 0.78 | 0.79 | 0.91 | 1.02 | 1.26 | 0.7; 1.3 |
| Regional controller | 0.98 | 0.99 | 1.08 | 1.20 | | 1.0; 1.3 |
| Executor | 0.86 | 0.87 | 1.00 | 1.13 | 1.22 | 1.0; 1.3 |

One of six such runs of an executor had gaps of up to 5.3 s, because half of its plans arrived late. I have no logs of it, and do not know why.
The gaps come from polling, which understates them by up to its period. Detection is most of the time: 450 ms of silence, a poll of the shard, and 250 ms of probes.
Probing the controllers all the time would save about 0.2 s, by my estimate, and would move one for a stall of 650 ms. I did not build it.

With a fifth of a core for the spare and about 165 programs, the median gap was 5.9 s. The new process fetched one program's pieces per round trip, and loaded plans for 5 ms between turns of 30 ms.
A shard now sends a new process the pieces with the plans, and starting and loading runs each get as much time as the last turn. The first two changes made the median 4.8 s, in single runs.
With 276 programs it is 5.4 s. A plan takes over 1 ms of a whole core, and the started runs compete with the rest, so such a host cannot resume in 1.5 s unless it holds the plans before the failure.

## Load is not failure

A ping was lost if it was unanswered for 60 ms, which a long turn also causes. So workers over 30% busy were never moved for loss. Now a ping is late only against another relay's answer to a ping that was not older,
and only once the sockets have been read again. A saturated host can also drop packets itself, so a busy worker needs up to four times as many losses. I had no measurement for that factor.

A worker whose reports lagged for 3 s moved to any node that had all paths, and took its load along. If it is busy, it now moves only to a node with a path that its own lacks.
