# Default executions ignored expired attempts

Found by a model that repeated a remote gate with T2 on long routes of a real cluster.

**Symptom.** With sequential swapping on 11 hops, or a round trip that left 5 ms of the pair lifetime, counts scattered 1.9 to 2.9 times their binomial error.

**Cause.** The model of the waits had its own formula for an attempt's success, which assumed parallel swapping and the whole lifetime. It used the route's profile only with a cutoff or a minimum fidelity.
On three hops its dispersion was a seventh and a twelfth of the recorded one.

**Fix.** The retries always come from the profile, and the second formula is gone. That is safe now that the scheduler [checks the real routes](executions-missed-late-detours.md).

**Test.** `test_executions_cover_the_scatter_of_repeated_attempts` compares the model with 300 recorded waits.
