# The sampling budget and its cost model

## Problem
The plan runs in every compile. It chooses the shots, refuses what cannot be sampled, and gives admission a CPU estimate. Four
sampler cores should keep up with 20 programs per second, which is 0.2 s each, yet a single noisy 18-qubit circuit of 2,000
operations costs 0.7 s per shot. One fixed budget cannot serve both.

## Decision
The default budget is 0.2 s up to 10 non-Clifford qubits and doubles per qubit, up to 30 s. A cap of 15 s gave that 18-qubit
circuit 17 shots; 30 s gives 35. Admission sees the estimate, so it can refuse a burst of wide programs. The plan and the
sampler share one estimator, so the sampler always has the method that the plan relied on.

## Accuracy
Estimated and measured CPU seconds, on an oversubscribed machine:

| Circuit | Estimate | Measured |
|---|---|---|
| Clifford mirror, 72 qubits, 20,000 operations, 1,024 noisy shots | 0.036 | 0.041 |
| Random Clifford, 2,000 qubits, 1,000 mid-circuit measurements | 2.1 | 2.0 |
| Mirror, 8 qubits, 20,000 operations, ideal | 0.050 | 0.080 |
| Mirror, 16 qubits, 20,000 operations, ideal | 1.4 | 1.8 |
| Mirror, 18 qubits, 2,000 operations, 35 noisy shots | 30 | 24 |
| Mirror, 24 qubits, 239 operations, ideal | 0.90 | 1.2 |
| Matrix-product state, 60 qubits, bond dimension 128 | 1.2 | 0.84 |
| Clifford mirror, 2,000 qubits | 0.21 | 0.037 |
| `dnn_n16`, 946 noisy shots | 13 | 1.5 |
| GHZ, 20,000 qubits | 0.36 | 2.4 |

Most estimates are within a factor of two. The last three rows are the worst cases. The model cannot see that a mirror circuit's
measurements are deterministic. It assumes 5% errors per remote gate and no shared prefixes, which overestimates circuits with
few remote gates. It has no term for a tableau far larger than the cache.

## Wrong guesses
- The first tableau model charged every measurement the square of the qubit count. It estimated 400 s for the 20,000-qubit GHZ
  state, and 0.23 s for the mid-circuit case that takes 2 s. Only random outcomes are quadratic, there is at most one per
  superposing gate, and most of the cost is one transposition per run of measurements.
- No formula predicts how many gates fit a block, since that depends on the circuit's structure. The plan fuses four windows of 64
  gates and extrapolates.

## Cost of planning
0.04 to 0.16 microseconds per operation for Clifford circuits. Non-Clifford circuits have a fixed cost of 1 to 2 ms: 0.13 to 0.5
microseconds per operation at 20,000 operations and 0.5 to 1.2 at 2,000. The methods for wide circuits are considered only when the
state vector costs more than 2 s. Their trial run is the exception to these figures: 53 ms for `multiplier_n75`, and 19 ms to
reject a dense 22-qubit circuit (124 ms before the early rejection was tightened).

## A larger default budget
The budget of 0.2 s protected other users, which [fair sharing](sampling-fair-share.md) now does. It is the time for 256 shots, between 5
and 30 s. The state vector also moved to single precision, whose error is far below that of any number of shots. Noisy mirror circuits with
30% remote gates, on a busy machine:

| Qubits, operations | Default shots before, after | Milliseconds per shot before, after |
|---|---|---|
| 8, 20,000 | 11, 529 | 20, 13 |
| 12, 2,000 | 92, 1,024 | 8.5, 4.5 |
| 12, 20,000 | 8, 281 | 101, 65 |
| 16, 2,000 | 77, 281 | 189, 87 |
| 16, 20,000 | 7, 41 | 2,227, 1,159 |
| 18, 2,000 | 37, 83 | 1,190, 927 |

Most of the gain is budget, and it has a price: these programs take longer, and a user reaches the limit on sampler backlog with fewer of
them. On that machine the estimates were 1.2 to 2.6 times too low from 14 qubits up.

## Counting histories by a trial
A three-qubit circuit that retries up to 20 times was refused as needing 110 s for 20,000 shots, although 10,000 took 0.5 s. The model took
every mid-circuit measurement and reset for a fair coin, so 80 of them meant one simulation for each shot, and it charged each
simulation for every conditional gate. In fact 62% of the shots skip everything after the first trial, and share one simulation.

| Option | Result |
|---|---|
| A static analysis of the conditions | Cannot see that a measurement is biased or deterministic. Not built. |
| Knuth's estimator of the tree's size, from the outcomes' probabilities | Unbiased, but needs the probabilities of error patterns, and the stabilizer method has none. Not built. |
| Sample n shots, and extrapolate by the share of simulations that served one shot (Good-Turing) | An upper bound in expectation, because the number of histories is concave in the shots. It needs two counters, and works for every method. Chosen. |

The first version discounted only the rows that a history skipped. That left the 16-qubit case below at 91 s, because a rare history shares
its costly retries with others and splits off late. Extrapolating the conditional rows that ran, like the histories, gave 27 s.

A trial runs only above an estimate of 1 s. It starts with 8 shots and grows fourfold while it costs at most 5% of the estimate and 2.5 s.
Components with damping errors keep the static model, because their executions share no simulation and the forecast has one execution.
CPU seconds, one run each on a busy machine:

| Circuit | Shots | Estimate before | After | Measured | Planning before | After |
|---|---|---|---|---|---|---|
| 20 retries | 20,000 | 110 | 2.9 | 0.35 | 0.02 | 0.10 |
| 20 retries | 200,000 | 1,100 | 9.8 | 1.6 | 0.02 | 0.40 |
| 20 retries, every two-qubit gate with 2% errors | 20,000 | 112 | 56 | 21 | 0.02 | 0.07 |
| 100 retries | 20,000 | 560 | 14 | 2.5 | 0.10 | 0.72 |
| 10 retries on 16 qubits | 20,000 | 2,390 | 27 | 4.0 | 0.06 | 0.96 |
| 40 retries, Clifford | 20,000 | 110 | 0.26 | 0.07 | 0.001 | 0.07 |
| 40 random measurements | 5,000 | 2.4 | 2.4 | 2.0 | 0.01 | 0.04 |

The bound is still up to 8 times too high here, since the slope keeps falling after the trial. The noisy case is costly because an error that a
shot draws for a skipped gate still splits it from the others.
