# Operations that the compiler added got the testbed's noise

**Found by** an independent model, testing answers. With `readout_error = 0.05`, 8.5% of the shots ran half of an `if` body and
then the `else` body. Ten repetitions of Stim's `M(1e-9)` raised P(1) from 0.01 to 0.16.

**Cause.** Only a measurement can write a bit. So the compiler stored "the guard held", and lowered `M(p)` and `M !0`, with further
measurements and X gates. The sampler gave those readout and gate errors.

**Fix.** `M(p)` is one measurement and an entry of `Noise.flipped_clbits`; an inversion changes only the record. A measurement into a bit that a guard still tests
goes to a new bit, and adds no operation. Its condition has a `skipped_value`, which the sampler gives that bit in the shots that skip it. The guard keeps
reading the old bit, so nothing waits, and conditions do not grow in a repeat-until-success loop. A conditional measurement into an assigned bit works the same way.

**Failed attempts.**
- Marking the guard's four operations as `noiseless_operations`, without time or errors. They used the measured qubit, so the rest of the statement waited for it and relaxed.
  The sampler and the audit still read the field, for stored programs.
- A new bit whose value was the expression "new, or the old value if skipped". That doubles in each round, so long loops fell back to the first attempt.
  No expression has constant size: a shot that last measured in round k has written only bits of rounds up to k.

**Cost.** Optional fields in a stored circuit. A conditional measurement into an assigned bit waits for the bits of the assigned value. A program that an earlier release
compiled keeps its old operations and their noise.

**Tests.** `tests/sampler/test_equivalence.py`. A first version compared two circuits that were not equivalent: a bit cannot be
overwritten before its readers have run, so one of them waited for remote gates and relaxed.
