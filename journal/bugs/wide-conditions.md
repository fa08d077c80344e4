# Wide conditions stalled the ledger and the gateways

**Found by** an independent model, testing the gateway. With a condition on 100,000 bits, one download took 2.4 GB and blocked a
gateway for 6-8 s, and a batch caused ledger elections.

**Cause.** Pages were bounded in rows, but the ledger listed each condition's bits inside `apply`, and each line repeats them.
Each of a batch's 96 programs repeated the conditions too: 98 MB from a request of 1 kB.

**Fix.** A page stores a condition on more than 64 bits as runs of equal differences, in constant time for a register. A gateway
formats slices of about 131,072 listed bits, also of old pages. A batch gets fewer programs where theirs would exceed a million terms.
The lines are unchanged.

**Cost.** Such a batch runs on fewer processors at once. One that 0.5.0 left partly stored cannot be completed by a retry.

**Tests.** `tests/ledger/test_wide_conditions.py` and `test_a_batch_repeats_wide_conditions_in_few_programs`.
