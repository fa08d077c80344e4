# The scheduler restarted and then failed a run that only waited

- Finder: an independent model, testing the core on an idle cluster. Held runs had failed in the same way after a failure of the backbone.
- Symptom: a program with `delay[120s]` beside a chain of remote gates was restarted after about 100 s and failed after 136 s, with "no operation committed". A delay of 130 s completed.
- Cause: the scheduler bounded the time without a commit by the slowest step of the nominal critical path. A delay off that path was invisible, and so was the time for which the backbone
  held a run or a controller loaded it. Only the shard's stall timeout used the workers' `busy_runs`.
- Fix: the shard passes that fact on as `ProgramProgress.is_busy`, which stops the scheduler's clock.
- Cost: one more field for each program in a shard's status.
- Test: `test_delay_that_outlasts_the_critical_path_neither_restarts_nor_fails_its_program` in `tests/catalog/test_stalled_runs.py`.
