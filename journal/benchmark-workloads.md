# Benchmark workloads and their bound

## Problem
Every answer of a benchmark must be checked, on circuits that are new each time and too wide to simulate for a reference.
The bound must follow from the workload alone, and both must be ready in seconds, because the benchmark is run many times.

## Circuits with a known answer
Each circuit is an X layer, a random circuit, its inverse and a measurement, so the X layer is the only ideal outcome. A
Pauli error inside a Clifford mirror changes the outcome unless it stabilizes the state at that point. On a computational
basis state every Z does, so the random section starts with local Bell pairs. Of the 8,508 possible errors at the remote
gates of five 2,000-operation circuits on 72 qubits, 8,498 change the outcome (Stim tableau). Untouched reference qubits
would make that 100%, but halve the usable width; not built. The share was not measured for the non-Clifford circuits.

With 15% local two-qubit gates, 200 programs of 6 x 12 qubits allow 105,000 remote operations/s by their critical paths,
against 89,910 by the links, so they can saturate the links. 200 programs of 4 x 8 qubits cannot: 57,000 against 67,500.

## Generation cost
| Way to get a program's remote depth and edges | Cost |
|---|---|
| Parse the generated source, as for a workload directory | 19 ms per program, so 39 s of CPU for 2,000 |
| From the generator's own arrays | 2.5 s for 2,000 programs (113 MB), in one process, text included |

Statements are looked up in a table of every possible line and joined, so nothing is formatted per operation. That made a
process pool unnecessary for generation. Only conditioned and automatically partitioned programs are parsed, in a pool. A
test compares the two ways.

## Link bound of pinned traffic
First 500 `pinned` programs of seed 1, remote operations/s:

| Topology | Total capacity / mean hops | Multi-commodity flow | Time to solve |
|---|---|---|---|
| grid | 14,507 | 11,404 | 0.98 s |
| random | 25,574 | 9,511 | 0.07 s |
| hub-heavy | 29,947 | 5,684 | 0.04 s |
| thin-cut | 13,658 | 2,801 | 0.03 s |
| weak-links | 12,766 | 9,288 | 0.67 s |

The hop argument is up to 5.3 times too high, so the flow is needed. The arc formulation has 34,560 variables on `reference`
and 384,000 on `large` even with commodities merged by source; it was not timed at that size, and serves as the test oracle
on small graphs. Column generation over routes solves `large` with 667 programs in 3.1 s. It reports the dual value, which is
a valid bound at every iteration.

For unpinned traffic only the hop argument is available, because the best placement is a quadratic assignment problem. A
maximum cut of the part graph tightens it on bipartite testbeds: four fully connected parts need 8/6 pairs per operation.

## Slots at each processor
The first bound compared slots with pairs only in total, so a hub with 49 links and 8 slots counted for 24,500 pairs/s. A pair
holds a slot for its generation, a gate and a measurement, which allows the hub 3,790/s. The flow now has that constraint at
each processor where it can bind, with one variable per link for unpinned pairs. The result is the `memory_slots` term, and
`links` is unchanged, so a report still shows the earlier bound. First 2,000 programs of seed 1 (`pinned`: 500):

| Workload | Topology | Earlier bound | With slots per processor |
|---|---|---|---|
| `adjacent` | `random` | 89,910 | 86,788 |
| `adjacent` | `hub-heavy` | 89,910 | 56,319 |
| `all-pairs` | `hub-heavy` | 57,075 | 56,319 |
| `mixed` | `random` | 62,785 | 62,785 |
| `mixed` | `hub-heavy` | 62,785 | 49,267 |
| `pinned` | `random` | 9,511 | 9,511 |
| `pinned` | `hub-heavy` | 5,684 | 5,644 |

No bound on the grid changes. Requiring the part graphs to embed would add little: column generation over embeddings of the four
`adjacent` shapes found flows of 85,731 on `random` and 55,303 on `hub-heavy`. Its pricing was a heuristic, so those are attainable
flows and not bounds, but they leave at most 2% to gain.

## Open points
- The critical-path term uses the mean round trip. A scheduler that prefers fast processors can exceed it.
- The bound ignores data qubits, which limit `hub-heavy` with 200 running programs (placement.md).
