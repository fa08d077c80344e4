# The CPU time of small programs

Most jobs have 20 to 100 operations and default options. Compiling one took 26 ms on a cluster and sampling it 12, and
the goal was 8 and 4. `benchmarks/small_programs.py` times the two pools' functions.

All times here are from one core of a 32-core machine with a load average of 40 to 55. The same code took 11 to 21 ms
from one run to the next, and three whole runs in turn suggested that the sampler had become 50% slower since 0.6.0. It
had not. The table comes from three resident processes that take turns on one core, pass by pass, with circuits (seed 9)
that no constant was tuned on. Cells are the median and range of 7 passes, in ms.

| Circuits | Stage | 0.6.0 | Before | After |
|---|---|---|---|---|
| Bell | compiler | 2.4 (1.8-2.9) | 3.1 (2.8-3.8) | 2.7 (2.6-3.5) |
| | sampler | 2.2 (2.0-13.5) | 2.3 (2.1-2.6) | 2.3 (2.2-2.4) |
| VQE ansatz | compiler | 14.8 (13.1-15.6) | 15.4 (11.6-15.9) | 5.9 (5.4-17.5) |
| | sampler | 4.6 (2.8-5.5) | 4.9 (3.3-5.5) | 3.1 (1.9-3.5) |
| X, S, T, Z and CX | compiler | 23.7 (18.7-24.1) | 24.1 (22.9-25.0) | 10.8 (9.4-11.2) |
| | sampler | 5.4 (4.7-6.4) | 5.5 (4.7-6.5) | 3.8 (3.4-4.6) |
| Rotations and CX | compiler | 20.7 (17.4-22.0) | 21.4 (20.3-22.6) | 9.4 (7.7-9.9) |
| | sampler | 6.8 (6.1-7.5) | 6.6 (3.7-13.9) | 5.2 (2.6-5.9) |

Two clusters on 4 cores (3 coordinators, 1 shard, 1 worker, fsync on, `time_scale` 1) took turns at the third family
with 1,000 shots, four programs at a time, for 6 s each:

| ms per program | Before | After |
|---|---|---|
| Compiler pool | 26.7; 24.7; 24.2; 22.6 | 12.3; 11.3; 11.0; 11.2 |
| Sampler pool | 8.0; 8.1; 8.0; 7.6 | 6.1; 5.5; 5.4; 5.3 |
| Median turnaround | 132; 137; 130; 128 | 116; 110; 109; 113 |

So both goals are missed on this busy machine. The pools cost 0.4 and 1.6 ms more than the benchmark shows.

## Bipartitions: 18 to about 8 ms in a quiet minute

I expected the beam search to dominate. Half of the time was Mt-KaHyPar: two calls, each with 2 ms to build a context
from its preset, whatever the graph. At most 14 qubits have at most 4,719 admissible partitions into two parts, and
NumPy scores them all in under 0.2 ms. So the automatic partition is now the exact minimum cut (3.7 to 0.2 ms alone),
and the search starts from the best partitions, in place of the hypergraph's and the reversed search's.

| Planners, on 600 circuits | ms | Pairs | Circuits with more, with fewer |
|---|---|---|---|
| Mt-KaHyPar, reversed and forward search | 10.2 | 2,846 | |
| 32 starts by the search's estimate, width 24 | 2.4 | 2,801 | 21, 63 |
| 16 of those and 8 by a static estimate, width 24 | 2.3 | 2,795 | 13, 61 |
| The same, width 16 + 2 x pairs | 2.6 | 2,786 | 7, 63 |
| The same, width 32, and a greedy plan for the best static start | 2.4 | 2,784 | 6, 64 |
| 16 and 16 starts, 4 greedy plans, width 64 | 3.5 | 2,780 | 4, 64 |

The code has the width of the fourth row and the greedy plan of the fifth. What failed:

- Only dropping Mt-KaHyPar cost 5% more pairs. The starts matter more than the width.
- A reversed search from all partitions was no better than ranking them.
- With a limit of 100 blocks, QAOA circuits of 12 and 13 qubits needed 1 or 2 more pairs. The limit is now 128
  operations, and larger circuits keep every planner.

On new circuits, 300 random ones went from 1,498 to 1,470 pairs: 31 need fewer, and 4 need one more. None of 151
structured ones needs more. The eight large algorithm circuits still need 577 pairs, of 10,210 as written.

## One ensemble: the sampler's 6.0 to 4.0 ms

A noisy program has some 15 patterns of errors. Branching paid about 70 us of Python calls for each, after 1 ms to fuse
the gates. The ensemble of sweeps holds all patterns in one array, so it now serves single circuits too. It costs rows
times amplitudes for each pattern, which the limit of 32,768 keeps near the cost of a branch. That limit and the one on
rows are computed from these unit costs, and not tuned. For 6 qubits, `sample_counts` took:

| Testbed | 1,024 shots | 50,000 shots |
|---|---|---|
| `reference` | 7.5 to 4.5 ms | 69 to 20 ms |
| With gate errors of 0.1% and 1% | 26 to 8 ms | 540 to 87 ms |

The cost model still prices branching, so it overestimates these programs, and may run trials that cannot win.

## Three small gains

- The wait model of default `executions` visited every link twice. That is about half of what compilation had lost since 0.6.0. On the
  distinct links it takes 0.05 ms in place of 0.29.
- A rewritten program needs only the demand of its source, so that graph is no longer encoded: 0.2 ms.
- Circuits of more parts or qubits reuse Mt-KaHyPar's contexts. 120 of them, with 2 to 5 parts, took 11.1 to 11.6 ms in
  place of 12.9 to 13.3. Their compiled bytes were equal in every order of compilation.

## The floor, and what is left

The arithmetic is negligible: 15 patterns of 60 gates on 64 amplitudes take 0.15 ms. The rest is the fixed cost of
NumPy calls and Python objects, of which Bell shows the floor of this design: over 2 ms in each stage. Of 7.4 ms in the
compiler, the search takes 1.4, the sampling plan 1.5, the dependency analyses and the graph 1.3, and parsing, blocks and
encoding 0.5 each. `NoisyCircuit` takes 1.1 to 1.4 ms in both stages. A static bound on the cost of a tiny circuit could
save the compiler's copy.

## Structures

An optimizer submits one circuit with other angles each time. A compiler process now caches the compilation of a circuit
with placeholders for its generic angles, for at most 10 qubits and 512 operations without conditions. A Clifford angle stays in the
key, because it changes the frame and the rewriting. A hit takes 0.53 ms instead of 1.69 for Bell, and 0.80 instead of 3.16 for the
ansatz, with the same compiled program. [All roles together](cost-per-program.md) are measured separately.
