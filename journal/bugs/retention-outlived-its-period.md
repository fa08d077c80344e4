# Retention deleted programs after it was turned off, or before their time

**Found by** a model that tested the archive, backups and retention on real processes.

**Symptom.** With the store paused for 8 s, an admin set a period of 1 s and took it back. All 20 programs still read 200 five seconds later, and were deleted once the store answered. Separately, a forced recovery
that rebuilt a shard deleted programs of 25 s of uptime under a period of 45 s.

**Cause.** The archiver computed its limit once, then read and uploaded for as long as the store took, and committed the deletions last. The rebuilt snapshot had no time gaps, so earlier downtime counted as age.

**Fix.** Expiry commits an erasure row for each program, with the limit computed in the step that proposes it, and only committed rows lead to a rewrite. No expiry, of local programs either, is proposed while a new period
waits in the log. A rebuilt snapshot keeps the last snapshot's gaps, and counts all later time as one more. See [the design](../archive-ownership.md#retention).

**Tests.** `tests/archive/test_retention.py`, `test_rebuilt_snapshot_counts_no_downtime_as_age` in `tests/raft/test_log_ages.py`, and the archive's fault campaign.

**Cost.** Each expired archived program takes a short-lived row. After a rebuild, programs move and expire later, by the uptime since the last readable snapshot.
