# Costly shots were dropped, or failed their program

**Found by** independent models, testing answers and the gateway. An outcome of probability 1/32 came 0 times in 616 reduced shots.
Other accepted programs failed for memory, or with SIGSEGV in Stim.

**Causes.**
- The trial run missed a branch. The batch that took it was dropped, or raised the error; no other method was tried.
- All independent state vectors, and for a Stim circuit all bits of all shots, were in memory at once.
- Stim was asked for all shots in one call, with frames for every index up to the highest qubit.
- The cost model had no term for conditions, or for a tableau larger than the caches.

**Fix.** `sampler/fallback.py` repeats such a batch by another method. Repeating it with new random numbers would keep the bias, so
the outcomes come from one matrix that all methods read alike. A time limit only stops further batches. If nothing fits, or after 400 s,
the program completes without counts and says why. So does a program of a batch; the batch then has no `counts`, and its
other programs keep theirs. Samplers beyond 1 GiB are rebuilt for each batch, and outputs are streamed.
The estimates for a GHZ state of 20,000 qubits (2.3 s) and for conditions on 50,000 bits (0.9 s) had been 0.34 s and 0.02 s.

**Still open.** The estimate for two state vectors of 25 qubits was 10.5 s against 23 s on a busy machine.

**Tests.** `tests/sampler/test_fallback.py` and `test_sampling_estimate_includes_wide_conditions_and_large_tableaus`.
