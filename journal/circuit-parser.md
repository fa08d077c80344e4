# Circuit parser

## Problem
At 72,000 remote operations per second, 30% of all operations, the gateways must compile about 250,000 unseen
operations per second on 2-3 cores. That leaves about 3 µs per operation for parsing, lowering and partitioning, next
to the dependency graph and the sampling plan.

## Options
CPU µs per lowered operation, median (worst) of 5, Python 3.11, one process. The 32-core machine had a load average
of 26, and the same parse of the first file took between 0.44 and 0.88 µs from one run to the next, so compare within
a column. The random files have 20,072 operations on 72 qubits, half of them CX.

| Parser | Random Clifford | Random, 25% `rz` with distinct angles | QASMBench `qv_n32` | QASMBench `qft_n63` |
|---|---|---|---|---|
| `qiskit.qasm2.loads` alone | 4.68 (5.65) | 4.61 (5.34) | 7.83 (20.3) | 5.55 (16.2) |
| The same, converted to columns (commit 4c41026) | 6.76 (7.18) | 7.73 (12.5) | 10.7 (10.9) | 8.50 (18.1) |
| Own recursive-descent parser alone | 26.8 (31.1) | 30.0 (31.6) | 55.5 (56.4) | 43.7 (44.6) |
| **Own parser with the fast path** | **0.44 (0.47)** | **1.26 (1.34)** | **4.08 (4.23)** | **3.06 (3.11)** |

Importing the pipeline takes 0.13 s and 35 MiB; `qiskit.qasm2` takes 0.67 s and 84 MiB.

A conventional parser in Python is 4-5 times slower than Qiskit's, so the whole gain is the fast path. It splits a
window of text at `;` and looks each statement up in a dictionary that lives for one source. An operation is one packed
integer, so a hit is one lookup and one append, and NumPy unpacks the columns at the end. Rotations are remembered
without their angles. The fast path reports no errors: it stops and the general parser takes that statement. The fuzz
test requires the same circuit or the same message with and without it.

The 13 valid QASMBench files tried give byte-identical columns with this parser and with Qiskit's loader.

## Single changes
- Stim lines first all went through the instruction parser on a dictionary miss: 3.02 µs per operation at 20,000
  operations and 7.04 at 2,000. A direct path for one gate on known qubits gives 1.00 and 2.57.
- Disabling the garbage collector during one compilation, 20 alternating runs each: 28.8 to 27.0 ms, 59.8 to 50.7 ms and
  45.0 to 39.8 ms for the whole pipeline.

## What is still slow
Short circuits miss the dictionary more often: 2.2 µs per operation at 2,000 operations. `qv_n32` has three 17-digit
angles in most statements. An `if` statement costs 46 µs and a gate call in a loop 11 µs, since both use the general
parser; 20,000 of either still compile in about 1 s or less.

## Bodies that overwrite the tested bit
The lowered form has a condition per operation, and only a measurement can write a bit. In
`if (c) { c = measure q; x r; }` the `x` needs the old value of `c`. Considered, not built:

- Copying the condition through an extra qubit changes the length of `partition` and doubles a state vector.
- Repeating the earlier measurements of `c` into a scratch bit is quadratic in a repeat-until-success loop, because
  every earlier conditional measurement may be the one that wrote the bit.

Chosen: `q` is about to be measured anyway, so under the condition it is measured, flipped to 1 if it was 0, measured
into a flag, and flipped back. Later operations use `flag or condition`. That is four local operations, and none when
the measurement is the last reader of the condition. Random nested programs are checked against direct evaluation.

## Bounding compile time
Limits on operations and iterations miss work that emits nothing, so every such loop charges a shared step counter.
A gate's steps are summed when it is defined, and an exponential definition is refused before any expansion. The first
weights were guesses, and two were wrong: 60 million empty statements took 38.6 s to refuse (11.5 s after charging for
leaving the fast path), and one Stim `M` with 12 million targets exhausted 4 GiB (now refused in 0.8 s). Sources built
only to burn steps still take up to about 25 s of CPU on the loaded machine; the pool's timeout is the second bound.

## Differences from Qiskit's OpenQASM 3 importer
Found by the equivalence tests, with Qiskit 2.6.3 and qiskit-qasm3-import 0.6.0:

- `inv @ ctrl @ negctrl @ ctrl @ cu(1,2,3,4)` differs from the matrix built directly from the definition. Ours agrees.
- Several controls on a custom gate whose body controls a parameterized custom gate left a parameter unbound.

An inexact integer division in an angle is refused. The language makes `rz(1/2*pi)` a rotation by 0, which its author
does not mean, and evaluating it as π/2 would disagree with the language.

## Sources that emit nothing

A lower total would refuse real circuits with many `if` statements. OpenQASM steps now also fill a bucket of 5,000,000, which
each emitted operation drains by 1,000, so operations emitted earlier buy no later work. On a loaded machine, empty
gates, loops, blocks and conditions were then refused in at most 2.5 s of CPU. Arithmetic on 4,000-bit integers took 5.9 s,
and `pow(0)` of a gate of 262,144 rotations 10 s. Tokens count only toward the total, because a long unused definition cannot be told from
one that is used later.
