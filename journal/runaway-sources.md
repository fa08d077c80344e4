# Runaway loops and large Stim noise

## Problem
A loop was refused only after it had emitted a million operations, and each noise channel was an object with its own
probabilities.

## Options
A lower limit would refuse legal programs. Extrapolating from the first iterations is unsound, since a branch may stop
holding. So the compiler proves a lower bound on the work first: from the ranges, from inner ranges at each value of an outer
index, and from branches that cannot change. A `while` loop is refused if its condition cannot change, its counter misses its
bound, or its state repeats. Stim noise is stored in columns, and a block without measurements is copied in bulk.

CPU seconds of `parse_source`, one run each on a shared machine, where repeats differ by up to a factor of 2:

| Source | 0.3.0 | Now |
|---|---|---|
| `while (true) x q;` | 7.0 | under 0.01 |
| `while (i >= 0) { i += 1; x q; }` | 10.9 | under 0.01 |
| 1,500,000 iterations; nested; triangular | 5.6; 4.5; 4.0 | at most 0.03 |
| The same under `if (c[0])` | 14.9 | under 0.01 |
| 990,000 iterations of a long expression | 10.8 | under 0.01 |
| 1,990,000 two-qubit channels in one `REPEAT` | 1.44, 185 MiB | 0.13, 108 MiB |
| A loop whose `break` or gate depends on a test of its counter | 7.7-9.8 | 8.1-8.5 |

Deciding the last row means running it. Charging
expansion steps for each iteration was tried and removed, because it refused an empty loop within the documented limit.

## Loops that must be run
More closed forms would cover `n * n == 2` and miss the next test. Evaluating only the conditions with the interpreter's closures was estimated at 2 s or more.
So after 200,000 expansion steps, the rest of a loop is translated to a Python function that computes its scalar variables and only counts its work.
The six loops of `tests/compiler/test_dry_run.py` are refused in 0.18 to 0.78 s of CPU time, against 7.0 to 11.3 s (one run each).
A legal loop of 100,000 iterations took 1.32 s against 1.09 s, on a machine whose noise is as large. Of 12,000 random loops, no valid one was refused at limits equal to its work.

A `break` that depends on a value that is [not evaluated](bugs/documented-input-refused.md) ends the dry run, so that loop is still refused only at a limit.
