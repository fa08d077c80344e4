# The audit passed logs that had lost acknowledged entries

- Finder: an independent model, which killed a cluster under load and cut 2 kB from each shard replica's log.
- Symptom: the audit counted 1,999 of 2,010 acknowledged operations, and exited with 0. `backup` refused the same directory.
- Cause: the audit compared a log with the superblock's commit, which lags in a busy replica, and never read the [end marker](../end-marker.md).
- Fix: a stopped replica whose files end before its marker is damaged. One that has recorded such a loss at its start, and has not recovered the entries, counts as catching up, so a majority of them is a violation too.
- Tests: `test_log_that_ends_before_its_end_marker_is_reported` and the next, in `tests/verify/test_replica_audit.py`.
- A review found a false alarm: a replica that started during the audit had its marker copied after its log. The marker is now copied first, and the log last.
