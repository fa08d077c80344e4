# Automatic partitioning

## Problem
Partitioning shares a budget of about 3 µs per operation with parsing. Its cost depends on the interaction graph and
not on the number of operations, so 25 ms is 1.3 µs per operation at 20,000 operations but 12 µs at 2,000.

## Options
Mt-KaHyPar 1.7.1 with one thread, on the weighted graph of qubit pairs, with no imbalance beyond rounding. Each cell is
the cut and the CPU time of one run.

| Circuit (mean degree) | Parts | `DEFAULT` | `DETERMINISTIC` | `LARGE_K` |
|---|---|---|---|---|
| 6 planted groups of 12 (35) | 2 | 1,963; 24 ms | 1,963; 25 ms | 1,963; 7 ms |
| | 6 | 6,053; 38 ms | 6,053; 48 ms | 6,053; 12 ms |
| `qft_n63` (62) | 6 | 3,300; 48 ms | 3,300; 58 ms | 3,300; 16 ms |
| `qv_n32` (20) | 6 | 1,104; 18 ms | 1,089; 30 ms | 1,119; 8 ms |
| `multiplier_n75` (12) | 2 | 663; 11 ms | 655; 21 ms | 686; 6 ms |
| Shuffled 30 x 30 grid (4) | 6 | 490; 71 ms | 535; 115 ms | 545; 21 ms |
| `ising_n420` (2) | 2 | 4; 11 ms | 2; 16 ms | 4; 5 ms |
| `bv_n140` (1) | 2 | 3; 5 ms | 3; 8 ms | 19; 3 ms |

## Decision
`LARGE_K` is within 3% on the dense graphs and 3-4 times faster, but loses badly on some sparse ones. So a mean degree
of 16 or more uses `LARGE_K`, and the rest `DETERMINISTIC`. With one thread and a seed set before each call, both gave
the same partition in 7 calls in one process and across two processes, on 14 circuits with 2, 5 and 6 parts.

Consecutive blocks of qubits are tried first and win ties. They are optimal for a chain, and then the library is not
even imported: `ghz_n127` takes 0.1 ms instead of 9 ms.

The library bounds only the largest part (`qv_n32` got parts of 2 to 6 qubits), so sizes are checked afterwards, and
weakly connected qubits are moved if a part is empty or too large.

Result on random 72-qubit circuits: 0.2-0.4 µs per operation at 20,000 operations and about 3 µs at 2,000, which alone
is the whole budget. An own spectral or Kernighan-Lin partitioner for small graphs was not built or measured. The
largest case tried, 24,576 qubits in 96 parts, took 4.5-6.7 s.

## Counting hops
A minimum cut of the benchmark's chains of four parts has 16% fewer remote gates than the chain, but joins every part to every other.
Mean remote gates and pairs of 60 circuits:

| Partition | On a path | On a square |
|---|---|---|
| The generating chain | 1,446; 1,446 | 1,446; 1,446 |
| Minimum cut | 1,208; 1,630 | 1,208; 1,438 |
| Then the best exchanges of two qubits (built) | 1,351; 1,425 | 1,218; 1,422 |
| Then 2,000 steps of tabu search instead | 1,357; 1,420 | 1,299; 1,399 |

The compiler does not know the load, so it takes the median of the embeddings in five neighborhoods. Remote gates rise by 1% on the grid and by 6 to 7%
on the irregular testbeds, which is 0.5 points of `mixed`'s gain there. A lone program gets the testbed's best processors and not typical ones: on idle
`hub-heavy`, which has four mutual neighbors, it needs 7% more pairs than before. On the grid, eight algorithm circuits on four processors need 0 to 5% fewer as
written; rewritten, six are unchanged, one needs 702 pairs instead of 712, and one 51 instead of 48. The number of parts stays the user's, or the fewest that fit.
