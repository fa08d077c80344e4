# Waits that the forecast lacked made sampling miss a deadline (open under contention)

Found by an independent model, testing [the forecast of later executions](forecast-omitted-later-executions.md).

**Symptom.** With 200 excited qubits that wait only in the first execution, or only from the third on, admitted deadlines of 30 s took 30.5 to 64.5 s.

**Cause.** The cost of exact relaxation grows with the waits, and was estimated only from a forecast of one execution. No forecast covers contention or faults.

**Undone attempt.** The sampler estimated again from the recorded times, and twirled the costliest components to fit the deadline. Both programs then took under 2 s.
But counts that were accepted as exact became approximate, by up to 0.5 in a probability, and a late result does less harm than that.
Twirling at submission to fit `deadline_s` was rejected for the same reason, so that refusal stays, and now names sampling and the remedies.

**Fix.** The forecast has each operation's mean time over up to 16 overlapping executions, of which the last stands for the rest. The costliest execution instead would refuse shots that fit,
as when only the first of 1,000 has a wait. Contention is still not forecast: that needs an upper bound on the waits at admission, which would refuse many deadlines that are met today.

**Tests.** `test_forecast_has_a_wait_that_the_second_execution_lacks`. `tests/sampler/test_deadline_refusals.py` covers the refusal.
