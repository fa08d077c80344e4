# A sweep's times included a hidden number of executions

- Finder: an independent model, testing `qlease sweep`.
- Symptom: one conditional remote gate took 0.777 s at `t2_ms=200` and 0.025 s at 2,000, with tight intervals.
- Cause: a sampled trial got default executions, whose number follows the varied key, and the metrics were the totals of the program.
- Fix: without a function, a trial has one execution. With one, a trial that needed several runs again with one for its times and pairs.
  Dividing the totals was rejected: they include the barriers, and a turnaround is no sum.
- Cost: one short run more for such a trial.
- Test: `test_times_and_pairs_are_those_of_one_execution`.
