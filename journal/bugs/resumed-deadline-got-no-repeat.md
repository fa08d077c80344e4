# A deadline with ample time got no repeat after a suspension

Found by a model that tested repeated executions on a real cluster.

**Symptom.** A program of 11 s with `deadline_s=80` was suspended at its last remote gate. It got "approximate counts", because its repeat supposedly exceeded the deadline.

**Cause.** The shard extrapolates an execution's time from the remote gates since the last placement. A resumption counted as a new placement, so one gate and the final `delay` were multiplied by 20.

**Fix.** A resumption on the placement from before the suspension keeps the measurement. On another placement the cautious extrapolation remains, and `sampling_note` states the outcome.

**Test.** `test_deadline_with_ample_time_gets_its_repeat`.
