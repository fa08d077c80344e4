# A worker went back and forth between a late node and the spare

- Finder: a model that ran a burst of crossing programs on a throttled backbone.
- Symptom: the worker returned 0.3 to 4 s after each move. Each move rolled every program back, and loading them again made the node late again.
- Cause: a worker returned as soon as its home answered, even if that had never been down.
- Fix: a home that answers a probe from before the move was only late. Its worker stays away until it has been neither busy nor silent for 2 s, or for a minute.
- Rejected: deferring every return while the worker is busy. A restarted node is ready only once it has its worker, so a rolling restart under load would take a minute for each.
- Cost: the spare stays in use for that time.
- Test: `test_busy_worker_returns_to_a_home_that_was_only_late_once_it_is_idle`.
