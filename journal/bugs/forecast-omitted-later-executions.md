# The forecast omitted the waits of later executions

Found by an independent model, testing [the forecast's fix](forecast-serialized-parallel-waits.md). An admitted deadline of 20 s took 62 s.

**Cause.** Only the first execution was forecast. In the others, a qubit that finished early starts early, and waits while it is excited.

**Fix.** A repeated program is forecast by its second execution. **Cost.** That pass takes twice as long.

**Still open.** Another independent model showed circuits whose qubits wait only in the first execution, which the earlier forecast covered, or only from the third on. Deadlines of 30 s took 30.5 to 64.5 s.
[A second estimate](recorded-waits-exceeded-forecast.md) was tried and undone. `test_forecast_has_a_wait_that_the_second_execution_lacks` is expected to fail.

**Test.** `test_qubit_that_finishes_an_execution_early_waits_in_the_next` in `tests/sampler/test_forecast.py`.
