# The hosts' pauses are no idle time

## Problem

The sampler relaxed each data qubit for the declared time between its operations, and for the log time between two epochs. So every fault of a
host became noise. On a starved machine, 11 rollbacks changed the P(1) of `x; delay[T1]; measure` from 0.368 to 0.016. Declared time itself also follows the real clock:
a late lease, a late bit and a paused worker each postpone it without a rollback. In the simulator, a chain of 0.96 s took 1.21 s with a worker's restart, and 4.03 s with a paused shard.

## Options

| Option | Outcome |
|---|---|
| Close the gap between epochs | A delay that was interrupted is counted twice, or in part, if other qubits committed results meanwhile. Pauses within an epoch stay. Not built |
| Roll back after every stall | Turns all pauses into gaps, but a host that is always a little late would never finish. Not built |
| Draw all waits again in the sampler | Independent of the hosts, but loses the contention between programs, which users study. Not built |
| Carry a second timestamp through every message of the devices | Exact within an epoch, but the epochs still need the graph. Not built |
| **Compute the schedule from the graph, with only the waits for pairs from the run** | Chosen |

Everything but the wait for a pair follows from the program and the testbed. So `sampler/noise/schedule.py` is a longest path over the operations, their classical
edges and the Pauli frame. Leases, epochs, relays and clocks have no input to it. Without pauses it equals the devices' declared times to the nanosecond, on random dynamic circuits under all three correction modes.
That needed one new column: when the swaps' bits reach a coordinator, which cannot be derived from the ends' times.

Only the devices know how much of a wait was a pause. A generator logs the periods by which the real clock postponed it, and a herald carries their overlap with its request's wait,
so that every request in a queue gets the pause and not only the first. Routes wait for each other's claims, so their processors keep such a log too.
One log for the whole worker was rejected: a slow generation that spans a stall is not postponed at all, and would have been shortened.

## Results

Simulator, four workers, links that succeed at every attempt. The error is the largest difference of an operation's time from the run without the fault.

| Program | Fault | Pause | Error |
|---|---|---|---|
| Chain with feed-forward, one hop | Each of eight kinds | 0.03 to 3.1 s | 0 |
| The same, three hops | Worker restart, suspension, paused shard, clock step | 0.09 to 3.1 s | 0 |
| | Election; paused relays | 65 ms; 250 ms | 0.8 ms; 0.2 ms |
| | A worker paused eight times | 331 ms | 3.1 ms |
| Four chains on one link | Worker paused eight times | 550 ms | 5 ms of 800 |
| The same under `reserve-after-herald` | Paused shard; paused worker; election | 3.1 s; 1.0 s; 0.33 s | 24 ms; 83 ms; 125 ms |

On real processes, with a paused worker, a paused shard and a killed worker in one run of 20,000 shots, P(1) was:

| Program | 0.6.0 without and with the faults | Now |
|---|---|---|
| A delay of T1 | 0.369, 0.089 | 0.365, 0.370 |
| An idle qubit beside 120 remote gates on three hops | 0.475, 0.204 | 0.479, 0.485 |

## What remains

A rollback drops the wait that an unfinished remote operation had accumulated. That shows on saturated, crossing routes: a one-hop chain that bookings had starved ended at 754 to 864 ms
instead of 857, and with `wound-wait` at 616 to 866 instead of 868, while the other three chains ended up to 23% and 41% later. A first guess blamed the lease window; a window of 4,096 changed nothing.
Crediting the time until the revocation would count a dead worker's silence again. The exact remedy is a schedule that is a function of seeds, so that a repeated wait has the same length.
[A credit from the committed results](bugs/rollback-drops-waits.md) was tried later, and added larger errors than it removed. The interrupted execution is now [repeated with its seeds](repeated-executions.md).

Under `reserve-after-herald` the commit is part of the protocol, and a worker sees a stalled shard only by its missing renewals, which come every 100 ms.

## Cost

The sampler now fetches the whole blob of a program with relaxation, and not only its source. The schedule took 2.2 s for 2 million operations of which a third wait for the frame,
so the plan's cost for each operation with data-qubit noise rose from 1 to 2 microseconds.
The gateway's refusal of programs that would decohere during a real relay's latency is gone, because that latency no longer counts.
