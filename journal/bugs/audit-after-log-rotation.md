# After a log rotation, the audit excused every late pair

Found by an independent model, testing the operator's tools. An audit with 1,656 late pairs exited with 0.

**Cause.** The supervisor's log still had the exits of two replicas, but their own logs had lost the following starts. The audit inferred an outage without an end.

**Fix.** An inferred outage begins no earlier than the last commit in it. Ignoring the exits before a log's first line was considered, but misses a line that a full disk dropped.

**Cost.** None.

**Test.** `test_exits_whose_starts_were_rotated_away_excuse_no_period_with_commits` in `tests/verify/test_outages.py`.
