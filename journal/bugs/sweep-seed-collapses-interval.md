# A submission's seed removed shot noise from a sweep's intervals

**Found by.** An independent model, testing the analysis API.

**Symptom.** `run_sweep(..., seed=7)` reported a probability of 0.530 ± 0.000, whose true value is 0.497.

**Cause.** Every trial sampled with the submission's seed. A workload's own seeds, and duplicates in `seeds`, also gave equal samples.

**Fix.** Each trial samples with a hash of the submission's seed and its own, on both engines. Duplicate `seeds` are refused.

**Cost.** Seeded submissions give other counts in a sweep than they did before.

**Tests.** `test_submission_seed_gives_reproducible_and_independent_shot_noise` and `test_duplicate_trial_seeds_are_refused`
in `tests/analysis/test_sweep.py`. No attempt failed.
