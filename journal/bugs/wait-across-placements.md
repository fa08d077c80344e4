# A wait that spanned a re-placement relaxed at the new processor's rates

**Found by** an independent model, testing counts under drains on a testbed with a T1 for each processor. An excited qubit idled for 6.8 s
on a noiseless processor, and for 1.1 s on one with T1 = 2 s. P(1) was 0.020 instead of 0.58, without a note.

**Cause.** The sampler knew only the processor of each operation, and applied the rates of a wait's last one to the whole wait.
It also timed a declared excitation of a new qubit from the start of the qubit's last processor, which was wrong even with equal T1.

**Fix.** `sampler/placements.py` takes each epoch's processors from the result pages, and its revocation time from the leases.
It integrates 1 / T1 and 1 / T2 over the placements, for ordinary waits and for excitations. Start times use the first placement.
The first result on the new processor was rejected as the time of the move: after an interrupted `delay`, it comes a whole delay later.

**Cost.** One more read of the shard for a program with results in several epochs. No stored format changed. The ledger keeps no
placement for a run that committed nothing, so that time counts for the next placement with a result.

**Tests.** `tests/sampler/test_placements.py`. On real processes, the case above gives 0.583 (expected 0.566-0.588).
