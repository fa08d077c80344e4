# Rewriting circuits to use fewer pairs

## Problem
As written, every remote gate takes a pair. A 16-qubit inverse QFT took 128 pairs where 8 suffice, and the Grover example
had a fidelity of 0.3. On 12 circuits of MQT Bench and QASMBench, DISQCO reduces pairs 14.2 times on 2 processors and
10.5 times on 4, in 3 to 927 s each. The aim was 16 and 13 times, within 2 s, in Python.

Figures are geometric mean reductions of remote gates on 2 / 4 processors. "Twelve" are those circuits. "Development"
are 12 generated with Qiskit's library: quantum volume, random, Clifford, sparse QAOA, 2-D Ising, two multipliers, a
native-gate QFT, two ansatzes, a weighted adder and a multi-controlled X.

## What a copy may serve
- **Unitaries of blocks** (rejected on paper). Testing commutation numerically finds any axis, but costs a matrix product
  per gate, needs derived angles for the basis changes, and is wrong for a batch whose angles vary.
- **Pauli axes** (chosen). A one-qubit gate is a table from axis to axis or to none. A gate sequence that maps a wire's
  axis to an axis runs unchanged on a copy, even if the copy differs from the original meanwhile. That covers both qubits of
  `cp`, `rzz` and `crx`, and all three of `ccx`, without resynthesis. It misses the general `cu`, whose axis is no Pauli.
  With this alone and no move, `grover_10` took 137 pairs (DISQCO 257), and `multiplier_n75` 33 (64).
- Swaps become renamings, and consecutive gates on the same qubits one block.

## Planners, each with its own gain

| Planners | Twelve | Development |
|---|---|---|
| Greedy copies on the minimum cut | 11.0 / 9.0 | 4.8 / 3.7 |
| Greedy, and the hypergraph | 14.3 / 11.6 | 6.1 / 5.2 |
| Greedy, and the beam search | 15.9 / 14.5 | 7.9 / 6.2 |
| All three (chosen) | 17.8 / 14.8 | 8.2 / 6.4 |

The hypergraph mostly contributes its placement (`draper_qft_adder_48`: 24 to 13). Only the search helps quantum volume
(600 to 150). Mt-KaHyPar took 0.5 to 4.6 s on 20,000 random operations, so it gets at most 5,000 blocks, and the greedy
pass remains for the circuits that are too large for the other two.

On 5,000 and 10,000 qubits, 20,000 operations compile in 0.7 to 1.6 s of CPU time with 70% CX gates, and in 1.1 to 2.6 s with
only CX gates (random and local or grid pairs, one run each, garbage collection off as in a gateway's compiler). In a profile,
Mt-KaHyPar's first partition took half, and no Python function more than a sixth. Its `LARGE_K` preset halved the total, but needed
8 to 27% more pairs, so it remains for dense graphs only.

Annealing, belief propagation and a vectorized beam were estimated and not built. The balance rule holds at every
instant, which the first two can only penalize, and NumPy's overhead of about 300 us per block exceeds the budget at
9,000 blocks. So states are expanded in Python, and only ranked in NumPy.

## Tuning the search
- Layer order instead of source order: 17.4 to 18.2 on 2 processors, and 14.7 to 14.4 on 4.
- A start from the end of a reversed search: 13.9 to 14.7 on 4 processors; on 2, 17.5 to 17.4.
- Decay 0.4 to 0.8, block weight 0.4 to 1.2, run exponent 0.2 to 1, window 64 to 600 and eviction votes 4 to 16 all stayed
  within 4%. That was also about the spread between repeats, before the hypergraph was deterministic.
- No gain: a bonus for copies on one part, branching when a block is already local, separate searches per start, and
  twice the work (under 1.5%).
- Beams of 256, 64, 32 and 16 states gave 8.28, 8.24, 8.10 and 7.82 on the development set; 64 was chosen.

Never used for tuning: the development families at 1.5 times the size with other seeds gave 9.1, 8.0, 7.3 and 6.3 on
2, 3, 4 and 8 processors, within 0.8 s each. A circular ansatz gains nothing, because each cut gate is alone in its run.

## Wrong guesses
- **Copying early.** Making a run's copies at its start should have shortened the critical path. It lengthened it: the
  remote depth fell 13.4 / 7.6 times instead of 15.2 / 12.0, probably because early copies occupy data qubits and their
  reuse adds dependencies. Copies are made at their first use.
- **A seed makes Mt-KaHyPar deterministic.** Its `QUALITY` preset was better and twice as fast (`qft_n63` on 4: 64 against
  87), but equal calls gave 61 to 67. The library's source shows why: `setSeed` does not reset the index into its coin
  flips. An estimate must describe the program that then runs, so the `DETERMINISTIC` preset stays, at a cost of 1 to 2%.
- **The same defect affects the minimum cut.** It does not: 15 graphs gave one result in 8 calls each.

## Sampling without the copies
Simulating copies as qubits doubles the state for each. Sampling the source circuit with errors attached would hide a
wrong rewriting. So `sampler/copies.py` conjugates each holder's axis through the executed circuit, which is exact for
Pauli errors anywhere, inside blocks too. A list of (error, error) entries is quadratic in a run's length, so the map
holds ranges. An error after a conditioned gate occurs only in some shots and cannot be mapped linearly; such a gate
therefore never runs on a copy. Terminal measurements are planned last, because a later move would make the sampler branch.

## Measurements
`benchmarks/algorithms.py`, as written → optimized, under the conditions of the last section. Against 0.3.0 on the same
machine (3 runs, not alternated, without sampling), turnaround fell 4.3 times on 2 processors and 5.1 on 4.

On 2 processors, where each remote gate took one pair:

| Circuit | Remote gates | DISQCO | Turnaround, s | No pair error | Compile, s | Copy age p50, max, ms |
|---|---|---|---|---|---|---|
| `qft_64` | 420 → 20 | 20 | 1.13 → 0.36 | 0.011 → 0.81 | 0.24 | 7, 8 |
| `draper_qft_adder_48` | 564 → 13 | 16 | 1.72 → 0.35 | 0.0024 → 0.87 | 0.29 | 47, 59 |
| `qpeexact_40` | 457 → 20 | 19 | 1.71 → 0.44 | 0.0074 → 0.81 | 0.31 | 25, 45 |
| `qaoa_40` | 632 → 40 | 38 | 1.44 → 0.31 | 0.0011 → 0.65 | 0.14 | 29, 51 |
| `vqe_two_local_24` | 432 → 36 | 43 | 1.25 → 0.38 | 0.0097 → 0.68 | 0.32 | 0, 20 |
| `multiplier_24` | 1,484 → 26 | 35 | 11.83 → 0.71 | 1.2e-07 → 0.76 | 0.36 | 4, 47 |
| `grover_10` | 4,692 → 137 | 257 | 24.24 → 2.08 | 1.4e-22 → 0.23 | 0.87 | 10, 1,136 |
| `randomcircuit_32` | 1,549 → 285 | 346 | 3.58 → 1.39 | 6.1e-08 → 0.047 | 0.90 | 7, 114 |
| `qft_n63` | 1,984 → 31 | 30 | 4.31 → 0.50 | 5.8e-10 → 0.72 | 0.41 | 8, 9 |
| `qv_n32` | 600 → 156 | 211 | 1.47 → 1.05 | 0.0016 → 0.19 | 0.39 | 0, 0 |
| `square_root_n18` | 130 → 26 | 40 | 1.16 → 0.61 | 0.25 → 0.76 | 0.32 | 8, 26 |
| `multiplier_n75` | 655 → 33 | 64 | 3.61 → 1.01 | 0.00089 → 0.7 | 0.51 | 13, 209 |
| Reduction | 17.8 | 14.2 | 4.3 |  |  |  |

On 4 processors:

| Circuit | Remote gates | DISQCO | Pairs | Turnaround, s | No pair error | Compile, s | Copy age p50, max, ms |
|---|---|---|---|---|---|---|---|
| `qft_64` | 1,180 → 53 | 53 | 1,220 → 54 | 2.96 → 0.50 | 1.7e-06 → 0.56 | 0.33 | 14, 84 |
| `draper_qft_adder_48` | 1,140 → 36 | 39 | 1,284 → 37 | 2.67 → 0.39 | 5.2e-07 → 0.67 | 0.34 | 25, 43 |
| `qpeexact_40` | 857 → 44 | 46 | 1,096 → 48 | 2.38 → 0.57 | 2.3e-06 → 0.59 | 0.38 | 57, 130 |
| `qaoa_40` | 992 → 58 | 114 | 1,284 → 76 | 1.56 → 0.40 | 2.5e-07 → 0.4 | 0.21 | 34, 59 |
| `vqe_two_local_24` | 648 → 65 | 103 | 864 → 68 | 1.21 → 0.62 | 3.3e-05 → 0.48 | 0.43 | 8, 23 |
| `multiplier_24` | 2,730 → 62 | 89 | 3,320 → 69 | 24.90 → 1.14 | 2.4e-17 → 0.47 | 0.65 | 0, 86 |
| `grover_10` | 6,630 → 342 | 579 | 8,670 → 377 | 34.28 → 3.01 | 5.3e-45 → 0.015 | 0.83 | 22, 2,113 |
| `randomcircuit_32` | 2,384 → 534 | 718 | 3,155 → 705 | 4.90 → 1.94 | 5.5e-17 → 0.00023 | 1.02 | 7, 153 |
| `qft_n63` | 2,976 → 87 | 87 | 3,968 → 116 | 4.74 → 0.77 | 2.2e-22 → 0.24 | 0.45 | 84, 205 |
| `qv_n32` | 966 → 276 | 364 | 1,248 → 354 | 1.53 → 1.30 | 4e-07 → 0.015 | 0.71 | 0, 1 |
| `square_root_n18` | 326 → 51 | 86 | 391 → 51 | 2.56 → 0.99 | 0.011 → 0.58 | 0.27 | 26, 46 |
| `multiplier_n75` | 1,253 → 95 | 188 | 1,700 → 108 | 6.21 → 1.56 | 1.8e-09 → 0.3 | 0.73 | 46, 683 |
| Reduction | 14.6 | 10.5 | 16.0 | 4.4 |  |  |  |

Without files, the script runs generated circuits with one ideal outcome. Its share of 1,000 shots, also with `--t2-ms 800`:

| Circuit | 2 processors | With T2 | 4 processors | With T2 |
|---|---|---|---|---|
| `inverse-qft-16` | 0.63 → 0.95 | 0.2 → 0.81 | 0.37 → 0.93 | 0.063 → 0.68 |
| `phase-estimation-16` | 0.58 → 0.95 | 0.099 → 0.82 | 0.3 → 0.87 | 0.032 → 0.61 |
| `fourier-adder-16` | 0.75 → 0.97 | 0.48 → 0.89 | 0.54 → 0.93 | 0.2 → 0.82 |
| `multiplier-16` | 0.63 → 0.94 | 0.47 → 0.92 | 0.41 → 0.86 | 0.22 → 0.79 |
| `qaoa-echo-10` | 0.4 → 0.84 | 0.063 → 0.36 | 0.13 → 0.8 | 0.009 → 0.39 |
| `volume-echo-10` | 0.68 → 0.9 | 0.26 → 0.68 | 0.46 → 0.74 | 0.13 → 0.51 |

## What it costs
The `algorithms` workload compiles in about 100 ms per program instead of 17 ms. With the default 15 compiler processes
that lowers the peak, although the links are almost idle; the last section has the figures. A third of the work per
pair saved a quarter of that time and cost 4% of the pairs on the development set, so it was rejected. A cache of plans
would help repeated circuits and was not built.

## Conditions, and the peak rate

These were measured on 0.4.0 or 0.5.0, before the devices were replaced.

`python benchmarks/algorithms.py FILE...` runs each circuit alone, as written→optimized. These are medians of 3 runs on an
embedded `reference` cluster, on 32 busy cores with fsync on, for 2; 4 processors. Turnaround includes compilation. The
circuits are from MQT Bench 2.3.0 and QASMBench. Pairs are counted for one hop, as are those of DISQCO,
which has the same balance rule and took 3 to 927 s. Reductions are geometric means.

Compilation limits the peak rate of small programs. On 32 idle cores, `qlease bench algorithms --rate 300 --duration 20`
completed 693,000 programs per hour (662,000 to 766,000 in 3 runs). With `--optimize`, its 15 compiler processes allowed
467,000 (435,000 to 468,000), with a twelfth of the pairs each.
