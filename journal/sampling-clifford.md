# Sampling Clifford circuits

## Problem
Most traffic is Clifford: up to 20,000 operations and 6,000 remote gates, each with its own fidelity and residual in each
execution. The goal was 1 to 2 microseconds per operation. Conditions on several bits and conditional non-Pauli gates must
work too, and Stim's compiled sampler supports neither.

## Options
1. **Stim's compiled sampler**, with the Werner channel as three independent `E` instructions. Probabilities are part of the
   circuit, so each execution needs its own text, parse and compile. General conditions would need a second code path with
   one tableau run per shot.
2. **One Stim tableau run as the reference, and Pauli frames as Python integers** with one bit per shot. Every operation,
   error, measurement and reset becomes `registers[a] ^= registers[b]`, and NumPy builds the list of (a, b). A condition is
   a bitwise expression over the same registers. A conditional non-Pauli gate splits the shot mask and copies the tableau.

CPU milliseconds for a 72-qubit, 20,000-operation mirror circuit, three alternating runs on a busy machine:

| Shots | Option 1 | Option 2 |
|---|---|---|
| 128, ideal | 16, 15, 16 | 16, 16, 16 |
| 1,024, noisy | 38, 39, 37 | 34, 35, 35 |
| 100,000, noisy | 557, 547, 501 | 1,718, 1,754, 1,423 |

## Decision
Option 2. It ties at the usual shot counts and is one code path for everything. It is three times slower at 100,000 shots,
which is rare and still under 2 s. A Bell circuit with 100,000 executions of distinct fidelities takes 51 ms. 200 conditional
X gates on 50 qubits take 6 ms for 1,024 shots; 200 conditional H gates take 4 ms per shot, since every shot gets a tableau.

## Drawing errors
6,000 sites times 1,024 shots is six million Bernoulli trials with different probabilities, about 2% of them hits. A Poisson
process of rate -ln(F) misses a shot with probability exactly F, so the sampler draws a hit count per site and execution,
then a shot and a Pauli per hit. A repeated hit overwrites the earlier one, which leaves the distribution unchanged. A
declared channel starts from its most probable error, so `X_ERROR(1)` draws nothing.
