# A qubit that declared noise excited did not relax

**Found by** the model that made relaxation exact, reading its own change. `bit_flip(0.4)` on a new or reset qubit, a delay of one T1
and a measurement gave P(1) = 0.4 instead of 0.147, without a note.

**Cause.** The sampler omitted the wait before a qubit's first gate and after a reset, because it took the qubit to be in |0>.
It also had no time for a qubit's start, and applied a channel after `delay; id` before the delay's relaxation.

**Fix.** In such an interval the qubit is in a basis state, so a decay cancels the X errors before it. `sampler/excitations.py` draws
the time of the last decay and removes those errors. That is exact in every method, and changes no plan. Treating the interval as an
ordinary wait was rejected: where relaxation is twirled, it would flip the ancillas of a code, which are almost always in |0>.
A qubit starts when a gate on it could have: at its processor's start, or at its end in the previous execution.

**Cost.** A stored program's source section now has the durations of its leading delays. Without them, as in a program that an earlier
release accepted, a leading delay is not counted. The exported Stim circuit has no such decay.

**Tests.** The tests on excitations in `tests/sampler/test_equivalence.py`.
