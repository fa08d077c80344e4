# Sampling non-Clifford circuits

## Problem
Deep non-Clifford mirror circuits of 8 to 16 qubits and up to 20,000 operations are benchmark traffic, so their sampling
competes with the runtime for cores. A noisy run needs about one simulation per shot.

## Shared histories
Errors are drawn first, shots are sorted by their error lists, and a depth-first traversal copies the state only where
errors or mid-circuit outcomes differ. It always continues with the smaller side, which bounds the stored states by log2 of
the shots. An ideal run with terminal measurements is the special case of one branch.

## Kernels
The first version (commit 4bc7912) used Qulacs, with one-qubit gates folded into the next two-qubit gate. The assumption that
a C++ simulator beats NumPy was wrong for this wheel. Microseconds per gate on 16 qubits:

| Gate width | Qulacs 0.6.14 dense gate | NumPy transposition + BLAS product |
|---|---|---|
| 2 | 368 | 94 + 123 |
| 3 | 1,172 | 119 + 179 |
| 4 | 2,264 | 141 + 261 |
| 5 | | 155 + 444 |

So wider fusion loses on Qulacs and wins on BLAS. Whole jobs, CPU milliseconds, range of three alternating runs. The
machine was oversubscribed, which explains the wide ranges.

| Qubits, operations, shots | Qulacs | Width 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 8, 20,000, 128 ideal | 51-115 | 68-201 | 76-98 | 58-141 | 72-120 | 281-434 |
| 12, 20,000, 128 ideal | 300-326 | 184-223 | 140-176 | 128-235 | 293-299 | 568-611 |
| 16, 4,000, 128 ideal | 723-819 | 382-491 | 292-304 | 294-392 | 310-454 | 429-473 |
| 8, 2,000, 200 noisy | 417-561 | 773-857 | 375-514 | 258-341 | 214-363 | 505-732 |
| 12, 2,000, 30 noisy | 715-844 | 453-480 | 274-346 | 306-344 | 336-362 | 558-645 |

Structured circuits gain much more than random ones, because more gates fit a block: QASMBench's `dnn_n16` went from 206 ms
to 15-19 ms.

## Decision
NumPy blocks of 4 qubits, and of 5 from 14 qubits up, where random circuits tie and a structured circuit has fewer blocks.
Qulacs is no longer a dependency. For an error inside a block, the products through each error site are stored, and the
rest of the block is the whole product times the inverse of that prefix.

## Tried and dropped
- **Real arithmetic** (a real matrix of twice the size): 663 against 699 microseconds at width 5 on 16 qubits. Chunking the
  product for the cache took 746-771.
- **Lookahead grouping**, which tries every ready gate as the seed of a block: 4.8 gates per block against 3.8 for first
  fit (16 qubits, width 5), but 13 microseconds per gate against 0.9. That computes to a net gain of about 12% at 16 qubits
  and a loss at 12.
- Not tried: single precision, which is not exact enough, and cancelling inverse gates, which would only help mirror circuits.
