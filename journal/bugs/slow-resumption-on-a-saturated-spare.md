# Programs resume several seconds after a saturated controller fails (open)

- Finder: a model that measured failures on 400 hosts, and repeated the case with throttled processes.
- Symptom: with a fifth of a core for the backbone and its spare, 276 programs had no result for a median of 5.4 s. The documents say 1.5 s.
- Cause: the spare gets and loads every plan only after the move, while the runs that have started fill its core. Detection takes 0.8 to 1 s before that.
- Tried: see [the phases](../worker-failover.md#where-the-time-goes-under-load), and [a second load](idle-executors-counted-as-silent.md) that is gone. On four shared cores, the median is 3.6 and 3.7 s in two runs.
  With four times a turn's time for loading it was 3.0 s, and without huge pages too 2.9 s, in single runs. I kept neither, because longer steps make a slow host look silent.
- The budget: detection takes 0.73 s, building the worker 0.1 s, the first grants 0.3 s, and a lead and a commit about 0.3 s. That uses the 1.5 s before any plan is loaded.
  A plan takes 0.45 ms in a loop, 0.25 to 0.8 ms more in new memory, and 1.4 ms on that spare. A fix therefore needs a standby that holds the plans.
- Test: `test_slow_spare_resumes_many_programs_within_one_and_a_half_seconds` in `tests/cluster/test_worker_failover.py`, an expected failure.
