# Programs resume several seconds after a saturated controller fails (open)

- Finder: a model that measured failures on 400 hosts, and repeated the case with throttled processes.
- Symptom: with a fifth of a core for the backbone and its spare, 276 programs had no result for a median of 5.4 s. The documents say 1.5 s.
- Cause: the spare gets and loads every plan only after the move, while the runs that have started fill its core. Detection takes 0.8 to 1 s before that.
- Tried: see [the phases](../worker-failover.md#where-the-time-goes-under-load). A fix needs a standby that holds the plans.
- Test: `test_slow_spare_resumes_many_programs_within_one_and_a_half_seconds` in `tests/cluster/test_worker_failover.py`, an expected failure.
