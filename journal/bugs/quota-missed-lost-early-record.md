# A new quota misses an early admission whose record was lost

**Finder.** An independent tester, on real processes, in 3 of 3 trials. Without early admissions, all 3 submissions were refused.

**Symptom.** A scheduler was killed just after an [early admission](../early-admissions.md). Its user then got `max_active_programs=1`, and a second program was accepted while the first was still sampling.

**Cause.** A gateway acknowledges a quota after 1 s, but `OrphanMonitor` adopts a program without a record only once its placement is 3 s old. `admit_early` bounds the time on the devices, and not that of sampling.

**Fix.** After that second, the gateway lists the user's unfinished programs in the shards, and asks the catalog which of them have no record. It acknowledges the quota once each has one or has finished.
A longer sleep would have slowed every such change, and still missed a shard without a leader.

**Cost.** One listing for each shard. With regional schedulers, the change gets 503 while a shard is down, although it is stored.

**Test.** `test_new_quota_counts_a_sampling_program_whose_early_record_is_lost`, which was an expected failure.
