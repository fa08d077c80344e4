# Loops on measured bits

Repeat-until-success circuits had to be written as a `for` loop around an `if`, and `break` was refused. Shots are sampled
after the run, so the runtime has no shot whose bits could end a loop. Loops are therefore unrolled onto conditions.

## Keeping conditions small

Iteration k runs in the shots that passed k tests. As one conjunction, that is quadratic in the bound.

| Option | Result |
|---|---|
| Test only the loop's condition again | The bits of a shot that has left no longer change, so the test stays false. No added operation, and a test of one bit can still join the Pauli frame. It fails for `break` on a local bit and for counters. Used where the condition reads only `bit` variables. |
| A classical store operation | A new gate code for the devices, the ledger, the audit and every backend. Not built. |
| A measurement that every shot skips, with a `skipped_value` | Stores any function of bits with what exists, for the time of one measurement. Used for every other condition or value once it has over 16 terms. |

A counter that is assigned under the loop's condition would become a function of measured bits in the second iteration,
and `rz(angle * k)` would be refused. Variables therefore hold the values of the shots that are still in the loop, and the
values of the others are merged where those leave. An `int` without a width needs log k bits: such a loop had 712 operations at a
bound of 200 and 3,444 at 800. With a width it is linear.

The tests compare random nested programs with the same program in Python, shot by shot, on a shared stream of outcomes.

## Noise of skipped iterations

- Errors of two-qubit gates, pairs and readout were already skipped with their operation. Those of one-qubit gates were not.
  They now are under a loop's condition. Other conditions keep their model, which the exported Stim circuits can express.
- I expected the rewriter to leave conditional gates alone. It teleported a qubit to make them local, without a condition:
  on a noisy testbed, 47% of the shots that skipped the whole loop were wrong. Circuits with such loops are no longer rewritten.
- Relaxation stays. Removing it needs a schedule for each shot, also for the qubits that only wait for the loop, and the counts would
  then contradict the recorded times of the results. The manual states this cost of a high bound.
