# A new quota misses an early admission whose record was lost (open)

**Finder.** An independent tester, on real processes, in 3 of 3 trials. Without early admissions, all 3 submissions were refused.

**Symptom.** A scheduler was killed just after an [early admission](../early-admissions.md). Its user then got `max_active_programs=1`, and a second program was accepted while the first was still sampling.

**Cause.** A gateway acknowledges a quota after 1 s, but `OrphanMonitor` adopts a program without a record only once its placement is 3 s old. `admit_early` bounds the time on the devices, and not that of sampling.

**Not fixed.** The acknowledgement would have to wait for the lapse and for one adoption on every shard. A longer sleep would slow every change of a user, and still miss a shard without a leader. No fix was tried.

**Test.** `test_new_quota_counts_a_sampling_program_whose_early_record_is_lost`, whose case with 1 s is an expected failure. After 4 s the quota counts the program.
