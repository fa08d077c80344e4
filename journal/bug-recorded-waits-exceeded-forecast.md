# Waits that the forecast lacked made sampling miss a deadline

Found by an independent model, testing [the forecast of later executions](bug-forecast-omitted-later-executions.md).

**Symptom.** With 200 excited qubits that wait only in the first execution, or only from the third on, admitted deadlines of 30 s took 30.5 to 64.5 s.

**Cause.** The cost of exact relaxation grows with the waits, and was estimated only from a forecast of one execution. No forecast covers contention or faults.

**Fix.** The sampler derives a budget from the deadline, and `replan_relaxation` applies the planner's cost model to the recorded times. The costliest components are twirled,
and `sampling_note` says so. Both programs now take under 2 s. A program without a deadline, or past it, is sampled as planned.

**Rejected.** A budget of half the remaining time lets each program of a batch use the time of the others. Twirling at submission to fit `deadline_s` would change a distribution
where a refusal is still possible, so that refusal stays, and now names sampling and the remedies.

**Cost.** A job with a deadline and T1 builds its noise model once more, and repeats its trial runs. Its counts can be approximate although the submission had no such note.
Many simultaneous jobs that each exceed their plan by less than a tenth of their remaining time can still make each other late.

**Tests.** `tests/sampler/test_replanning.py`.
