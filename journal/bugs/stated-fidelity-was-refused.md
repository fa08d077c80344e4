# A refusal stated a fidelity that was refused too

- Finder: an independent model, following the advice of refusals.
- Symptom: on three hops the refusal stated 0.8843, and 0.8643 was still refused. A minimum of 0.9 on links of 0.9 without decay was refused, or purified at twice the pairs.
- Cause: the stated value assumed no wait, while admission needs one attempt in 1,000. It was also that of the first edge that failed, not of the worst.
  A coherence time of 1e12 leaves a decay of about 1e-13, which was compared without a tolerance.
- Fix: the refusal states the quantile of the very sample that decides admission, rounded down, for the edge with the lowest. It is now 0.8548.
  Admission, the devices and the audit share one tolerance of 1e-9.
- Cost: a gate may be 1e-9 below its minimum. During a rolling upgrade, a program at exactly its link's fidelity cannot finish on a worker of 0.7.0.
- Tests: `test_stated_fidelity_is_the_highest_minimum_that_is_admitted`, `test_stated_fidelity_is_that_of_the_worst_edge` and `test_minimum_equal_to_the_fidelity_without_decay_needs_no_purification`.
