# Measuring the peers

## Problem

A goodput figure needs a reference, and no single tool does the same job. The risk is a flattering comparison: a peer in
a bad configuration, or a unit that is not named. `docs/peers.md` has the method and the chosen figures.

## Configurations tried

The machine was never idle, which hurts the peers. Each run's load average was recorded, and SeQUeNCe's CPU time too.

| SeQUeNCe, 0.1 simulated seconds | Gates | Gates per wall-clock second | Requests accepted |
|---|---|---|---|
| Adjacent, 8 memories per request (1 run) | 3,669 | 11.7 | 48 |
| Adjacent, 2 memories | 908 | 14.7, 12.1, 19.6 | 48 |
| Random, 2 memories (1 run) | 253 | 3.0 | 14 |
| Random, 1 memory | 288 | 4.1, 3.5, 2.7 | 33 |

The first guess was that all 8 memories would be its best case. They raise the gates per simulated second fourfold, but the
wall-clock cost follows the number of attempts, so the rate per real second does not improve and a run takes five minutes.
On random pairs a reservation holds its memories for the whole window, so smaller requests get more accepted.

| SimulaQron, 32 nodes | Gates per second | Load average |
|---|---|---|
| Receive retry 100 ms (default) | 51.4, 51.7, 52.1 | 47 to 62 |
| Receive retry 5 ms | 52.0, 52.5, 51.8 | 32 to 40 |

The retry interval looked like the limit and is not. Each stream makes 3.2 gates/s whatever the load, which suggests fixed
waits rather than CPU time. They were not located.

| etcd, 5 replicas, per second | 64 in flight | 1,024 in flight | 100 records per value | Load average |
|---|---|---|---|---|
| 3.4.16, conda-forge | 5,590; 5,878; 3,042 | 5,626; 6,454; 5,104 | 423,475; 395,150; 354,550 | 41 to 71 |
| 3.4.23, Debian | 4,439; 6,091; 6,082 | 6,839; 5,641; 6,316 | 274,575; 519,250; 512,950 | 31 to 52 |

The leader used 3.6 to 6 cores at 1,024 in flight and the clients under 0.25 each, so the clients were not the limit.

## Decision

Publish the better configuration and build of each peer. Publish etcd's batched figure as well, although it is higher than
anything that qlease reports: leaving it out would suggest that a faster consensus protocol explains the difference, when
batching does. Neither distribution offered etcd 3.5 or later, and the page says so.

## SimQN

SimQN was missing from the first comparison, and is about 40 times faster than SimulaQron and 100 times faster than SeQUeNCe.
`benchmarks/simqn_peer.py` gives it the 180 links of `reference`, draws each herald's attempt count from a geometric distribution, and uses each pair for
one independent gate. The runs had one core of a loaded machine, so the figures are per second of CPU time, for seeds 1 to 3.

| Events made by | Density matrices, outcome checked | Werner pairs, no state |
|---|---|---|
| SimQN's `func_to_event` | 1,632; 1,393; 1,165 | 5,414; 4,022; 3,975 |
| One subclass of `Event` | 2,605; 2,038; 2,347 | 33,145; 31,534; 41,911 |

The first row was my first attempt, and would have flattered qlease eightfold: `func_to_event` defines a class in every call. The script also leaves out
SimQN's channels and applications, which favors the peer. No outcome was wrong. Without corrections 1,148 of 2,238 were, so the check works.

SimQN is under the GPL. The script runs in its own environment, and qlease does not depend on it.
