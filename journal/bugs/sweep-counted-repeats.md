# A sweep counted a repeated execution as part of one run

Found by a model that tested repeated executions on a real cluster.

**Symptom.** With T1, a trial of 40 remote gates that another user's program suspended had twice the `pair_count` and over twice the `physical_time_s`.

**Cause.** A trial ran again for its times only if its points had several executions, and that number leaves out repeats.

**Fix.** A trial with a repeat also runs again, without shots. Nothing is repeated then.

**The same kind.** A client of 0.7.0 knows no repeats, so its `locate_point` can name an interrupted execution. The changelog says so.

**Test.** `test_sweep_leaves_a_repeated_execution_out_of_its_pairs`.
