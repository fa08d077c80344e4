# The forecast omitted the waits of later executions

Found by an independent model, testing [the forecast's fix](bug-forecast-serialized-parallel-waits.md). An admitted deadline of 20 s took 62 s.

**Cause.** Only the first execution was forecast. In the others, a qubit that finished early starts early, and waits while it is excited.

**Fix.** A repeated program is forecast by its second execution. **Cost.** That pass takes twice as long.

Waits in other executions needed [a second estimate](bug-recorded-waits-exceeded-forecast.md).

**Test.** `test_qubit_that_finishes_an_execution_early_waits_in_the_next` in `tests/sampler/test_forecast.py`.
