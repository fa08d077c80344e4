# `estimated_fidelity` was a geometric mean

- Finder: an independent model, comparing the field with a program's own results.
- Symptom: 0.0341 where the executions' mean product was 0.0400.
- Cause: the ledger keeps one sum of logarithms for all executions. The sampler replaced it only if shots could skip a gate.
- Fix: the sampler commits the arithmetic mean of any program with several executions. Without shots the ledger's value stays, as a documented lower bound.
- Cost: none.
- Test: `test_fidelity_is_the_arithmetic_mean_of_the_executions`.
