# One legal program stopped every user's programs

Found by two independent models, one testing the kernel and one testing faults. No fault was injected.

## How it showed

| Program on `reference` | Effect |
|---|---|
| 20,000 gates under one 8-bit condition, on 64 parts | 38 elections in 30 s, and another user's program failed |
| All pairs of 94 parts with `swapping = "sequential"` | The program committed nothing, and a Bell circuit took 28 s |
| 990,000 operations | A worker's step took about 1 s, and rolled back the other programs |

## Cause

Several steps grew with the program, outlasted a timeout, and were repeated by the epoch after the rollback.

- A worker loaded a plan in one step. The budget of 5 ms was checked only between plans.
- The graph had an edge from each measured bit to each operation under its condition, and each edge was a message. One turn could emit 260,000 of them.
- After a rollback, the leader listed each such edge for every part, although only one or two have its target: 10 million integers in one grant.
- One bit could complete two million nodes of a frame in one call of the executor.

## Fix

- Every part of loading works on slices, and a `LoadQueue` runs them for 5 ms per turn, the smallest plan first. A run that is loading counts as busy, so the stall timeout waits for it.
- The compiler drops an edge whose source an earlier operation on the same qubits has waited for. Times do not change, because the later operation follows the earlier one.
- The controller's output stops growing at 4,096 steps, for the circuits that still have many edges.
- The leader lists an edge only for its target's parts, and limits a chunk by its edges too.
- The executor leaves the rest of a long evaluation to its next turns.

Longest step in ms of CPU time, in the simulator with one worker, on a loaded machine. The first column is after slicing the loads alone.

| Program | Sliced loads | All changes |
|---|---|---|
| 20,000 gates under a 48-bit condition | 237 | 1 |
| A frame of two million nodes | 68 | 16 |
| Sequential routes between 94 parts | 6 | Not repeated |
| 990,000 operations with 330,000 remote ones | 5 | Not repeated |

A thread was rejected: it would make the simulator nondeterministic, and a one-core host gains nothing from it.
A rollback still discards a half-loaded plan. That matters only if rollbacks from another cause recur faster than a load, which takes up to about a second.

## Test

`tests/devices/test_large_plans.py`.
