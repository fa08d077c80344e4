# `estimate` was optimistic for unequal reliable links and for pools

Found by an independent model, testing [the fix for equal reliable links](estimate-of-reliable-links.md), which increased the error.

**Symptom.** Over three hops with `success_probability = 1` and attempt periods of 1, 15 and 1 ms, the estimated fidelity was 0.83 and that of the run 0.65.
With equal periods under `reserve-after-herald`, they were 0.95 and 0.46.

**Cause.** The route model took the heralds of reliable links as simultaneous. That needs equal periods and a common start, which pools lack.

**Fix.** Storage times follow each hop's own generation time, to the degree that it is deterministic. The first estimate is now 0.65. Pools use the exponential model again,
also for durations. Restoring it only for their storage times gave 0.82.

**Open.** The model has no term for a pair's wait in its pool, so the estimate under `reserve-after-herald` stays optimistic on a real cluster.

**Tests.** `test_estimate_has_the_fidelity_of_unequal_reliable_links` and `test_estimate_has_storage_times_for_pools_of_reliable_links`.
