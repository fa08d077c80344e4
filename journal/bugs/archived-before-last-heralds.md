# A finished program was archived before its last heralds arrived

**Finder.** An independent model, reading the ledger.

**Symptom.** A program was cancelled just before an outage of its shard of 130 s. Its worker still had 50 heralds, which were never listed.
With a `time_scale` of 0.001, 262 heralds of a cut-off worker were never listed, although the shard could have fetched their copies.

**Cause.** The shard waited for 120 s of log time, which includes outages, and multiplied that by any `time_scale`.

**Fix.** The timeout restarts after a gap of over 5 s between two sweeps, and only a `time_scale` above 1 changes it. Logs up to format 4 replay by the old rule.
Restarting it with each term was rejected, because a single coordinator can be paused without an election.

**Cost.** One integer in the shard's record. A program whose worker never reports stays in memory for 120 s after each outage.

**Tests.** `test_heralds_of_a_cancelled_program_are_listed_after_a_long_outage` and `test_small_time_scale_does_not_shorten_the_wait_for_unreported_heralds`.
