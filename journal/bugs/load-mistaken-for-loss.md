# A busy worker moved for its load, and never for losing packets

- Finder: the list of known issues, and the developer.
- Symptom: a worker over 30% busy kept a network that lost a tenth of its messages. One whose reports lagged moved after 3 s, which rolled all of its programs back.
- Cause: the measurement of loss could not tell it from the worker's own long turns, so it was ignored. A lag needed no evidence that another node was better.
- Fix: see [the decision](../worker-failover.md#load-is-not-failure).
- Tests: `test_busy_worker_moves_only_once_it_loses_messages` and `test_busy_worker_whose_reports_lag_stays` in `tests/cluster/test_disconnected_worker.py`.
