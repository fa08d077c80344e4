# Default executions ignored expired attempts

Found by a model that repeated a remote gate with T2 on long routes of a real cluster.

**Symptom.** With sequential swapping on 11 hops, or a round trip that left 5 ms of the pair lifetime, counts scattered 1.9 to 2.9 times their binomial error.

**Cause.** The model of the waits had its own formula for an attempt's success, which assumed parallel swapping and the whole lifetime. It used the route's profile only with a cutoff or a minimum fidelity.
On three hops its dispersion was a seventh and a twelfth of the recorded one.

**Fix.** The retries always come from the profile, and the second formula is gone. That is safe now that the scheduler [checks the real routes](executions-missed-late-detours.md).

**The same kind.** The formula also took a failed attempt to last only its generation, which gave 3.1 to 3.6 times the binomial error with failing swaps on fast links. The profile has the whole attempt.
Both cases now have 1.0 to 1.1, in 40 simulated runs of 100 shots. I then compared the model with the recorded waits on 41 random lines, and found one more gap: the backoffs of `try-release`, up to a factor of 1.9. They have a term now.
One line under `reserve-after-herald` with 30% memory loss had 3.3 times the modelled variance of its fidelities. That was [another bug](pooled-spare-age.md).

**Test.** `test_executions_cover_the_scatter_of_repeated_attempts` compares the model with 300 recorded waits.
