# More shots lowered the fidelity

- Finder: an independent model, testing results on an idle cluster.
- Symptom: a GHZ chain of 8 qubits over three hops, with `memory_coherence_ms = 100` and no T2, had a fidelity of 0.477 with 12 shots and 0.390 with 4,096.
- Cause: executions got barriers only with T1 or T2. Without them, early qubits began the next execution, whose gates shared the links, so stored pairs waited longer.
  The scheduler also routed all executions together: an edge gets one more route per 12 operations, so more shots gave other routes.
- Fix: [one predicate](../executions-on-real-routes.md) decides barriers and default executions. `Demand.repetition_count` has the scheduler place and route one execution.
  On a cluster the same case now gives 0.481 and 0.478.
- Cost: each default execution on several hops, or with purification, takes a commit more, about 45 ms on `reference`. The field needs protocol version 10.
- Another trigger, found while testing the fix: under `reserve-after-herald`, only the first execution started with an empty pool. A Bell pair over two hops had 0.947 with one execution and 0.884 with 47,
  with or without barriers. The controller now drops a run's spares at each barrier, and pools count as waits. In 12 cases, 200 executions then had the mean of 40 programs, within its error.
  That needs `RunPlan.has_barriers` and version 10. A batch under that policy is now one program, and its points lose the pool's head start.
- Tests: `test_fidelity_does_not_depend_on_shots`, `test_fidelity_does_not_depend_on_the_points_of_a_batch` and `test_placement_does_not_depend_on_shots` in `tests/analysis/test_default_executions.py`.
